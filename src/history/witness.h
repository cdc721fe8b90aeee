// Follows the attempts that run on this node, and tells the coordinators: protocol.h. An attempt's record
// is in its first process's Tenancy, and so moves with it.
#pragma once

#include <map>
#include <set>

#include "history/protocol.h"
#include "room/room.h"

namespace vproc::history {

class Witness {
 public:
  // Adds itself to the room's hooks and to the kernel's.
  Witness(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room);

  std::size_t size() const { return running_.size() + lingering_.size(); }

 private:
  struct Running {
    Vproc* process;
    Instant since;  // The `as_of` of its record.
    bool has_untold_use = false;
    bool is_only_ending_here = false;  // It was killed while it was parked.
  };

  // Its command has ended, and descendants still hold its room.
  struct Lingering {
    JobFacts job;
    Attempt attempt;
    Instant since;
  };

  void on_began(Vproc& process);
  void on_arrived(Vproc& process);
  void on_leaving(Vproc& process);
  void on_departed(Vproc& process);
  void on_ended(Vproc& process, Status status);
  void on_vacated(HoldId hold);
  void follow(Vproc& process);
  void note_use(std::optional<HoldId> hold, std::uint64_t more_cpu_us, std::uint64_t memory);
  Attempt as_of_now(const Running& running) const;
  void add_news(const JobFacts& job, Attempt attempt);
  template <class Message>
  void tell(const std::set<Incarnation>& nodes, const Message& message);
  void tell_news();
  void tell_uses();
  void greet_new_coordinators();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Kernel& kernel_;
  const room::Room& room_;
  std::map<HoldId, Running> running_;
  std::map<HoldId, Lingering> lingering_;
  std::set<Incarnation> coordinators_;  // Those that know of all in `running_`.
  // The news of one turn goes together, and has only the end of an attempt that has also begun in it.
  std::vector<HoldId> entered_;
  std::map<JobId, News> news_;
  Timer news_timer_, use_timer_;
};

}  // namespace vproc::history
