#include "shell/need_command.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/launch_variables.h"
#include "frames/deed.h"
#include "shell/run/process.h"

namespace vproc::shell {
namespace {

// The layer itself may give these another value in each attempt. bash sets `_` to the path of `need`.
constexpr auto varying = std::to_array<std::string_view>(
    {"VP_ATTEMPT", "VP_RESUME", "VP_CHECKPOINT", "VP_CORES", "VP_MEMORY", "TMPDIR", "PPID", "_"});

// Attempts begin on different nodes, and each adds its own folder of `need` to the PATH.
std::vector<std::string> users_folders(std::string_view path, const Job& job) {
  std::vector<std::string> folders = absl::StrSplit(std::string(path), ':');
  if (!job.added_to_path.empty()) std::erase(folders, job.added_to_path);
  return folders;
}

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

std::string digest_of_command(Process& parent, const State& state, bool is_own) {
  std::string text;
  Writer out(text);
  out(state.settings->folder.path, std::uint64_t{state.arguments.list().size()});
  for (const Text& word : state.arguments.list()) out(word.view());
  const auto attribute = is_own ? &Variable::is_set : &Variable::exported;
  for (const Variable* variable : state.variables.sorted(attribute, parent.effort)) {
    const std::string_view name = variable->name.view();
    if (!variable->is_set || std::ranges::count(varying, name) != 0) continue;
    if (name == "PATH") {
      out(name, users_folders(variable->value.view(), parent.self.job()));
    } else {
      out(name, variable->value.view());
    }
  }
  if (is_own) {
    for (const auto& [name, function] : state.functions->table())
      out(name, function.index, XXH3_64bits(function.code->identity.data(), function.code->identity.size()));
  }
  parent.burn(text.size());
  return frames::digest_of(text);
}

}  // namespace vproc::shell
