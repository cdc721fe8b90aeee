#include "native/move/shell_exec.h"

#include <elf.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "base/first_line.h"
#include "base/launch_variables.h"
#include "native/calls/calls.h"
#include "native/move/setting.h"
#include "native/move/thread_image.h"
#include "native/process/sharers.h"
#include "room/default_needs.h"
#include "room/need.h"

namespace vproc::native {
namespace {

std::vector<SignalInfo> signals_pending_in(Process& process) {
  std::vector<SignalInfo> signals;
  for (const bool of_process : {false, true}) {
    for (const auto& [info] : pending_signals(process.threads().front()->tracee, of_process))
      signals.push_back(process.signals().describe(info));
  }
  return signals;
}

std::string_view last_component(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// As it was given to execve. The kernel leaves it at the top of the new stack.
std::string executed_path(Process& process) {
  const std::string table = procfs::read(process.real_pid(), "auxv");
  for (std::size_t at = 0; at + sizeof(Elf64_auxv_t) <= table.size(); at += sizeof(Elf64_auxv_t)) {
    std::array<std::uint64_t, 2> entry{};
    std::memcpy(entry.data(), table.data() + at, sizeof entry);
    if (entry[0] != AT_EXECFN) continue;
    std::string path;
    std::array<char, sizeof(std::uint64_t)> word{};  // The stack ends with one more of these, of zeros.
    while (path.find('\0') == std::string::npos && path.size() < PATH_MAX &&
           process.threads().front()->tracee.read_at_once(entry[1] + path.size(), word)) {
      path.append(word.data(), word.size());
    }
    return path.substr(0, path.find('\0'));
  }
  return {};
}

// fexecve and execveat reach a program through a descriptor. If that was closed by the call, it is no script.
std::string without_descriptor(const Process& process, std::string path) {
  for (const std::string_view folder : {"/dev/fd/", "/proc/self/fd/"}) {
    if (!path.starts_with(folder)) continue;
    const std::size_t end = std::min(path.find('/', folder.size()), path.size());
    const std::string opened =
        procfs::read_link(process.real_pid(), "fd/" + path.substr(folder.size(), end - folder.size()));
    return opened.empty() ? procfs::read_link(process.real_pid(), "exe") : opened + path.substr(end);
  }
  return path;
}

bool holds_signalfd(const Process& process) {
  return std::ranges::any_of(procfs::numbers_in(process.real_pid(), "fd"),
                             [&](int fd) { return procfs::is_signalfd(process.real_pid(), fd); });
}

// With no `arguments`, the shell has the process's own. Otherwise they name its program by path, and that
// gets its argv[0] back, unless the kernel has put a script's interpreter there. Throws Refusal.
void hand_over_to_shell(Process& process, std::vector<std::string> arguments, bool is_script) {
  if (process.traits.pins.contains(PinScope::keyring))
    throw Refusal(process.traits.pins.at(PinScope::keyring));
  Setting setting = capture_setting(process, true, /*needs_program=*/!runs_vsh(process));
  if (!arguments.empty() && !is_script && !setting.arguments.empty())
    setting.environment.push_back(fmt::format("{}={}", program_name_variable, setting.arguments.front()));
  if (is_need(process) && is_fed_alone(process, STDIN_FILENO))
    setting.environment.push_back(fmt::format("{}=1", fed_input_variable));
  Descriptors descriptors = adopt_descriptors(process);
  Traits traits = process.traits;
  traits.uses_signalfd = traits.uses_signalfd && holds_signalfd(process);
  std::string inheritance = Inheritance::of(setting, traits);
  RemoteVproc& self = process.self();
  Usage used = process.accounts.before_moves;
  used.add(time_used_by(process.real_pid()));
  self.add_usage(used);
  process.accounts.alarm = calls::alarm_left(process);
  self.become_shell({.arguments = std::move(arguments.empty() ? setting.arguments : arguments),
                     .environment = std::move(setting.environment),
                     .directory = std::move(setting.directory),
                     .umask = setting.umask,
                     .limits = std::move(setting.limits),
                     .niceness = std::max(setting.niceness - process.services().added_niceness(), 0),
                     .scheduling = std::move(inheritance),
                     .descriptors = std::move(descriptors),
                     .script = process.accounts.script.or_blank().was_opened ? Box<SubmittedScript>()
                                                                             : process.accounts.script},
                    setting.ignored, signals_pending_in(process));
}

// `need` is the first of the words, if there are any.
bool asks_for_counts(const std::vector<std::string>& words) {
  if (words.empty()) return false;
  const auto options = room::parse_need(std::vector<std::string_view>(words.begin() + 1, words.end()));
  return options && !options->need.counts.empty();
}

}  // namespace

bool runs_vsh(const Process& process) {
  const std::string& program = process.binary();
  return program.ends_with("/vsh") || program.ends_with("/vsh (deleted)");
}

bool is_need(const Process& process) {
  return runs_vsh(process) && procfs::read(process.real_pid(), "comm") == "need\n";
}

std::vector<std::string> under_job_need(Process& process) {
  const ProgramNeeds& needs = process.self().job().needs;
  if (needs.empty()) return {};
  const std::string given = executed_path(process), path = without_descriptor(process, given);
  auto options = needs.find(std::string(last_component(given)));
  if (options == needs.end()) options = needs.find(std::string(last_component(path)));
  std::vector<std::string> command = procfs::strings_in(process.real_pid(), "cmdline");
  // So the C library and dash run a script that the kernel has refused for want of a "#!". Bash is made to
  // do likewise.
  const bool is_shell = stands_for_its_script(given);
  const bool is_fallback = options == needs.end() && is_shell && command.size() > 1 && command[0] == given;
  if (is_fallback) options = needs.find(std::string(last_component(command[1])));
  if (options == needs.end() || command.empty()) return {};
  const auto asked = room::options_to_ask(options->second, process.self().counted());
  if (!asked) return {};
  // For a script, the kernel has put its interpreter, and perhaps an option, in front of its path.
  const auto reach = command.begin() + std::min<std::ptrdiff_t>(3, std::ssize(command));
  const auto script = std::find(command.begin() + 1, reach, given);
  if (!is_fallback && script != reach && last_component(command.front()) != options->first)
    command.erase(command.begin(), script);
  command.front() = path.find('/') == std::string::npos ? "./" + path : path;
  command.insert(command.begin(), "--");
  command.insert(command.begin(), asked->begin(), asked->end());
  command.insert(command.begin(), "need");
  return command;
}

Execution execution_of(Process& process) {
  const std::string given = executed_path(process), path = without_descriptor(process, given);
  Execution execution{path.find('/') == std::string::npos ? "./" + path : path};
  // A binary may be given its own path as an argument, but then its name comes first.
  const std::vector<std::string> command = procfs::strings_in(process.real_pid(), "cmdline");
  if (command.empty() || last_component(command.front()) == last_component(given)) return execution;
  const auto reach = command.begin() + std::min<std::ptrdiff_t>(3, std::ssize(command));
  if (const auto script = std::find(command.begin() + 1, reach, given); script != reach)
    execution.words_added = static_cast<std::uint32_t>(script - command.begin());
  return execution;
}

void execute_elsewhere(Process& process, const Execution& execution) {
  std::vector<std::string> command = procfs::strings_in(process.real_pid(), "cmdline");
  command.erase(command.begin(),
                command.begin() + std::min<std::ptrdiff_t>(execution.words_added + 1, std::ssize(command)));
  command.insert(command.begin(), {"vsh", "-c", R"(exec "$@")", "vsh", execution.path});
  try {
    hand_over_to_shell(process, std::move(command), execution.words_added != 0);
  } catch (const Refusal& refusal) {
    process.self().add_notice(
        {fmt::format("{} was not run, since its machine differs from its job's others and {}", execution.path,
                     refusal.what())});
    process.self().exit(Status::exited(126));
  }
}

bool become_shell(Process& process) {
  const std::vector<std::string> under_need = under_job_need(process);
  try {
    hand_over_to_shell(process, under_need, !under_need.empty() && execution_of(process).words_added != 0);
    return true;
  } catch (const Refusal& refusal) {
    // A real vsh can run no program, and its script might hide that.
    const std::string_view why = refusal.what();
    if (runs_vsh(process) && !is_need(process) &&
        (why.starts_with(holds_lock) || why == pins::own_session_keyring)) {
      process.complain(fmt::format("cannot run its script, since {}", refusal.what()));
      process.self().exit(Status::exited(126));
      return false;
    }
    if (!under_need.empty()) {
      process.complain(fmt::format("cannot wait for {}, since {}",
                                   asks_for_counts(under_need) ? "its licence" : "room", refusal.what()));
      process.self().add_notice({fmt::format(
          "a program was not run, since it could not wait for its default need: {}", refusal.what())});
      process.self().exit(Status::exited(1));
      return false;
    }
    if (is_need(process)) {
      process.complain(fmt::format("cannot wait for room, since {}", refusal.what()));
      process.self().exit(Status::exited(1));
    }
    return false;
  }
}

}  // namespace vproc::native
