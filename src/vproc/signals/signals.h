// What a signal does once it has reached its process: the queue, dispositions and default actions.
#pragma once

#include <absl/container/btree_set.h>

#include "vproc/process/resident.h"
#include "vproc/routing/courier.h"
#include "vproc/signals/signal_lanes.h"

namespace vproc {

class Signals {
 public:
  explicit Signals(Core& core);

  // To a process, group, session or job, wherever its members are.
  void kill(RequestId id, const Kill& request, std::function<void(Result<>)> done);

  // A signal addressed to this process alone. A repeat succeeds and does nothing.
  std::optional<Error> receive(Resident& target, const request::Signal& signal);
  // Whether its queue can take the signal. Ask only if the sender can be told that it cannot.
  bool has_room(const Resident& target, int signal, bool interrupt = false) const;
  void deliver(Resident& target, SignalInfo info, bool interrupt = false);
  void raise(Resident& target, const SignalInfo& info);

  void set_disposition(Resident& process, int signal, Disposition disposition);
  void set_blocked(Resident& process, SignalMask mask);
  void take_default_actions(Resident& process);

 private:
  bool enqueue(Resident& target, const SignalInfo& info);
  bool must_wait_for_handlers(Resident& process);

  Core& core_;
  SignalLanes lanes_;
  absl::btree_set<Pid> waiting_for_handlers_;
  Timer timer_;
};

}  // namespace vproc
