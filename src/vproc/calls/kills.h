// Both ends of a kill. One that names a process goes by the Courier, and any other as a wave.
#pragma once

#include "base/timers.h"
#include "vproc/calls/signal_lanes.h"
#include "vproc/process/presences.h"
#include "vproc/process/users.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/resolver.h"
#include "vproc/signals/signals.h"
#include "vproc/waves/active_waves.h"
#include "vproc/waves/wave_sender.h"

namespace vproc {

class Kills {
 public:
  Kills(Timers& timers, Users& users, const Presences& presences, const Residents& residents,
        Courier& courier, Resolver& resolver, Signals& signals, ActiveWaves& active_waves,
        WaveSender& wave_sender);

  // To a process, group, session or job, wherever its members are.
  void kill(RequestId id, const Kill& request, std::function<void(Result<>)> done);
  // A signal addressed to this process alone. A repeat succeeds and does nothing.
  std::optional<Error> receive(Resident& target, const request::Signal& signal);
  // Follows `receive`. The sender's next signal could otherwise overtake one that the target passes on.
  void answer_once_passed_on(Pid target, const request::Signal& signal, ReturnAddress back);

 private:
  struct Sender {
    Pid target;
    request::Signal signal;
    ReturnAddress back;
  };

  void answer(Resident& target, const Sender& sender);
  void send(Pid target, const request::Signal& signal, std::function<void(Result<>)> done);
  void answer_senders();

  const Residents& residents_;
  Courier& courier_;
  Resolver& resolver_;
  Signals& signals_;
  ActiveWaves& active_waves_;
  WaveSender& wave_sender_;
  SignalLanes lanes_;
  std::map<Uid, std::size_t> overdrafts_;  // Marks left lately although their user's memory was full.
  Timer overdraft_timer_;
  std::vector<Sender> senders_;  // Their targets are passing signals on.
  Duration pause_{};             // Until the next look at those targets.
  Timer senders_timer_;
};

}  // namespace vproc
