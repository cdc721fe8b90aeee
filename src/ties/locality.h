// One node's rules for things that exist on one machine only. docs/machines.md explains them. A cluster that
// can have only one machine has no Locality, and pays nothing.
#pragma once

#include "ties/checks.h"
#include "ties/leftovers.h"
#include "ties/listeners.h"
#include "ties/locks.h"
#include "ties/looks.h"

namespace vproc::ties {

class Locality final : public TieKeeper {
 public:
  // Sets KernelHooks::ties.
  Locality(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, FileSystem& files,
           Places places);

  const Places& places() const { return places_; }

  // For a host that sees a path before the process uses it. A process that is free, and has been placed or
  // moved away from its home machine, is first sent back there. False until it may go on; it is then woken.
  bool is_ready_for(Vproc& process, std::string_view path);
  // Places a child that began beside its parent. True if it is being sent away; it is woken afterwards.
  bool place_late(const Vproc& process);
  // The same, for a FIFO on a shared path. It goes to where its job uses that FIFO, or else home.
  bool is_ready_for_fifo(Vproc& process, const std::string& path);
  // Whether the process is away from home, and home has that local path. Empty until that is known; the
  // process is then woken.
  std::optional<bool> is_at_home(Vproc& process, const std::string& path);
  // For a shell that is about to open or execute a path: the errno with which that must fail, or 0. Empty
  // until that is known; the process is then woken. Each answer is given once. `name_is_free` asks for
  // O_EXCL, since a file could be planted before the kernel looks.
  static constexpr int name_is_free = -1;
  std::optional<int> objection_to(Vproc& process, const local::Vet& use, bool creates, bool may_be_missing);
  // The process itself has asked to be here, so it means this machine's files from now on.
  void make_home(Vproc& process) const { Kernel::change_ties(process).home = roster_.machine(); }
  // A file could not be made for want of its folder. Names the cause, if that may be that the process is
  // away.
  void explain_absence(const Vproc& process, std::string_view path);
  // For a process that has not found what its home has.
  void tell_of_absence(JobId job, const std::string& path, std::string_view home);
  static const std::string& home_of(const Vproc& process);

  void note(Vproc& process, TieNews news) override;
  void seek(Vproc& process, const Sought& sought, std::function<void(bool is_moving)> done) override;
  void inquire(Vproc& process, const Sought& sought, OnFound done) override;
  void watch() override { checks_.watch(); }
  void check(Vproc& process, OnChecked done) override;
  void release(Vproc& process, OnChecked done) override;
  void bequeath(Vproc& process, std::function<void()> done) override;
  void hurry(Pid process, std::function<void()> told) override {
    leftovers_.at(process)->hurry(std::move(told));
  }

  // Whether stopping this node now would leave something half brought.
  bool is_carrying() const { return !leftovers_.empty() || deliveries_.size() != 0; }
  // Of all its tables. It reaches 0 some time after the last job has ended.
  std::size_t size() const;

 private:
  // A move that takes a process to a thing.
  struct Trip {
    std::optional<std::string> refusal;
  };
  // What a shell waits to hear, or has lately heard, of local paths.
  struct Answers {
    std::map<std::string, std::optional<bool>> at_home;  // See is_at_home.
    std::string vetted;                                  // See objection_to.
    std::optional<int> objection;
    std::uint64_t question = 0;  // The one about `vetted`.
    bool is_recent = true;
    Charge charge;

    void count_bytes();
  };

  Answers& answers_of(const Vproc& process);
  void sweep_answers();
  void vet_each(Pid pid, std::vector<local::Entry> planted, bool runs,
                const std::function<void(int error)>& done);
  void on(Vproc& process, Surroundings now);
  void on(Vproc& process, const Made& made);
  void on(Vproc& process, const Looked& look);
  void check_stand_in(const Vproc& process, const Looked& use);
  // Fails the job if home has a match, and with `only_older` if that is from before the job.
  void expect_none_at_home(const Vproc& process, const local::Match& match, bool only_older);
  void on(Vproc& process, const OpeningFifo& opening) { is_ready_for_fifo(process, opening.path); }
  void on(Vproc& process, const TriedLock& lock) { locks_.tried(process, lock.path, lock.range); }
  void on(Vproc& process, const Executed& program);
  void follow_rename(Vproc& process, const std::string& from, const std::string& to);
  void compare_with_home(const Vproc& process, const std::string& path);
  // Gives Deliveries::node_lost if no node is up there.
  void ask_home(const Vproc& process, local::Match match, FileCallback<local::Reply> done);
  void seek_at_home(Vproc& process, const Sought& sought, const OnFound& done);
  void clear_at_home(const Vproc& process, const Sought& sought, const OnFound& done);
  void remove_at_home(const Vproc& process, const local::Entry& file, const OnFound& done);
  void vet(Vproc& process, const Sought& sought, std::function<void(std::optional<Error>)> done);
  void share(const Vproc& process, const Sought& sought, const std::function<void(bool is_moving)>& done);
  void join_mappers(const Vproc& process, const std::string& file,
                    const std::function<void(bool is_moving)>& done);
  void claim_lock(const Vproc& process, const Sought& sought,
                  const std::function<void(bool must_wait)>& done);
  void meet(Pid pid, JobId job, const Thing& fifo, bool settles_here);
  void stay_with(Pid pid, const Thing& fifo, bool is_announced);
  bool is_away(const Vproc& process) const { return home_of(process) != roster_.machine(); }
  void add_given(Vproc& process, const std::vector<std::string>& paths);
  void add_given_path(Vproc& process, std::string path);
  void check_after_links(Vproc& process, Checks::Purpose purpose, OnChecked done);
  void sweep_if_grown(Vproc& process);
  // Empty while it is on its way.
  std::optional<std::string> travel(const Vproc& process, NodeId to);
  bool connect(const Vproc& process, const Thing& address, NodeId listener);
  void tell(const Vproc& process, std::string text);

  Roster& roster_;
  Kernel& kernel_;
  const Places places_;
  Checks checks_;
  Listeners listeners_;
  Locks locks_;
  Deliveries deliveries_;
  Dependents dependents_;
  Looks looks_;
  Leftovers::Context context_;
  std::map<Pid, std::unique_ptr<Leftovers>> leftovers_;
  std::map<Pid, Trip> trips_;
  std::set<Pid> meeting_;                 // On their way to a FIFO.
  std::map<Pid, std::size_t> inquiries_;  // How many of a process's questions to its home are unanswered.
  std::map<Pid, Answers> answers_;
  std::uint64_t last_question_ = 0;
  Timer answers_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
