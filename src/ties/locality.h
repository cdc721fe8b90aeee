// One node's rules for things that exist on one machine only. docs/machines.md explains them. A cluster that
// can have only one machine has no Locality, and pays nothing.
#pragma once

#include "ties/checks.h"
#include "ties/homeward.h"
#include "ties/legacy.h"
#include "ties/listeners.h"
#include "ties/locks.h"
#include "ties/places.h"
#include "ties/shm_locks.h"
#include "ties/twice_mapped.h"

namespace vproc::ties {

class Locality final : public TieKeeper {
 public:
  // Sets KernelHooks::ties.
  Locality(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, FileSystem& files,
           Places places);

  const Places& places() const { return places_; }
  Homeward& homeward() { return homeward_; }

  // Places a child that began beside its parent. True if it is being sent away; it is woken afterwards.
  bool place_late(const Vproc& process);
  // For a process that is about to open a FIFO on a shared path. It goes to where its job uses that, or else
  // to where its job began. False until it may go on; it is then woken.
  bool is_ready_for_fifo(Vproc& process, const std::string& path);

  // False only if the job's /dev/shm on this machine is empty. It must not wait.
  std::function<bool(JobId)> may_have_shared_memory = [](JobId) { return false; };

  void note(Vproc& process, TieNews news) override;
  void seek(Vproc& process, const Sought& sought, OnSought done) override;
  void watch() override { checks_.watch(); }
  bool may_keep(const Vproc& process) const override;
  void check(Vproc& process, OnChecked done) override;
  void release(Vproc& process, OnChecked done) override;
  void bequeath(Vproc& process, std::function<void()> done) override;
  void hurry(Pid process, std::function<void()> told) override {
    legacies_.at(process)->hurry(std::move(told));
  }

  // Of all its tables. It reaches 0 some time after the last job has ended.
  std::size_t size() const;

 private:
  // A move that takes a process to a thing.
  struct Trip {
    std::optional<std::string> refusal;
  };

  static void on(Vproc& process, Surroundings now);
  void on(Vproc& process, const Made& made);
  void on(Vproc& process, const OpeningFifo& opening) { is_ready_for_fifo(process, opening.path); }
  void on(Vproc& process, const TriedLock& lock) { locks_.tried(process, lock); }
  void on(Vproc& process, const Executed& program);
  void on(Vproc& process, const SharedMappings& shared);
  void on(Vproc& process, const Unmapped& file) { listeners_.unmap_file(process, file.name); }
  void on(Vproc& process, const LetGoOfFile& file) { twice_mapped_.note(process.pid(), file); }
  void on(Vproc& process, NeedsHome /*news*/) { homeward_.send(process); }
  void check_with_shared_memory(Vproc& process, Checks::Purpose purpose, OnChecked done);
  void sweep_if_grown(Vproc& process);
  void meet(Pid pid, JobId job, const Thing& fifo, bool settles_here);
  void stay_with(Pid pid, const Thing& fifo, bool is_announced);
  void find_listener(JobId job, const Thing& address, std::optional<FileNumber> file,
                     const std::function<void(NodeId)>& done);
  void connect(const Vproc& process, const Sought& sought, const OnSought& done);
  void join_mappers(const Vproc& process, const Sought& sought, std::vector<std::string> names,
                    const OnSought& done);
  void claim_lock(const Vproc& process, const Sought& sought, const OnSought& done);
  void send(Vproc& process, NodeId to, std::function<void(const MoveResult&)> done);
  // Why it cannot go, or nothing while it is on its way.
  std::optional<std::string> travel(Vproc& process, NodeId to);
  void end_job(const Vproc& process, std::string why);
  void tell(const Vproc& process, std::string text);

  Roster& roster_;
  Timers& timers_;
  Kernel& kernel_;
  FileSystem& files_;
  const Places places_;
  Checks checks_;
  Registrars registrars_;
  Listeners listeners_;
  Locks locks_;
  TwiceMapped twice_mapped_;
  ShmLocks shm_locks_;
  Homeward homeward_;
  std::map<Pid, std::unique_ptr<Legacy>> legacies_;
  std::map<Pid, Trip> trips_;
  std::set<Pid> meeting_;  // On their way to a FIFO.
  Lifetime lifetime_;
};

}  // namespace vproc::ties
