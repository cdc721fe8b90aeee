// A program that is about to use what its machine has otherwise than its job's model goes to the model, and
// makes the call there: docs/unlike-machines.md.
#include <paths.h>
#include <sys/stat.h>

#include <climits>
#include <ranges>

#include "files/digests.h"
#include "likeness/sighting.h"
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

using Kind = likeness::FileUse::Kind;
using Outcome = FileComparisons::Outcome;

constexpr Duration signals_patience = 100ms;  // The call is then made again, which lets a handler run.

// The outcome is unknown if the call is to be made again, as it is while the process is being sent away.
Task await_outcome(Syscall& call, bridge::CompareFile question, Outcome& outcome) {
  Services& services = call.process.services();
  FileComparisons& comparisons = services.file_comparisons;
  outcome = comparisons.poll(question).value_or(Outcome::unknown);
  if (outcome != Outcome::unknown) co_return;
  for (const Instant until = services.timers.now() + signals_patience; comparisons.is_awaited(question);) {
    if (call.process.is_held() || services.timers.now() >= until) co_return;
    call.process.wake_within(until - services.timers.now());
    co_await call.changed();
  }
  outcome = comparisons.known(question.process, question.use);
}

// A program's start uses thousands of names in a few folders. Gives `differs` if the path must be compared
// itself.
Task survey_folders(Syscall& call, const std::vector<std::string>& steps, Outcome& outcome) {
  FileComparisons& comparisons = call.process.services().file_comparisons;
  for (const std::string& step : std::views::reverse(steps)) {
    const std::string_view above = ties::folder_of(step);
    const bridge::CompareFile folder{
        call.self.key(), {std::string(above.empty() ? "/" : above), Kind::survey}, false};
    const bridge::CompareFile link{call.self.key(), {step, Kind::read, /*follows_last=*/false}, false};
    outcome = Outcome::differs;
    const bool is_link = &step != &steps.back();
    if (is_link ? comparisons.known(folder.process, folder.use) == Outcome::alike
                : comparisons.is_worth_surveying(folder.use.path))
      co_await await_outcome(call, folder, outcome);
    if (is_link && outcome == Outcome::differs) co_await await_outcome(call, link, outcome);
    if (outcome != Outcome::alike) co_return;
  }
}

bool is_surveyed(const Services& services, bridge::Key process, const std::vector<std::string>& steps,
                 Kind kind) {
  return std::ranges::all_of(steps, [&](const std::string& step) {
    return services.file_comparisons.is_surveyed(process, step, kind == Kind::list && &step == &steps.back());
  });
}

// A search, or a package's imports, would otherwise cost several questions for each small folder.
Task survey_tree(Syscall& call, const std::vector<std::string>& steps, Kind kind, Outcome& outcome) {
  const auto tree = call.process.services().file_comparisons.tree_worth_surveying(steps.back());
  if (!tree) co_return;
  const bridge::CompareFile question{
      call.self.key(), {.path = *tree, .kind = Kind::survey, .is_deep = true}, false};
  co_await await_outcome(call, question, outcome);
  outcome =
      is_surveyed(call.process.services(), call.self.key(), steps, kind) ? Outcome::alike : Outcome::differs;
}

// Only the daemon knows whether the machine's own /tmp is a difference.
bool may_differ(std::string_view path, const ties::Places& places) {
  return likeness::is_compared(path, places) || (!places.has_farms_tmp && ties::is_replaced(path));
}

// A child of vfork cannot move. So it executes any file, and is then made to execute the right one elsewhere.
void execute_placeholder(Syscall& call, const std::string& wanted) {
  call.process.lineage.missing_program = wanted.find('/') == wanted.npos ? "./" + wanted : wanted;
  call.rewritten.set_arg(0, call.stash(std::to_array(_PATH_BSHELL)));
}

likeness::FileUse use_of(const files::Route& route, const files::Reached& reached, Kind kind) {
  likeness::FileUse use{reached.own_way};
  if (reached.ends_on_own_disk)
    use = {reached.own_way, route.aim == files::Route::Aim::run ? Kind::run : kind, route.follows_last};
  if (reached.lacks_interpreter) use = {reached.path, Kind::run};
  use.path.resize(std::min<std::size_t>(use.path.size(), PATH_MAX));
  return use;
}

// A survey goes by sizes and times. Some installers give every file one time, so a small file that is to be
// read must be compared by its bytes.
bool can_be_surveyed(const files::Route& route, const files::Reached& reached, Kind kind) {
  const bool is_read = kind == Kind::read && route.aim == files::Route::Aim::open && reached.type == S_IFREG;
  if (is_read && reached.size != 0 && reached.size <= files::largest_digested &&
      !likeness::is_kept_by_each_machine(reached.path))
    return false;
  const auto is_plain = [](const std::string& step) {
    return step.size() <= PATH_MAX && step.starts_with('/');
  };
  return reached.ends_on_own_disk && kind != Kind::run && std::ranges::all_of(reached.own_steps, is_plain);
}

}  // namespace

bool is_known_alike(const Services& services, bridge::Key process, const files::Route& route,
                    const files::Reached& reached, Kind kind) {
  if (services.is_on_jobs_model || !services.places) return true;
  const likeness::FileUse use = use_of(route, reached, kind);
  return (can_be_surveyed(route, reached, use.kind) &&
          is_surveyed(services, process, reached.own_steps, use.kind)) ||
         services.file_comparisons.known(process, use) == Outcome::alike ||
         !may_differ(ties::normal_path(use.path), *services.places);
}

Task compare_file(Syscall& call, files::Route route, std::size_t index, Kind kind) {
  const Services& services = call.process.services();
  const files::Reached& reached = call.reached.at(index);
  const bool runs = route.aim == files::Route::Aim::run;
  if (runs) call.process.lineage.missing_program.clear();
  if (!services.own_mounts.empty() || is_known_alike(services, call.self.key(), route, reached, kind) ||
      call.process.traits.is_in_pid_namespace || !has_jobs_mounts(call.process, call.tracee.tid()))
    co_return;
  const bool is_found = reached.type != 0 && !reached.lacks_interpreter;
  const bool is_compared_afterwards = runs && is_found && reached.ends_on_own_disk;
  likeness::FileUse use = use_of(route, reached, kind);
  const bool may_be_surveyed = can_be_surveyed(route, reached, use.kind);
  // Otherwise the model may lack it too, and a search of the PATH must go on.
  const bool starts_anew = call.number() == SYS_execve && (use.kind == Kind::run || is_found);
  const bridge::CompareFile question{call.self.key(), std::move(use),
                                     !starts_anew && !is_compared_afterwards};
  Outcome outcome = Outcome::differs;
  if (may_be_surveyed) co_await survey_tree(call, reached.own_steps, question.use.kind, outcome);
  if (may_be_surveyed && outcome == Outcome::differs && question.use.kind != Kind::list)
    co_await survey_folders(call, reached.own_steps, outcome);
  if (outcome == Outcome::differs) co_await await_outcome(call, question, outcome);
  if (outcome == Outcome::alike || (outcome == Outcome::differs && is_compared_afterwards)) co_return;
  // As on the model, so that a search of the PATH goes on.
  if (outcome == Outcome::extra_program && !question.may_leave) co_return call.fail(ENOENT);
  if (outcome == Outcome::differs && starts_anew) co_return execute_placeholder(call, route.path);
  co_await await_departure(call);
}

}  // namespace vproc::native::calls
