// `wait` and `jobs`.
#include "shell/run/jobs.h"

#include "shell/builtins/builtin.h"
#include "shell/builtins/job_operands.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

using Number = JobTable::Number;
constexpr int not_a_child = 127;

int report(Process& process, Status status) {
  Text& reason =
      process.services.wait_reasons[{status.kind, status.kind == Status::Kind::exited ? 0 : status.code}];
  if (reason.empty()) reason = Text(status.reason());
  process.assign(names::wait_reason, reason);
  return status.shell_code();
}

// A signal that came while we slept was first, even if the child has ended too. But SIGCHLD is its echo.
bool is_interrupted(Process& process) {
  return process.scratch().progress.waited && process.has_signal() &&
         process.self.pending() != bit_of(SIGCHLD);
}

// Sleeps, unless a trap is due.
Outcome go_on_waiting(Process& process) {
  process.scratch().progress.waited = true;
  if (!process.has_signal()) return Outcome::Kind::blocked;
  std::uint8_t& signal = process.state.due_signal;
  if (signal == 0) signal = process.self.take_signal().value_or(SignalInfo{}).signal;
  return 128 + signal;
}

Number job_to_wait_for(Process& process, std::string_view operand) {
  if (operand.starts_with('%')) return job_named(process, operand);
  return process.jobs().number_of(count_operand(operand));
}

bool may_finish(Process& process) {
  return heeds_stops(process) ? process.jobs().has_running() : process.jobs().has_unfinished();
}

Outcome wait_for_all(Process& process) {
  if (may_finish(process)) return go_on_waiting(process);
  process.jobs().forget_finished();
  return 0;
}

Outcome wait_for_each(Invocation& call) {
  Process& process = call.process;
  JobTable& jobs = process.jobs();
  Progress& progress = process.scratch().progress;
  constexpr std::uint32_t most_in_a_step = 1 << 14;
  for (const std::uint32_t first = progress.done; progress.done < call.operands.size(); ++progress.done) {
    if (progress.done - first == most_in_a_step) return Outcome::Kind::again;
    const std::string_view operand = call.operands[progress.done];
    const Number number = job_to_wait_for(process, operand);
    const ShellJob* job = jobs.find(number);
    if (job == nullptr && jobs.has_shed() && count_operand(operand) != 0 &&
        !jobs.remembers(count_operand(operand))) {
      const auto shed = jobs.take_shed(count_operand(operand));
      if (!shed) process.unset(names::wait_reason);
      progress.status = shed ? report(process, shed->status) : not_a_child;
      ++progress.done;
      process.yield();  // The search is long.
      return Outcome::Kind::again;
    }
    if (job == nullptr) {
      const std::optional<Status> status = jobs.take_retired(count_operand(operand));
      if (!status) process.unset(names::wait_reason);
      progress.status = status ? report(process, *status) : not_a_child;
    } else if (job->state() == ShellJob::State::done) {
      progress.status = report(process, jobs.take(number).status());
    } else if (job->has_stopped_alone() && heeds_stops(process)) {
      process.effort.add(job->members.size() / 8);
      progress.status = report(process, job->status());
    } else {
      return go_on_waiting(process);
    }
  }
  return progress.status;
}

Outcome wait_for_next(Invocation& call, const std::optional<Name>& variable) {
  Process& process = call.process;
  JobTable& jobs = process.jobs();
  process.effort.add(2 * call.operands.size());
  if (const auto shed = call.operands.empty() ? jobs.take_shed(0) : std::nullopt) {
    if (variable) process.assign(*variable, Text::of(shed->pid));
    return report(process, shed->status);
  }
  std::uint32_t retired = call.operands.empty() ? jobs.first_retired() : 0;
  Number done = call.operands.empty() ? jobs.first_done() : 0;
  bool hopeful = call.operands.empty() && may_finish(process);
  for (const Text& operand : call.operands) {
    const Number number = job_to_wait_for(process, operand);
    const ShellJob* job = jobs.find(number);
    if (retired == 0 && job == nullptr && jobs.remembers(count_operand(operand)))
      retired = count_operand(operand);
    hopeful = hopeful || job != nullptr;
    if (done == 0 && job != nullptr && job->state() == ShellJob::State::done) done = number;
  }
  if (retired != 0) {
    if (variable) process.assign(*variable, Text::of(retired));
    return report(process, jobs.take_retired(retired).value_or(Status::exited(not_a_child)));
  }
  if (done == 0) return hopeful ? go_on_waiting(process) : not_a_child;
  if (variable) process.assign(*variable, Text::of(jobs.find(done)->members.back().pid));
  return report(process, jobs.take(done).status());
}

Outcome wait(Invocation& call) {
  Process& process = call.process;
  bool next = false;
  std::optional<Name> variable;
  while (const char option = call.next_option("np:")) {
    if (option == 'p') variable = name_operand(call.option_value);
    next = next || option == 'n';
  }
  if (variable) process.unset(*variable);
  if (is_interrupted(process)) return go_on_waiting(process);
  const Outcome outcome = next                    ? wait_for_next(call, variable)
                          : call.operands.empty() ? wait_for_all(process)
                                                  : wait_for_each(call);
  if (outcome.kind == Outcome::Kind::finished && process.state.due_signal == 0)
    allow_more_traps(process.state, std::nullopt);
  return outcome;
}

Outcome jobs(Invocation& call) {
  JobTable& table = call.process.jobs();
  char form = 0;
  while (const char option = call.next_option("lp")) form = option;
  std::vector<Number> numbers = call.operands.empty() ? table.numbers() : std::vector<Number>();
  for (const Text& operand : call.operands) numbers.push_back(job_named(call.process, operand));
  const auto marked = table.current_and_previous();
  for (const Number number : numbers) {
    ShellJob* job = table.find(number);
    if (job == nullptr) continue;
    call.process.effort.add(job->members.size() / 8 + job->command.size() / 16);
    if (form == 'p') {
      call.out += fmt::format("{}\n", job->members.front().pid);
      continue;
    }
    call.out += describe_job(*job, number, marked, form == 'l');
    job->changed = false;
    if (job->state() == ShellJob::State::done) table.retire(number);
  }
  return 0;
}

}  // namespace

std::span<const Builtin> job_builtins() {
  static constexpr auto table = std::to_array<Builtin>({{"wait", wait, false, 0}, {"jobs", jobs}});
  return table;
}

}  // namespace vproc::shell
