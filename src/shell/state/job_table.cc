#include "shell/state/job_table.h"

#include <algorithm>

namespace vproc::shell {

using State = ShellJob::State;

State ShellJob::state() const {
  if (ended + stopped < members.size()) return State::running;
  return stopped != 0 ? State::stopped : State::done;
}

Status ShellJob::status() const {
  Status status = members.back().status;
  for (auto member = members.rbegin(); member != members.rend(); ++member) {
    if (!member->status.is_final()) return member->status;
    if (pipefail && status.shell_code() == 0) status = member->status;
  }
  return status;
}

bool ShellJob::has_stopped_alone() const {
  return state() == State::stopped && std::ranges::none_of(members, &Member::is_stopped_with_shell);
}

bool ShellJob::record(std::uint32_t pid, Status status, bool with_shell) {
  const auto member = std::ranges::find(members, pid, &Member::pid);
  if (member == members.end() || member->status.is_final()) return false;
  if (member->status.kind != Status::Kind::continued) --stopped;
  member->status = status;
  member->is_stopped_with_shell = with_shell;
  if (status.kind != Status::Kind::continued) ++(status.is_final() ? ended : stopped);
  return true;
}

JobTable::Number JobTable::add(ShellJob job, Number wanted) {
  const Number number = wanted != 0 && !jobs_.contains(wanted) ? wanted : highest_ + 1;
  job.recency = ++clock_;
  if (job.state() == State::done) done_.emplace_back(number, job.members.front().pid);
  insert(number, std::move(job));
  return number;
}

void JobTable::insert(Number number, ShellJob job) {
  for (const ShellJob::Member& member : job.members) numbers_[member.pid] = number;
  unfinished_ += static_cast<std::uint32_t>(job.state() != State::done);
  stopped_alone_ += static_cast<std::uint32_t>(job.has_stopped_alone());
  highest_ = std::max(highest_, number);
  jobs_.emplace(number, std::move(job));
}

ShellJob* JobTable::find(Number number) {
  const auto found = jobs_.find(number);
  return found != jobs_.end() ? &found->second : nullptr;
}

JobTable::Number JobTable::number_of(std::uint32_t pid) const {
  const auto found = numbers_.find(pid);
  return found != numbers_.end() ? found->second : 0;
}

void JobTable::record(std::uint32_t pid, Status status, bool with_shell) {
  const Number number = number_of(pid);
  ShellJob* job = find(number);
  if (job == nullptr) return;  // A child of the program that this process used to be.
  const State before = job->state();
  stopped_alone_ -= static_cast<std::uint32_t>(job->has_stopped_alone());
  job->record(pid, status, with_shell);
  stopped_alone_ += static_cast<std::uint32_t>(job->has_stopped_alone());
  const State after = job->state();
  if (after == before) return;
  job->changed = after != State::running;
  if (after == State::stopped) job->recency = ++clock_;
  if (after != State::done) return;
  --unfinished_;
  if (done_.size() > 2 * jobs_.size())
    std::erase_if(done_, [&](const auto& entry) { return !is_done(entry); });
  done_.emplace_back(number, job->members.front().pid);
}

ShellJob JobTable::take(Number number) {
  ShellJob job = std::move(jobs_.extract(number).mapped());
  for (const ShellJob::Member& member : job.members) {
    const auto entry = numbers_.find(member.pid);
    if (entry != numbers_.end() && entry->second == number) numbers_.erase(entry);
  }
  unfinished_ -= static_cast<std::uint32_t>(job.state() != State::done);
  stopped_alone_ -= static_cast<std::uint32_t>(job.has_stopped_alone());
  if (jobs_.empty()) highest_ = 0;
  if (number == highest_) {
    // Each step down undoes one add, unless the table is so sparse that a scan is cheaper.
    for (std::size_t steps = jobs_.capacity(); steps > 0 && !jobs_.contains(highest_); --steps) --highest_;
    if (!jobs_.contains(highest_)) highest_ = numbers().back();
  }
  return job;
}

void JobTable::retire(Number number) {
  const ShellJob job = take(number);
  retired_[job.members.back().pid] = job.status();
  if (retired_in_order_.size() > 2 * retired_.size())
    std::erase_if(retired_in_order_, [&](std::uint32_t pid) { return !retired_.contains(pid); });
  retired_in_order_.push_back(job.members.back().pid);
}

void JobTable::shed_oldest() {
  const Number number = first_done();
  if (number == 0) return;
  if (find(number)->is_named) return retire(number);
  const ShellJob job = take(number);
  shed_.push_back({job.members.back().pid, job.status()});
}

std::optional<ShellJob::Member> JobTable::take_shed(std::uint32_t pid) {
  const auto found = pid == 0 ? shed_.begin() : std::ranges::find(shed_, pid, &ShellJob::Member::pid);
  if (found == shed_.end()) return std::nullopt;
  const ShellJob::Member member = *found;
  shed_.erase(found);
  return member;
}

std::uint32_t JobTable::first_retired() {
  while (!retired_in_order_.empty() && !retired_.contains(retired_in_order_.front()))
    retired_in_order_.pop_front();
  return retired_in_order_.empty() ? 0 : retired_in_order_.front();
}

bool JobTable::has_ended(std::uint32_t pid) {
  const ShellJob* job = find(number_of(pid));
  return job != nullptr ? job->state() == State::done : retired_.contains(pid);
}

std::optional<Status> JobTable::take_retired(std::uint32_t pid) {
  const auto entry = retired_.extract(pid);
  return entry.empty() ? std::nullopt : std::optional(entry.mapped());
}

bool JobTable::is_done(const std::pair<Number, std::uint32_t>& entry) {
  const ShellJob* job = find(entry.first);
  return job != nullptr && job->members.front().pid == entry.second && job->state() == State::done;
}

JobTable::Number JobTable::first_done() {
  while (!done_.empty() && !is_done(done_.front())) done_.pop_front();
  return done_.empty() ? 0 : done_.front().first;
}

bool JobTable::has_running() const { return unfinished_ > stopped_alone_; }

void JobTable::forget_finished() {
  while (const Number number = first_done()) take(number);
  retired_.clear();
  shed_.clear();
  retired_in_order_.clear();
}

std::vector<JobTable::Number> JobTable::numbers() const {
  std::vector<Number> all;
  all.reserve(jobs_.size());
  for (const auto& [number, job] : jobs_) all.push_back(number);
  std::ranges::sort(all);
  return all;
}

std::pair<JobTable::Number, JobTable::Number> JobTable::current_and_previous() const {
  using Rank = std::tuple<bool, std::uint32_t, Number>;  // Stopped jobs come first.
  Rank current{}, previous{};
  for (const auto& [number, job] : jobs_) {
    previous = std::max(previous, Rank{job.state() == State::stopped, job.recency, number});
    if (previous > current) std::swap(previous, current);
  }
  return {std::get<2>(current), std::get<2>(previous)};
}

void JobTable::write(Writer& out) const {
  out(jobs_.size());
  for (const Number number : numbers()) out(number, jobs_.at(number));
  out(retired_, retired_in_order_, done_, shed_, clock_, usage);
}

void JobTable::read(Reader& in) {
  const std::size_t count = in.length();
  for (std::size_t index = 0; index < count; ++index) {
    const auto number = in.take<Number>();
    auto job = in.take<ShellJob>();
    if (number <= highest_ || number > std::numeric_limits<int>::max() || job.members.empty())
      return in.reject();
    insert(number, std::move(job));
  }
  in(retired_, retired_in_order_, done_, shed_, clock_, usage);
}

}  // namespace vproc::shell
