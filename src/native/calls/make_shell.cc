// make drops the status of the command of a `$(shell ...)`. If that was lost, make would take what it had
// written so far for all of it, and leave targets that a later attempt finds up to date. journal/lost-work.md
#include "native/calls/calls.h"
#include "native/process/process.h"
#include "native/trace/exports.h"

namespace vproc::native::calls {
namespace {

// A shell or another wrapper gives the code of the need that it ran.
bool was_lost(const Waited& child) {
  const auto has_code_of = [&](Status loss) { return child.status.shell_code() == loss.shell_code(); };
  return child.status.is_loss() ||
         (child.stands_for_need && (has_code_of(Status::node_failure()) || has_code_of(Status::evicted())));
}

}  // namespace

void end_make_if_shell_was_lost(Syscall& call, const Waited& child) {
  if (!was_lost(child) || !call.process.binary().ends_with("make") ||
      call.tracee.load<std::uint32_t>(Exports(call.tracee).find("shell_function_pid")) != child.pid.number)
    return;
  call.self.add_notice(
      {.text = "make was killed, since a failure or a deadline ended the command of its $(shell ...)",
       .forbids_success = false});
  call.process.kill_by(SIGKILL);
}

}  // namespace vproc::native::calls
