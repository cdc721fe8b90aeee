// A program that is about to use what its machine has otherwise than its job's model goes to the model, and
// makes the call there: docs/unlike-machines.md.
#include <paths.h>
#include <sys/stat.h>

#include <climits>

#include "files/path_use.h"
#include "likeness/sighting.h"
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

using Kind = likeness::FileUse::Kind;
using Outcome = FileComparisons::Outcome;

constexpr Duration signals_patience = 100ms;  // The call is then made again, which lets a handler run.

// It gives up if the call is to be made again.
Task wait_while(Syscall& call, const std::function<bool()>& is_awaited) {
  const Timers& timers = call.process.services().timers;
  for (const Instant until = timers.now() + signals_patience;
       is_awaited() && !call.process.is_held_back() && timers.now() < until;) {
    call.process.wake_within(until - timers.now());
    co_await call.changed();
  }
}

// The outcome is unknown if the call is to be made again, as it is while the process is being sent away.
Task await_outcome(Syscall& call, bridge::CompareFile question, Outcome& outcome) {
  FileComparisons& comparisons = call.process.services().file_comparisons;
  outcome = comparisons.poll(question).value_or(Outcome::unknown);
  if (outcome != Outcome::unknown) co_return;
  const std::function<bool()> is_awaited = [&] { return comparisons.is_awaited(question); };
  co_await wait_while(call, is_awaited);
  if (!is_awaited()) outcome = comparisons.known(question.process, question.use);
}

// A program that is found is compared by its bytes once it has been executed.
likeness::Match match_marks(const Services& services, bridge::Key process, const files::Route& route,
                            const files::Reached& reached, Kind kind) {
  const std::optional<likeness::Way> way = files::way_of(route, reached, kind, *services.places);
  return way ? services.file_comparisons.match(process, *way, reached) : likeness::Match();
}

// Gives `differs` if the path must be compared by itself.
Task await_marks(Syscall& call, const files::Route& route, const files::Reached& reached, Kind kind,
                 Outcome& outcome) {
  Services& services = call.process.services();
  likeness::Match match = match_marks(services, call.self.key(), route, reached, kind);
  const std::function<bool()> is_awaited = [&] {
    match = match_marks(services, call.self.key(), route, reached, kind);
    return match.wanted && services.file_comparisons.awaits_marks(call.self.key());
  };
  outcome = Outcome::unknown;
  while (match.wanted) {
    services.file_comparisons.fetch_marks(call.self.key(), *match.wanted);
    co_await wait_while(call, is_awaited);
    if (is_awaited()) co_return;
  }
  outcome = match.is_alike ? Outcome::alike : Outcome::differs;
}

// A child of vfork cannot move. So it executes any file, and is then made to execute the right one elsewhere.
void execute_placeholder(Syscall& call, const std::string& wanted) {
  call.process.lineage.missing_program = wanted.find('/') == wanted.npos ? "./" + wanted : wanted;
  call.rewritten.set_arg(0, call.stash(std::to_array(_PATH_BSHELL)));
}

// Marks spare the daemon most questions, but it must hear of each change.
bool is_unnoted_change(const Services& services, const files::Reached& reached, Kind kind) {
  return !services.is_on_jobs_model && services.places &&
         files::is_noted_change(reached, kind, *services.places) &&
         !services.file_comparisons.has_noted_change(reached.path);
}

likeness::FileUse use_of(const Services& services, bridge::Key process, const files::Route& route,
                         const files::Reached& reached, Kind kind) {
  const FileComparisons& said = services.file_comparisons;
  return files::use_of(
      route, reached, kind, *services.places,
      {[&](std::string_view path) { return said.is_in_served_folder(path); },
       [&](const likeness::FileUse& use) { return said.known(process, use) == Outcome::alike; }});
}

}  // namespace

bool is_known_alike(const Services& services, bridge::Key process, const files::Route& route,
                    const files::Reached& reached, Kind kind) {
  if (services.is_on_jobs_model || !services.places) return true;
  if (is_unnoted_change(services, reached, kind)) return false;
  const bool is_in_tmpdir =
      reached.own_steps.size() == 1 && services.shared_paths()->tmpdir().has(reached.path);
  if ((is_in_tmpdir && !reached.lacks_interpreter) ||
      match_marks(services, process, route, reached, kind).is_alike)
    return true;
  const likeness::FileUse use = use_of(services, process, route, reached, kind);
  return services.file_comparisons.known(process, use) == Outcome::alike ||
         !files::may_differ(ties::normal_path(use.path), *services.places);
}

Task go_to_local_place(Syscall& call, std::string path) {
  if (call.number() == SYS_execve && call.process.lineage.loan) co_return execute_placeholder(call, path);
  call.self.note(NeedsHome{});
  co_await await_departure(call);
}

Task compare_file(Syscall& call, files::Route route, std::size_t index, Kind kind) {
  const Services& services = call.process.services();
  const files::Reached& reached = call.reached.at(index);
  const bool runs = route.aim == files::Route::Aim::run;
  if (runs) call.process.lineage.missing_program.clear();
  if (is_unnoted_change(services, reached, kind))
    call.process.services().file_comparisons.note_change(call.self.key(), reached.path);
  if (!services.own_mounts.empty() || is_known_alike(services, call.self.key(), route, reached, kind) ||
      call.process.traits.is_in_pid_namespace || !has_jobs_mounts(call.process, call.tracee.tid()))
    co_return;
  const bool is_found = reached.type != 0 && !reached.lacks_interpreter;
  const bool is_compared_afterwards = runs && is_found && reached.ends_on_own_disk;
  likeness::FileUse use = use_of(services, call.self.key(), route, reached, kind);
  // Otherwise the model may lack it too, and a search of the PATH must go on.
  const bool starts_anew = call.number() == SYS_execve && (use.kind == Kind::run || is_found);
  const bridge::CompareFile question{call.self.key(), std::move(use),
                                     !starts_anew && !is_compared_afterwards};
  Outcome outcome = Outcome::differs;
  co_await await_marks(call, route, reached, question.use.kind, outcome);
  if (outcome == Outcome::differs) co_await await_outcome(call, question, outcome);
  if (outcome == Outcome::alike && question.use != use_of(services, call.self.key(), route, reached, kind))
    co_return co_await compare_file(call, route, index, kind);
  if (outcome == Outcome::alike || (outcome == Outcome::differs && is_compared_afterwards)) co_return;
  // As on the model, so that a search of the PATH goes on.
  if (outcome == Outcome::extra_program && !question.may_leave) co_return call.fail(ENOENT);
  if (outcome == Outcome::differs && starts_anew) co_return execute_placeholder(call, route.path);
  co_await await_departure(call);
}

}  // namespace vproc::native::calls
