#include "jobs/ledger/orphan_watch.h"

#include "base/invariant.h"
#include "jobs/ledger/notice_board.h"

namespace vproc::ledger {
namespace {

// Most orphans of a Ctrl-C have ended by then, and so cost no message.
constexpr Duration telling_delay = 10ms;
constexpr Duration review_period = 50ms;  // The least, between two searches for orphaned work.

}  // namespace

struct OrphanWatch::Orphans {
  static constexpr std::string_view name = "JobsWithOrphans";
  std::uint64_t telling;
  OrphanedJobs jobs;  // All of them, so that each message replaces the last.
};
struct OrphanWatch::Noted {
  static constexpr std::string_view name = "OrphansNoted";
  std::uint64_t telling;
};

OrphanWatch::OrphanWatch(Context& context, Submitter& submitter, const RecordTable& record_table)
    : context_(context),
      submitter_(submitter),
      record_table_(record_table),
      timer_(context.timers, [this] { tell(here_); }) {
  context.kernel.hooks().orphans_changed = std::bind_front(&OrphanWatch::note, this);
  context.kernel.hooks().await_orphans_known = std::bind_front(&OrphanWatch::await_known, this);
  context.kernel.hooks().turn_ending = std::bind_front(&OrphanWatch::review_work, this);
  context.post.on<Orphans>([this](Incarnation from, Orphans&& news) {
    heard_.insert(from);
    if (term_ && term_->archive) term_->archive->note_change();
    elsewhere_.erase(from);
    if (news.jobs.all.empty()) return;
    elsewhere_[from] = std::move(news.jobs);
    context_.post.send(from, Noted{news.telling}, Urgency::prompt, Bearing::none());
  });
  context.post.on<Testimony>([this](Incarnation from, Testimony&& news) {
    witnessed_.erase(from);
    if (!news.jobs.all.empty()) witnessed_[from] = std::move(news);
  });
  context.post.on<Noted>([this](Incarnation from, Noted noted) {
    if (noted.telling != last_telling_ || std::ranges::count(context_.coordinators(), from.node) == 0) return;
    noted_.set(context_.seat_of(from.node));
    if (context_.is_majority(noted_)) release_waiters();
  });
}

void OrphanWatch::note(JobId job, bool has_orphans) {
  if (has_orphans) {
    here_.insert(job);
    is_known_ = false;
    ++last_telling_;  // Answers to earlier tellings say nothing of this job.
  } else {
    here_.erase(job);
  }
  timer_.set_within(has_orphans || told_.empty() ? telling_delay : 0ms);
}

void OrphanWatch::await_known(std::function<void()> done) {
  if (is_known_) return done();
  waiters_.push_back(std::move(done));
  if (timer_.is_set()) timer_.set_within(0ms);
}

void OrphanWatch::expect_orphans(JobId job) {
  std::set<JobId> jobs = here_;
  jobs.insert(job);
  tell(jobs);
  timer_.set_within(telling_delay);
}

std::set<JobId> OrphanWatch::find_work(const std::set<JobId>& jobs) const {
  std::set<JobId> found = jobs;
  std::erase_if(found, [this](JobId job) { return !context_.kernel.has_orphaned_work(job); });
  return found;
}

// Whether an orphan counts can change only in a turn. So an idle node is not woken to look.
void OrphanWatch::review_work() {
  if (here_.empty()) return;
  const Instant now = context_.timers.now();
  if (now < next_review_) return review_timer_.set_within(next_review_ - now);
  next_review_ = now + review_period;
  if (find_work(here_) != with_work_) tell(here_);
}

void OrphanWatch::tell(const std::set<JobId>& jobs) {
  with_work_ = find_work(jobs);
  tell_witnesses({jobs, with_work_});
  if (!jobs.empty()) told_.insert(context_.coordinators().begin(), context_.coordinators().end());
  const Orphans news{++last_telling_, {jobs, with_work_}};
  noted_.reset();
  for (const NodeId node : told_) {
    if (context_.roster.is_up(node)) context_.post.send(node, news, Urgency::prompt, Bearing::none());
  }
  if (!jobs.empty()) return;
  told_.clear();
  release_waiters();
}

void OrphanWatch::tell_witnesses(const OrphanedJobs& jobs) {
  std::map<NodeId, Testimony> news;
  const auto told = std::exchange(witnesses_, {});
  for (const auto& [witness, testimony] : told) news[witness.node] = {};
  for (const JobId job : jobs.all) news[job.origin()].jobs.all.insert(job);
  for (const JobId job : jobs.with_work) news[job.origin()].jobs.with_work.insert(job);
  for (auto& [node, testimony] : news) {
    if (node == context_.roster.here() || !context_.roster.is_up(node)) continue;
    for (const NodeId coordinator : context_.coordinators())
      testimony.coordinators.push_back(context_.roster.incarnation_of(coordinator));
    const Incarnation witness = context_.roster.incarnation_of(node);
    if (const auto last = told.find(witness); last == told.end() || last->second != testimony)
      context_.post.send(witness, testimony, Urgency::prompt, Bearing::none());
    if (!testimony.jobs.all.empty()) witnesses_[witness] = std::move(testimony);
  }
}

void OrphanWatch::testify() {
  const auto is_alive = [this](Incarnation node) { return context_.roster.is_alive(node); };
  for (auto& [node, testimony] : witnessed_) {
    if (is_alive(node)) continue;
    context_.barrier.musters().await(context_.view(), [this, dead = node] { witnessed_.erase(dead); });
    if (std::ranges::any_of(testimony.coordinators, is_alive)) continue;
    const OrphanedJobs jobs = std::exchange(testimony.jobs, {});
    for (const JobId job : jobs.all) {
      submitter_.submit_notice(job, probably_killed_with(node.node));
      mourn_work(jobs, job);
    }
  }
}

void OrphanWatch::release_waiters() {
  is_known_ = true;
  for (const auto& waiter : std::exchange(waiters_, {})) waiter();
}

void OrphanWatch::mourn_work(const OrphanedJobs& jobs, JobId job) {
  if (jobs.with_work.contains(job)) submitter_.submit_notice(job, {std::string(work_lost)});
}

void OrphanWatch::mourn() {
  const auto is_dead = [this](const auto& entry) { return !context_.roster.is_alive(entry.first); };
  const bool is_loading = context_.has_seat(context_.roster.here()) && !term_;
  for (const auto& entry : elsewhere_) {
    if (!is_dead(entry)) continue;
    for (const JobId job : entry.second.all) {
      const RecordTable::Entry* listed = record_table_.find(job);
      if (listed == nullptr || listed->record().ended) continue;
      RARE("orphans are killed by node failure");
      submitter_.submit_notice(job, killed_with(entry.first.node));
      mourn_work(entry.second, job);
      if (!is_loading && context_.is_first()) on_lost(job, entry.first.node);
    }
  }
  if (is_loading || std::erase_if(elsewhere_, is_dead) == 0 || !term_ || !term_->archive) return;
  submitter_.await_notices(term_->lifetime.guard([this] { term_->archive->note_change(); }));
}

void OrphanWatch::mourn_inherited() {
  for (const auto& [node, jobs] : term_->inherited) {
    if (context_.roster.is_alive(node) || heard_.contains(node)) continue;
    for (const JobId job : jobs.all) {
      const RecordTable::Entry* listed = record_table_.find(job);
      if (listed == nullptr || listed->record().ended) continue;
      mourn_work(jobs, job);
      Notices notices = listed->record().notices;
      notices.add(killed_with(node.node));
      if (notices == listed->record().notices) continue;  // Another coordinator knew.
      RARE("only the store knew of orphans that are lost");
      submitter_.submit_notice(job, probably_killed_with(node.node));
    }
  }
  std::erase_if(term_->inherited,
                [this](const auto& entry) { return !context_.roster.is_alive(entry.first); });
}

void OrphanWatch::on_loaded(std::function<void()> done) {
  term_ = std::make_unique<Term>();
  mourn();
  if (!context_.is_first()) return done();
  term_->archive.emplace(context_, [this, done = std::move(done)](const OrphanArchive::Lists& stored) {
    term_->inherited = stored;
    mourn_inherited();
    const auto take_over = term_->lifetime.guard([this] {
      term_->inherited.clear();
      term_->archive->keep(elsewhere_);
    });
    context_.barrier.musters().await(context_.term(),
                                     [this, take_over] { submitter_.await_notices(take_over); });
    done();
  });
}

void OrphanWatch::on_view_change(const ViewChange& change, bool is_new_term) {
  if (is_new_term) term_.reset();
  testify();
  const auto has_new_witness = [&](JobId job) { return change.joined.test(number_of(job.origin())); };
  if (!here_.empty() && (is_new_term || std::ranges::any_of(here_, has_new_witness))) tell(here_);
  mourn();
  if (!term_) return;
  mourn_inherited();
  std::erase_if(heard_, [&](Incarnation node) {
    return !context_.roster.is_alive(node) && !change.has_died(node.node);
  });
}

}  // namespace vproc::ledger
