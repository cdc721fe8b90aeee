// vp run, vp shell and vp attach
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <paths.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/first_line.h"
#include "base/launch_variables.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/detached_input.h"
#include "cli/foreground.h"
#include "cli/named_files.h"
#include "cli/own_tmp.h"
#include "cli/plain_path.h"
#include "cli/table.h"
#include "client/limits.h"
#include "files/anchor.h"
#include "room/need.h"

namespace vproc::cli {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

constexpr int not_found = 127;
const std::string shell_name = "vsh";

struct Options {
  client::StartJob request;
  std::optional<std::string> text;
  bool detach = false;
  std::string input, output;
  Words after, after_any;
  std::string script;  // The file that is run, unless there is `text`.
  bool is_stdin_the_script = false;
};

bool names_own_descriptor(const std::string& name) {
  const std::string path = fs::absolute(name).lexically_normal();
  return path == "/dev/stdin" || path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/");
}

bool names_own_output(const std::string& name) {
  constexpr int most_links = 40;
  fs::path path = fs::absolute(name);
  std::error_code is_no_link;
  for (int links = 0; links < most_links && !is_no_link; ++links) {
    const fs::path normal = path.lexically_normal();
    if (normal == "/dev/stdout" || normal == "/dev/stderr" || names_own_descriptor(path)) return true;
    path = path.parent_path() / fs::read_symlink(path, is_no_link);
  }
  return false;
}

// All of it, unless it has more than `most` bytes.
std::string read_up_to(std::ifstream& source, std::size_t most) {
  std::string text;
  std::array<char, 16 << 10> piece;
  while (source && text.size() < most) {
    source.read(piece.data(), static_cast<std::streamsize>(std::min(piece.size(), most - text.size())));
    text.append(piece.data(), static_cast<std::size_t>(source.gcount()));
  }
  return text;
}

struct Invocation {
  Words before;  // What the shell is given ahead of the user's words.
  Keys keys = Keys::whole_job;
  std::optional<std::string> script, piped_script;
  bool heeds_first_line = false;
};

// Whoever may add to a folder could leave a `make` there.
bool is_strangers_namesake(const std::string& name) {
  struct stat entry {};
  if (lstat(name.c_str(), &entry) == 0 && (entry.st_uid == geteuid() || entry.st_uid == 0)) return false;
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : _PATH_DEFPATH);
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path program = fs::path(folder) / name;
    std::error_code error;
    if (fs::is_regular_file(program, error) && access(program.c_str(), X_OK) == 0)
      return !fs::equivalent(program, name, error);
  }
  return false;
}

bool is_refused_for_line_ends(const std::string& name, const FirstLine& line) {
  if (line.kind != FirstLine::Kind::from_windows) return false;
  warn(fmt::format("{}: {}", name, advice_on_windows_lines));
  return true;
}

// A name with no slash means a file here if there is one, as for sh, and otherwise a program on PATH.
std::optional<Invocation> invocation_of(std::string& name, bool is_detached) {
  Invocation program{{"-c", R"(exec "$@")", shell_name}, Keys::foreground_group};
  std::error_code error;
  const fs::file_status file = fs::status(name, error);
  const bool has_slash = name.find('/') != std::string::npos;
  if (!has_slash && (!fs::is_regular_file(file) || is_strangers_namesake(name))) return program;
  if (!fs::exists(file)) {
    warn(fmt::format("{}: {}", name, error.message()));
    return std::nullopt;
  }
  if (fs::is_directory(file)) return program;  // Which fails as it would in a shell.

  std::ifstream source(name, std::ios::binary);
  if (!fs::is_regular_file(file) || names_own_descriptor(name)) {  // Such as <(...), which no node can open.
    const std::string whole(std::istreambuf_iterator<char>(source), {});
    FirstLine line = read_first_line(whole);
    if (is_refused_for_line_ends(name, line)) return std::nullopt;
    line.options.insert(line.options.end(), {"-c", "--", std::string(piped_script_text)});
    if (source.is_open() && line.kind == FirstLine::Kind::shell_script)
      return Invocation{.before = std::move(line.options), .piped_script = whole};
    warn(fmt::format("{}: only a script for sh can be read from there: put the program in a file", name));
    return std::nullopt;
  }
  std::string text = read_up_to(source, 256);
  if (read_first_line(text).kind != FirstLine::Kind::program || from_shebang(text).starts_with("#!"))
    text += read_up_to(source, client::Launch::longest_script + 1 - text.size());
  FirstLine line = read_first_line(text);
  if (is_refused_for_line_ends(name, line)) return std::nullopt;
  const bool is_for_vsh = source.is_open() && line.kind == FirstLine::Kind::shell_script;
  const bool is_sent =
      is_for_vsh || (is_detached && !line.interpreter.empty() && access(name.c_str(), X_OK) == 0);
  if (!is_sent) {
    if (!has_slash) name.insert(0, "./");
    std::ranges::move(line.launcher, std::back_inserter(program.before));
    return program;
  }
  Invocation script{.before = is_for_vsh ? std::move(line.options) : Words(),
                    .heeds_first_line = !is_for_vsh};
  script.before.emplace_back("--");
  if (text.size() <= client::Launch::longest_script && !source.bad()) {
    script.script = std::move(text);
  } else if (is_detached) {
    throw std::runtime_error(
        fmt::format("{} cannot be sent: a detached job's script may have 3 MiB at most. With -c './SCRIPT' "
                    "the job reads the file as it runs",
                    name));
  }
  return script;
}

// $PWD keeps the symbolic links by which the user came here, and those may be what other machines share.
std::string working_directory() {
  const char* logical = std::getenv("PWD");
  std::error_code error;
  if (logical != nullptr && *logical == '/' && fs::equivalent(logical, ".", error)) return logical;
  return fs::current_path();
}

// The keys and a closed pipe must have their effect, whatever vp has inherited: a shell starts `vp run &`
// with SIGINT and SIGQUIT ignored, and `$(vp run)` with the stops ignored.
SignalMask signals_to_ignore() {
  constexpr std::array never_ignored{SIGINT, SIGQUIT, SIGTSTP, SIGTTIN, SIGTTOU, SIGPIPE, SIGCHLD};
  SignalMask ignored = 0;
  for (int signal = 1; signal <= max_signal; ++signal) {
    struct sigaction action {};
    const bool is_ignored = sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
    if (is_ignored && std::ranges::count(never_ignored, signal) == 0) ignored |= bit_of(signal);
  }
  return ignored;
}

client::Answer<void> find_prerequisites(Options& options) {
  if (options.after.size() + options.after_any.size() > Prerequisite::most)
    return client::failure(Error::invalid,
                           fmt::format("a job may wait for {} others at most", Prerequisite::most));
  for (const Words* words : {&options.after, &options.after_any}) {
    for (const std::string& word : *words) {
      const auto job = client::ask(client::FindLatestAttempt{job_led_by(job_meant_by("--after", word))});
      if (!job) return client::failure(job.error().error, fmt::format("{}: {}", word, job.error().message));
      options.request.after.push_back({*job, words == &options.after});
    }
  }
  return {};
}

int launch(Options& options, Words arguments, Keys keys) {
  client::Launch& launch = options.request.launch;
  launch.host = boost::asio::ip::host_name();
  launch.arguments = std::move(arguments);
  launch.arguments.insert(launch.arguments.begin(), shell_name);
  launch.directory = working_directory();
  options.request.plain_path = plain_path();
  for (char** variable = environ; *variable != nullptr; ++variable) {
    // The shell would need an agent to find out that a PWD is out of date.
    const bool is_pwd = std::string_view(*variable).starts_with("PWD=");
    launch.environment.push_back(is_pwd ? "PWD=" + launch.directory : *variable);
  }
  describe_own_files(launch, options.script);
  if (options.detach && !options.is_stdin_the_script) {
    if (const auto taken = take_detached_input(launch, !options.input.empty()); !taken)
      return complain(final_no, taken.error());
  }
  if (const SignalMask ignored = signals_to_ignore(); ignored != 0)
    launch.environment.push_back(fmt::format("{}{}", client::ignored_signals_variable, ignored));
  if (const auto folder = files::identify_folder(AT_FDCWD, ".")) {
    const auto [volume, inode, birth] = folder->identity;
    launch.environment.push_back(fmt::format("{}{} {} {}", folder_identity_variable, volume, inode, birth));
  }
  launch.umask = umask(0);
  umask(launch.umask);
  launch.limits = client::own_limits();
  launch.niceness = getpriority(PRIO_PROCESS, 0);
  const std::size_t size = client::request_frame(1, options.request).size();
  const std::size_t in_files = launch.input.size() + (launch.script ? launch.script->size() : 0);
  if (size - in_files > client::longest_request / 2 || size > client::longest_request) {
    return complain(final_no, "the script and environment are too long to send: put the script in a file");
  }
  if (options.detach) {
    if (!options.output.empty() && names_own_output(options.output)) {
      return complain(
          usage_error,
          fmt::format("a detached job cannot write to {}, which is this command's own: name a file",
                      options.output));
    }
    if (!options.output.empty()) options.request.output = fs::current_path() / options.output;
    return start_detached(std::move(options.request));
  }
  return Foreground::start(std::move(options.request), keys);
}

// There is then no script that could take a half-written picture for a finished one.
bool is_one_shot(const Words& words) {
  if (words.empty() || fs::path(words.front()).filename() != "need") return false;
  const auto need = room::parse_need(std::vector<std::string_view>(words.begin() + 1, words.end()));
  return need && need->each;
}

int run(Options& options, Words words) {
  if (!words.empty() && words.front() == "--") {
    if (!options.text) words.erase(words.begin());  // After a text it is $0, as in sh.
  } else if (!words.empty() && words.front().starts_with('-')) {
    return complain(usage_error, fmt::format("'{}' is not an option. See 'vp run --help'.", words.front()));
  }
  if (words.empty() && !options.text) {
    return complain(usage_error, "name a script or program, or give -c TEXT. See 'vp run --help'.");
  }
  options.request.may_overlap |= !options.text && is_one_shot(words);
  options.request.command =
      shortened(options.text.value_or(fmt::to_string(fmt::join(words, " "))), JobRecord::max_command);
  auto invocation =
      options.text ? Invocation{{"-c", "--", *options.text}} : invocation_of(words.front(), options.detach);
  if (!invocation) return not_found;
  if (!options.text && !names_own_descriptor(words.front())) options.script = words.front();
  std::error_code error;
  options.is_stdin_the_script = !options.text && fs::equivalent(words.front(), "/proc/self/fd/0", error);
  if (options.detach)
    options.request.launch.named_files = files_named_by(
        options.text ? Words(absl::StrSplit(*options.text, absl::ByAnyChar(" \t\n;"), absl::SkipEmpty()))
                     : words);
  words.insert(words.begin(), invocation->before.begin(), invocation->before.end());
  options.request.launch.script = std::move(invocation->script);
  options.request.launch.heeds_first_line = invocation->heeds_first_line;
  if (invocation->piped_script) {
    options.request.launch.environment.push_back(
        fmt::format("{}={}", piped_script_variable, *invocation->piped_script));
  }
  return launch(options, std::move(words), invocation->keys);
}

void add_job_options(CLI::App& app, client::StartJob& request) {
  add_seconds(app, "--grace", request.grace, "From Ctrl-C to SIGKILL for what is left");
  const auto choose = [&request](const std::string& name) {
    request.place = name == "here"     ? PlacePolicy::here
                    : name == "random" ? PlacePolicy::random
                                       : PlacePolicy::automatic;
  };
  // `here` keeps a whole job on one node. It is off because such a job does not spread; use it for one that
  // needs one host name or count of processors. Its gain was not measured, and no journal entry covers it;
  // see docs/machines.md. `random` is for tests and for comparisons with other systems. No gain was measured,
  // and it is off because it is slower: on 1,000 nodes Ctrl-C's p99 was 30 ms against 24.9, and churn is 1.7
  // times worse or more (journal/full-benchmark.md, journal/other-shapes.md).
  app.add_option_function<std::string>("--place", choose, "Where & commands start (default auto: by load)")
      ->check(CLI::IsMember({"auto", "random", "here"}));
  // With this, a program waits for room though its script does not say `need`. Before there were needs, one
  // user's 160 frames made another's 1 s of work take 17 s (journal/room.md); this option's own gain was not
  // measured. It is off because only the user knows what a program takes. Use it for a script that must stay
  // as it is.
  app.add_option("--need", request.needs,
                 "'PROGRAM: OPTIONS': run that program as if under 'need OPTIONS'. May be repeated")
      ->allow_extra_args(false)
      ->check([](const std::string& text) {
        const auto parsed = room::parse_program_needs({text});
        return parsed ? "" : parsed.error();
      });
  const auto take_priority = [&request](const std::string& text) {
    request.priority = static_cast<room::Priority>(
        whole_number("--priority", text, room::lowest_priority, room::highest_priority));
  };
  app.add_option_function<std::string>("--priority", take_priority,
                                       "Of its needs, from -100 to 100 (default 0). See 'vp priority --help'")
      ->type_name("N");
  // It is off so that status 0 means that the farm dropped no frame (journal/lost-work.md). Use it for a
  // script that makes up for a lost need by itself, or can do without one.
  app.add_flag("--allow-loss", request.allows_loss,
               "A need that is lost to a failure or a deadline neither fails the job nor has it run again");
  app.add_option("--account", request.account, "Whose share of the farm its needs use. See 'vp share'")
      ->type_name("NAME")
      ->check(objection_to_label);
}

const Command run_command("run", "Run a script or program as a job", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  app.add_option_function<std::string>(
      "-c", [options](const std::string& text) { options->text = text; },
      "Run this shell text; any words after it are $0, $1...");
  add_job_options(app, options->request);
  app.add_option("--name", options->request.label, "Commands take it in place of the job's ID")
      ->check([](const std::string& name) {
        return name.size() <= JobRecord::max_name
                   ? ""
                   : fmt::format("a name has {} bytes at most", JobRecord::max_name);
      });
  // With this, a job outlives the node of its first process. The gain was not measured (journal/progress.md,
  // "Running a job again"). No reason for the default is recorded, but the whole script runs again, and the
  // job keeps up to 1 MiB in etcd for it (journal/access.md). Use it for a script whose frames have `need
  // -o`.
  const auto take_retries = [options](const std::string& text) {
    options->request.retries = static_cast<std::uint32_t>(whole_number("--retry", text, 0, 1000));
    options->request.has_retry_option = true;
  };
  app.add_option_function<std::string>(
         "--retry", take_retries,
         "If its first process is lost, or a need is and is not retried, let its running needs finish, and "
         "run "
         "it again, up to N times")
      ->type_name("N");
  // With this, a shot that has lost its script's machine goes on at once, and not after its longest frame. It
  // is off because make, or a script that tests for files, would take a half-written picture for a finished
  // one. Use it for a script that leaves that to `need -o` (journal/overlapping-attempts.md).
  app.add_flag("--overlap", options->request.may_overlap,
               "With --retry: begin the next attempt beside running needs that have -o. Not for make");
  // A detached job does not depend on the client or its machine. No reason for the default is recorded, but
  // such a job gets no input later, and its status and output must be fetched. Use it for a job that must
  // outlast the login. The gain was reasoned, not measured (journal/artists-machine.md).
  auto* detach = app.add_flag(
      "-d,--detach", options->detach,
      "Print the job's ID and return; the job starts on another node, and 'vp logs' has its output");
  app.add_option("-o,--output", options->output,
                 "The file for a detached job's output (default: vp-JOB.out here)")
      ->needs(detach);
  app.add_option("--input", options->input, "With -: read stdin to its end, and give that to a detached job")
      ->check(CLI::IsMember({"-"}))
      ->needs(detach);
  app.add_option("--after", options->after,
                 "Begin once that job's latest attempt has given 0. May be repeated")
      ->type_name("JOB")
      ->allow_extra_args(false)
      ->needs(detach);
  app.add_option("--after-any", options->after_any,
                 "Begin once that job has ended, however it did. May be repeated")
      ->type_name("JOB")
      ->allow_extra_args(false)
      ->needs(detach);
  app.callback([options] {
    if (const auto found = find_prerequisites(*options); !found) throw UnknownJob{"", found.error()};
  });
  app.prefix_command();
  app.footer(R"(After the options comes SCRIPT|PROGRAM [ARG...], unless there is -c.

The job has this directory, environment, stdin, stdout and stderr. vp returns when no process of the job
is left, with the first process's status (128 + the signal if it was killed). If a need was lost,
0 becomes 1.

Ctrl-C sends SIGINT once to every process of the job. What is left after the grace, or at a second
Ctrl-C, gets SIGKILL. SIGTERM and SIGHUP do likewise. Ctrl-Z stops the whole job, and fg continues it.

Examples:
  $ vp run shot.sh 1 100 200
  $ vp run -c 'for i in 1 2 3; do whereami & done; wait'
  $ vp run --detach python3 render.py)");
  return [options, &app] { return run(*options, app.remaining()); };
});

const Command shell_command("shell", "An interactive shell on the cluster", [](CLI::App& app) -> Action {
  const auto options = std::make_shared<Options>();
  add_job_options(app, options->request);
  app.footer(
      "A POSIX shell with Ctrl-C, Ctrl-Z, jobs, fg and bg, whose & commands are placed across the cluster.\n"
      "It adds: whereami, migrate [PID] NODE, wait -n, $VPID and $WAIT_REASON.\n"
      "Lines are edited as in Emacs (see editrc(5)), and kept in ~/.vp_history or $VP_HISTORY.");
  return [options] {
    options->request.command = "vp shell";
    const bool interactive = isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0;
    return launch(*options, {interactive ? "-i" : "-s"}, interactive ? Keys::line_editor : Keys::whole_job);
  };
});

const Command attach_command("attach", "Bring a job to the foreground here", [](CLI::App& app) -> Action {
  const auto job = std::make_shared<std::optional<Pid>>();
  add_job(app, "JOB", *job)->required();
  app.footer(
      "From now on the job has these streams, and Ctrl-C and Ctrl-Z act as for 'vp run'. A client that\n"
      "had it is turned away. If the job was started with --detach, it outlives this client too, and its\n"
      "output still goes to its file, from which what is new is shown. A stream that began as\n"
      "/dev/null, or as >>LOG on a file server, stays what it was.");
  return [job] { return Foreground::attach(job_led_by(**job)); };
});

}  // namespace
}  // namespace vproc::cli
