#include "jobs/ledger.h"

#include "base/callbacks.h"
#include "jobs/ledger/allowances.h"
#include "jobs/ledger/archive.h"
#include "jobs/ledger/job_end.h"
#include "jobs/ledger/leader_search.h"
#include "jobs/ledger/lost_clients.h"
#include "jobs/ledger/lost_jobs.h"
#include "jobs/ledger/lost_witnesses.h"
#include "jobs/ledger/notice_board.h"
#include "jobs/ledger/orphan_watch.h"
#include "jobs/ledger/query_sender.h"
#include "jobs/ledger/record_server.h"
#include "jobs/ledger/reservations.h"

namespace vproc {

using namespace ledger;

struct Ledger::Parts {
  // A coordinator's parts for one term.
  struct Term {
    explicit Term(Parts& parts)
        : record_server(parts.context, parts.record_table),
          unoffered(parts.context.timers, std::bind_front(&Parts::offer_rerun, &parts)) {}

    RecordServer record_server;
    InSteps<JobId> unoffered;  // These may be due to rerun.
    // It has then loaded the records, and submitted the notices that they call for; then heard from every
    // member.
    enum class Stage : std::uint8_t { loading, loaded, rebuilt } stage = Stage::loading;
    std::optional<LostClients> lost_clients;  // These two are on the first coordinator, once it has loaded.
    std::optional<LostJobs> lost_jobs;
    Lifetime lifetime;
  };
  using Listener = std::function<void(const JobRecord&)>;

  explicit Parts(Context given);

  template <class M>
  void route_to_record_server() {
    context.on<M>([this](NodeId from, const M& message) {
      if (term) term->record_server.on(from, message);
    });
  }
  template <class M>
  void route_to_lost_clients() {
    context.on<M>([this](NodeId, const M& message) {
      if (term && term->lost_clients) term->lost_clients->on(message);
    });
  }
  void on_submit(NodeId from, const Submit& submit);
  void on_stored(JobId job, RecordTable::Gain gain);
  void on_news(JobId job, bool may_be_old);
  void on_view_change(const ViewChange& change);
  void begin_term();
  void on_loaded();
  void on_rebuilt();
  void await_load(std::function<void()> done);
  void offer_rerun(JobId job) const;
  void on_leader_exit(const LeaderExit& exit);
  Token ask_about_job(Question question, std::optional<Duration> patience, Answer done,
                      Urgency urgency = Urgency::prompt);

  Context context;
  ViewNumber last_view = 0;
  Submitter submitter{context};
  Flush flush{context};
  NoticeBoard notice_board{context, submitter};
  QuerySender query_sender{context};
  RecordTable record_table{context, [this](const JobRecord& job) {
                             archive->note_expiry(job);
                             term->record_server.respond(job.id);
                           }};
  Reservations reservations{context, std::bind_front(&Parts::await_load, this)};
  OrphanWatch orphan_watch{context, submitter, record_table};
  LostWitnesses lost_witnesses{context, record_table, submitter};
  Allowances allowances{context, record_table};
  Absences absences{context, record_table, [this](JobId job) {
                      if (term && term->lost_clients) term->lost_clients->review_window(job);
                    }};
  LeaderSearch leader_search{context, record_table, submitter,
                             [this] { return archive && archive->is_loaded(); }};
  std::optional<Archive> archive;  // A coordinator has both of these.
  std::optional<Term> term;
  std::vector<std::function<void()>> awaiting_load;
  Listener abandoned = [](const JobRecord&) {}, kill_owed = abandoned, rerun_owed = abandoned,
           expired = abandoned;
  std::function<void(JobId)> leader_lost = [](JobId) {};
  // This node has loaded the records, and has surely had a seat ever since.
  bool has_all_settings = false;
  std::function<void(std::optional<JobId>)> settings_changed = [](std::optional<JobId>) {};
};

Ledger::Parts::Parts(Context given) : context(std::move(given)) {
  context.on<Submit>(std::bind_front(&Parts::on_submit, this));
  context.post.on<Stored>([this](Incarnation from, const Stored& stored) {
    if (archive && from != context.roster.self()) archive->on(stored);
  });
  context.on<Loaded>([this](NodeId from, Loaded) {
    if (archive) archive->on_loaded(context.roster.incarnation_of(from));
  });
  route_to_record_server<Question>();
  route_to_record_server<Withdraw>();
  route_to_lost_clients<ClientSought>();
  route_to_lost_clients<ClientSeen>();
  context.on<SeekClient>([this](NodeId from, const SeekClient& sought) {
    const auto& has_client = context.options.has_client;
    context.post.send(from, ClientSought{sought.term, sought.job, sought.client,
                                         has_client && has_client(sought.client.session)});
  });
  context.roster.on_change(std::bind_front(&Parts::on_view_change, this));
  // Invariant: once a muster is over, no job can end before its loss is told of, and no listed ID is free.
  context.barrier.add_prerequisite(
      [this](const Barrier::Done& done) { await_load([this, done] { submitter.await_notices(done); }); });
  context.barrier.add_participant(
      [this](const Barrier::Done& done) { await_load([this, done] { context.kernel.await_claims(done); }); });
  context.barrier.on_settled([this] { leader_search.on_settled(); });
  add_listener(context.kernel.hooks().leader_exited,
               [this](const LeaderExit& exit) { on_leader_exit(exit); });
}

void Ledger::Parts::on_submit(NodeId from, const Submit& submit) {
  if (!term) return;
  const JobId job = submit.record.id;
  if (submit.record.status == Status::node_failure() && context.is_first()) {
    const JobRecord* known = record_table.find_unfinished(job);
    if (known != nullptr && !known->status) leader_lost(job);
  }
  record_table.merge(submit.record);
  if (record_table.unstored().contains(job)) archive->note_change(job);
  term->record_server.on(from, submit);
  if (!only_tells_of_failed_node(submit.record)) allowances.note_submission(job);
  settings_changed(job);
  on_news(job, submit.made_in < std::max(context.roster.last_loss(), context.term()) ||
                   submit.record.status == Status::node_failure());
}

void Ledger::Parts::on_stored(JobId job, RecordTable::Gain gain) {
  term->record_server.respond(job);
  allowances.note_change();
  if (gain != RecordTable::Gain::news) return;
  settings_changed(job);
  on_news(job, true);
}

// News can also come of a job whose start is not on record. Nobody else would end the record that it makes.
void Ledger::Parts::on_news(JobId job, bool may_be_old) {
  if (!term->lost_jobs) return;
  const JobRecord* unfinished = record_table.find_unfinished(job);
  if (unfinished != nullptr && (may_be_old || !unfinished->is_opened())) term->lost_jobs->examine_soon(job);
  term->lost_clients->on_news(job);
  offer_rerun(job);
}

// Until the rebuild, a successor that the last first coordinator gave the job may still be on its way.
void Ledger::Parts::offer_rerun(JobId job) const {
  const RecordTable::Entry* entry = record_table.find(job);
  if (entry == nullptr || !context.is_first() || term->stage != Term::Stage::rebuilt) return;
  const JobRecord& record = entry->record();
  const bool has_remains = record.is_lost_with_retries() && !record.ended && !record.is_stopped();
  const bool is_overlapped = record.successor && !record.ended;
  if (record.is_due_to_rerun() || has_remains || is_overlapped) rerun_owed(record);
}

void Ledger::Parts::on_view_change(const ViewChange& change) {
  const ViewNumber previous = std::exchange(last_view, context.view());
  const bool is_new_term = context.term() > previous, is_loss = context.roster.last_loss() > previous;
  if (is_new_term && (context.view() != previous + 1 || !context.has_seat(context.roster.here())))
    has_all_settings = false;
  if (is_new_term) submitter.resubmit();
  // What the store may lack goes to all of this view's coordinators: its sender may have died, after
  // reaching only us, and someone may have been told of it.
  if (is_new_term || is_loss) {
    for (const JobId job : record_table.unstored())
      submitter.hand_on(record_table.entries().at(job).record());
  }
  if (is_new_term) query_sender.ask_again();
  orphan_watch.on_view_change(change, is_new_term);
  lost_witnesses.on_view_change(previous);
  allowances.on_view_change(previous);
  if (is_new_term || is_loss) absences.on_view_change();
  leader_search.on_view_change();
  flush.on_view_change();
  if (is_new_term) return begin_term();
  if (!term) return;
  archive->on_view_change();
  if (!is_loss) return;
  term->record_server.on_loss(change);
  if (term->stage != Term::Stage::loading) lost_witnesses.review();
  if (term->lost_jobs) term->lost_jobs->examine_all();
}

void Ledger::Parts::begin_term() {
  term.reset();
  if (context.has_seat(context.roster.here())) {
    term.emplace(*this);
    if (!archive) {
      archive.emplace(
          context, record_table,
          Archive::Listeners{.stored = std::bind_front(&Parts::on_stored, this),
                             .loaded = [this] { orphan_watch.on_loaded([this] { on_loaded(); }); },
                             .fullness = std::bind_front(&Allowances::note_fullness, &allowances),
                             .deleted = [this](const JobRecord& job) { expired(job); }});
    }
    archive->on_view_change();
  } else {
    archive.reset();
    reservations.hand_over(record_table.clear());
    for (const auto& done : std::exchange(awaiting_load, {})) done();
  }
  reservations.on_new_term();
}

void Ledger::Parts::await_load(std::function<void()> done) {
  if (!term || term->stage != Term::Stage::loading) return done();
  awaiting_load.push_back(std::move(done));
}

void Ledger::Parts::on_loaded() {
  term->stage = Term::Stage::loaded;
  if (!std::exchange(has_all_settings, true)) settings_changed(std::nullopt);
  lost_witnesses.review();
  allowances.note_change();
  if (context.is_first()) {
    term->lost_clients.emplace(context, record_table, submitter, absences, std::cref(abandoned));
    term->lost_jobs.emplace(context, record_table, submitter, flush, [this](const JobRecord& record) {
      term->lost_clients->examine(record);
      if (record.kill_after) kill_owed(record);
    });
    term->lost_jobs->examine_all();
  }
  context.barrier.musters().rebuild(context.term(), term->lifetime.guard([this] { on_rebuilt(); }));
  for (const auto& done : std::exchange(awaiting_load, {})) done();
}

void Ledger::Parts::on_rebuilt() {
  term->stage = Term::Stage::rebuilt;
  term->record_server.on_rebuilt();
  if (context.is_first()) term->unoffered.add_all(record_table.current());
}

void Ledger::Parts::on_leader_exit(const LeaderExit& exit) {
  const auto report_end = [this, exit] {
    submitter.submit({.id = exit.job,
                      .status = exit.status,
                      .was_told_to_end = exit.was_told_to_end,
                      .ended = context.options.wall_clock(),
                      .may_have_had_orphans = !exit.job_ended});
  };
  if (exit.job_ended && exit.overlapped.empty()) return report_end();
  if (!exit.job_ended) orphan_watch.expect_orphans(exit.job);
  submitter.submit({.id = exit.job,
                    .status = exit.status,
                    .was_told_to_end = exit.was_told_to_end,
                    .may_have_had_orphans = !exit.job_ended});
  context.kernel.await_job_end(exit.job, true,
                               after_earlier_attempts(context.kernel, exit.overlapped, report_end));
}

Ledger::Token Ledger::Parts::ask_about_job(Question question, std::optional<Duration> patience, Answer done,
                                           Urgency urgency) {
  auto on_page = [done = std::move(done)](Result<JobPage> page) {
    if (!page) return done(fail(page.error()));
    // Of two jobs with one number, the later is meant.
    done(std::ranges::max(page->records, &JobRecord::began_before));
  };
  return query_sender.ask(question, patience, std::move(on_page), urgency);
}

Ledger::Ledger(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, Store& store,
               LedgerOptions options)
    : parts_(std::make_unique<Parts>(
          Context{roster, timers, post, barrier, kernel, store, std::move(options)})) {}

Ledger::~Ledger() = default;

JobRecord Ledger::open(JobRecord job, std::optional<Attacher> client, std::function<void()> done) {
  job.command.resize(std::min(job.command.size(), JobRecord::max_command));
  if (job.started == WallTime()) job.started = parts_->context.options.wall_clock();
  job.background = !client;
  job.asked_in = parts_->context.view();
  return attach(std::move(job), client, std::move(done));
}

JobRecord Ledger::attach(JobRecord known, std::optional<Attacher> client, std::function<void()> done) {
  constexpr std::uint32_t many_reconnections = 256;
  known.client = {.sequence = known.client.sequence + (client && client->takes_over ? many_reconnections : 1),
                  .session = known.is_opened() ? 0 : known.client.session};
  if (client) {
    known.client.node = parts_->context.roster.self();
    known.client.session = client->session;
    if (client->is_local) known.client.machine = parts_->context.roster.machine();
  }
  parts_->submitter.submit(known, std::move(done));
  return known;
}

void Ledger::amend(const JobRecord& record, std::function<void()> stored) {
  parts_->submitter.submit(record, std::move(stored));
}

// The present coordinators have heard, later ones load the store, and after the muster no earlier one
// believes that it still has a seat. models/steering.pml checks that.
void Ledger::publish(JobId job, const room::JobSettings& settings, std::function<void()> done) {
  Context& context = parts_->context;
  parts_->submitter.submit_to_all({.id = job, .settings = settings}, [&context, done = std::move(done)] {
    context.barrier.musters().await(context.term(), done);
  });
}

std::optional<room::JobSettings> Ledger::settings_of(JobId job) const {
  const RecordTable::Entry* entry = parts_->record_table.find(job);
  if (entry == nullptr || !parts_->has_all_settings) return std::nullopt;
  return entry->record().settings;
}

void Ledger::on_settings(std::function<void(std::optional<JobId>)> listener) {
  add_listener(parts_->settings_changed, std::move(listener));
}

void Ledger::visit_loaded(std::function<void(const JobRecord&)> visit) {
  parts_->await_load([this, visit = std::move(visit)] {
    for (const auto& [job, entry] : parts_->record_table.entries()) {
      if (entry.stored.is_opened()) visit(entry.stored);
    }
  });
}

Ledger::Token Ledger::get(JobId job, Duration patience, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::client, .job = job}, patience, std::move(done));
}

Ledger::Token Ledger::get_to_attach(JobId job, Duration patience, Answer done) {
  const Question question{.kind = Question::Kind::client, .job = job, .wants_unstored_client = true};
  return parts_->ask_about_job(question, patience, std::move(done));
}

Ledger::Token Ledger::get_with_plan(JobId job, Duration patience, Answer done) {
  const Question question{.kind = Question::Kind::client, .job = job, .wants_plan = true};
  return parts_->ask_about_job(question, patience, std::move(done));
}

Ledger::Token Ledger::list(JobId from, Duration patience, std::function<void(Result<JobPage>)> done,
                           JobFilter filter) {
  return parts_->query_sender.ask({.kind = Question::Kind::list, .job = from, .filter = std::move(filter)},
                                  patience, std::move(done));
}

Ledger::Token Ledger::await_end(JobId job, Answer done, Urgency urgency) {
  return parts_->ask_about_job({.kind = Question::Kind::end, .job = job}, std::nullopt, std::move(done),
                               urgency);
}

Ledger::Token Ledger::await_client(JobId job, const ClientAttachment& attachment, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::client, .job = job, .after = attachment},
                               std::nullopt, std::move(done));
}

Ledger::Token Ledger::await_news(const JobRecord& known, Answer done) {
  const Question question{.kind = Question::Kind::client,
                          .job = known.id,
                          .after = known.client,
                          .prompt_notices = known.notices.count_prompt()};
  return parts_->ask_about_job(question, std::nullopt, std::move(done));
}

Ledger::Token Ledger::await_status(JobId job, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::status, .job = job}, std::nullopt, std::move(done));
}

Ledger::Token Ledger::await_rerun(JobId job, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::rerun, .job = job}, std::nullopt, std::move(done));
}

Ledger::Token Ledger::await_script_copy(JobId job, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::script_copy, .job = job}, std::nullopt,
                               std::move(done));
}

const JobRecord* Ledger::find_as_first(JobId job) const {
  const RecordTable::Entry* entry = parts_->context.is_first() ? parts_->record_table.find(job) : nullptr;
  return entry != nullptr ? &entry->record() : nullptr;
}

std::optional<JobRecord> Ledger::due_to_rerun(JobId job) const {
  const RecordTable::Entry* entry = parts_->record_table.find(job);
  if (entry == nullptr || !entry->record().is_due_to_rerun()) return std::nullopt;
  return entry->record();
}

void Ledger::note_client(JobId job, Uid user, std::uint64_t session, Duration ago) {
  Context& context = parts_->context;
  if (context.coordinators().empty()) return;
  context.post.send(context.coordinators().front(),
                    ClientSeen{context.term(), job, user, session, ago, context.roster.machine()});
}

Excess Ledger::excess_of(Uid user) const { return parts_->allowances.excess_of(user); }

bool Ledger::is_store_full() const { return parts_->allowances.is_store_full(); }

void Ledger::on_store_full(std::function<void()> listener) {
  add_listener(parts_->allowances.store_filled, std::move(listener));
}

const LedgerOptions& Ledger::options() const { return parts_->context.options; }

void Ledger::cancel(Token token) { parts_->query_sender.cancel(token); }

void Ledger::on_abandoned(std::function<void(const JobRecord&)> listener) {
  parts_->abandoned = std::move(listener);
}

void Ledger::on_kill_owed(std::function<void(const JobRecord&)> listener) {
  parts_->kill_owed = std::move(listener);
}

void Ledger::on_rerun_owed(std::function<void(const JobRecord&)> listener) {
  parts_->rerun_owed = std::move(listener);
}

void Ledger::on_leader_lost(std::function<void(JobId)> listener) {
  parts_->leader_lost = std::move(listener);
}

void Ledger::on_orphans_lost(std::function<void(JobId, NodeId)> listener) {
  parts_->orphan_watch.on_lost = std::move(listener);
}

void Ledger::on_expired(std::function<void(const JobRecord&)> listener) {
  parts_->expired = std::move(listener);
}

bool Ledger::is_flushed() const {
  return parts_->submitter.size() == 0 && parts_->record_table.unstored().empty();
}

std::map<std::string, std::size_t> Ledger::census() const {
  const std::optional<Parts::Term>& term = parts_->term;
  return {{"ledger.submissions", parts_->submitter.size()},
          {"ledger.notices", parts_->notice_board.size()},
          {"ledger.orphans", parts_->orphan_watch.size()},
          {"ledger.searches", parts_->leader_search.size()},
          {"ledger.questions", parts_->query_sender.size()},
          {"ledger.records", parts_->record_table.entries().size() + parts_->reservations.size()},
          {"ledger.waiting", term ? term->record_server.size() : 0},
          {"ledger.inquests",
           term && term->lost_jobs ? term->lost_jobs->size() + term->lost_clients->size() : 0}};
}

}  // namespace vproc
