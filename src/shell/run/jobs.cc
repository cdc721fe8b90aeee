#include "shell/run/jobs.h"

#include <fcntl.h>

#include <cstring>

#include "shell/builtins/builtin.h"
#include "shell/pattern.h"
#include "shell/run/control.h"
#include "shell/run/expand.h"
#include "shell/run/interpreter.h"
#include "shell/run/like_machines.h"
#include "shell/run/local_things.h"
#include "shell/run/traps.h"
#include "shell/shell.h"
#include "shell/state/scales.h"

namespace vproc::shell {
namespace {

using Kind = ForkSite::Kind;
using Role = Foreground::Role;
constexpr std::int64_t fuel_per_fork = 12;
constexpr std::size_t cost_of_stage = 200;  // In Effort, with its pipe.
constexpr std::size_t capture_size = 1 << 16;

std::string describe_signal(int signal) {
  const char* text = sigdescr_np(signal);
  return text != nullptr ? text : fmt::format("Signal {}", signal);
}

std::string describe_status(Status status) {
  switch (status.kind) {
    case Status::Kind::continued: return "Running";
    case Status::Kind::exited: return status.code == 0 ? "Done" : fmt::format("Done({})", status.code);
    case Status::Kind::node_failure: return "Killed by node failure";
    case Status::Kind::lost_input: return "Killed for lost input";
    case Status::Kind::out_of_memory: return "Killed for memory";
    case Status::Kind::timed_out: return "Timed out";
    case Status::Kind::evicted: return "Evicted";
    default: return describe_signal(status.code);
  }
}

// Adds a child to `job`, in the job's own process group if `grouped`.
Vproc& fork_member(Process& process, std::unique_ptr<Pproc> child, ShellJob& job, bool grouped,
                   ForkOptions options = {}) {
  refresh_ties(process);
  State& state = process.state;
  // The report of a stop may come at any time, but only from a child that there was then.
  if (job.members.empty() && state.foreground == nullptr && (!state.jobs || !state.jobs->has_unfinished()))
    state.waits_through_stops = false;
  // A pipeline's stages start together, so that its bytes cross no network.
  options.follows_sibling = !job.members.empty();
  if (grouped) options.group = job.group == 0 ? ForkOptions::Group::lead : ForkOptions::Group::join;
  options.join = job.group;
  const bool is_real = child->kind() == HostKind::native;
  if (!is_real) process.services.room.close_way_back(process.self);
  const Result<Vproc*> forked = process.self.fork(std::move(child), options, process.state.in_handler);
  if (!forked && forked.error() == Error::interrupted) {
    process.self.wake();  // The core has a default action to take first.
    throw Suspended{};
  }
  // Starting over would start the earlier stages twice.
  if (!forked && forked.error() == Error::unavailable && job.members.empty()) throw Suspended{};
  if (!forked) raise_error("Cannot fork: {}", describe(forked.error()));
  Vproc& member = **forked;
  if (is_real) process.services.room.extend_way_back(process.self, member);
  reset_dispositions(process, member);
  job.members.push_back({member.pid().number});
  if (grouped && job.group == 0) job.group = member.pid().number;
  process.fuel -= fuel_per_fork;
  return member;
}

void make_foreground(Process& process, ShellJob job, Role role) {
  give_terminal_to(process, job.group);
  process.state.foreground = std::make_unique<Foreground>(Foreground{std::move(job), 0, role});
}

const Needs& needs_of(Process& process, const ForkSite& site) {
  static const Needs everything;
  const State& state = process.state;
  // An alias can change what a trap's action means, and the prompt of `set -x` may name any variable.
  if (!state.settings->aliases.empty() ||
      process.value_of(names::ps4).find_first_of("$`") != std::string_view::npos) {
    return everything;
  }
  const Function* also_called = nullptr;
  if (site.command_name) {
    // Whether or not the value is split, only its first word can be a function's or a builtin's name.
    const Text value = look_up(process, *site.command_name).value_or(Text());
    process.effort.add_scan(value.size());
    const std::string_view name = value.view().substr(0, value.view().find_first_of(default_ifs));
    if (name.empty() || is_runner(name) || has_wildcard(name) || find_builtin(name) != nullptr ||
        process.value_of(names::ifs, default_ifs) != default_ifs)
      return everything;
    also_called = state.functions->find(name);
  }
  return state.functions->needs_of(state.at.code, site, also_called, process.services.library);
}

// As far as can be seen. A subshell that queues a need away from its script is brought back.
struct Repertoire {
  bool has_need = false, has_other_work = false;
  bool only_waits_for_needs() const { return has_need && !has_other_work; }  // Such as `need a && need b`.
};

Repertoire repertoire_of(Process& process, const ForkSite& site) {
  constexpr std::size_t most_commands = 64;
  Repertoire found;
  absl::InlinedVector<std::string_view, most_commands> commands;
  const auto add = [&](const std::vector<std::string>& more) {
    if (commands.size() + more.size() <= most_commands) {
      commands.insert(commands.end(), more.begin(), more.end());
    } else {
      found = {found.has_need || std::ranges::count(more, "need") != 0, true};
    }
  };
  add(site.mentions.outside_needs);
  for (std::size_t next = 0; next < commands.size();) {
    const std::string_view name = commands[next++];
    if (const Function* function = process.state.functions->find(name)) {
      add(function->site().mentions.outside_needs);
    } else if (name == "need") {
      found.has_need = true;
    } else if (!found.has_other_work) {
      found.has_other_work = name == "exec" || find_builtin(name) == nullptr;
    }
  }
  return found;
}

bool may_start_elsewhere(Process& process, const State& child) {
  if (objection_to_leaving(process.services, process.self) || Streams::obstacle_in(child.descriptors))
    return false;
  // The parent may have grown by half since it was weighed, and by whatever this slice has burnt.
  const std::size_t most = process.services.options.max_placed_bytes;
  if (std::size_t{process.state.most_kib} * 1024 < most / 4) return true;
  Scales scales(process.self.memory(), process.services.weighings);
  scales.add(child);
  process.burn(scales.own());
  return scales.reach() <= most;
}

void fork_stages(Process& process, const ForkSite& site, bool tested, ShellJob& job) {
  const State& parent = process.state;
  Streams& streams = process.services.streams;
  const bool background = site.kind == Kind::background;
  const bool grouped = process.has(Option::monitor) && site.kind != Kind::substitution;
  const Needs& needs = needs_of(process, site);
  const Repertoire repertoire = background ? repertoire_of(process, site) : Repertoire{};
  const bool waits_for_room = site.waits_for_room || repertoire.only_waits_for_needs();
  process.effort.add(cost_of_stage * (site.stages.size() - 1));
  Stream input = background && !grouped ? streams.null(O_RDONLY) : nullptr;
  for (const std::uint32_t entry : site.stages) {
    State child = subshell_state(process, needs);
    child.at = {parent.at.code, entry};
    child.tested = site.kind != Kind::substitution && (parent.tested || tested);
    const auto lists = entry == site.stages.front() ? site.first_stage_lists : ForkSite::Lists::nothing;
    if (lists == ForkSite::Lists::traps) child.traps = traps_for_subshell(parent, true);
    if (lists == ForkSite::Lists::jobs && parent.jobs != nullptr) {
      child.jobs = std::make_unique<JobTable>(*parent.jobs);
      process.burn(child.jobs->footprint());
    }
    if (input != nullptr) child.descriptors.set_like_siblings(0, std::exchange(input, nullptr));
    if (entry != site.stages.back() || site.kind == Kind::substitution) {
      Streams::Pipe pipe = streams.make_pipe(process.self.job().id, &process.self.memory());
      child.descriptors.set(1, std::move(pipe.write_end));
      input = std::move(pipe.read_end);
    }
    const bool is_free = background && !waits_for_room;
    const First first = is_free ? first_step_of(process, child.at) : First::work;
    const bool may_leave = is_free && first != First::need && may_start_elsewhere(process, child);
    child.awaits_placement =
        may_leave && first == First::append && process.services.options.locality != nullptr;
    const bool place = may_leave && !child.awaits_placement;
    Vproc& member = fork_member(process, std::make_unique<Shell>(process.services, std::move(child)), job,
                                grouped, {.place = place});
    if (!background || grouped) continue;
    for (const int signal : {SIGINT, SIGQUIT}) {
      if (member.disposition(signal) != Disposition::ignored)
        member.set_disposition(signal, Disposition::ignored_in_background);
    }
  }
  process.scratch().capture = std::move(input);
}

void fork_prompt(Process& process, std::string_view script, const Stream& output) {
  if (process.has_signal()) throw Interrupted{};
  State child = subshell_state(process, Needs{});
  for (const Option option : {Option::xtrace, Option::errexit}) child.options.set(option, false);
  child.descriptors.set(1, output);
  child.frames.emplace_back(Input{
      .kind = Input::Kind::eval, .file = child.settings->name, .text = Text(script), .line = process.line()});
  ShellJob job;
  // A trap on SIGCHLD would bring the next prompt, and so on without end.
  fork_member(process, std::make_unique<Shell>(process.services, std::move(child)), job, false,
              {.exit_signal = 0});
  make_foreground(process, std::move(job), Role::prompt);
}

// False until the substitution's output has ended.
bool capture_output(Process& process) {
  Scratch& scratch = process.scratch();
  while (scratch.capture != nullptr && process.fuel > 0) {
    std::optional<IoResult> result = process.perform([&] { return Io::read(scratch.capture, capture_size); });
    if (!result) return false;
    if (result->error != 0) raise_error("cannot read a command's output: {}", describe_errno(result->error));
    if (result->data.empty()) scratch.capture = nullptr;
    process.check_size(scratch.input.size() + result->data.size());
    process.burn(result->data.size() + Process::bytes_per_fuel);
    std::erase(result->data, '\0');
    scratch.input += result->data;
  }
  return true;
}

}  // namespace

State subshell_state(Process& process, const Needs& needs) {
  State& parent = process.state;
  State child{.variables = parent.variables.fork(needs, process.effort),
              .arguments = needs.arguments ? parent.arguments : Arguments{},
              .functions = parent.functions,
              .settings = parent.settings,
              .traps = traps_for_subshell(parent, false),
              .descriptors = parent.descriptors,
              .options = parent.options,
              .status = parent.status,
              .last_background = parent.last_background,
              .started = true,
              .is_subshell = true,
              .forked_in_function = parent.forked_in_function || innermost<FunctionCall>(parent) != nullptr,
              .forked_in_loop = parent.forked_in_loop || innermost<Loop>(parent) != nullptr};
  child.options.set(Option::monitor, false);
  child.may_have_moved_folder = parent.may_have_moved_folder;
  return child;
}

Flow fork_site(Process& process, const ForkSite& site, bool tested) {
  // A question in flight must have its answer before the scratch is set aside.
  if (site.kind == Kind::background && (!process.has_signal() || process.scratch().io))
    process.follow_folder();
  if (process.has_signal()) {
    start_trap(process);
    return Flow::again;
  }
  State& state = process.state;
  // Each keeps its PID from our other children, as a zombie would. A node has few more than `many_unwaited`,
  // and beyond its last the shell is moved to another.
  constexpr std::size_t many_unwaited = 225'000, most_unwaited = 1'000'000, shed_at_once = 16;
  static_assert(many_unwaited < 1U << serial_bits);
  if (state.jobs != nullptr && state.jobs->remembered() >= many_unwaited) {
    for (std::size_t i = 0; i < shed_at_once; ++i) state.jobs->shed_oldest();
    if (site.kind == Kind::background && state.jobs->remembered() >= most_unwaited)
      raise_error("Cannot fork: the PIDs of a million children that have not been waited for are in use");
  }
  ShellJob job{.command = site.command, .pipefail = process.has(Option::pipefail)};
  fork_stages(process, site, tested, job);
  if (site.kind != Kind::background) {
    make_foreground(process, std::move(job),
                    site.kind == Kind::substitution ? Role::substitution : Role::command);
    return Flow::next;
  }
  state.last_background = job.members.back().pid;
  state.status = 0;
  const JobTable::Number number = process.jobs().add(std::move(job));
  if (process.is_interactive()) process.write(2, fmt::format("[{}] {}\n", number, state.last_background));
  return Flow::next;
}

Vproc& fork_program(Process& process, std::unique_ptr<Pproc> child, std::string_view command) {
  const bool grouped = process.has(Option::monitor);
  ShellJob job{.command = Text(grouped ? command : "")};
  Vproc& member = fork_member(process, std::move(child), job, grouped);
  make_foreground(process, std::move(job), Role::command);
  return member;
}

void show_prompt(Process& process, const Name& variable, std::string_view rest, const Stream& stream) {
  const std::optional<std::string> script = script_for_prompt(process, variable, rest);
  try {
    if (script) return fork_prompt(process, *script, stream);
  } catch (const ShellError& error) {
    process.complain(error.message);  // To fail the command would only bring the next prompt.
  }
  std::string line = expand_prompt(process, variable).append(rest);
  if (!line.empty()) process.scratch().effects.push_back({Io::write(stream, std::move(line))});
}

bool reap(Process& process) {
  State& state = process.state;
  const bool monitor = process.has(Option::monitor);
  const auto charge_search = [&](const ShellJob* job) {
    if (job != nullptr) process.fuel -= std::ssize(job->members) / 64;
  };
  while (process.fuel > 0) {
    const Result<std::optional<Waited>> news = process.self.wait({.stopped = monitor, .continued = monitor});
    if (!news || !*news) return true;
    const auto& [pid, status, usage, may_have_changed_room, shares_stop, node, stands_for_need, user] =
        **news;
    const bool with_shell = shares_stop && state.waits_through_stops && !process.is_interactive();
    state.may_have_moved_folder = state.settings->folder.grip.shared->is_held_open;
    state.glanced_in_vain = false;
    if (usage != Usage{}) process.jobs().usage.add(usage);
    if (state.foreground != nullptr) charge_search(&state.foreground->job);
    if (state.foreground != nullptr && state.foreground->job.record(pid.number, status, with_shell)) continue;
    if (state.jobs == nullptr) continue;
    charge_search(state.jobs->find(state.jobs->number_of(pid.number)));
    state.jobs->record(pid.number, status, with_shell);
  }
  return false;
}

void give_terminal_to(Process& process, std::uint32_t group, ForegroundStep step) {
  if (process.state.terminal == nullptr || group == 0) return;
  process.scratch().effects.push_back({Io::set_foreground(process.state.terminal, group, step, true)});
}

bool heeds_stops(const Process& process) { return process.has(Option::monitor); }

Flow await_foreground(Process& process) {
  State& state = process.state;
  if (!capture_output(process)) return Flow::blocked;
  if (process.scratch().capture != nullptr) return Flow::again;
  const ShellJob::State job_state = state.foreground->job.state();
  const bool has_stopped =
      state.foreground->job.has_stopped_alone() && state.foreground->job.group != 0 && heeds_stops(process);
  if (job_state != ShellJob::State::done && !has_stopped) return Flow::blocked;

  auto [job, number, role] = std::move(*std::exchange(state.foreground, nullptr));
  if (const int trouble = process.services.room.take_trouble(process.self); trouble != 0)
    throw ShellError{fmt::format("a program could not be started: {}", describe_errno(trouble)), 126,
                     /*is_fatal=*/true, trouble};
  const Status status = job.status();
  if (role == Role::command) state.status = status.shell_code();
  if (role == Role::substitution) process.scratch().substitution_status = status.shell_code();
  const auto step = status.kind == Status::Kind::exited ? ForegroundStep::only : ForegroundStep::with_modes;
  if (job.group != 0) give_terminal_to(process, process.self.pgid().number, step);
  if (has_stopped) {
    job.changed = true;
    process.jobs().add(std::move(job), number);
    if (process.is_interactive()) process.write(2, "\n");
  } else if (status == Status::killed(SIGINT)) {
    // The terminal sent it to the job's group alone, but the user meant the whole command line.
    if (process.is_interactive() && job.group != 0 && !state.in_handler) state.due_signal = SIGINT;
  } else if (!status.has_exit_code() && status != Status::killed(SIGPIPE)) {
    process.write(2, describe_status(status) + '\n');
  }
  return Flow::again;
}

std::string describe_job(const ShellJob& job, JobTable::Number number,
                         std::pair<JobTable::Number, JobTable::Number> marked, bool with_pid) {
  const char mark = number == marked.first ? '+' : number == marked.second ? '-' : ' ';
  const Status status = job.state() == ShellJob::State::running ? Status::continued() : job.status();
  const std::string pid = with_pid ? fmt::format("{} ", job.members.front().pid) : "";
  return fmt::format("{:<32} {}\n", fmt::format("[{}] {} {}{}", number, mark, pid, describe_status(status)),
                     job.command.view());
}

void report_changed_jobs(Process& process) {
  JobTable& jobs = process.jobs();
  const auto marked = jobs.current_and_previous();
  std::string report;
  for (const JobTable::Number number : jobs.numbers()) {
    ShellJob& job = *jobs.find(number);
    if (std::exchange(job.changed, false)) report += describe_job(job, number, marked, false);
    if (job.state() == ShellJob::State::done) jobs.retire(number);
  }
  process.write(2, std::move(report));
}

}  // namespace vproc::shell
