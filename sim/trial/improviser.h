// Directs probes and clients at random. They act in bursts, since races need calls that overlap.
#pragma once

#include "sim/probe/clients.h"

namespace vproc::sim {

class Improviser final : public Director {
 public:
  // Each run favours its own few kinds of call.
  void take_charge(Testbed& testbed, Clients& clients);
  // Makes most calls ones that change groups and sessions, or stop, continue and orphan them.
  void dwell_on_job_control();

  // Has deep families fork, move and exit below subreapers. Nobody is stopped.
  void dwell_on_subreapers();
  // Jobs begin and processes fork only there, so no other node tracks an ID.
  void keep_births_on(std::vector<NodeId> nodes) { birthplaces_ = std::move(nodes); }
  // A partial listing does not wait for a busy node, so it may have gaps with no fault.
  void ask_for_whole_listings() { wants_whole_listings_ = true; }

  void burst();
  void fall_silent();
  // Has each process ask whether its group is orphaned.
  void quiz();
  // From now on each process waits for all its children, and exits.
  void wind_down() { winding_down_ = true; }

  Action next(const Process& process) override;
  void done(const Process& process, const Action& action, const Outcome& outcome) override;
  void view_changed() override;

 private:
  using Choice = Action (Improviser::*)(const Process&);
  Action sleep(const Process& process);
  Action fork(const Process& process);
  Action exec(const Process& process);
  Action exit(const Process& process);
  Action wait(const Process& process);
  Action signal(const Process& process);
  Action handle(const Process& process);
  Action block(const Process& process);
  Action regroup(const Process& process);
  Action fork_into_group(const Process& process);
  Action switch_groups(const Process& process);
  Action move(const Process& process);
  Action inquire(const Process& process);
  Action subreap(const Process& process);
  void call_from_outside();

  template <class T>
  void weigh(std::vector<T>& choices, T choice, int usual) {
    choices.insert(choices.end(), usual * random().one_of({0, 1, 1, 1, 4}), choice);
  }
  Random& random() const { return testbed_->cluster().random(); }
  std::vector<Process*> living() const;
  const Process& anyone(const Process* near = nullptr) const;
  Scope any_scope(const Process& member) const;

  Testbed* testbed_ = nullptr;
  Clients* clients_ = nullptr;
  std::vector<Choice> choices_;  // Each as often as its weight.
  std::vector<int> signals_;     // Likewise.
  int own_id_percent_ =
      0;  // Of signals to the group or session that a process would lead, which may be empty.
  std::size_t population_ = 0;
  Duration pace_{};
  int budget_ = 0;  // Of actions, in this burst.
  int bursts_on_view_change_ = 0;
  int subreapers_left_ = 0;
  bool burst_is_due_ = false, silent_ = false, winding_down_ = false, wants_whole_listings_ = false;
  absl::flat_hash_set<Pid> quizzed_, childless_;
  std::vector<NodeId> birthplaces_;  // None: any node.
};

}  // namespace vproc::sim
