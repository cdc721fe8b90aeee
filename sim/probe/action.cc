#include "sim/probe/action.h"

#include <fmt/format.h>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "sim/model/world.h"

namespace vproc::sim {
namespace {

std::string name_or_self(std::uint32_t number) { return number == 0 ? "self" : name_of(Pid{number}); }

std::string describe_fork(const act::Fork& fork) {
  std::string text = "fork";
  if (fork.options.group == ForkOptions::Group::lead) text += " a group leader";
  if (fork.options.group == ForkOptions::Group::join)
    text += " into group " + name_of(Pid{fork.options.join});
  return fork.options.place ? fmt::format("{} on n{}", text, number_of(fork.options.node)) : text;
}

std::string describe_wait(const act::Wait& wait) {
  const WaitFor& what = wait.what;
  return fmt::format("wait for {}{}{}{}{}{}", what.kind == WaitFor::Kind::group ? "group " : "",
                     what.kind == WaitFor::Kind::any ? "any" : name_of(Pid{what.number}),
                     what.stopped ? " +stopped" : "", what.continued ? " +continued" : "",
                     what.peek ? " +peek" : "", wait.hang ? "" : " +nohang");
}

std::string describe_handle(const act::Handle& handle) {
  constexpr std::array verbs{"reset", "catch", "ignore", "ignore in background"};
  return fmt::format("{} {}", verbs.at(static_cast<std::size_t>(handle.disposition)),
                     signal_name(handle.signal));
}

}  // namespace

std::string describe(const Action& action) {
  using namespace act;
  using Text = std::string;
  return std::visit(
      Overloaded{
          [](const Idle&) -> Text { return "idle"; },
          [](const Sleep& sleep) { return fmt::format("sleep {} us", sleep.span / 1us); },
          [](const Fork& fork) { return describe_fork(fork); },
          [](const Exec&) -> Text { return "exec"; },
          [](const Exit& exit) { return fmt::format("exit {}", exit.code); },
          [](const Wait& wait) { return describe_wait(wait); },
          [](const Signal& kill) {
            return fmt::format("kill -{} {}", signal_name(kill.signal), name_of(kill.target));
          },
          [](const Handle& handle) { return describe_handle(handle); },
          [](const Block& block) { return fmt::format("block {:#x}", block.mask); },
          [](const SetGroup& set) {
            return fmt::format("setpgid {} {}", name_or_self(set.pid), name_or_self(set.pgid));
          },
          [](const NewSession&) -> Text { return "setsid"; },
          [](const Move& move) {
            return fmt::format("migrate {} to n{}", name_or_self(move.pid), number_of(move.to));
          },
          [](const Inspect& inspect) { return "getpgid " + name_or_self(inspect.pid); },
          [](const AskIfOrphaned&) -> Text { return "ask if orphaned"; },
          [](const Subreap& change) -> Text { return change.is_subreaper ? "subreap" : "subreap no more"; },
          [](const WatchParent&) -> Text { return "watch parent"; },
          [](const GetPpid&) -> Text { return "getppid"; },
      },
      action);
}

std::string describe(const Outcome& outcome) {
  if (outcome.call.error) return std::string(vproc::describe(*outcome.call.error));
  if (outcome.waited) return name_of(outcome.waited->pid) + " " + name_of(outcome.waited->status);
  if (outcome.child) return name_of(*outcome.child);
  return outcome.call.orphaned ? "orphaned" : "ok";
}

}  // namespace vproc::sim
