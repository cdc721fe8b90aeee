// `trap`, and the builtins that act on other processes, wherever those are.
#include <fcntl.h>
#include <sys/stat.h>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "shell/builtins/builtin.h"
#include "shell/builtins/job_operands.h"
#include "shell/builtins/kept_outputs.h"
#include "shell/run/jobs.h"
#include "shell/run/submitted_script.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

using Target = vproc::Scope;

std::optional<int> parse_condition(std::string_view text) {
  return absl::AsciiStrToUpper(std::string(text)) == "EXIT" ? 0 : parse_signal(text);
}

Outcome trap(Invocation& call) {
  call.skip_options();
  if (call.operands.empty()) {
    for (const Trap& each : call.process.state.traps) {
      call.process.effort.add_scan(each.action.size());
      call.out += fmt::format("trap -- {} {}\n", quote(each.action),
                              each.signal == 0 ? "EXIT" : signal_name(each.signal));
      call.process.check_size(call.out.size());
    }
    return 0;
  }
  const Text& first = call.operands.front();
  const bool has_action = call.operands.size() > 1 && !(parse_count(first) && parse_signal(first));
  const std::span<const Text> conditions = call.operands.subspan(has_action ? 1 : 0);
  for (const Text& condition : conditions) {
    const int signal = !has_action || first == "-" ? parse_condition(condition).value_or(0) : 0;
    if (signal != 0) give_way_to_traps(call.process, bit_of(signal));
  }
  for (const Text& condition : conditions) {
    if (const std::optional<int> signal = parse_condition(condition)) {
      set_trap(call.process, *signal, has_action && first != "-" ? std::optional(first) : std::nullopt);
    } else {
      call.warn(fmt::format("{}: bad trap", condition.view()));
    }
  }
  return call.errors.empty() ? 0 : 1;
}

// Makes the call that `start` begins, unless it is under way. Empty until it has an answer.
template <class Start>
std::optional<Vproc::CallResult> call_core(Process& process, Start start) {
  bool& calling = process.scratch().progress.calling;
  if (!calling) start();
  std::optional<Vproc::CallResult> result = process.self.take_result();
  calling = !result;
  return result;
}

Outcome list_signals(Invocation& call) {
  if (call.operands.empty()) {
    for (int signal = 1; signal <= max_signal; ++signal) call.out += signal_name(signal) + '\n';
  }
  call.process.effort.add(8 * call.operands.size());
  for (const Text& operand : call.operands) {
    const std::optional<int> status = parse_count(operand);
    const int signal = status ? *status & 127 : parse_signal(operand).value_or(0);
    if (signal == 0 || signal > max_signal || status > 255)
      raise_error("invalid signal number or exit status: {}", operand.view());
    call.out += (status ? signal_name(signal) : std::to_string(signal)) + '\n';
  }
  return 0;
}

int take_signal_option(Invocation& call) {
  const auto take = [&] { return std::exchange(call.operands, call.operands.subspan(1)).front().view(); };
  const auto is_at = [&](auto fits) { return !call.operands.empty() && fits(call.operands.front().view()); };
  std::string_view name = "TERM";
  if (is_at([](std::string_view word) { return word.size() > 1 && word[0] == '-' && word != "--"; })) {
    name = take().substr(1);
    if (name == "s" && !call.operands.empty()) name = take();
    if (!parse_signal(name) && name.starts_with('s')) name.remove_prefix(1);
  }
  if (is_at([](std::string_view word) { return word == "--"; })) take();
  const std::optional<int> signal = parse_signal(name);
  if (!signal) raise_error("invalid signal number or name: {}", name);
  return *signal;
}

// Replaces operand `index`, a job, by its group. A job that has no group of its own gives way to its members.
void resolve_job(Invocation& call, std::size_t index) {
  std::vector<Text>& words = call.process.scratch().words;
  const ShellJob& job = *call.process.jobs().find(job_named(call.process, call.operands[index]));
  std::vector<Text> targets;
  for (const ShellJob::Member& member : job.members) {
    if (job.group == 0 && !member.status.is_final()) targets.push_back(Text::of(member.pid));
  }
  if (targets.empty())
    targets.push_back(Text::of(job.group != 0 ? -std::int64_t{job.group} : job.members.back().pid));
  call.process.burn(words.size() * sizeof(Text));
  const auto at = words.end() - static_cast<std::ptrdiff_t>(call.operands.size() - index);
  if (index == 0 && *(at - 1) != "--") targets.emplace(targets.begin(), "--");
  words.insert(words.erase(at), targets.begin(), targets.end());
}

Target target_of(const Process& process, std::string_view operand) {
  const bool is_group = operand.starts_with('-');
  const auto number = static_cast<std::uint32_t>(count_operand(operand.substr(is_group ? 1 : 0)));
  if (number == 0) return Target::of(process.self.pgid());
  // All the processes that we may signal: on a shared cluster, that is our job.
  if (is_group && number == 1) return Target::of(process.self.job().id);
  return is_group ? Target::of(Pgid{number}) : Target::of(Pid{number});
}

// The news that a stopped job has been continued or killed may come later than our next `wait` for it.
void expect_news(Process& process, Target target, int signal) {
  JobTable* jobs = process.state.jobs.get();
  const bool restarts = jobs != nullptr && (signal == SIGCONT || signal == SIGKILL);
  if (const ShellJob* job = restarts ? jobs->find(jobs->number_of(target.id.number)) : nullptr) {
    for (const ShellJob::Member& member : job->members) {
      const bool is_hit = target.id.number == (target.kind == Target::Kind::group ? job->group : member.pid);
      if (is_hit) jobs->record(member.pid, Status::continued());
    }
  }
}

void send_signal(Process& process, Target target, int signal) {
  expect_news(process, target, signal);
  process.self.kill(target, signal);
}

// Operands are taken in blocks, each of which is first cleared of ended children.
std::size_t left_in_block(const Invocation& call) {
  constexpr std::size_t block = 4096;
  const std::size_t done = call.process.scratch().progress.done;
  return std::min(call.operands.size() - done, block - done % block);
}

// As many of the first operands as are different PIDs, and not our own.
std::vector<std::uint32_t> leading_pids(const Process& process, std::span<const Text> operands) {
  std::vector<std::uint32_t> pids;
  absl::flat_hash_set<std::uint32_t> seen{0, process.self.pid().number};
  for (const Text& operand : operands) {
    const auto pid = static_cast<std::uint32_t>(parse_count(operand).value_or(0));
    if (!is_cluster_pid(pid) || !seen.insert(pid).second) break;
    pids.push_back(pid);
  }
  return pids;
}

void complain_of(Invocation& call, std::string_view operand, Error error) {
  call.warn(fmt::format("{}: {}", operand, describe(error)));
  int& status = call.process.scratch().progress.status;
  status = std::max(status, status_of(error));
}

// An earlier operand must not see what the signal does to a later one. But a shell that dies inside
// `kill -STOP A B` is to leave both stopped, and so hung up.
bool is_sent_in_turn(int signal) { return signal != 0 && signal != SIGSTOP; }

Outcome kill_each(Invocation& call, const std::vector<std::uint32_t>& pids, int signal) {
  Process& process = call.process;
  const auto result = call_core(process, [&] {
    for (const std::uint32_t pid : pids) expect_news(process, Target::of(Pid{pid}), signal);
    process.self.kill_each(pids, signal);
  });
  if (!result) return Outcome::Kind::blocked;
  for (const std::uint32_t pid : pids) {
    const Text& operand = call.operands[process.scratch().progress.done++];
    const auto failure = result->failures.find(pid);
    if (failure != result->failures.end()) complain_of(call, operand.view(), failure->second);
  }
  process.yield();
  return Outcome::Kind::again;
}

// The PID of a child that has ended may be a stranger's by now. So such operands are dealt with here, and
// first. False if the next `count` have no others.
bool refuse_ended_children(Invocation& call, std::size_t count) {
  Process& process = call.process;
  Progress& progress = process.scratch().progress;
  if (process.state.jobs == nullptr || progress.calling) return true;
  const auto operands = std::span(process.scratch().words).last(call.operands.size());
  const auto next = operands.subspan(progress.done, count);
  process.effort.add(2 * next.size());
  const auto others = std::ranges::stable_partition(
      next, [&](const Text& operand) { return process.jobs().has_ended(parse_count(operand).value_or(0)); });
  for (const Text& operand : std::span(next.begin(), others.begin())) {
    complain_of(call, operand.view(), Error::no_such_process);
    ++progress.done;
  }
  return !others.empty();
}

// False unless the operand names a process or group of the machine's, for a shell that has no cluster.
bool kill_outside(Invocation& call, std::string_view operand, int signal) {
  const bool is_group = operand.starts_with('-');
  const int number = parse_count(operand.substr(is_group ? 1 : 0)).value_or(0);
  const auto send = call.process.services.options.kill_outside;
  if (send == nullptr || number <= 1 || is_cluster_pid(number)) return false;
  if (const int error = send(is_group ? -number : number, signal))
    complain_of(call, operand, error == ESRCH ? Error::no_such_process : Error::not_permitted);
  return true;
}

Outcome kill(Invocation& call) {
  Process& process = call.process;
  if (!call.operands.empty() && call.operands.front() == "-l") {
    call.operands = call.operands.subspan(1);
    return list_signals(call);
  }
  const int signal = take_signal_option(call);
  if (call.operands.empty())
    raise_error("Usage: kill [-s SIGNAL | -SIGNAL] [--] PID|-PGID|%JOB..., or kill -l [STATUS]");
  Progress& progress = process.scratch().progress;
  const bool has_target = progress.done < call.operands.size() &&
                          refuse_ended_children(call, is_sent_in_turn(signal) ? 1 : left_in_block(call));
  if (progress.done >= call.operands.size()) return progress.status;
  if (!has_target) return Outcome::Kind::again;
  const std::string_view operand = call.operands[progress.done];
  if (kill_outside(call, operand, signal)) {
    ++progress.done;
    return Outcome::Kind::again;
  }
  if (operand.starts_with('%')) {
    resolve_job(call, progress.done);
    return Outcome::Kind::again;
  }
  if (!is_sent_in_turn(signal)) {
    const auto pids = leading_pids(process, call.operands.subspan(progress.done, left_in_block(call)));
    if (pids.size() > 1) return kill_each(call, pids, signal);
  }

  const auto result = call_core(process, [&] { send_signal(process, target_of(process, operand), signal); });
  if (!result) return Outcome::Kind::blocked;
  if (result->error) complain_of(call, operand, *result->error);
  ++progress.done;
  process.yield();
  return Outcome::Kind::again;
}

// `fg` and `bg`.
Outcome continue_job(Invocation& call) {
  Process& process = call.process;
  Progress& progress = process.scratch().progress;
  const bool foreground = call.name == "fg";
  call.skip_options();
  if (progress.done >= std::max<std::size_t>(call.operands.size(), 1)) return 0;
  if (!progress.waited) {
    const JobTable::Number number =
        job_named(process, call.operands.empty() ? "%+" : call.operands[progress.done].view());
    const ShellJob& job = *process.jobs().find(number);
    if (job.group == 0) raise_error("job %{} was not started under job control (set -m)", number);
    call.out = foreground ? fmt::format("{}\n", job.command.view())
                          : fmt::format("[{}] {}\n", number, job.command.view());
    if (foreground && job.state() != ShellJob::State::done)
      give_terminal_to(process, job.group, ForegroundStep::before_continue);
    progress.status = static_cast<int>(number);
    progress.waited = true;
    return Outcome::Kind::again;
  }
  const auto number = static_cast<JobTable::Number>(progress.status);
  require_intact(process.jobs().find(number) != nullptr);
  const Pgid group{process.jobs().find(number)->group};
  if (!call_core(process, [&] { send_signal(process, Target::of(group), SIGCONT); }))
    return Outcome::Kind::blocked;

  ShellJob job = process.jobs().take(number);

  if (foreground) {
    give_terminal_to(process, job.group, ForegroundStep::after_continue);
    process.state.foreground = std::make_unique<Foreground>(Foreground{std::move(job), number});
    return 0;
  }
  process.state.last_background = job.members.back().pid;
  process.jobs().add(std::move(job), number);
  progress = {.done = progress.done + 1, .begun = true};
  return Outcome::Kind::again;
}

int node_operand(const Process& process, const Text& operand) {
  const Roster* roster = process.services.options.roster;
  const bool is_name = operand.view().find_first_not_of("+-0123456789") != std::string_view::npos;
  if (!is_name || roster == nullptr) return count_operand(operand);
  return number_of(roster->node_on(operand, process.self.pid().number));
}

Outcome migrate(Invocation& call) {
  Process& process = call.process;
  call.skip_options();
  if (call.operands.empty() || call.operands.size() > 2) raise_error("Usage: migrate [PID] NODE");
  const int pid = call.operands.size() == 2 ? count_operand(call.operands.front()) : 0;
  const int node = node_operand(process, call.operands.back());
  if (node == 0 || node > max_node) throw ShellError{std::string(describe(Error::no_such_node)), 1};
  if (!process.scratch().progress.calling) process.follow_folder();
  const auto result = call_core(process, [&] { process.self.migrate(pid, static_cast<NodeId>(node)); });
  if (!result) return Outcome::Kind::blocked;
  if (!result->error) return 0;
  call.warn(result->reason.empty() ? describe(*result->error) : result->reason);
  return status_of(*result->error);
}

Outcome whereami(Invocation& call) {
  call.out = fmt::format("{}\n", number_of(call.process.self.node()));
  return 0;
}

Outcome notice(Invocation& call) {
  const bool forbids_success = call.next_option("f") != 0;
  if (call.operands.size() != 1) raise_error("usage: vpnotice [-f] TEXT");
  call.process.self.add_notice({std::string(call.operands.front().view()), forbids_success});
  return 0;
}

// For `need --local-tmp`. With no cluster, TMPDIR is on this machine already.
Outcome local_tmp(Invocation& call) {
  static const Name tmpdir("TMPDIR");
  const auto& provide = call.process.services.options.local_tmp;
  if (!provide) return 0;
  const std::optional<OrErrno<std::string>> folder = provide(call.process.self);
  if (!folder) throw Suspended{};
  if (!*folder)
    throw ShellError{fmt::format("cannot make the need's own TMPDIR: {}", describe_errno(folder->error())), 1,
                     /*is_fatal=*/true, folder->error()};
  call.process.state.variables.put({tmpdir.text, Text(**folder), tmpdir.hash, true, true});
  return 0;
}

// As with Linux's protected_regular, a file of the folder's owner will do. So will one of nobody's, since a
// file server may give root's files to that user.
void require_own_file(const FileStatus& file, const FileStatus& folder, Uid user) {
  constexpr std::uint32_t nobody = 65534;
  if (!S_ISREG(file.mode)) raise_error("a link or special file has that name");
  if (Uid{file.uid} != user && file.uid != folder.uid && file.uid != nobody)
    raise_error("another user's file has that name");
}

// As `exec >>FILE 2>&1`, for a name that another user may have foreseen.
void open_output(Process& process, std::string_view path) {
  const std::string whole = process.absolute(path);
  const FileStatus folder = process.stat(whole.substr(0, whole.rfind('/') + 1)).status;
  const Uid user = process.self.job().uid;
  // Before it is opened too, since a FIFO would keep us waiting.
  if (const Answer& found = process.stat(path, false); found.error == 0)
    require_own_file(found.status, folder, user);
  const Answer opened = process.open(path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW);
  if (opened.error != 0) raise_error("{}", describe_errno(opened.error));
  const Answer& described = process.ask([&] { return Io::on_file(opened.stream, {}); });
  require_own_file(decode<OpenFileStatus>(described.data).value_or(OpenFileStatus{}).file, folder, user);
  for (const int descriptor : {1, 2}) process.state.descriptors.set(descriptor, opened.stream);
}

Outcome output(Invocation& call) {
  if (call.operands.size() > 1) raise_error("usage: vpoutput [FILE]");
  if (!call.operands.empty()) open_output(call.process, call.operands.front().view());
  Streams::note_jobs_log(call.process.state.descriptors.get(1));
  return 0;
}

Outcome copy_script(Invocation& call) {
  if (call.operands.size() != 1) raise_error("usage: vpscript FILE");
  return take_script_anew(call.process, call.operands.front()) ? 0 : 1;
}

// For the prologue of `vp run --after` and of `vp resume`. The wait may outlast this node.
Outcome await_prerequisites(Invocation& call) {
  const std::string_view directory = call.operands.empty() ? "" : call.operands.front().view();
  const auto& poll = call.process.services.options.may_begin;
  keep_submitted_script(call.process);
  keep_submitted_input(call.process);
  const std::string_view copy = last_component(call.process.state.settings->briefing.script_copy);
  const std::optional<bool> may_begin = poll ? poll(call.process.self, directory, copy) : true;
  if (!may_begin) throw Suspended{};
  return *may_begin ? 0 : 1;
}

Outcome input(Invocation& call) { return open_submitted_input(call.process) ? 0 : 1; }

}  // namespace

std::span<const Builtin> signal_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table = std::to_array<Builtin>({
      {"trap", trap, true},
      {"kill", kill, false, 0},
      {"fg", continue_job},
      {"bg", continue_job},
      {"migrate", migrate},
      {"whereami", whereami},
      {"vpnotice", notice},
      {"vptmp", local_tmp, false, 8, own_process},
      {"vpoutput", output},
      {"vpinput", input},
      {"vpscript", copy_script},
      {"vpafter", await_prerequisites},
      {"vpkept", stamp_kept_outputs},
  });
  return table;
}

}  // namespace vproc::shell
