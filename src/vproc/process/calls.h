// A process's calls that other nodes must answer.
//
// A call stays on the node where it began, and its result follows the caller, so a process that is waiting
// in one can still move. If that node dies, the caller's node makes the call again under the same ID.
#pragma once

#include "vproc/process/resident.h"
#include "vproc/routing/requests.h"

namespace vproc {

class Calls {
 public:
  using Finisher = std::function<void(const Vproc::CallResult&)>;

  explicit Calls(Core& core);

  void start(Resident& caller, const Call& call);
  // Begins a call that the caller's node sees to by itself. The result ends it, wherever the caller then is.
  Finisher finisher(Resident& caller);
  static void finish(Resident& caller, const Vproc::CallResult& result);
  void on_return(Resident& caller, const request::CallReturns& returned);
  void on_child_ended(Resident& parent, Pid child);
  void restart_if_lost(Resident& caller);
  static bool is_sending_stop(const Resident& caller);

  void migrate(Pid process, const request::Move& move, std::function<void(MoveResult)> done);
  void inspect(Pid process, std::function<void(Result<ProcessRow>)> done);

 private:
  Finisher finisher_for(Pid caller, std::uint64_t call);
  void resolve_and_run(Resident& caller);
  void resolve_now(Resident& caller);
  void run(Resident& caller);
  void set_group_if_ended(Resident& parent);
  SignalInfo as_sent(const Resident& sender, Scope target, SignalInfo info) const;
  void signal_each(const Resident& caller, RequestId id, const Call::SignalEach& kill, const Finisher& done);

  Core& core_;
};

}  // namespace vproc
