#include "jobs/ledger.h"

#include "base/callbacks.h"
#include "jobs/ledger/allowances.h"
#include "jobs/ledger/leader_search.h"
#include "jobs/ledger/lost_jobs.h"
#include "jobs/ledger/notice_board.h"
#include "jobs/ledger/orphan_watch.h"
#include "jobs/ledger/query_sender.h"
#include "jobs/ledger/record_server.h"

namespace vproc {

using namespace ledger;

struct Ledger::Parts {
  explicit Parts(Context given);

  template <class M>
  void route_to_record_server() {
    context.on<M>([this](NodeId from, const M& message) {
      if (record_server) record_server->on(from, message);
    });
  }
  void on_view_change();
  void recover(const Barrier::Done& done);
  void on_leader_exit(const LeaderExit& exit);
  Token ask_about_job(Question question, std::optional<Duration> patience, Answer done);

  Context context;
  Submitter submitter{context};
  Flush flush{context, submitter};
  NoticeBoard notice_board{context, submitter};
  QuerySender query_sender{context};
  RecordTable record_table{context, [this](JobId job) { record_server->note_expiry(job); }};
  OrphanWatch orphan_watch{context, submitter, record_table};
  Allowances allowances{context, record_table};
  Absences absences{context, record_table, [this](JobId job) {
                      if (lost_jobs) lost_jobs->review_window(job);
                    }};
  LeaderSearch leader_search{context, record_table, submitter,
                             [this] { return record_server && record_server->is_loaded(); }};
  std::optional<RecordServer> record_server;
  std::optional<LostJobs> lost_jobs;
  LostJobs::Listeners listeners;
};

Ledger::Parts::Parts(Context given) : context(std::move(given)) {
  context.on<Submit>([this](NodeId from, const Submit& submit) {
    if (record_server) record_server->on(from, submit);
    allowances.note_submission(submit.record.id);
    if (lost_jobs) lost_jobs->watch_if_unopened(submit.record.id);
    if (lost_jobs && submit.record.status == Status::node_failure())
      lost_jobs->consider_rerun(submit.record.id);
  });
  route_to_record_server<Stored>();
  route_to_record_server<Question>();
  route_to_record_server<Withdraw>();
  context.on<SeekClient>([this](NodeId from, const SeekClient& sought) {
    const auto& has_client = context.options.has_client;
    context.post.send(from, ClientSought{sought.view, sought.job, sought.client,
                                         has_client && has_client(sought.client.session)});
  });
  context.on<ClientSought>([this](NodeId, const ClientSought& answer) {
    if (lost_jobs) lost_jobs->on(answer);
  });
  context.on<ClientSeen>([this](NodeId, const ClientSeen& news) {
    if (lost_jobs) lost_jobs->on(news);
  });
  context.roster.on_change([this](const ViewChange&) { on_view_change(); });
  context.barrier.add_prerequisite([this](const Barrier::Done& done) { recover(done); });
  context.barrier.on_settled([this] {
    record_table.on_settled();
    leader_search.on_settled();
    orphan_watch.on_settled();
    if (record_server) record_server->respond();
    if (lost_jobs) lost_jobs->on_settled();
    allowances.on_settled();
  });
  add_listener(context.kernel.hooks().leader_exited,
               [this](const LeaderExit& exit) { on_leader_exit(exit); });
}

void Ledger::Parts::on_view_change() {
  submitter.resubmit();
  // What the store may lack goes to all of this view's coordinators: its sender may have died, after
  // reaching only us, and someone may have been told of it.
  for (const auto& [job, entry] : record_table.entries()) {
    if (!entry.is_stored()) submitter.submit(entry.record());
  }
  query_sender.ask_again();
  orphan_watch.on_view_change();
  allowances.on_view_change();
  absences.on_view_change();
  leader_search.on_view_change();

  const std::vector<NodeId>& coordinators = context.coordinators();
  const auto place = std::ranges::find(coordinators, context.roster.here());
  record_server.reset();
  if (place == coordinators.end()) {
    lost_jobs.reset();
    return record_table.clear();
  }
  record_server.emplace(context, record_table, place - coordinators.begin());
  if (place != coordinators.begin()) return lost_jobs.reset();
  if (!lost_jobs) lost_jobs.emplace(context, record_table, submitter, flush, absences, listeners);
  lost_jobs->on_view_change();
}

void Ledger::Parts::recover(const Barrier::Done& done) {
  submitter.await_filing([this, done] {
    if (record_server) {
      record_server->recover([this, done, view = context.view()] {
        if (view == context.view()) orphan_watch.recover(done);
      });
    } else {
      done();
    }
  });
}

void Ledger::Parts::on_leader_exit(const LeaderExit& exit) {
  const auto report_end = [this, exit] {
    submitter.submit({.id = exit.job, .status = exit.status, .ended = context.options.wall_clock()});
  };
  if (exit.job_ended) return report_end();
  orphan_watch.expect_orphans(exit.job);
  submitter.submit({.id = exit.job, .status = exit.status});
  context.kernel.await_job_end(exit.job, true, report_end);
}

Ledger::Token Ledger::Parts::ask_about_job(Question question, std::optional<Duration> patience, Answer done) {
  return query_sender.ask(question, patience, [done = std::move(done)](Result<JobPage> page) {
    if (!page) return done(fail(page.error()));
    // Of two jobs with one number, the later is meant.
    done(std::ranges::max(page->records, {}, &JobRecord::started));
  });
}

Ledger::Ledger(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, Store& store,
               LedgerOptions options)
    : parts_(std::make_unique<Parts>(
          Context{roster, timers, post, barrier, kernel, store, std::move(options)})) {}

Ledger::~Ledger() = default;

JobRecord Ledger::open(JobRecord job, std::optional<Attacher> client, std::function<void()> done) {
  job.command.resize(std::min(job.command.size(), JobRecord::max_command));
  job.started = parts_->context.options.wall_clock();
  job.background = !client;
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

Ledger::Token Ledger::get(JobId job, Duration patience, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::client, .job = job}, patience, std::move(done));
}

Ledger::Token Ledger::get_to_attach(JobId job, Duration patience, Answer done) {
  const Question question{.kind = Question::Kind::client, .job = job, .wants_unstored_client = true};
  return parts_->ask_about_job(question, patience, std::move(done));
}

Ledger::Token Ledger::list(JobId from, Duration patience, std::function<void(Result<JobPage>)> done) {
  return parts_->query_sender.ask({.kind = Question::Kind::list, .job = from}, patience, std::move(done));
}

Ledger::Token Ledger::await_end(JobId job, Answer done) {
  return parts_->ask_about_job({.kind = Question::Kind::end, .job = job}, std::nullopt, std::move(done));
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

bool Ledger::is_owed_rerun(JobId job) const {
  const RecordTable::Entry* entry = parts_->record_table.find(job);
  return entry != nullptr && entry->record().is_owed_rerun();
}

void Ledger::note_client(JobId job, Uid user, std::uint64_t session, Duration ago) {
  Context& context = parts_->context;
  if (context.coordinators().empty()) return;
  context.post.send(context.coordinators().front(), ClientSeen{context.view(), job, user, session, ago});
}

Excess Ledger::excess_of(Uid user) const { return parts_->allowances.excess_of(user); }

const LedgerOptions& Ledger::options() const { return parts_->context.options; }

void Ledger::cancel(Token token) { parts_->query_sender.cancel(token); }

void Ledger::on_abandoned(std::function<void(const JobRecord&)> listener) {
  parts_->listeners.abandoned = std::move(listener);
}

void Ledger::on_kill_owed(std::function<void(const JobRecord&)> listener) {
  parts_->listeners.kill_owed = std::move(listener);
}

void Ledger::on_rerun_owed(std::function<void(const JobRecord&)> listener) {
  parts_->listeners.rerun_owed = std::move(listener);
}

bool Ledger::is_flushed() const {
  return parts_->submitter.size() == 0 &&
         std::ranges::all_of(parts_->record_table.entries(),
                             [](const auto& entry) { return entry.second.is_stored(); });
}

std::map<std::string, std::size_t> Ledger::census() const {
  return {{"ledger.submissions", parts_->submitter.size()},
          {"ledger.notices", parts_->notice_board.size()},
          {"ledger.orphans", parts_->orphan_watch.size()},
          {"ledger.searches", parts_->leader_search.size()},
          {"ledger.questions", parts_->query_sender.size()},
          {"ledger.records", parts_->record_table.entries().size()},
          {"ledger.waiting", parts_->record_server ? parts_->record_server->size() : 0},
          {"ledger.inquests", parts_->lost_jobs ? parts_->lost_jobs->size() : 0}};
}

}  // namespace vproc
