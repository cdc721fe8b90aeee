#include "shell/run/programs.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>
#include "room/default_needs.h"

#include "base/first_line.h"
#include "base/launch_variables.h"
#include "base/system_tools.h"
#include "shell/run/control.h"
#include "shell/run/jobs.h"
#include "shell/run/like_machines.h"
#include "shell/run/local_things.h"
#include "shell/run/start.h"
#include "shell/run/traps.h"
#include "shell/shell.h"
#include "shell/signature.h"
#include "shell/sleeper.h"
#include "shell/waiter.h"

namespace vproc::shell {
namespace {

using Words = std::span<const Text>;

constexpr std::size_t max_arguments_size = 6 << 20;  // With the environment. Linux never takes more.
constexpr std::size_t small_arguments_size = 64 << 10;

[[noreturn]] void cannot_run(std::string_view name, int error) {
  if (error == ENOENT) throw ShellError{fmt::format("{}: not found", name), 127};
  throw ShellError{fmt::format("{}: {}", name, describe_errno(error)), 126};
}

enum class Role { command, interpreter };

Program program_of(Process& process, std::string path, Words words, Role role) {
  const Settings& settings = *process.state.settings;
  Program program{.path = std::move(path),
                  .directory = settings.folder.logical_path,
                  .umask = settings.umask,
                  .limits = settings.limits,
                  .niceness = settings.niceness,
                  .scheduling = settings.scheduling,
                  .descriptors = process.state.descriptors,
                  .script = settings.briefing.for_interpreter};
  std::size_t size = 0;
  const auto count = [&](std::size_t bytes) {
    size += bytes + 1 + sizeof(char*);
    process.check_size(size);
    if (size > max_arguments_size) cannot_run(words.front(), E2BIG);
    process.burn(bytes + 64);
  };
  for (const Text& word : words) {
    count(word.size());
    program.arguments.emplace_back(word.view());
  }
  for (const Variable* variable : process.state.variables.sorted(&Variable::exported, process.effort)) {
    if (!variable->is_set) continue;
    if (variable->name == program_name_variable) {
      if (role == Role::command) program.arguments.front() = variable->value.view();
      continue;
    }
    count(variable->name.size() + 1 + variable->value.size());
    program.environment.push_back(fmt::format("{}={}", variable->name.view(), variable->value.view()));
  }
  // A program may have to wait for its start, and the daemon keeps all this meanwhile.
  const MemoryAccount& memory = process.self.memory();
  if (size > small_arguments_size ? memory.is_full() : memory.is_overfull())
    raise_error("Cannot fork: {}", describe(Error::out_of_memory));
  return program;
}

std::unique_ptr<Pproc> new_shell(Process& process, Program program) {
  State state = initial_state(std::move(program), process.services);
  state.settings->folder = process.state.settings->folder;
  state.settings->briefing = process.state.settings->briefing.of_script();
  state.settings->briefing.for_interpreter = process.state.settings->briefing.for_interpreter;
  state.settings->briefing.knows_folder = true;
  state.may_have_moved_folder = process.state.may_have_moved_folder;
  return std::make_unique<Shell>(process.services, std::move(state));
}

// Where our directory is now. A program starts even if that is known to have been removed: it is then in a
// removed folder, where no relative name can mean another's file.
std::string directory_for_program(Process& process) {
  const WorkingFolder& folder = process.state.settings->folder;
  const Answer& found = process.ask([&] { return Io::resolve(process.absolute(".")).within(folder); });
  if (found.error == 0) {
    folder.grip.shared->is_held_open = true;
    return found.data;
  }
  const bool is_gone = found.error == ESTALE || found.error == ENOENT;
  if (is_gone && !folder.is_removed && !folder.path.ends_with(removed_mark)) {
    require_like_machine(process);
    process.fail_for_folder();
  }
  return is_gone ? folder.path + std::string(removed_mark) : folder.path;
}

// A subshell that does `exec "$@"`, for what must be done by the new process itself.
std::unique_ptr<Pproc> executor(Process& process, Words words) {
  State child = subshell_state(process, Needs{});
  child.arguments = make_arguments(words);
  child.options.set(Option::xtrace, false);
  const std::string_view file = process.state.at.code->file;
  child.at = {process.services.library.compile({file, process.line(), "exec \"$@\""}, {}).code};
  return std::make_unique<Shell>(process.services, std::move(child));
}

const Answer& load_header(Process& process, std::string_view path) {
  return process.ask_to_use({std::string(path)},
                            [&] { return Io::load(process.absolute(path), signature_reach); });
}

bool is_named_vsh(std::string_view path) { return path == "vsh" || path.ends_with("/vsh"); }

// Whether the file names vsh, or execve would say ENOEXEC.
bool is_script_for_vsh(Process& process, const FirstLine& line, std::string_view head) {
  if (line.interpreter.empty()) return !head.starts_with("\177ELF") && !head.starts_with("#!");
  if (!head.starts_with("#!")) return true;
  return are_only_options(line.options) &&
         (is_named_vsh(line.interpreter) || (line.interpreter.starts_with('/') &&
                                             is_start_of_vsh(load_header(process, line.interpreter).data)));
}

bool is_systems_tool(Process& process, std::string_view name, std::string_view search_path) {
  process.effort.add(search_path.size() / 4);
  if (process.services.launcher == nullptr ||
      process.state.settings->briefing.plain_path == digest_of_path(search_path))
    return true;
  const std::vector<std::string> folders = folders_before_systems(search_path);
  return folders.empty() ||
         !search(process, name, fmt::to_string(fmt::join(folders, ":")), X_OK, /*compares=*/false);
}

// Null unless the process is the attempt of a `need --keep`. Even our own programs are then real ones.
std::unique_ptr<Pproc> load_kept_frame(Process& process, Words words, std::string_view search_path) {
  const Tenancy* tenancy = Kernel::tenancy_of(process.self);
  KeptLauncher* keepers = process.services.options.keepers;
  if (keepers == nullptr || tenancy == nullptr || tenancy->leases.empty()) return nullptr;
  const Box<Keeping>& keeping = tenancy->leases.front().terms.keeping;
  if (!keeping) return nullptr;
  Program program = program_of(process, "", words, Role::command);
  if (!keeping->left) {
    const OrErrno<std::string> path = search(process, words.front(), search_path, X_OK, /*compares=*/false);
    if (!path) cannot_run(words.front(), path.error());
    if (read_first_line(load_header(process, *path).data).kind == FirstLine::Kind::from_windows)
      throw ShellError{fmt::format("{}: {}", words.front().view(), advice_on_windows_lines), 127};
    program.path = *path;
    program.directory = directory_for_program(process);
  }
  return *keepers->launch(std::move(program));
}

std::unique_ptr<Pproc> load_program(Process& process, Words words, std::string_view search_path,
                                    Role role = Role::command) {
  if (std::unique_ptr<Pproc> frame = load_kept_frame(process, words, search_path)) return frame;
  const std::string_view name = words.front();
  if (const std::vector<Text> operands = under_job_need(process.self, name, words);
      name == "need" || !operands.empty()) {
    return name == "need" ? start_need(process, words.subspan(1))
                          : start_need(process, operands, /*only_programs=*/true);
  }
  if (name == "sleep" && is_systems_tool(process, name, search_path)) {
    process.effort.add(2 * words.size());
    SleepState state{parse_sleep(words.subspan(1)), Text(join(words, max_listed_command)),
                     process.state.descriptors};
    return std::make_unique<Sleeper>(process.services, std::move(state));
  }
  if (name == "setsid" && is_systems_tool(process, name, search_path)) return executor(process, words);
  if (name == "vsh") return new_shell(process, program_of(process, "", words, role));

  const OrErrno<std::string> path = search(process, name, search_path, X_OK, /*compares=*/false);
  if (!path) require_like_machine(process, name, search_path);
  if (!path) cannot_run(name, path.error());
  const Answer header = load_header(process, *path);
  Program program = program_of(process, *path, words, role);
  // A real vsh would be a cluster of its own, and could not trace its programs while we trace it.
  if (is_start_of_vsh(header.data) || (header.error != 0 && is_named_vsh(*path)))
    return new_shell(process, std::move(program));
  const FirstLine line = read_first_line(header.data);
  if (line.kind == FirstLine::Kind::from_windows)
    throw ShellError{fmt::format("{}: {}", name, advice_on_windows_lines), 127};
  if (!line.launcher.empty()) {
    if (role == Role::interpreter) cannot_run(name, ENOEXEC);
    std::vector<Text> command(line.launcher.begin(), line.launcher.end());
    command.emplace_back(*path);
    command.insert(command.end(), words.begin() + 1, words.end());
    return load_program(process, command, search_path, Role::interpreter);
  }
  if (header.error == 0 && is_script_for_vsh(process, line, header.data)) {
    require_like_machine(process, name, search_path);
    if (line.interpreter.empty() && line.kind == FirstLine::Kind::program) cannot_run(name, ENOEXEC);
    program.arguments.front() = *path;
    program.arguments.insert(program.arguments.begin(), {"vsh", "--"});
    program.arguments.insert(program.arguments.begin() + 1, line.options.begin(), line.options.end());
    return new_shell(process, std::move(program));
  }
  if (process.services.launcher == nullptr) cannot_run(name, ENOSYS);
  program.directory = directory_for_program(process);
  require_like_machine(process, name, search_path);
  OrErrno<std::unique_ptr<Pproc>> launched = process.services.launcher->launch(std::move(program));
  if (!launched) cannot_run(name, launched.error());
  return std::move(*launched);
}

// Becomes the leader of a session, and drops `setsid` and its options from the words.
Flow run_setsid(Process& process, std::size_t first) {
  Scratch& scratch = process.scratch();
  const auto start = scratch.words.begin() + static_cast<std::ptrdiff_t>(first);
  auto command = start + 1;
  bool forks = process.self.pgid().number == process.self.pid().number && !scratch.progress.calling,
       waits = false;
  while (command != scratch.words.end() && command->view().starts_with('-')) {
    const std::string_view option = *command++;
    if (option == "--") break;
    const std::string_view letters = option == "--fork" ? "f" : option == "--wait" ? "w" : option.substr(1);
    if (letters.find_first_not_of("fw") != std::string_view::npos) {
      throw ShellError{fmt::format("setsid: unrecognized option '{}'", option), 1};
    }
    forks = forks || letters.find('f') != std::string_view::npos;
    waits = waits || letters.find('w') != std::string_view::npos;
  }
  if (command == scratch.words.end()) throw ShellError{"setsid: no command specified", 1};

  if (forks) {
    if (process.has_signal()) {
      start_trap(process);
      return Flow::again;
    }
    std::vector<Text> plain{*start};
    plain.insert(plain.end(), command, scratch.words.end());
    process.state.options.set(Option::monitor, false);
    fork_program(process, executor(process, plain), "");
    if (!waits) process.state.foreground = nullptr;
    process.state.is_exiting = true;
    exit_shell(process, 0);
    return Flow::again;
  }
  if (!std::exchange(scratch.progress.calling, true)) process.self.setsid();
  const std::optional<Vproc::CallResult> result = process.self.take_result();
  if (!result) return Flow::blocked;
  scratch.progress.calling = false;
  if (result->error) {
    throw ShellError{fmt::format("setsid: {}", describe(*result->error)), status_of(*result->error)};
  }
  // What is left is run by `exec`, since it must not be taken for a function or a builtin.
  scratch.words.erase(scratch.words.begin(), command);
  scratch.words.insert(scratch.words.begin(), {Text("exec"), Text("--")});
  return Flow::again;
}

// The files that a frame's own redirections have opened can then go to its node.
void let_go_of_outputs(State& state) {
  const auto* scope = state.frames.empty() ? nullptr : std::get_if<Scope>(&state.frames.back());
  if (scope == nullptr || !scope->of_simple_command) return;
  for (const auto& [descriptor, before] : scope->descriptors) {
    const Stream stream = state.descriptors.get(descriptor);
    if (Streams::home_of_file(stream) != no_node && !stream->is_readable())
      state.descriptors.set(descriptor, before);
  }
}

}  // namespace

std::vector<Text> under_job_need(const Vproc& self, std::string_view program, std::span<const Text> command) {
  const ProgramNeeds& needs = self.job().needs;
  if (needs.empty()) return {};
  auto options = needs.find(std::string(last_component(program)));
  if (options == needs.end() && command.size() > 1 && stands_for_its_script(program))
    options = needs.find(std::string(last_component(command[1])));
  if (options == needs.end()) return {};
  const Tenancy* tenancy = Kernel::tenancy_of(self);
  const auto asked =
      room::options_to_ask(options->second, tenancy != nullptr ? &tenancy->counted.or_blank() : nullptr);
  if (!asked) return {};
  std::vector<Text> operands(asked->begin(), asked->end());
  operands.emplace_back("--");
  operands.insert(operands.end(), command.begin(), command.end());
  return operands;
}

bool is_managed_program(std::string_view name) {
  return name == "sleep" || name == "setsid" || name == "vsh" || name == "need";
}

std::string_view last_component(std::string_view path) { return path.substr(path.rfind('/') + 1); }

OrErrno<std::string> search(Process& process, std::string_view name, std::string_view path, int mode,
                            bool compares) {
  int error = ENOENT;
  if (name.empty()) return tl::unexpected(error);
  const bool as_given = name.find('/') != std::string_view::npos;
  process.effort.add(path.size() / 4);
  for (const std::string_view directory : split(as_given ? "" : path, ':')) {
    std::string candidate = directory.empty() ? std::string(name) : fmt::format("{}/{}", directory, name);
    process.effort.add(4 + candidate.size() / 16);
    const auto look = [&] { return Io::stat(process.absolute(candidate), true, process.state.descriptors); };
    const Answer& found =
        compares ? process.ask_to_use({candidate}, look) : process.ask_about(candidate, look);
    if (found.error == EIO || (as_given && found.error == EACCES)) return tl::unexpected(found.error);
    if (found.error != 0) continue;
    if (S_ISREG(found.status.mode) &&
        process.ask_about(candidate, [&] { return Io::access(process.absolute(candidate), mode); }).error ==
            0)
      return candidate;
    error = EACCES;
  }
  return tl::unexpected(error);
}

Flow run_program(Process& process, std::size_t first, std::string_view path) {
  // A question in flight must have its answer before the scratch is set aside.
  if (process.has_signal() && !process.scratch().io) {
    start_trap(process);
    return Flow::again;
  }
  const Words words = Words(process.scratch().words).subspan(first);
  std::unique_ptr<Pproc> child = load_program(process, words, path);
  if (process.has_signal()) {
    start_trap(process);
    return Flow::again;
  }
  const bool is_real = child->kind() == HostKind::native;
  Vproc& forked = fork_program(process, std::move(child),
                               process.has(Option::monitor) ? join(words, max_listed_command) : "");
  if (is_real) note_program(process, forked, words.subspan(1));
  if (words.front() == "need" || !under_job_need(process.self, words.front(), words).empty())
    let_go_of_outputs(process.state);
  return Flow::next;
}

Flow exec_program(Process& process, std::size_t first, std::string_view path) {
  const Words words = Words(process.scratch().words).subspan(first);
  if (words.front() == "setsid" && is_systems_tool(process, words.front(), path))
    return run_setsid(process, first);
  std::unique_ptr<Pproc> replacement = load_program(process, words, path);
  if (process.has_signal()) {
    start_trap(process);
    return Flow::again;
  }
  give_way_to_traps(process, ~SignalMask{0});
  if (process.is_interactive()) reset_dispositions(process, process.self);
  refresh_ties(process);
  if (replacement->kind() == HostKind::native) {
    note_program(process, process.self, words.subspan(1));
  } else {
    process.services.room.close_way_back(process.self);
  }
  process.self.exec(std::move(replacement));
  process.has_ended = true;
  return Flow::blocked;
}

}  // namespace vproc::shell
