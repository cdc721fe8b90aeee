#include "history/dossiers.h"

#include <algorithm>

#include "link/restores.h"

namespace vproc::history {
namespace {

constexpr Duration review_period = 1s;
// In this time, a node to which a dead one's attempt had just moved will usually have said so.
constexpr Duration presumption_delay = 2s;
// After a job's end, its last reports take a moment to reach its record.
constexpr Duration closing_delay = 500ms, closing_patience = 3s;
constexpr Duration memory_span = 30s;  // Of what the scribe has written for a closed job. Others may yet ask.
constexpr Duration ledger_patience = 10s;
constexpr std::size_t usual_texts = 1024;

Forerunner as_forerunner(const JobRecord& job) {
  return {job.id.number, job.started, job.ended.value_or(job.started)};
}

std::size_t size_of_texts(const Attempt& attempt) {
  return attempt.command.size() + attempt.need.name.size() + attempt.need.log.size() +
         attempt.need.output.size();
}

}  // namespace

Attempt Dossier::Running::as_of(Instant now) const {
  Attempt latest = attempt;
  latest.is_away = host.node == no_node;
  if (!latest.is_away) latest.age(now - heard);
  return latest;
}

bool Dossier::has_written(const Items::Item& item) const {
  const auto found = written.find(item.attempt);
  return found != written.end() && found->second >= item.standing;
}

bool Dossier::holds(const Items::Item& item) const {
  const auto found = ended.find(item.attempt);
  return found != ended.end() && found->second.attempt.standing() >= item.standing;
}

Dossiers::Dossiers(Roster& roster, Timers& timers, Post& post, Ledger& ledger, progress::Collector& collector)
    : roster_(roster),
      timers_(timers),
      post_(post),
      ledger_(ledger),
      collector_(collector),
      review_timer_(timers, [this] { review(); }) {
  post.on<News>([this](Incarnation from, News&& news) { on(from, std::move(news.page)); });
  post.on<Written>([this](Incarnation from, const Written& answer) { on(from, answer); });
  post.on<Deposition>([this](Incarnation from, const Deposition& deposition) { on(from, deposition); });
  post.on<Departed>([this](Incarnation from, const Departed& news) {
    if (Dossier::Running* running = find(news.job, news.attempt, from))
      *running = {running->as_of(timers_.now())};
  });
  post.on<Uses>([this](Incarnation from, const Uses& news) {
    for (const Uses::Use& use : news.uses) {
      Dossier::Running* running = find(news.job, use.attempt, from);
      if (running == nullptr) continue;
      running->attempt.cpu_us = use.cpu_us;
      running->attempt.peak_memory = use.peak_memory;
    }
  });
  roster.on_change(std::bind_front(&Dossiers::on_view_change, this));
  find_new_coordinators(roster, coordinators_);
}

Dossier* Dossiers::find(JobId job) {
  const auto found = jobs_.find(job);
  return found != jobs_.end() ? &found->second : nullptr;
}

Dossier::Running* Dossiers::find(JobId job, Attempt::Key attempt, Incarnation host) {
  Dossier* dossier = find(job);
  if (dossier == nullptr) return nullptr;
  const auto found = dossier->running.find(attempt);
  return found != dossier->running.end() && found->second.host == host ? &found->second : nullptr;
}

bool Dossiers::has_seat() const {
  return std::ranges::count(roster_.view().coordinators, roster_.here()) != 0;
}

void Dossiers::on(Incarnation from, Page page) {
  Dossier& dossier = jobs_[page.job.id];
  dossier.job = std::move(page.job);
  const bool keeps = has_seat();
  if (keeps && !dossier.closing) await_end(dossier);
  for (Attempt& attempt : page.attempts) {
    if (keeps || attempt.status) take(dossier, from, std::move(attempt));
  }
  if (page.reckoning && !dossier.closed) dossier.reckoning = std::move(page.reckoning);
  review_timer_.set_within(review_period);
  on_news();
}

void Dossiers::on(Incarnation from, const Deposition& deposition) {
  const JobId job = deposition.job.id;
  std::map<Pid, Attempt> hearsay;  // It serves only where we have nothing from the attempt's own node.
  for (const Attempt& attempt : collector_.correct(job, deposition.testimony))
    hearsay[attempt.process()] = attempt;
  Page page{deposition.job};
  absl::flat_hash_map<Pid, const progress::Testimony::End*> ends;
  for (const auto& end : deposition.testimony.ends) ends[end.pid] = &end;
  const auto check = [&](const Attempt& attempt) {
    const auto end = ends.find(attempt.process());
    if (end == ends.end()) return;
    hearsay.erase(end->first);
    if (!attempt.is_presumed && attempt.status == end->second->status) return;
    // We have timed it until its node's verdict, which is now. The parent's clock may differ from that
    // node's.
    progress::Testimony::End told = *end->second;
    told.time = attempt.as_of - (deposition.sent - told.time);
    page.attempts.push_back(told.applied_to(attempt));
  };
  if (const Dossier* dossier = find(job)) {
    for (const auto& [key, running] : dossier->running) check(running.as_of(timers_.now()));
    for (const auto& [key, ended] : dossier->ended) check(ended.attempt);
    for (const auto& [node, latest] : dossier->last_written) {
      for (const auto& [time, attempt] : latest) check(attempt);
    }
  }
  for (auto& [pid, attempt] : hearsay) page.attempts.push_back(std::move(attempt));
  if (page.attempts.empty()) return;
  on(from, std::move(page));
  if (scribe_of(roster_) != roster_.here()) ask_scribe(jobs_.at(job));
}

// Different nodes' words of one attempt may come in any order.
void Dossiers::take(Dossier& dossier, Incarnation from, Attempt attempt) {
  if (attempt.kind == Attempt::Kind::enrolled && !attempt.status) return enrol(dossier, std::move(attempt));
  dossier.roll.erase(attempt.need.origin);
  const Attempt::Key key = attempt.key();
  if (dossier.has_written({key, attempt.standing()})) return;
  const auto is_behind = [&](const Attempt& known) {
    return !attempt.is_written_off && attempt.moves < known.moves;
  };
  if (const auto ended = dossier.ended.find(key); ended != dossier.ended.end()) {
    const Attempt& known = ended->second.attempt;
    if (attempt.standing() <= known.standing() || is_behind(known)) return;
    dossier.ended.erase(ended);
    --held_;
  }
  if (const auto running = dossier.running.find(key); running != dossier.running.end()) {
    if (is_behind(running->second.attempt)) return;
    dossier.running.erase(running);
  }
  if (attempt.status) return hold(dossier, std::move(attempt), {});
  const Incarnation host = attempt.is_away ? Incarnation() : from;
  dossier.running[key] = {std::move(attempt), host, timers_.now()};
}

// Its first attempt may have been heard of sooner. Readers prefer that, so it is enough to catch most.
void Dossiers::enrol(Dossier& dossier, Attempt entry) {
  const Attempt::Key key = entry.key();
  if (dossier.running.contains(key) || dossier.ended.contains(key) || dossier.written.contains(key)) return;
  const Pid origin = entry.need.origin;
  const MemoryAccount::Ptr& account = accounts_[dossier.job.uid].enrolled;
  if (dossier.roll.size() >= most_held || account->used() >= most_bytes_enrolled) return;
  if (account->used() >= most_bytes_enrolled / 4 && size_of_texts(entry) > usual_texts) {
    std::string().swap(entry.need.log);
    std::string().swap(entry.need.output);
  }
  Charge charge(account, sizeof(Dossier::Running) + size_of_texts(entry));
  dossier.roll.try_emplace(origin, std::move(entry), Incarnation(), timers_.now(), std::move(charge));
}

void Dossiers::hold(Dossier& dossier, Attempt attempt, Duration delay) {
  const MemoryAccount::Ptr& account = accounts_[dossier.job.uid].held;
  if (held_ >= most_held || account->used() >= most_text_held) return;
  const Attempt::Key key = attempt.key();
  Charge charge(account, size_of_texts(attempt));
  dossier.ended[key] = {std::move(attempt), timers_.now() + delay, std::move(charge)};
  ++held_;
}

void Dossiers::let_go(Dossier& dossier, const Items& written) {
  for (const Items::Item& item : written.attempts) {
    const auto ended = dossier.ended.find(item.attempt);
    if (ended == dossier.ended.end() || item.standing < ended->second.attempt.standing()) continue;
    const NodeId host = ended->second.attempt.node;
    if (dossier.closing) dossier.last_written[host].add(timers_.now(), std::move(ended->second.attempt));
    dossier.ended.erase(ended);
    --held_;
  }
  if (!written.has_reckoning) return;
  dossier.reckoning.reset();
  dossier.closed = timers_.now();
}

template <class IsLost>
void Dossiers::presume_lost(Dossier& dossier, Duration delay, IsLost is_lost) {
  std::erase_if(dossier.running, [&](const auto& entry) {
    if (!is_lost(entry.second.host)) return false;
    Attempt attempt = entry.second.as_of(timers_.now());
    attempt.status = Status::node_failure();
    attempt.is_presumed = true;
    hold(dossier, std::move(attempt), delay);
    return true;
  });
  review_timer_.set_within(review_period);
  on_news();
}

void Dossiers::on_view_change(const ViewChange& change) {
  const auto is_dead = [this](Incarnation host) { return host.node != no_node && !roster_.is_alive(host); };
  std::set<Incarnation> newcomers = find_new_coordinators(roster_, coordinators_);
  newcomers.erase(roster_.self());
  follow_seat();
  for (auto& [job, dossier] : jobs_) {
    if (change.died.any()) presume_lost(dossier, presumption_delay, is_dead);
    for (const Incarnation newcomer : newcomers) copy_to(newcomer, dossier);
    if (has_seat()) continue;
    dossier.running.clear();  // We would not hear of their ends.
    dossier.roll.clear();
  }
}

// Otherwise, while the book cannot be written, each failure would leave fewer copies. And no node speaks for
// an attempt that is parked.
void Dossiers::copy_to(Incarnation coordinator, const Dossier& dossier) {
  if (dossier.closed && dossier.ended.empty()) return;
  News news{{dossier.job}};
  const auto add = [&](const Attempt& attempt) {
    if (news.page.attempts.size() == Page::most_attempts) {
      post_.send(coordinator, news, Urgency::prompt, Bearing::none());
      news.page.attempts.clear();
    }
    news.page.attempts.push_back(attempt);
  };
  for (const auto& [key, ended] : dossier.ended) add(ended.attempt);
  for (const auto& [key, running] : dossier.running) {
    if (running.host.node == no_node) add(running.as_of(timers_.now()));
  }
  for (const auto& [origin, enrolled] : dossier.roll) add(enrolled.attempt);
  post_.send(coordinator, news, Urgency::prompt, Bearing::none());
}

void Dossiers::await_end(Dossier& dossier) {
  const JobId job = dossier.job.id;
  dossier.closing.emplace(timers_, [this, job] { reckon(job); });
  const auto on_end = [this, job](const Result<JobRecord>&) {
    if (Dossier* ended = find(job); ended != nullptr && ended->closing) ended->closing->set(closing_delay);
  };
  ledger_.await_end(job, on_end, Urgency::lazy);
}

void Dossiers::follow_seat() {
  if (had_seat_ == has_seat()) return;
  had_seat_ = has_seat();
  forerunner_.reset();
  if (had_seat_) ledger_.visit_loaded(std::bind_front(&Dossiers::take_over, this));
}

// A job that has had needs must get its reckoning, though all who held its dossier have died. The first that
// this coordinator sees end has its forerunner among those that ended before it had its seat.
void Dossiers::take_over(const JobRecord& job) {
  if (job.progress.or_blank().stage == Progress::Stage::open)
    return on(roster_.self(), Page{JobFacts::of(job)});
  if (!job.ended || Reckoning::of(job).attempts == 0 || jobs_.contains(job.id)) return;
  if (!forerunner_ || *job.ended > forerunner_->ended) forerunner_ = as_forerunner(job);
}

// An attempt that left one node and never came to another was lost on its way. One that seems to run on a
// living node has ended there, and that node will say so or die.
void Dossiers::reckon(JobId job) {
  ledger_.get(job, ledger_patience, [this, job](const Result<JobRecord>& record) {
    Dossier* dossier = find(job);
    if (dossier == nullptr || !dossier->closing) return;
    if (!record && is_retryable(record.error())) return dossier->closing->set(review_period);
    if (record && collector_.expects_more_of(*record)) return dossier->closing->set(closing_delay);
    const Tally total = record ? record->progress.or_blank().total : Tally();
    const bool adds_up = total.begun + total.enrolled != 0 && total.begun == total.done + total.failed;
    if (!adds_up && ++dossier->closings * closing_delay < closing_patience)
      return dossier->closing->set(closing_delay);
    if (record && !std::exchange(dossier->is_reckoned, true)) {
      Reckoning reckoning = Reckoning::of(*record);
      reckoning.is_from_backup = record->recalled_code || record->is_from_backup(restored_in(roster_.view()));
      if (record->lacks_last_reports()) {  // Each new coordinator reckons it again, so it joins no chain.
        reckoning.lost_witnesses = !record->progress->was_stopped_in_order();
      } else {
        reckoning.forerunner = std::exchange(forerunner_, as_forerunner(*record));
      }
      if (!dossier->closed) dossier->reckoning = std::move(reckoning);
    }
    if (!record) dossier->closed = timers_.now();
    for (auto& [origin, enrolled] : std::exchange(dossier->roll, {})) {
      enrolled.attempt.status = Status::killed(SIGKILL);  // Nobody is shown it.
      hold(*dossier, std::move(enrolled.attempt), {});
    }
    presume_lost(*dossier, {}, [](Incarnation host) { return host.node == no_node; });
  });
}

bool Dossiers::owes_writing() const {
  return held_ != 0 || (has_seat() && std::ranges::any_of(jobs_, [](const auto& job) {
                          return job.second.running.empty() && !job.second.closed;
                        }));
}

void Dossiers::ask_scribe(const Dossier& dossier) {
  AskWritten question{dossier.job.id, {.has_reckoning = dossier.reckoning.has_value()}};
  for (const auto& [key, ended] : dossier.ended) {
    if (question.held.attempts.size() == Page::most_attempts) break;
    if (ended.due <= timers_.now()) question.held.attempts.push_back({key, ended.attempt.standing()});
  }
  const NodeId scribe = scribe_of(roster_);
  if (!question.held.empty() && scribe != no_node)
    post_.send(scribe, question, Urgency::lazy, Bearing::none());
}

void Dossiers::on(Incarnation scribe, const Written& answer) {
  Dossier* dossier = find(answer.job);
  if (dossier == nullptr) return;
  let_go(*dossier, answer.written);
  Page page{dossier->job};
  for (const Items::Item& item : answer.lacking.attempts) {
    const auto ended = dossier->ended.find(item.attempt);
    if (ended != dossier->ended.end()) page.attempts.push_back(ended->second.attempt);
  }
  if (answer.lacking.has_reckoning) page.reckoning = dossier->reckoning;
  if (!answer.lacking.empty()) post_.send(scribe, News{std::move(page)}, Urgency::prompt, Bearing::none());
  if (answer.written.attempts.size() > Page::most_attempts / 2) ask_scribe(*dossier);
}

void Dossiers::review() {
  const bool is_scribe = scribe_of(roster_) == roster_.here();
  std::erase_if(jobs_, [&](const auto& entry) {
    const Dossier& dossier = entry.second;
    if (!dossier.ended.empty() || !dossier.running.empty() || !dossier.roll.empty() || dossier.reckoning)
      return false;
    return !dossier.closing || (dossier.closed && timers_.now() - *dossier.closed >= memory_span);
  });
  for (auto& [job, dossier] : jobs_) {
    if (!is_scribe) ask_scribe(dossier);
    if (dossier.closed && dossier.closing && (!dossier.running.empty() || !dossier.roll.empty()))
      dossier.closing->set_within(closing_delay);
    if (!dossier.ended.empty() || dossier.reckoning || dossier.closed)
      review_timer_.set_within(review_period);
  }
}

}  // namespace vproc::history
