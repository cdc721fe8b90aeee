// Keeps a job's processes off the machines that differ in what they depend on. It touches no file, socket,
// clock or thread. docs/unlike-machines.md describes it for users.
#pragma once

#include "likeness/comparer.h"
#include "likeness/lock_witnesses.h"
#include "likeness/mark_exchange.h"
#include "likeness/own_mounts.h"
#include "room/room.h"

namespace vproc::likeness {

class Likeness {
 public:
  Likeness(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room, FileSystem& files,
           ties::Places places, Look look, const TakeStock& take_stock);

  Comparer& comparer() { return comparer_; }
  MarkExchange& marks() { return marks_; }
  OwnMounts& own_mounts() { return own_mounts_; }
  LockWitnesses& lock_witnesses() { return lock_witnesses_; }

  // Moves a process off this machine, which differs: to any other if it `may_roam`, and failing that to the
  // model. A tenant's whole need goes to the model, once there is room. The process is woken if it turns out
  // to be stuck. Its next call then gives the reason and fails the job, and the process must not go on.
  std::optional<std::string> send_away(Vproc& process, const Verdict& verdict, bool may_roam);
  bool is_leaving(Pid process) const;
  static constexpr int stuck_status = 126;

 private:
  struct Trip {
    NodeId model = no_node;
    bool is_due = false;  // To be tried again.
    std::optional<std::string> refusal;
  };

  Tags tags_of(const Vproc& process) const;
  void set_out(Vproc& process, NodeId model, bool may_roam);
  void go_to_model(Pid process);
  void try_another_machine(Vproc& process);
  void on_answer(Pid process, const std::optional<MoveResult>& result);
  void review();

  const Roster& roster_;
  Kernel& kernel_;
  room::Room& room_;
  Comparer comparer_;
  MarkExchange marks_;
  OwnMounts own_mounts_;
  LockWitnesses lock_witnesses_;
  std::map<Pid, Trip> trips_;
  Timer review_timer_;
};

}  // namespace vproc::likeness
