#include "daemon/attached_clients.h"

#include <unistd.h>

#include <algorithm>

#include "jobs/request_ids.h"

namespace vproc {
namespace {

using client::ClientToken;

// A connection can break with both its ends alive. The client then has a second to attach again, and its
// round trips. It needs the ledger for that, so we look twice: if the ledger was holding it up, our first
// look is held up too.
constexpr Duration first_look = 700ms, second_look = 300ms;
// A look that ends this late shows a stall, after which the client may have to find a node again.
constexpr Duration late_look = 250ms, look_after_stall = 2s;
constexpr int most_looks = 4;
constexpr Duration look_for_another_node = 3s, look_for_the_silent = 3s;
// For a client to leave a draining node. One that has not by then is stopped, or its link is down.
constexpr Duration leaving_patience = 2s;
constexpr Duration retiring_patience = 2s;
constexpr Duration ledger_patience = 10s;
constexpr Duration sighting_period = 10s;
constexpr Duration unnoticed_silence =
    20s;  // A machine may have been gone this long before its connection shows it.

constexpr std::string_view machine_was_silent =
    "the job was hung up, because its client's machine stopped answering";
constexpr std::string_view never_came_back =
    "the job was hung up, because its client's node failed and the client did not "
    "come back in time";

std::uint64_t number_of(ClientToken client) { return static_cast<std::uint64_t>(client); }

}  // namespace

struct AttachedClients::Client {
  ~Client() { cancel_questions(); }
  void cancel_questions() {
    for (const Ledger::Token question : std::exchange(questions, {})) ledger.cancel(question);
  }

  Ledger& ledger;
  JobRecord job;  // As we submitted it, so its client is ours.
  JobCall call;
  std::unique_ptr<Attachment> streams;  // Null until it is served.
  std::vector<Ledger::Token> questions;
  bool is_watching_first_process = false;
  std::unique_ptr<Timer> sent_away, silence;
  bool has_input_ended = false;
  bool is_left_behind = false;  // A drain waits for it no longer.
};

// A connection that shows that a job's client has not exited.
struct AttachedClients::Witness {
  client::StandBy request;
  Timer report;
};

// An attachment whose client has gone without a word.
struct AttachedClients::Vacancy {
  JobRecord job;
  bool fell_silent = false;
  std::unique_ptr<Timer> timer;
  int looks = 0;
  Instant due{};
  bool is_excused = false;  // By a witness. We look again when that goes.
  // If this machine ended the connection. That shows no exit, so the client counts as silent.
  std::optional<Instant> silent_since;

  void note_end_of(const Session& session, Instant now) {
    silent_since = session.was_aborted ? std::optional(now) : std::nullopt;
  }
  void look_again(Instant now, Duration delay) {
    ++looks;
    due = now + delay;
    timer->set(delay);
  }
};

AttachedClients::AttachedClients(Sessions& sessions, Ledger& ledger, Streams& streams, Interrupts& interrupts,
                                 ScratchFolders& scratch, Stalls& stalls)
    : node_(sessions.node()),
      ledger_(ledger),
      streams_(streams),
      interrupts_(interrupts),
      scratch_(scratch),
      stalls_(stalls),
      terminals_(node_.roster(), node_.timers(), node_.post(), ledger) {
  sessions.on<client::StreamFrame>(
      [this](Session& session, client::StreamFrame frame, const auto&) {
        Attachment* streams = streams_of(session);
        if (streams == nullptr || streams->receive(frame.bytes)) return;
        session.dismiss({Error::invalid, "the node got a damaged stream frame"});
      },
      Sessions::notices_only);
  sessions.on<client::ClientStops>([this](Session& session, auto request, const auto& call) {
    note_stop(session, request.stopped, call);
  });
  sessions.on<client::SeekPermits>(
      [this](Session& session, auto, const auto& call) { give_permits(session, call); }, 1);
  sessions.on<client::StandBy>(std::bind_front(&AttachedClients::stand_by, this), 1);
  sessions.on<client::ClientExited>(
      [this](Session& session, auto, const auto& call) { note_exit(session, call); }, 1);
  sessions.on<client::DetachJob>([this](Session& session, auto, const auto& call) { detach(session, call); });
  sessions.on<client::NoteInput>(
      [this](Session& session, client::NoteInput note, const auto&) {
        if (!is_attached(session)) return;
        attachments_.at(&session)->has_input_ended = note.has_ended;
        JobRecord& job = attachments_.at(&session)->job;
        if (!note.may_have_given || job.retries == 0 || job.background || job.first_input_from) return;
        job.first_input_from = std::pair(job.client.sequence, job.client.session);
        ledger_.amend(job);
      },
      Sessions::notices_only);
  serve_terminals(sessions);
  streams_.hooks().locate_client = [this](JobId job, auto done) { locate_client(job, std::move(done)); };
  ledger_.on_abandoned([this](const JobRecord& job) { abandon(job, never_came_back); });
  node_.roster().on_change([this](const ViewChange&) {
    send_away_if_draining();
    if (node_.roster().last_loss() != node_.roster().view().number) return;
    for (const auto& [session, attachment] : attachments_) watch_first_process(*attachment);
  });
}

AttachedClients::~AttachedClients() = default;

Attachment* AttachedClients::streams_of(const Session& session) const {
  if (const auto seeker = permit_seekers_.find(&session); seeker != permit_seekers_.end())
    return seeker->second.get();
  const auto& clients = retiring_.contains(&session) ? retiring_ : attachments_;
  const auto client = clients.find(&session);
  return client != clients.end() ? client->second->streams.get() : nullptr;
}

void AttachedClients::give_permits(const Session& session, const ClientCall<client::SeekPermits>& call) {
  permit_seekers_[&session] = streams_.attach(
      {}, [call](std::string bytes) { call.send(client::StreamFrame{bytes}); }, Attaching::after_the_end);
  call.on_abandoned([this, &session] { permit_seekers_.erase(&session); });
}

void AttachedClients::serve_terminals(Sessions& sessions) {
  sessions.on<client::NoteTerminal>(
      [this](Session& session, const client::NoteTerminal& note, const auto&) {
        if (is_attached(session)) terminals_.note(attachments_.at(&session)->job, note.use);
      },
      Sessions::notices_only);
  sessions.on<client::RecallTerminal>(
      [this](Session& session, client::RecallTerminal request, const auto& call) {
        ledger_.get(request.job, ledger_patience,
                    [this, caller = session.caller(), call](const Result<JobRecord>& job) {
                      if (!job) return call.fail(job.error());
                      if (!caller.may_control(job->uid)) return call.fail(Error::not_permitted);
                      terminals_.recall(*job, [call](const TerminalUse& use) { call.reply(use); });
                    });
      });
}

void AttachedClients::tell_end(const JobRecord& job, const JobCall& call) {
  if (!job.notices.all().empty()) call.send(job.notices);
  call.reply(*job.status);
}

void AttachedClients::warn_all(const Notices& warning) const {
  for (const auto& [session, attachment] : attachments_) attachment->call.send(warning);
}

bool AttachedClients::is_needed() const {
  const auto is_urgent = [](const Vacancy& vacancy) { return !vacancy.is_excused && !vacancy.silent_since; };
  return std::ranges::any_of(vacancies_, is_urgent) ||
         std::ranges::any_of(attachments_, [](const auto& entry) {
           return !entry.second->job.client.is_stopped() && !entry.second->is_left_behind;
         });
}

bool AttachedClients::has_job_without_retries(const Session& session, JobId job) const {
  const auto attachment = attachments_.find(&session);
  return attachment != attachments_.end() && attachment->second->job.id == job &&
         !attachment->second->job.has_retries() && attachment->second->job.overlapped.empty();
}

Attacher AttachedClients::attacher(const Session& session, ClientToken client) {
  return {number_of(client), !session.is_remote()};
}

// Invariant: an attachment that the ledger does not name is turned out. The job's processes ask the ledger
// where their client is, so one that stayed would wait for ever while they wrote to a line that it has left.
void AttachedClients::admit(const Session& session, const JobRecord& job, const JobCall& call) {
  Client& taken = *(attachments_[&session] = std::unique_ptr<Client>(new Client{ledger_, job, call}));
  call.send(client::Attached{job.id, job.grace, job.output, job.output_host, job.uid,
                             job.output_as_named.or_blank()});
  call.on_abandoned([this, &session] { vacate(session); });
  taken.questions.push_back(ledger_.await_end(job.id, [this, &session, &taken](Result<JobRecord> ended) {
    if (ended) {
      conclude(std::move(*ended), taken);
    } else {
      taken.call.fail(ended.error());
    }
    attachments_.erase(&session);
  }));
  await_news(session, job);
}

void AttachedClients::serve(Client& attachment, Attaching attaching) {
  attachment.streams = streams_.attach(
      attachment.job.id,
      [call = attachment.call](std::string bytes) { call.send(client::StreamFrame{bytes}); }, attaching);
  attachment.silence =
      std::make_unique<Timer>(node_.timers(), [this, &attachment] { report_silence(attachment); });
  attachment.streams->on_silence = [&attachment] { attachment.silence->set_within(Stalls::period); };
}

void AttachedClients::attach(const Session& session, const JobRecord& job, const JobCall& call) {
  admit(session, job, call);
  serve(*attachments_.at(&session), Attaching::first);
}

void AttachedClients::offer_outputs(const Session& session, const ClientLayout& layout) {
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) {
    const std::uint64_t inode = layout.output_files.at(fd - STDOUT_FILENO);
    const bool is_file =
        layout.kinds.at(fd) == ClientLayout::Kind::file || layout.kinds.at(fd) == ClientLayout::Kind::result;
    if (session.real_pid > 0 && is_file && inode != 0)
      streams_of(session)->offer(
          {session.real_pid, fd, inode, layout.outputs_may_stall.at(fd - STDOUT_FILENO)});
  }
}

// Invariant: the client is told nothing that the record lacks, so a job has one status for all who ask.
void AttachedClients::conclude(JobRecord ended, const Client& attachment) {
  const bool must_judge = ended.awaits_word_of_output() && attachment.job.client.sequence == 1;
  if (must_judge) ended.merge({.id = ended.id, .client_had_all_output = !attachment.streams->is_silent()});
  const auto tell = [this, ended, call = attachment.call] {
    scratch_.await_removal(ended, [ended, call] { tell_end(ended, call); });
  };
  must_judge ? ledger_.amend(ended, tell) : tell();
}

void AttachedClients::report_silence(Client& attachment) {
  if (!attachment.streams->is_silent()) return;
  stalls_.report_client(attachment.job.id);
  attachment.silence->set(Stalls::period);
}

void AttachedClients::stand_by(const Session& session, const client::StandBy& request,
                               const ClientCall<client::StandBy>& call) {
  const Duration period = std::min(sighting_period, ledger_.options().silent_window / 5);
  const auto report = [this, &session, request, period] {
    if (session.silence() == Duration::zero()) {
      ledger_.note_client(request.job, session.caller().uid, number_of(request.client),
                          std::min(node_.timers().now() - session.last_request(), unnoticed_silence));
    }
    witnesses_.at(&session)->report.set(period);
  };
  witnesses_[&session] = std::unique_ptr<Witness>(new Witness{request, Timer(node_.timers(), report)});
  witnesses_[&session]->report.set(0s);
  call.on_abandoned([this, &session, job = request.job] {
    witnesses_.erase(&session);
    for (Vacancy& vacancy : vacancies_) {
      if (vacancy.job.id != job || !std::exchange(vacancy.is_excused, false)) continue;
      vacancy.fell_silent = session.was_given_up() && !has_witness(vacancy.job);
      vacancy.note_end_of(session, node_.timers().now());
      vacancy.looks = 0;
      vacancy.look_again(node_.timers().now(), first_look + session.time_to_call);
    }
  });
}

bool AttachedClients::has_witness(const JobRecord& job) const {
  return std::ranges::any_of(witnesses_, [&](const auto& entry) {
    const client::StandBy& request = entry.second->request;
    return request.job == job.id && number_of(request.client) == job.client.session &&
           entry.first->caller().may_control(job.uid);
  });
}

void AttachedClients::await_news(const Session& session, const JobRecord& known) {
  const auto on_news = [this, &session, ours = known.client](Result<JobRecord> later) {
    if (!later || later->ended) return;
    if (later->client.supersedes(ours))
      return turn_out(session, ClientToken{later->client.session}, later->client.node.node);
    attachments_.at(&session)->call.send(later->notices);
    later->client = ours;
    await_news(session, *later);
  };
  attachments_.at(&session)->questions.push_back(ledger_.await_news(known, on_news));
}

Result<JobRecord> AttachedClients::bring_up_to_date(Result<JobRecord> job) const {
  for (const auto& [session, attachment] : attachments_) {
    if (job && attachment->job.id == job->id) job->client = std::max(job->client, attachment->job.client);
  }
  return job;
}

void AttachedClients::take_over(const Session& session, const Attacher& client, const JobRecord& job,
                                const JobCall& call) {
  const auto last =
      std::ranges::find(attachments_, job.id, [](const auto& entry) { return entry.second->job.id; });
  if (last != attachments_.end()) turn_out(*last->first, ClientToken{client.session}, node_.roster().here());
  if (client.takes_over && !job.client.is_detached()) {
    // The old client is served until its node hears of this from the store, and no line may go to both.
    const auto once_stored = [this, &session, call, predecessor = job.client.node] {
      if (!call.is_open() || !is_attached(session)) return;
      serve(*attachments_.at(&session), Attaching::again);
      attachments_.at(&session)->streams->succeed(predecessor);
    };
    admit(session, ledger_.attach(job, client, once_stored), call);
  } else {
    admit(session, ledger_.attach(job, client), call);
    serve(*attachments_.at(&session), Attaching::again);
  }
  if (client.takes_over) continue_if_suspended(job);
  watch_first_process(*attachments_.at(&session));
  send_away_if_draining();
}

// For a job whose client is being replaced or has gone. If that had stopped it, nobody else would continue
// it.
void AttachedClients::continue_if_suspended(const JobRecord& job) {
  if (!job.client.has_stopped_job) return;
  const Kill kill{.target = Scope::of(job.id),
                  .info = {.signal = SIGCONT, .uid = job.uid, .is_suspension = true}};
  kills_.kill(request_named(std::string_view("continue"), job.id, job.client), kill, [](Result<>) {});
}

// Not asked until a node may have died, so that a job that meets no failure pays nothing for it.
void AttachedClients::watch_first_process(Client& attachment) {
  if (std::exchange(attachment.is_watching_first_process, true)) return;
  attachment.questions.push_back(
      ledger_.await_status(attachment.job.id, [this, call = attachment.call](Result<JobRecord> job) {
        if (!job || job->ended || job->status != Status::node_failure()) return;
        call.send(client::FirstProcessLost{});
        streams_.leader_exited({job->id, *job->status, false, job->uid});  // As its own node would have.
      }));
}

void AttachedClients::note_stop(const Session& session, bool stopped,
                                const ClientCall<client::ClientStops>& call) {
  const auto attachment = attachments_.find(&session);
  if (attachment == attachments_.end()) return call.fail(Error::unavailable, "this connection has no job");
  if (stopped && ledger_.excess_of(attachment->second->job.uid) == Excess::written)
    return call.fail(Error::unavailable, too_fast);
  attachment->second->job.client.has_stopped_job = stopped;
  record_stop(*attachment->second, stopped, [call] { call.reply(); });
}

void AttachedClients::record_stop(Client& attachment, bool stopped, std::function<void()> stored) {
  if (attachment.job.client.is_stopped() != stopped) ++attachment.job.client.toggles;
  ledger_.amend(attachment.job, std::move(stored));
}

// A client's earlier request may have lain in a paused node, and overtaken its latest. It then tries again.
void AttachedClients::turn_out(const Session& session, ClientToken successor, NodeId its_node) {
  auto attachment = std::move(attachments_.extract(&session).mapped());
  if (number_of(successor) == attachment->job.client.session || successor == ClientToken{})
    return attachment->call.fail(Error::unavailable);
  if (attachment->streams == nullptr) return attachment->call.fail_and_dismiss({Error::refused, taken_over});
  // It prints what it has been sent, so its answers are awaited, or its successor would print that too.
  Client& old = *(retiring_[&session] = std::move(attachment));
  old.cancel_questions();
  old.sent_away.reset();
  old.call.serve_only(client::StreamFrame::name);  // Its signals are no longer for the job.
  old.streams->retire(
      its_node, old.job.client.is_stopped() ? Duration() : retiring_patience, [this, &session] {
        retiring_.extract(&session).mapped()->call.fail_and_dismiss({Error::refused, taken_over});
      });
}

void AttachedClients::detach(const Session& session, const ClientCall<client::DetachJob>& call) {
  const auto attachment = attachments_.find(&session);
  if (attachment == attachments_.end()) return call.fail(Error::invalid, "this connection has no job");
  ledger_.get(attachment->second->job.id, ledger_patience,
              [this, &session, call, ours = attachment->second->job](Result<JobRecord> job) {
                if (!job) return call.fail(job.error());
                if (!call.is_open() || job->ended) return call.reply(*job);
                attachments_.erase(&session);
                job->merge(ours);
                ledger_.attach(*job, std::nullopt, [this, call, job] {
                  // While the store stalled, the job's status may have been waiting too.
                  ledger_.get(job->id, ledger_patience, [call, job](const Result<JobRecord>& latest) {
                    call.reply(latest.value_or(*job));
                  });
                });
              });
}

void AttachedClients::vacate(const Session& session) {
  retiring_.erase(&session);
  const auto attachment = attachments_.extract(&session);
  if (!attachment) return;
  JobRecord& job = attachment.mapped()->job;
  if (attachment.mapped()->has_input_ended) job.input_ended_for = job.client.sequence;
  add_vacancy(job, session.was_given_up(), first_look + session.time_to_call);
  vacancies_.back().note_end_of(session, node_.timers().now());
}

// The client's own node may be dead, or about to be declared so. If it is not, it will have acted before we
// look.
void AttachedClients::note_exit(const Session& witness, const ClientCall<client::ClientExited>& call) {
  if (!witnesses_.contains(&witness)) return call.reply();
  const client::StandBy request = witnesses_.at(&witness)->request;
  ledger_.get(request.job, ledger_patience,
              [this, request, call, caller = witness.caller()](const Result<JobRecord>& job) {
                const auto is_known = [&](const Vacancy& vacancy) {
                  return vacancy.job.id == job->id && !job->client.supersedes(vacancy.job.client);
                };
                if (job && job->client.session == number_of(request.client) && caller.may_control(job->uid)) {
                  if (!job->ended && !job->client.is_detached() &&
                      job->client.node != node_.roster().self() && std::ranges::none_of(vacancies_, is_known))
                    add_vacancy(*job, false, look_for_another_node);
                  forgo_next_attempt(*job);
                }
                call.reply();
              });
}

// For a job whose client has exited. Unless another takes it over, nobody is left to run it again.
void AttachedClients::forgo_next_attempt(const JobRecord& job) {
  const std::pair exited(job.id, job.client.session);
  if ((job.retries == 0 && job.result_check != ResultCheck::due) || !exited_.insert(exited).second) return;
  ledger_.await_end(job.id, [this, exited](Result<JobRecord> ended) {
    exited_.erase(exited);
    if (!ended || ended->is_settled() || ended->client.session != exited.second) return;
    abandon(*ended, "");
  });
}

void AttachedClients::add_vacancy(const JobRecord& job, bool fell_silent, Duration delay) {
  const auto vacancy = vacancies_.insert(vacancies_.end(), {job, fell_silent});
  vacancy->timer = std::make_unique<Timer>(node_.timers(), [this, vacancy] {
    // This adds nothing, but is confirmed only once the store has all that the coordinators have heard of the
    // job. The client's new attachment may be waiting for a store that has stalled.
    ledger_.amend(vacancy->job, [this, vacancy] { review(vacancy); });
  });
  vacancy->look_again(node_.timers().now(), delay);
}

void AttachedClients::review(std::list<Vacancy>::iterator vacancy) {
  ledger_.get(vacancy->job.id, ledger_patience, [this, vacancy](Result<JobRecord> job) {
    if (!job && is_retryable(job.error())) return review(vacancy);
    const JobRecord& ours = vacancy->job;
    const bool retaken =
        std::ranges::any_of(attachments_, [&](const auto& entry) { return entry.second->job.id == ours.id; });
    if (job && !job->ended && !retaken && !job->client.supersedes(ours.client)) {
      // A client that is stopped cannot replace a connection that was reset.
      vacancy->is_excused = !vacancy->fell_silent && has_witness(ours);
      if (vacancy->is_excused) return;
      const Instant now = node_.timers().now();
      if (vacancy->silent_since && now < *vacancy->silent_since + ledger_.options().silent_window) {
        vacancy->looks = 0;
        return vacancy->look_again(now, look_for_the_silent);
      }
      const bool was_late = now - vacancy->due > late_look;
      if (vacancy->looks < (was_late ? most_looks : 2))
        return vacancy->look_again(now, was_late ? look_after_stall : second_look);
      abandon(ours, vacancy->fell_silent || vacancy->silent_since ? machine_was_silent : "");
    }
    vacancies_.erase(vacancy);
  });
}

// A client that has not exited may yet come back, and must then learn why its job has ended.
void AttachedClients::abandon(JobRecord job, std::string_view why) {
  if (job.background) {
    continue_if_suspended(job);
    ledger_.attach(job, std::nullopt);
    return;
  }
  if (job.ended) {
    job.give_up_client();
    return ledger_.amend(job);
  }
  if (!why.empty()) {
    job.notices.add({std::string(why), true});
    ledger_.amend(job);
  }
  interrupts_.hang_up(job);
}

void AttachedClients::locate_client(JobId job, std::function<void(ClientPlace)> done) {
  ledger_.await_client(job, {}, [done = std::move(done)](Result<JobRecord> record) {
    if (!record || record->ended) return done({ClientPlace::State::gone});
    if (record->client.is_detached()) {
      const bool has_input_ended = record->input_ended_for + 1 == record->client.sequence;
      return done({.state = ClientPlace::State::detached,
                   .spare_output = record->spare_output,
                   .is_input_cut_off = !has_input_ended});
    }
    done({ClientPlace::State::attached, record->client.node.node});
  });
}

void AttachedClients::send_away_if_draining() {
  if (!node_.roster().is_draining(node_.roster().here())) return;
  for (const auto& [session, attachment] : attachments_) {
    if (attachment->sent_away != nullptr) continue;
    attachment->call.send(client::Draining{});
    attachment->sent_away = std::make_unique<Timer>(
        node_.timers(),
        std::bind_front(&AttachedClients::leave_behind, this, std::cref(*session), std::ref(*attachment)));
    attachment->sent_away->set(leaving_patience + session->time_to_call);
  }
}

// If this node is stopped now, the coordinators give the client the time that its record earns it. One whose
// machine answers has been stopped without the chance to say so.
void AttachedClients::leave_behind(const Session& session, Client& attachment) {
  attachment.is_left_behind = true;
  if (session.silence() == Duration::zero()) record_stop(attachment, true, nullptr);
}

}  // namespace vproc
