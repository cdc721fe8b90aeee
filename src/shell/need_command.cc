#include "shell/need_command.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/launch_variables.h"
#include "shell/run/process.h"

namespace vproc::shell {
namespace {

bool has_other_input(const State& state) {
  const Stream& input = state.descriptors.get(STDIN_FILENO);
  return input != nullptr && input->kind() != Description::Kind::null && !Streams::is_jobs_own(input);
}

// Whether the command that is about to be called is the first of a pipeline's later stage.
bool is_piped_into(const Position& at) {
  const auto begins_here = [&at](std::uint32_t next) {
    while (next < at.next) {
      const Instruction& step = at.code->instructions[next];
      const bool is_substitution =
          step.op == Op::fork && at.code->forks[step.a].kind == ForkSite::Kind::substitution;
      if (!is_substitution && step.op >= Op::call && step.op != Op::check) return false;
      next = is_substitution ? step.b : next + 1;
    }
    return next == at.next;
  };
  return at.code != nullptr && std::ranges::any_of(at.code->forks, [&](const ForkSite& site) {
           return !site.stages.empty() &&
                  std::any_of(site.stages.begin() + 1, site.stages.end(), begins_here);
         });
}

// A loop has read a line of its list before it runs anything, and keeps the list open.
bool is_commands_own(Process& parent, const Stream& input) {
  if (!parent.value_of(Name(fed_input_variable)).empty()) return true;
  if (!S_ISREG(parent.services.streams.type_of(input))) return false;
  const Answer& offset = parent.ask([&] { return Io::seek(input, 0, SEEK_CUR); });
  return offset.error == 0 && offset.count == 0;
}

}  // namespace

bool is_given_input(const State& parent) {
  if (!has_other_input(parent)) return false;
  const Scope* scope = parent.frames.empty() ? nullptr : std::get_if<Scope>(&parent.frames.back());
  const bool is_redirected =
      scope != nullptr && scope->of_simple_command &&
      std::ranges::count(scope->descriptors, STDIN_FILENO, &Scope::Replaced::descriptor) != 0;
  return is_redirected || is_piped_into(parent.at);
}

// A file or pipe may be a loop's list, or make's, or meant for the command. Only a read can tell.
void withhold_input(Process& parent, State& state) {
  Streams& streams = parent.services.streams;
  const Stream& input = state.descriptors.get(STDIN_FILENO);
  const bool may_have_data =
      input != nullptr && input->kind() != Description::Kind::null && !input->is_terminal();
  state.descriptors.set_like_siblings(
      STDIN_FILENO,
      may_have_data ? streams.withheld_input(input, is_commands_own(parent, input)) : streams.null(O_RDONLY));
}

}  // namespace vproc::shell
