#include "jobs/progress_collector.h"

#include <fmt/core.h>

#include "base/invariant.h"

namespace vproc::progress {
namespace {

constexpr Duration saving_period = 10s;
constexpr Duration settling_delay = 300ms;  // After a job's end, for the last reports.
constexpr Duration deference = 1s;          // Of each coordinator to the one before it.
constexpr Duration memory_span = 30s;       // After a job's end, and its last report.
constexpr Duration shortest_pause = 5ms, longest_pause = 160ms;
constexpr Duration ask_patience = 500ms, ledger_patience = 10s;
constexpr Duration store_patience = 200ms;  // A listing must work while the store is out.

// Other stages of a pipeline may stand between the two. Those that share a pipe's end are side by side
// instead.
bool may_be_in_series(StandardPipes one, StandardPipes other) {
  const bool share_an_end =
      (one.input != 0 && one.input == other.input) || (one.output != 0 && one.output == other.output);
  return !share_an_end && ((one.output != 0 && other.input != 0) || (one.input != 0 && other.output != 0));
}

// We cannot see through a FIFO, a socket or a file, and are told of only some of the queued processes' pipes.
std::string name_blocked_holder(const std::map<Incarnation, Share>& shares) {
  const auto has_queue = [](const auto& entry) { return entry.second.activity.queued != 0; };
  const auto share =
      std::ranges::find_if(shares, [](const auto& entry) { return entry.second.idlers.blocked.has_value(); });
  if (share == shares.end() || std::ranges::none_of(shares, has_queue)) return {};
  return fmt::format(
      "room, while process {} on node {} holds some and has done nothing for seconds; if it waits for a "
      "queued "
      "process, put both under one need",
      share->second.idlers.blocked->number, number_of(share->first.node));
}

std::string name_distant_partner(const std::map<Incarnation, Share>& shares) {
  std::map<Pid, StandardPipes> queued;
  for (const auto& [node, share] : shares) {
    if (queued.size() < Idlers::most) queued.insert(share.idlers.queued.begin(), share.idlers.queued.end());
  }
  for (const auto& [node, share] : shares) {
    for (const auto& [holder, pipes] : share.idlers.asleep) {
      for (const auto& [partner, its_pipes] : queued) {
        if (!may_be_in_series(pipes, its_pipes)) continue;
        return fmt::format(
            "process {}, which is queued while {} on node {} holds room and sleeps; if they are in one "
            "pipeline, "
            "put both under one need",
            partner.number, holder.number, number_of(node.node));
      }
    }
  }
  return name_blocked_holder(shares);
}

std::string name_hindrance(const std::map<Incarnation, Share>& shares) {
  std::map<std::uint64_t, Pid> queued_readers, queued_writers;
  for (const auto& [node, share] : shares) {
    if (!share.idlers.stopped.empty()) {
      return fmt::format("SIGCONT, as process {} on node {} is stopped and holds room",
                         share.idlers.stopped.begin()->number, number_of(node.node));
    }
    for (const auto& [pid, pipes] : share.idlers.queued) {
      if (pipes.input != 0) queued_readers.emplace(pipes.input, pid);
      if (pipes.output != 0) queued_writers.emplace(pipes.output, pid);
    }
  }
  for (const auto& [node, share] : shares) {
    for (const auto& [pid, pipes] : share.idlers.asleep) {
      const bool has_reader = queued_readers.contains(pipes.output);
      if (!has_reader && !queued_writers.contains(pipes.input)) continue;
      const Pid partner = has_reader ? queued_readers.at(pipes.output) : queued_writers.at(pipes.input);
      return fmt::format(
          "process {}, which is queued while {} on node {} holds room and sleeps on a pipe to it; put both "
          "under one need",
          partner.number, pid.number, number_of(node.node));
    }
  }
  return name_distant_partner(shares);
}

bool are_closed(const std::map<Incarnation, Share>& shares) {
  return std::ranges::all_of(shares, [](const auto& entry) { return entry.second.is_closed; });
}

}  // namespace

struct Collector::Ask {
  static constexpr std::string_view name = "AskProgress";
  std::uint64_t token;
  std::vector<JobId> jobs;
};
struct Collector::Reply {
  static constexpr std::string_view name = "Progress";
  std::uint64_t token;
  Summaries summaries;
};

// The dead cannot greet a new coordinator, and their shares may not be on record yet.
struct Collector::Bequest {
  static constexpr std::string_view name = "BequeathProgress";
  JobId job;
  std::map<Incarnation, Estates::Account> departed;
  bool is_in_doubt;
  std::optional<std::set<Incarnation>> other_nodes;  // With shares, if the sender knows them all.
};

bool Summary::lacks_a_dead_node(const Progress& on_record) const {
  return on_record.stage != Progress::Stage::closed &&
         std::ranges::any_of(unheard, [&](Incarnation node) { return !on_record.departed.contains(node); });
}

// Coordinators may differ over a dead node's last moment, so the account that is on record stands, until
// parents say otherwise.
void Summary::apply_to(JobRecord& record) const {
  Progress& progress = record.progress.ensure();
  // One that has forgotten the job, and hears of it again, knows less than the record.
  if (progress.stage == Progress::Stage::closed && !progress.is_in_doubt) return;
  progress.is_in_doubt |= is_in_doubt;
  if (has_needs) progress.stage = std::max(progress.stage, Progress::Stage::open);
  const bool has_every_report = record.ended && !awaits_reports && !lacks_a_dead_node(progress);
  if (record.lacks_last_reports() && has_every_report && knows_every_node)
    progress.stage = Progress::Stage::closed;
  for (const auto& [node, account] : departed) {
    const Tally& on_record = progress.departed.try_emplace(node, account.reported).first->second;
    const bool is_news = account.corrected.tally != on_record || progress.corrections.contains(node);
    if (account.corrected.ends_checked != 0 && is_news) progress.correct(node, account.corrected);
  }
  Tally total = living;
  for (const auto& [node, tally] : progress.departed) total.add(tally);
  progress.total.raise_to(total);
  // A need that was lost on its way between two nodes was running on neither.
  if (has_every_report && !progress.departed.empty() && total.begun > progress.total.done)
    progress.total.failed = std::max(progress.total.failed, total.begun - progress.total.done);
}

Collector::Collector(Roster& roster, Timers& timers, Post& post, Musters& musters, Ledger& ledger)
    : roster_(roster),
      timers_(timers),
      post_(post),
      musters_(musters),
      ledger_(ledger),
      born_(ledger.options().wall_clock()),
      has_seat_(std::ranges::count(roster.view().coordinators, roster.here()) != 0),
      seated_in_(roster.view().number) {
  post.on<Report>([this](Incarnation from, const Report& report) { on(from, report); });
  post.on<Ask>([this](Incarnation from, const Ask& ask) { on(from, ask); });
  post.on<Reply>([this](Incarnation, const Reply& reply) { on(reply); });
  post.on<Bequest>([this](Incarnation, Bequest&& bequest) { on(std::move(bequest)); });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
}

std::optional<std::size_t> Collector::rank(JobId job) const {
  const std::vector<NodeId>& coordinators = roster_.view().coordinators;
  const auto place = std::ranges::find(coordinators, roster_.here());
  if (place == coordinators.end() && leader_of(job).origin() != roster_.here()) return std::nullopt;
  return place - coordinators.begin();
}

void Collector::on(Incarnation from, const Report& report) {
  Entry& entry = enter(report.job);
  if (entry.has_ended && !entry.shares.contains(from)) ask_to_close(entry, from);
  for (const Incarnation host : report.hosts) expect_report(entry, host);
  Share& share = entry.shares[from];
  if (report.is_whole) entry.stale.erase(from);
  entry.unheard.erase(from);
  entry.knows_every_node |= report.announces_needs && !entry.has_needs;
  entry.has_unsaved_counts |= report.share.tally.begun != share.tally.begun || !report.share.outcomes.empty();
  share.tally = report.share.tally;
  share.activity = report.share.activity;
  share.idlers = report.share.idlers;
  share.is_closed = report.share.is_closed;
  if (report.is_whole) {
    share.running.clear();
    share.outcomes.clear();
  }
  for (const Outcome& outcome : report.share.outcomes) {
    share.running.erase(outcome.pid);
    share.outcomes.push_back(outcome);
  }
  share.running.insert(report.share.running.begin(), report.share.running.end());
  if ((report.announces_needs || share.tally.begun != 0) && !std::exchange(entry.has_needs, true))
    entry.saving->set(0s);  // Whatever our rank: the first coordinator may be dead.
  save_within(entry, entry.has_ended ? settling_delay : saving_period);
  if (is_stopping_ && has_seat_ && entry.has_unsaved_counts) entry.saving->set_within(settling_delay);
  if (entry.has_ended) entry.forgetting->set(memory_span);
}

void Collector::on(Bequest&& bequest) {
  Entry& entry = enter(bequest.job);
  entry.inherited.merge(bequest.departed);
  entry.is_in_doubt |= bequest.is_in_doubt;
  if (!bequest.other_nodes) return;
  entry.knows_every_node = true;
  for (const Incarnation node : *bequest.other_nodes) {
    const bool is_heard = entry.shares.contains(node) && !entry.stale.contains(node);
    if (is_heard || entry.departed.accounts().contains(node)) continue;
    entry.unheard.insert(node);
    if (node.since > roster_.view().number || roster_.is_alive(node)) expect_report(entry, node);
  }
}

void Collector::expect_report(Entry& entry, Incarnation host) {
  if (host.since > roster_.view().number || roster_.is_alive(host)) {
    if (entry.shares.try_emplace(host).second && entry.has_ended) ask_to_close(entry, host);
  } else if (!entry.departed.accounts().contains(host)) {
    entry.is_in_doubt = entry.has_unsaved_loss = true;
    save_within(entry, 0s);
  }
}

void Collector::ask_to_close(const Entry& entry, Incarnation node) {
  if (rank(entry.job) == 0) post_.send(node, Ended{entry.job}, Urgency::prompt, Bearing::none());
}

Collector::Entry& Collector::enter(JobId job) {
  const auto [found, is_new] = jobs_.try_emplace(job);
  Entry& entry = found->second;
  if (!is_new) return entry;
  entry.job = job;
  entry.saving.emplace(timers_, [this, job] { save(job); });
  entry.forgetting.emplace(timers_, [this, job] { forget_if_closed(job); });
  const auto on_end = [this, &entry](const Result<JobRecord>&) {
    entry.has_ended = true;
    for (const auto& [node, share] : entry.shares) ask_to_close(entry, node);
    save_within(entry, settling_delay);
    entry.forgetting->set(memory_span);
  };
  ledger_.await_end(job, on_end, Urgency::lazy);
  return entry;
}

void Collector::on_view_change() {
  bury_the_dead();
  const bool is_open = std::ranges::any_of(roster_.view().members, &Member::is_open);
  if (std::exchange(is_farm_open_, is_open) != is_open && has_seat_) {
    for (auto& [job, entry] : jobs_) entry.saving->set_within(0s);
  }
  const ViewNumber changed_in = roster_.view().seated_in;
  if (std::exchange(seats_changed_in_, changed_in) == changed_in) return;
  bequeath();
  for (auto& [job, entry] : jobs_) {
    if (!rank(job)) entry.knows_every_node = false;
    // The last first coordinator may have died without asking.
    for (const auto& [node, share] : entry.shares) {
      if (entry.has_ended && !share.is_closed) ask_to_close(entry, node);
    }
  }
}

void Collector::bequeath() const {
  for (const auto& [job, entry] : jobs_) {
    Bequest bequest{job, entry.departed.accounts(), entry.is_in_doubt};
    bequest.departed.insert(entry.inherited.begin(), entry.inherited.end());
    if (entry.knows_every_node && !entry.is_submitted) {
      bequest.other_nodes = entry.unheard;
      for (const auto& [node, share] : entry.shares) bequest.other_nodes->insert(node);
    }
    if (bequest.departed.empty() && !bequest.is_in_doubt && !bequest.other_nodes) continue;
    for (const NodeId node : roster_.view().coordinators) {
      if (node != roster_.here() && roster_.is_up(node))
        post_.send(node, bequest, Urgency::prompt, Bearing::none());
    }
  }
}

void Collector::bury_the_dead() {
  const bool had_seat =
      std::exchange(has_seat_, std::ranges::count(roster_.view().coordinators, roster_.here()) != 0);
  if (!had_seat) seated_in_ = roster_.view().number;
  if (had_seat == has_seat_ && roster_.last_loss() != roster_.view().number) return;
  for (auto& [job, entry] : jobs_) {
    const bool was_told_all = had_seat || leader_of(job).origin() == roster_.here();
    std::vector<Incarnation> dead;
    for (const auto& [node, share] : entry.shares) {
      if (!was_told_all) entry.stale.insert(node);
      if (node.since <= roster_.view().number && !roster_.is_alive(node)) dead.push_back(node);
    }
    for (const Incarnation node : dead) bury(entry, node);
  }
}

// A node that has lost its seat has had no reports since, so what it holds is out of date, even if this view
// gives it a seat again.
void Collector::bury(Entry& entry, Incarnation node) {
  Share share = std::move(entry.shares.extract(node).mapped());
  if (entry.stale.erase(node) != 0 || !rank(entry.job)) return;
  if (entry.unheard.contains(node)) return save_within(entry, 0s);  // Those that heard it give its account.
  entry.is_in_doubt |= !share.is_closed;
  entry.departed.bury(node, std::move(share), entry.shares);
  entry.has_unsaved_loss = true;
  save_within(entry, 0s);
}

// A host that granted room while we had our seat, and of which we have no share, died before its first
// report.
std::vector<Attempt> Collector::correct(JobId job, const Testimony& testimony) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end() || !has_seat_) return {};
  Entry& entry = found->second;
  for (const auto& [host, view] : testimony.hosts) {
    if (view < seated_in_ || entry.departed.accounts().contains(host)) continue;
    entry.departed.bury(host, {}, entry.shares);
    entry.is_in_doubt = true;
  }
  entry.has_unsaved_loss = true;
  save_within(entry, 0s);
  return entry.departed.correct(testimony, entry.shares);
}

Summary Collector::summarize(const Entry& entry) const {
  Summary summary{.awaits_reports = !has_seat_ || !musters_.is_over(seated_in_)};
  for (const auto& [node, share] : entry.shares) {
    summary.living.add(share.tally);
    summary.activity.add(share.activity);
    summary.awaits_reports |= !share.is_closed;
  }
  summary.departed = entry.departed.accounts();
  summary.departed.insert(entry.inherited.begin(), entry.inherited.end());
  summary.has_needs = entry.has_needs;
  summary.knows_every_node = entry.knows_every_node;
  for (const Incarnation node : entry.unheard) {
    if (!entry.shares.contains(node)) summary.unheard.insert(node);
  }
  summary.is_in_doubt = entry.is_in_doubt;
  summary.hindrance = name_hindrance(entry.shares);
  return summary;
}

// The others step in for the first coordinator only where that matters: after a loss, and at the end.
void Collector::save_within(Entry& entry, Duration delay) const {
  const std::optional<std::size_t> place = rank(entry.job);
  if (!place || (*place != 0 && !entry.has_ended && !entry.has_unsaved_loss)) return;
  entry.saving->set_within(delay + static_cast<int>(*place) * deference);
}

void Collector::save(JobId job, const std::function<void()>& stored) {
  ledger_.get(job, ledger_patience, [this, job, stored](Result<JobRecord> record) {
    const auto found = jobs_.find(job);
    if (found == jobs_.end() || !rank(job)) return;  // Without a seat, our shares are out of date.
    Entry& entry = found->second;
    if (!record && is_retryable(record.error())) {
      entry.store_awaited_since.reset();
      entry.saving->set_within(0s);
      if (entry.has_ended) entry.forgetting->set(memory_span);
      return;
    }
    entry.has_unsaved_loss = false;
    entry.has_unsaved_counts = false;
    entry.is_submitted = !record;
    if (!record) return;
    if (!has_seat_ && record->started < born_)
      entry.knows_every_node = false;  // An origin that has restarted.
    if (has_seat_ && !musters_.is_over(seated_in_)) musters_.await(seated_in_, [this, job] { save(job); });
    const Progress before = record->progress.or_blank();
    const Summary summary = summarize(entry);
    summary.apply_to(*record);
    note_closure(entry, *record);
    const bool can_add_nothing = !summary.awaits_reports && !summary.knows_every_node;
    entry.is_submitted = record->ended && (!record->lacks_last_reports() || can_add_nothing);
    // The job's origin may yet write that node's account, and cannot close the record.
    if (record->lacks_last_reports() && summary.lacks_a_dead_node(*record->progress))
      save_within(entry, deference);
    if (stored || record->progress.or_blank() != before)
      ledger_.amend({.id = job, .progress = std::move(record->progress)}, stored);
  });
}

// No need begins while no node is open. A job that has no share left here was lost when the farm stopped.
void Collector::note_closure(const Entry& entry, JobRecord& record) const {
  Progress& progress = record.progress.ensure();
  const bool is_at_rest = progress.total.begun == progress.total.done + progress.total.failed;
  const bool is_news = progress.was_stopped_in_order()
                           ? is_farm_open_ && !entry.shares.empty()
                           : is_stopping_ && !is_farm_open_ && !record.ended && is_at_rest &&
                                 entry.knows_every_node && entry.unheard.empty();
  if (is_news) ++progress.closures;
}

bool Collector::owes_counts() const {
  const auto is_idle = [](const auto& share) { return share.second.activity == Activity(); };
  return has_seat_ && std::ranges::any_of(jobs_, [&](const auto& job) {
           return job.second.has_unsaved_counts ||
                  (!job.second.is_submitted && std::ranges::all_of(job.second.shares, is_idle));
         });
}

void Collector::stop_soon() {
  if (std::exchange(is_stopping_, true) || !has_seat_) return;
  for (auto& [job, entry] : jobs_) entry.saving->set_within(0s);
}

bool Collector::expects_more_of(const JobRecord& ended) const {
  const auto found = jobs_.find(ended.id);
  return found != jobs_.end() &&
         (ended.lacks_last_reports() || (has_seat_ && !are_closed(found->second.shares)));
}

// A silent node may wait for its verdict for any time, and so may a write for the store.
void Collector::forget_if_closed(JobId job) {
  const Entry& entry = jobs_.at(job);
  const bool cannot_close = !entry.knows_every_node || !entry.unheard.empty();
  if (are_closed(entry.shares) && cannot_close) return forget(job);
  ledger_.get(job, ledger_patience, [this, job](const Result<JobRecord>& record) {
    if (!jobs_.contains(job)) return;
    const bool may_be_open = record ? record->lacks_last_reports() : is_retryable(record.error());
    if (!may_be_open) return forget(job);
    jobs_.at(job).forgetting->set(memory_span);
  });
}

void Collector::forget(JobId job) {
  const auto entry = jobs_.extract(job);
  for (const auto& [node, share] : entry.mapped().shares)
    post_.send(node, Forget{job}, Urgency::lazy, Bearing::none());
}

void Collector::ask(std::vector<JobId> jobs, std::set<JobId> ended,
                    std::function<void(const Summaries*)> done) {
  const std::uint64_t token = ++last_token_;
  Asker& asker = askers_[token];
  asker.done = std::move(done);
  asker.ended = std::move(ended);
  asker.patience.emplace(timers_, [this, token] { answer(token, nullptr); });
  const auto send = [this, &asker, question = Ask{token, std::move(jobs)}] {
    asker.patience->set(ask_patience);
    post_.send(roster_.heard_coordinator(), question, Urgency::prompt, Bearing::none());
  };
  asker.asking.emplace(timers_, send);
  send();
}

// Each node tells a new coordinator of its shares on installing the view. Until all have, a sum may be short.
void Collector::on(Incarnation from, const Ask& ask) {
  if (!has_seat_) return;
  if (!musters_.is_over(seated_in_)) return musters_.await(seated_in_, [=, this] { on(from, ask); });
  Reply reply{ask.token};
  for (const JobId job : ask.jobs) {
    if (jobs_.contains(job)) reply.summaries[job] = summarize(jobs_.at(job));
  }
  const std::uint64_t token = ++last_token_;
  HeldReply& held = held_replies_[token];
  for (const auto& [job, summary] : reply.summaries)
    save_before_reply(jobs_.at(job), summary.living.done + summary.living.failed, token);
  held.send = [this, from, reply = std::move(reply)] {
    post_.send(from, reply, Urgency::prompt, Bearing::none());
  };
  held.patience.emplace(timers_, [this, token] { release(token); }).set(store_patience);
  note_saved(token);
}

// A count that a user has seen must not fall back, though every node that knew it should fail.
void Collector::save_before_reply(Entry& entry, std::uint64_t ends, std::uint64_t held) {
  if (ends == entry.ends_stored || entry.is_submitted) return;
  if (!entry.store_awaited_since) entry.store_awaited_since = timers_.now();
  if (timers_.now() - *entry.store_awaited_since > store_patience) return;
  ++held_replies_.at(held).unsaved;
  save(entry.job, [this, job = entry.job, ends, held] {
    if (const auto saved = jobs_.find(job); saved != jobs_.end()) {
      saved->second.ends_stored = ends;
      saved->second.store_awaited_since.reset();
    }
    note_saved(held);
  });
}

void Collector::note_saved(std::uint64_t held) {
  const auto reply = held_replies_.find(held);
  if (reply != held_replies_.end() && --reply->second.unsaved == 0) release(held);
}

void Collector::release(std::uint64_t held) { held_replies_.extract(held).mapped().send(); }

void Collector::on(const Reply& reply) {
  const auto found = askers_.find(reply.token);
  if (found == askers_.end()) return;
  Asker& asker = found->second;
  const auto is_incomplete = [&](const auto& entry) {
    return entry.second.awaits_reports && asker.ended.contains(entry.first);
  };
  if (asker.pause >= longest_pause || std::ranges::none_of(reply.summaries, is_incomplete))
    return answer(reply.token, &reply.summaries);
  asker.pause = std::max(2 * asker.pause, shortest_pause);
  asker.patience->cancel();
  asker.asking->set(asker.pause);
}

void Collector::answer(std::uint64_t token, const Summaries* summaries) {
  const auto asker = askers_.extract(token);
  if (asker) asker.mapped().done(summaries);
}

}  // namespace vproc::progress
