#include "shell/run/start.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/first_line.h"
#include "base/launch_variables.h"
#include "shell/run/control.h"
#include "shell/run/interpreter.h"
#include "shell/run/local_things.h"
#include "shell/run/programs.h"
#include "shell/run/submitted_script.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

Variable variable_of(const Name& name, std::string_view value, bool exported = false) {
  return {name.text, Text(value), name.hash, true, exported};
}

// It is a shell only for our convenience, and must hand on what it was given, as `nice` would.
bool is_need(std::string_view name) { return last_component(name) == "need"; }

VariableTable initial_variables(const Program& program, std::string_view name) {
  VariableTable table;
  table.add(variable_of(names::path, default_path));
  table.add(variable_of(names::ps1, "$ "));
  table.add(variable_of(names::ps2, "> "));
  table.add(variable_of(names::ps4, "+ "));
  for (const std::string_view entry : program.environment) {
    const std::size_t equals = entry.find('=');
    if (equals == std::string_view::npos) continue;
    table.put(variable_of(Name(entry.substr(0, equals)), entry.substr(equals + 1), true));
  }
  const auto reset = [&](const Name& variable, std::string_view value) {
    if (!is_need(name) || table.find(variable.text, variable.hash) == nullptr)
      table.put(variable_of(variable, value));
  };
  reset(names::ifs, default_ifs);
  reset(names::optind, "1");
  reset(names::ppid, "1");
  if (table.find(names::pwd.text, names::pwd.hash) == nullptr)
    table.add(variable_of(names::pwd, program.directory, true));
  return table;
}

bool are_one_folder(Process& process, std::string_view one, std::string_view other) {
  const Answer first = process.stat(one);
  const FileStatus second = process.stat(other).status;
  return first.error == 0 && first.status.inode == second.inode && first.status.device == second.device;
}

// An inherited PWD may be another name for our directory, through symbolic links, or be out of date.
std::string logical_directory(Process& process) {
  const std::string& given = process.state.settings->folder.logical_path;
  const std::string_view pwd = process.value_of(names::pwd);
  const Job& job = process.self.job();
  const std::string& physical = process.state.settings->folder.path;
  if (job.attempt > 1 && process.self.pid() == leader_of(job.id) && given != physical &&
      process.stat(physical).error == 0)
    return are_one_folder(process, given, physical) ? given : physical;  // A link may have been turned since.
  if (pwd == given || !pwd.starts_with('/') || pwd.find("/.") != std::string_view::npos) return given;
  return are_one_folder(process, pwd, given) ? std::string(pwd) : given;
}

// Anybody who may write beside it could have taken the name of a folder that was removed, or of one above it.
void refuse_strangers_folder(Process& process, const std::string& path) {
  const auto is_trusted = [&](const FileStatus& found) {
    return Uid{found.uid} == root_uid || Uid{found.uid} == process.self.job().uid;
  };
  const auto refuse = [&](std::string_view name) {
    throw ShellError{
        fmt::format("the job's folder has been replaced, and {} is neither its user's nor root's", name), 2};
  };
  const Answer taken = process.stat(".");
  if (taken.error != 0 || !is_trusted(taken.status)) refuse(path);
  for (std::size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string step = path.substr(0, end);
    const Answer found = process.stat(step, /*follow_link=*/false);
    const bool decides = S_ISLNK(found.status.mode) || end == std::string::npos;
    if (found.error != 0 || (decides && !is_trusted(found.status))) refuse(step);
  }
}

// Where only a team may write, the job's user trusts that team, but has not agreed that one of it may choose
// both what runs and when.
void refuse_strangers_file(Process& process, const std::string& path) {
  const Briefing& briefing = process.state.settings->briefing;
  const NamedFiles& files = *briefing.resumed_files;
  const Uid user = process.self.job().uid;
  const auto give_up = [&](const std::string& message, int status) {
    process.self.add_notice({message});
    throw ShellError{message, status};
  };
  const auto refuse = [&](std::string_view name, std::string_view why) {
    give_up(fmt::format("the job is not resumed, since {} {}: submit it anew", name, why), 126);
  };
  FileStatus above = process.stat(path.starts_with('/') ? "/" : ".").status;
  for (std::size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string step = path.substr(0, end);
    const Answer found = process.stat(step, /*follow_link=*/false);
    const bool is_in_doubt = briefing.is_resumed_by_other || (above.mode & (S_IWOTH | S_ISVTX)) != 0;
    // Its name could be taken between this look and its use.
    if (found.error != 0 && is_in_doubt && path == files.program)
      give_up(fmt::format("cannot open {}: {}", path, describe_errno(found.error)), 127);
    if (found.error != 0) return;
    const Uid owner{found.status.uid};
    if (is_in_doubt && owner != root_uid && owner != user && !files.owners.contains(found.status.uid))
      refuse(step, fmt::format("now belongs to user {}", found.status.uid));
    above = S_ISLNK(found.status.mode) ? process.stat(step).status : found.status;
  }
  if (briefing.is_resumed_by_other && user == root_uid && path == files.program &&
      (above.mode & (S_IWGRP | S_IWOTH)) != 0)
    refuse(path, "can be changed by others than root");
}

// The shell's later questions start from its folder, so that is changed at once. To repeat this does no harm.
WorkingFolder take_namesake(Process& process) {
  const WorkingFolder gone = process.state.settings->folder;
  const Answer& found = process.ask([&] { return Io::identify(gone.path); });
  const bool is_found = found.error == 0;
  WorkingFolder namesake = is_found ? decode<WorkingFolder>(found.data).value_or(gone) : gone;
  namesake.logical_path = gone.logical_path;
  unshare(process.state.settings).folder = namesake;
  if (is_found) refuse_strangers_folder(process, gone.path);
  return namesake;
}

WorkingFolder find_folder(Process& process) {
  const Settings& settings = *process.state.settings;
  const bool heeds_ties = process.services.options.locality != nullptr;
  const bool has_real_files = heeds_ties || process.services.launcher != nullptr;
  if (settings.briefing.knows_folder || !has_real_files) return settings.folder;
  const Answer& found =
      process.ask([&] { return Io::identify(settings.folder.path).within(settings.folder); });
  if (found.error == ESTALE && settings.briefing.takes_namesake) return take_namesake(process);
  const WorkingFolder own =
      found.error == 0 ? decode<WorkingFolder>(found.data).value_or(settings.folder) : settings.folder;
  if (!settings.briefing.takes_namesake || own.path == settings.folder.path) return own;
  // It has been renamed, perhaps to be kept as a backup.
  const std::string submitted_at = settings.folder.path;
  const Answer& other = process.ask([&] { return Io::identify(submitted_at); });
  const std::optional<WorkingFolder> at_path =
      other.error == 0 ? decode<WorkingFolder>(other.data) : std::nullopt;
  if (at_path && at_path->path != own.path) return take_namesake(process);
  if (!at_path) {
    process.self.add_notice({.text = fmt::format("the job's folder, {}, is now {}", submitted_at, own.path),
                             .forbids_success = false});
  }
  return own;
}

Input open_script(Process& process, const Text& name) {
  if (std::optional<std::string> text = submitted_script(process, name)) {
    std::erase(*text, '\0');
    return {.text = Text(*text)};
  }
  const Answer& script = process.open(name, O_RDONLY);
  if (script.error != 0)
    throw ShellError{fmt::format("cannot open {}: {}", name.view(), describe_errno(script.error)), 127};
  return {.stream = script.stream};
}

struct CommandLine {
  Options options;
  Input input;
  Text name;
  Arguments arguments;
  bool has_text = false;  // By -c, or to call `need`.
  bool is_login = false;  // By -l.
  Box<SubmittedScript> for_interpreter;
};

CommandLine calling_need(const Text& name, Arguments operands) {
  return {.input = {.file = name, .text = Text(R"(exec need "$@")")},
          .name = name,
          .arguments = std::move(operands),
          .has_text = true};
}

// A job's first script is executed like any program, though `vp run` has given it straight to us.
std::optional<CommandLine> wait_for_job_need(Process& process, const Text& script) {
  if (process.self.job().needs.empty() || process.self.pid() != leader_of(process.self.job().id))
    return std::nullopt;
  std::vector<Text> command{Text("vsh")};
  std::ranges::copy(process.state.arguments.list(), std::back_inserter(command));
  const std::vector<Text> operands = under_job_need(process.self, script, command);
  if (operands.empty()) return std::nullopt;
  return calling_need(script, make_arguments(operands));
}

// For a script that no client has looked at, or that was sent though it is not for vsh.
std::string head_of_script(Process& process) {
  constexpr std::size_t longest = 1 << 20;
  const std::span<const Text> words = process.state.arguments.list();
  if (!process.state.settings->briefing.heeds_first_line || words.size() < 2 || words[0] != "--") return {};
  if (const std::optional<std::string> text = submitted_script(process, words[1]))
    return text->substr(0, longest);
  return process.ask_about(words[1], [&] { return Io::load(process.absolute(words[1]), longest); }).data;
}

// As Linux reads a `#!` line: the interpreter, and all the rest as one word.
std::vector<std::string> kernels_interpreter(std::string_view head) {
  const std::string_view line = head.substr(2, head.find('\n') - 2);
  const std::size_t begin = line.find_first_not_of(" \t"), end = line.find_first_of(" \t", begin);
  std::vector<std::string> words{std::string(line.substr(begin, end - begin))};
  if (words.front().find('/') == std::string::npos) words.front().insert(0, "./");
  if (const std::size_t rest = line.find_first_not_of(" \t", end); rest != line.npos)
    words.emplace_back(line.substr(rest, line.find_last_not_of(" \t") + 1 - rest));
  return words;
}

// Some interpreters make their script's path absolute, and some follow its links too.
SubmittedScript with_paths(Process& process, const std::string& file, std::string text) {
  const auto resolved = [&](std::string_view name) {
    const Answer& found = process.ask([&] { return Io::resolve(process.absolute(name)); });
    return found.error == 0 ? found.data : process.absolute(name);
  };
  const std::string given = file.starts_with('/') ? file : resolved(".") + '/' + file;
  return {{given, process.absolute(file), resolved(file)}, std::move(text)};
}

// The file is not executed if its text was sent, since even its first line may have changed.
CommandLine calling_program(Process& process, std::string_view head, std::span<const Text> words) {
  const Text& name = process.state.settings->name;
  const std::string_view given = words.front().view();
  const std::string file = fmt::format("{}{}", given.find('/') == std::string_view::npos ? "./" : "", given);
  const FirstLine first = read_first_line(head);
  CommandLine line{.input = {.file = name, .text = Text(R"(exec "$@")")}, .name = name};
  std::vector<std::string> interpreter = first.launcher;
  std::optional<std::string> text = submitted_script(process, given);
  if (text && !first.interpreter.empty()) {
    if (std::optional<CommandLine> waiting = wait_for_job_need(process, words.front()))
      return std::move(*waiting);
    if (head.starts_with("#!")) interpreter = kernels_interpreter(head);
    line.for_interpreter = with_paths(process, file, std::move(*text));
  }
  std::vector<Text> command(interpreter.begin(), interpreter.end());
  command.emplace_back(file);
  command.insert(command.end(), words.begin() + 1, words.end());
  line.arguments = make_arguments(command);
  return line;
}

CommandLine read_command_line(Process& process) {
  const State& state = process.state;
  CommandLine result{.name = state.settings->name};
  std::span<const Text> words = state.arguments.list();
  if (is_need(result.name)) return calling_need(result.name, state.arguments);
  const std::string head = head_of_script(process);
  const FirstLine line = read_first_line(head);
  if (line.kind == FirstLine::Kind::from_windows)
    raise_error("{}: {}", words[1].view(), advice_on_windows_lines);
  if (line.kind == FirstLine::Kind::program) return calling_program(process, head, words.subspan(1));
  std::vector<Text> with_options(line.options.begin(), line.options.end());
  if (!with_options.empty()) {
    with_options.insert(with_options.end(), words.begin(), words.end());
    words = with_options;
  }
  bool has_text = false, chose_monitor = false;
  words = words.subspan(parse_options(words, result.options, [&](char letter, bool) {
    has_text = has_text || letter == 'c';
    result.is_login = result.is_login || letter == 'l';
    chose_monitor = chose_monitor || letter == 'm';
    return letter == 'c' || letter == 'l';
  }));
  const auto take = [&] { return std::exchange(words, words.subspan(1)).front(); };
  if (!words.empty() && (words.front() == "-" || words.front() == "--")) take();

  if (has_text) {
    result.has_text = true;
    if (words.empty()) raise_error("-c requires an argument");
    result.input.text = take();
    if (!words.empty()) result.name = take();
  } else if (!words.empty() && !result.options.has(Option::read_stdin)) {
    result.name = take();
    if (std::optional<CommandLine> waiting = wait_for_job_need(process, result.name)) {
      keep_submitted_script(process);  // The wait may outlast this node.
      return std::move(*waiting);
    }
    result.input = open_script(process, result.name);
  } else {
    result.input = {.kind = Input::Kind::standard_input, .at_end = false};
    result.options.set(Option::read_stdin, true);
    const auto is_terminal = [&](int fd) {
      return state.descriptors.get(fd) && state.descriptors.get(fd)->is_terminal();
    };
    if (is_terminal(0) && is_terminal(2)) result.options.set(Option::interactive, true);
  }
  if (result.options.has(Option::interactive) && !chose_monitor) result.options.set(Option::monitor, true);
  result.input.file = result.name;
  result.arguments = make_arguments(words);
  return result;
}

// Frames are a stack, so the last file that is given to this is read first.
void read_first_if_present(State& state, std::string_view quoted_file) {
  state.frames.emplace_back(Input{.kind = Input::Kind::eval,
                                  .file = state.settings->name,
                                  .text = Text(fmt::format("if [ -r {0} ]; then . {0}; fi", quoted_file))});
}

void become_interactive(Process& process) {
  State& state = process.state;
  guard_interactive_shell(process);
  const Stream& input = state.descriptors.get(0);
  if (process.has(Option::monitor) && input != nullptr && input->is_terminal()) {
    state.terminal = input;
    process.scratch().effects.push_back(
        {Io::set_foreground(input, process.self.pgid().number, ForegroundStep::only, true)});
  }
  if (process.value_of(names::env).empty()) return;
  const std::optional<std::string> script = script_for_prompt(process, names::env, "");
  const std::string file =
      script ? fmt::format("\"$({})\"", *script) : quote(expand_prompt(process, names::env));
  read_first_if_present(state, file);
}

// Null unless the log's path leads to that very file here, and the job's user may append to it.
Stream open_shared_log(Process& process, const OpenFileStatus& wanted) {
  // Before it is opened too, since a FIFO would keep us waiting.
  if (!S_ISREG(process.ask([&] { return Io::stat(wanted.path, false, {}); }).status.mode)) return nullptr;
  const int flags = (wanted.flags & (O_ACCMODE | O_APPEND | O_SYNC)) | O_NOFOLLOW;
  const Stream log = process.ask([&] { return Io::open(wanted.path, flags, 0, {}); }).stream;
  const auto found = decode<OpenFileStatus>(process.ask([&] { return Io::on_file(log, {}); }).data);
  return found && wanted.is_same_file(*found) ? log : nullptr;
}

// A log that cannot be opened here is left to the client.
Descriptors with_shared_logs(Process& process) {
  Descriptors descriptors = process.state.descriptors;
  const std::vector<SharedLog>& logs = process.state.settings->briefing.logs;
  Stream opened;
  for (const SharedLog& log : logs) {
    if (opened == nullptr || log.status.path != logs.front().status.path)
      opened = open_shared_log(process, log.status);
    if (opened == nullptr) continue;
    descriptors.set(log.descriptor, opened);
    process.ask([&] { return Io::on_file(opened, {FileCall::Kind::take_appends}); });
  }
  return descriptors;
}

}  // namespace

State initial_state(Program program, Services& services) {
  std::vector<Text> words(program.arguments.begin(), program.arguments.end());
  if (words.empty()) words.emplace_back("vsh");
  auto settings = std::make_shared<Settings>(Settings{.name = words.front(),
                                                      .folder = {program.directory, program.directory},
                                                      .umask = program.umask,
                                                      .limits = program.limits,
                                                      .niceness = program.niceness,
                                                      .scheduling = program.scheduling});
  State state{.variables = Variables(initial_variables(program, words.front()), services.environments,
                                     services.recent_environments),
              .arguments = make_arguments(std::span(words).subspan(1)),
              .functions = std::make_shared<Functions>(),
              .settings = std::move(settings),
              .descriptors = std::move(program.descriptors)};
  if (words.size() > 1 && words[1] == "--") words.erase(words.begin() + 1);
  state.settings->command = Text(join(words, max_listed_command));
  return state;
}

Flow start_shell(Process& process) {
  State& state = process.state;
  const bool heeds_ties = process.services.options.locality != nullptr;
  // The folder that a path leads to here is about to be taken for ours.
  if (!state.settings->briefing.knows_folder) process.check_folder();
  WorkingFolder folder = find_folder(process);
  for (const std::string& path : state.settings->briefing.resumed_files.or_blank().paths)
    refuse_strangers_file(process, path);
  if (heeds_ties) note_directory(process, folder.path);
  std::string directory = logical_directory(process);
  CommandLine command_line = read_command_line(process);
  state.descriptors = with_shared_logs(process);

  Settings& settings = unshare(state.settings);
  const bool hands_on = is_need(settings.name);
  settings.name = command_line.name;
  if (!command_line.for_interpreter) command_line.for_interpreter = settings.briefing.for_interpreter;
  settings.briefing = command_line.has_text ? settings.briefing.of_script()
                                            : Briefing{.plain_path = settings.briefing.plain_path};
  settings.briefing.for_interpreter = std::move(command_line.for_interpreter);
  settings.shell_pid = process.self.pid().number;
  // To ignore SIGCHLD would be to lose our children's statuses.
  if (!hands_on) process.self.set_disposition(SIGCHLD, Disposition::default_action);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal != SIGCHLD && process.self.disposition(signal) == Disposition::ignored)
      settings.ignored_on_entry |= bit_of(signal);
  }
  if (process.value_of(names::pwd) != directory) process.assign(names::pwd, Text(directory));
  settings.folder = std::move(folder);
  settings.folder.logical_path = std::move(directory);
  if (!hands_on && process.self.ppid() != init_pid)
    process.assign(names::ppid, Text::of(process.self.ppid().number));
  const std::uint32_t outside = process.services.options.outside_parent;
  if (outside != init_pid.number && process.self.pid() == leader_of(process.self.job().id))
    process.assign(names::ppid, Text::of(outside));
  if (command_line.has_text && command_line.input.text == piped_script_text) {
    const Name carrier(piped_script_variable);
    if (const Text* script = state.variables.value(carrier)) command_line.input.text = *script;
    process.unset(carrier);
  }
  state.options = command_line.options;
  state.arguments = std::move(command_line.arguments);
  state.frames.emplace_back(std::move(command_line.input));
  state.started = true;
  if (process.is_interactive()) become_interactive(process);
  if (command_line.is_login) {
    read_first_if_present(state, R"("${HOME-}/.profile")");
    read_first_if_present(state, "/etc/profile");
  }
  return Flow::again;
}

std::size_t parse_options(std::span<const Text> words, Options& options,
                          const std::function<bool(char letter, bool on)>& other) {
  std::size_t next = 0;
  while (next < words.size()) {
    const std::string_view word = words[next];
    if (word == "-" || word == "--" || (!word.starts_with('-') && !word.starts_with('+'))) break;
    ++next;
    const bool on = word.front() == '-';
    for (const char letter : word.substr(1)) {
      if (letter == 'o' && next < words.size()) {
        options.set_by_name(words[next++], on);
      } else if (!other(letter, on)) {
        options.set_by_letter(letter, on);
      }
    }
  }
  return next;
}

}  // namespace vproc::shell
