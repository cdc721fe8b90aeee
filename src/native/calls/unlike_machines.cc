// A program that is about to use what its machine has otherwise than its job's model goes to the model, and
// makes the call there: docs/unlike-machines.md.
#include <paths.h>

#include <climits>

#include "likeness/sighting.h"
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

using Kind = likeness::FileUse::Kind;
using Outcome = FileComparisons::Outcome;

constexpr Duration signals_patience = 100ms;  // The call is then made again, which lets a handler run.

Task await_outcome(Syscall& call, bridge::CompareFile question, Outcome& outcome) {
  Services& services = call.process.services();
  for (const Instant until = services.timers.now() + signals_patience;;) {
    const std::optional<Outcome> known = services.file_comparisons.poll(question);
    outcome = known.value_or(Outcome::unknown);
    if (known || call.process.is_held() || services.timers.now() >= until) co_return;
    call.process.wake_within(until - services.timers.now());
    co_await call.changed();
  }
}

// A child of vfork cannot move. So it executes any file, and is then made to execute the right one elsewhere.
void execute_placeholder(Syscall& call, const std::string& wanted) {
  call.process.lineage.missing_program = wanted.find('/') == wanted.npos ? "./" + wanted : wanted;
  call.rewritten.set_arg(0, call.stash(std::to_array(_PATH_BSHELL)));
}

}  // namespace

Task compare_file(Syscall& call, files::Route route, std::size_t index, Kind kind) {
  const Services& services = call.process.services();
  const files::Reached& reached = call.reached.at(index);
  const bool runs = route.aim == files::Route::Aim::run;
  if (runs) call.process.lineage.missing_program.clear();
  if (services.is_on_jobs_model || !services.own_mounts.empty() || !services.places) co_return;
  const bool is_found = reached.type != 0 && !reached.lacks_interpreter;
  if (runs && is_found && reached.ends_on_own_disk) co_return;  // It is compared once it has been executed.
  likeness::FileUse use{reached.own_way};
  if (reached.ends_on_own_disk) use = {reached.own_way, runs ? Kind::run : kind, route.follows_last};
  if (reached.lacks_interpreter) use = {reached.path, Kind::run};
  use.path.resize(std::min<std::size_t>(use.path.size(), PATH_MAX));
  if (services.file_comparisons.is_alike(use) ||
      !likeness::is_compared(ties::normal_path(use.path), *services.places) ||
      call.process.traits.is_in_pid_namespace || !has_jobs_mounts(call.process, call.tracee.tid()))
    co_return;
  // Otherwise the model may lack it too, and a search of the PATH must go on.
  const bool starts_anew = call.number() == SYS_execve && (use.kind == Kind::run || is_found);
  const bridge::CompareFile question{call.self.key(), std::move(use), !starts_anew};
  Outcome outcome{};
  co_await await_outcome(call, question, outcome);
  if (outcome == Outcome::alike) co_return;
  if (outcome == Outcome::differs && starts_anew) co_return execute_placeholder(call, route.path);
  co_await await_departure(call);
}

}  // namespace vproc::native::calls
