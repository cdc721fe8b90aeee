// A node's keepers, as its daemon sees them: docs/internals/keepers.md.
#pragma once

#include <filesystem>

#include "keeper/link.h"
#include "keeper/start.h"
#include "likeness/likeness.h"
#include "node/node.h"
#include "os/mountinfo.h"
#include "streams/streams.h"

namespace vproc::keeper {

class KeptFrame;

class Keepers final : public KeptLauncher {
 public:
  struct Machine {
    std::filesystem::path doors;  // See doors.h.
    int lifeline = -1;
    int farm_tmp = -1;
    Duration lease{};
    std::function<agent::StartAgent(const Job&)> setting_for;
    std::optional<ties::Places> places;  // On a farm of several machines, as are the next two.
    mounts::Declarations mounts;
    std::function<mounts::Declarations(const Job&)> mounts_for;
  };
  struct Hooks {
    std::function<void()> started = [] {};
    std::function<void(const Vproc&)> ending = [](const Vproc&) {};
  };

  // It finds the keepers that earlier daemons have left, and waits a moment for them to speak.
  Keepers(boost::asio::io_context& loop, Node& node, Streams& streams, likeness::Likeness& likeness,
          Machine machine);

  OrErrno<std::unique_ptr<Pproc>> launch(Program program) override;
  Duration cache_time() override;

  void renew_lease(Duration end);  // As Agents::renew_lease.
  // The daemon is stopping, and may start again. Each frame that would then be awaited loses its attempt.
  void set_all_aside();

  // As room::Flushes::Hooks has it. This waits for the job's killed frames to have sent their writes, and for
  // `others`.
  using Flush = std::function<bool(JobId job, std::function<void()> done)>;
  bool flush(const Flush& others, JobId job, std::function<void()> done);
  balance::DrainProgress drain_progress() const;

  bool has_any() const { return !attended_.empty() || !unattended_.empty(); }
  std::map<pid_t, JobId> jobs() const;  // By keeper.
  Duration longest_patience() const;    // For which any of them would await the node's next life.
  // The keepers of earlier lives whose frames are to go on with their unsent writes. Empty until that is
  // known of each.
  std::optional<std::vector<pid_t>> claimed() const;
  Hooks& hooks() { return hooks_; }

 private:
  friend class KeptFrame;

  void find_earlier();
  OrErrno<std::unique_ptr<Link>> start_keeper(const Vproc& attempt, Command command);
  std::unique_ptr<Link> take_unattended(HoldId hold);  // Null if that frame cannot go on.
  void add_unattended(HoldId hold, std::unique_ptr<Link> link);
  void review_unattended(HoldId hold);
  void note_ending(HoldId hold, JobId job);  // It has been killed, and is not over.
  void end_once_reported(HoldId hold, Pid attempt);
  void review_reports();
  void attend_all();

  boost::asio::io_context& loop_;
  Node& node_;
  Streams& streams_;
  likeness::Likeness& likeness_;
  Machine machine_;
  Hooks hooks_;
  Duration lease_end_{};
  bool is_stopping_ = false;
  std::set<KeptFrame*> attended_;
  std::map<HoldId, std::unique_ptr<Link>> unattended_;
  struct Ending {
    JobId job;
    std::vector<std::function<void()>> flushes;
  };
  std::map<HoldId, Ending> ending_;
  std::map<HoldId, Pid> unreported_;  // Frames that have finished, and their attempts.
  Timer reports_timer_;
  os::MountChanges mount_changes_;
  Duration cache_time_{};
  Lifetime lifetime_;
};

}  // namespace vproc::keeper
