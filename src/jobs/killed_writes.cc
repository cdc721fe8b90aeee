#include "jobs/killed_writes.h"

#include <xxhash.h>

#include <algorithm>
#include <csignal>

namespace vproc {
namespace {

constexpr Duration patience_with_flush = 1s;
constexpr Duration patience_with_exit = 400ms;
// It is stored.
constexpr std::string_view writes_are_unsent =
    "a killed program's writes were still waiting for a file server, and may spoil what a new job writes to "
    "the "
    "same files before that answers";

constexpr std::size_t most_warnings = 256;

std::uint64_t digest_of_job(std::string_view text) {
  return XXH3_64bits(text.data(), std::min(text.size(), JobRecord::max_command));
}

}  // namespace

struct KilledWrites::Unsent {  // To the coordinators, of which the first acts.
  static constexpr std::string_view name = "WritesAreUnsent";
  JobId job;
};

struct KilledWrites::Ask {  // It is answered only if they have.
  static constexpr std::string_view name = "AskIfWritesLanded";
  JobId job;
};

struct KilledWrites::Landed {
  static constexpr std::string_view name = "WritesLanded";
  JobId job;
};

KilledWrites::KilledWrites(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Ledger& ledger,
                           Flush flush)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      ledger_(ledger),
      flush_(std::move(flush)),
      owed_outputs_(roster, timers, post) {
  post.on<Unsent>([this](Incarnation, Unsent news) { tell_all(news.job); });
  post.on<Warning>([this](Incarnation, const Warning& warning) { note(warning); });
  post.on<Ask>([this](Incarnation from, Ask ask) {
    if (!unflushed_.contains(ask.job)) post_.send(from, Landed{ask.job});
  });
  post.on<Landed>([this](Incarnation from, Landed news) {
    if (const auto asked = landed_.find(news.job); asked != landed_.end())
      asked->second.nodes.insert(from.node);
    owed_outputs_.forget(news.job, from.node);
  });
  roster.on_change([this](const ViewChange& change) { warn_joiners(change.joined); });
}

void KilledWrites::on_leaving(const Vproc& program) {
  if (!Kernel::has_died(program)) return;
  const Status death = Kernel::death_of(program);
  if (death.kind == Status::Kind::exited) return;
  const bool may_run_again = program.job().attempt != 0 && !Kernel::is_interrupted(program);
  // SIGPIPE ends many a pipeline, whose job should not wait for a flush.
  if ((program.job().is_detached || may_run_again) && death != Status::killed(SIGPIPE))
    return begin_flush(program);
  ending_.emplace_back(timers_.now() + patience_with_exit, program.pid());
  exit_timer_.set_within(patience_with_exit);
}

// Ctrl-C must not wait for a flush, so after that one is begun only if a program cannot end.
void KilledWrites::review_exits() {
  for (; !ending_.empty() && ending_.front().first <= timers_.now(); ending_.pop_front()) {
    if (const Vproc* stuck = kernel_.find(ending_.front().second)) begin_flush(*stuck);
  }
  if (!ending_.empty())
    exit_timer_.set(std::max(ending_.front().first - timers_.now(), patience_with_exit / 4));
}

void KilledWrites::begin_flush(const Vproc& program) {
  const JobId job = program.job().id;
  const bool is_under_way = unflushed_.contains(job);
  if (!is_under_way && !flush_(job, lifetime_.guard([this, job] { on_flushed(job); }))) return;
  Unflushed& unflushed = unflushed_[job];
  unflushed.has_more = is_under_way;
  std::vector<std::uint64_t> news;
  for (const std::uint64_t output : Kernel::outputs_of(program)) {
    if (unflushed.outputs.insert(output).second) news.push_back(output);
  }
  if (is_under_way && !unflushed.patience->is_set()) owed_outputs_.tell_all(job, std::move(news));
  if (is_under_way) return;
  unflushed.let_job_end = kernel_.expect_notice(job);
  unflushed.patience = std::make_unique<Timer>(timers_, [this, job] { warn(job); });
  unflushed.patience->set(patience_with_flush);
}

bool KilledWrites::may_spoil(const WorkingFolder& folder, const room::NeedFiles& files) {
  const auto debtors = owed_outputs_.debtors_of(folder, files);
  for (const auto& [job, node] : debtors) post_.send(node, Ask{job});
  return !debtors.empty();
}

void KilledWrites::on_flushed(JobId job) {
  Unflushed& unflushed = unflushed_.at(job);
  if (std::exchange(unflushed.has_more, false) &&
      flush_(job, lifetime_.guard([this, job] { on_flushed(job); })))
    return;
  const std::function<void()> let_job_end = std::move(unflushed.let_job_end);
  unflushed_.erase(job);
  if (let_job_end) let_job_end();
}

void KilledWrites::tell_all(JobId job) {
  const JobRecord* record = ledger_.find_as_first(job);
  if (record == nullptr || std::ranges::count(told_, job) != 0) return;
  if (told_.size() == most_warnings) told_.pop_front();
  told_.push_back(job);
  Warning warning{job, record->uid, digest_of_job(record->command)};
  if (const auto directory = record->background ? directory_of(*record) : std::nullopt)
    warning.directory = digest_of_job(*directory);
  note(warning);
  for (const Member& member : roster_.view().members) {
    if (member.node != roster_.here()) post_.send(member.node, warning);
  }
}

void KilledWrites::note(const Warning& warning) {
  forget(warning.job);
  if (warnings_.size() == most_warnings) forget(warnings_.front().job);
  warnings_.push_back(warning);
}

void KilledWrites::warn_joiners(const NodeSet& joined) {
  for (const auto& [job, unflushed] : unflushed_)
    owed_outputs_.tell(joined, job, {unflushed.outputs.begin(), unflushed.outputs.end()});
  for (const Warning& warning : warnings_) {
    if (!unflushed_.contains(warning.job)) continue;
    for (const Member& member : roster_.view().members) {
      if (joined.test(number_of(member.node))) post_.send(member.node, warning);
    }
  }
}

std::optional<JobId> KilledWrites::find_obstacle(Uid user, std::string_view command,
                                                 std::string_view directory) const {
  const auto found = std::ranges::find_if(warnings_, [&](const Warning& warning) {
    return (warning.user == user && warning.command == digest_of_job(command)) ||
           warning.directory == digest_of_job(directory);
  });
  return found != warnings_.end() ? std::optional(found->job) : std::nullopt;
}

void KilledWrites::forget(JobId job) {
  suspects_.erase(job);
  std::erase_if(warnings_, [&](const Warning& warning) { return warning.job == job; });
}

void KilledWrites::warn(JobId job) {
  const std::set<std::uint64_t>& outputs = unflushed_.at(job).outputs;
  owed_outputs_.tell_all(job, {outputs.begin(), outputs.end()});
  for (const NodeId coordinator : roster_.view().coordinators) {
    if (roster_.is_up(coordinator)) post_.send(coordinator, Unsent{job});
  }
  kernel_.add_notice(
      job, {.text = std::string(writes_are_unsent), .forbids_success = false, .nodes = {roster_.here()}},
      std::exchange(unflushed_.at(job).let_job_end, nullptr));
}

// A later incarnation answers at once, since its machine has sent or discarded what the last one owed.
bool KilledWrites::hold_back_successor(const JobRecord& last) {
  std::vector<NodeId> nodes;
  const auto notice = std::ranges::find(last.notices.all(), writes_are_unsent, &Notice::text);
  if (!last.ended) {
    for (const Member& member : roster_.view().members) nodes.push_back(member.node);
  } else if (notice != last.notices.all().end()) {
    nodes.assign(notice->nodes.begin(), notice->nodes.end());
  }
  Answers& landed = landed_[last.id];
  if (landed.follow_end != last.ended.has_value()) landed = {last.ended.has_value()};
  bool is_awaited = false;
  for (const NodeId node : nodes) {
    if (landed.nodes.contains(node) || !roster_.is_up(node)) continue;
    post_.send(node, Ask{last.id});
    is_awaited = true;
  }
  if (!is_awaited) landed_.erase(last.id);
  return is_awaited;
}

}  // namespace vproc
