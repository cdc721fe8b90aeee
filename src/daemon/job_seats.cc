#include "daemon/job_seats.h"

#include <algorithm>

#include "base/lifetime.h"

namespace vproc {
namespace {

using client::ClientToken;

// A connection can break with both its ends alive. The client then has this long to attach again.
constexpr Duration comeback_window = 1s;
constexpr Duration ledger_patience = 10s;

std::uint64_t number_of(ClientToken client) { return static_cast<std::uint64_t>(client); }

}  // namespace

struct JobSeats::Seat {
  ~Seat() {
    for (const Ledger::Ticket question : questions) ledger.cancel(question);
  }

  Ledger& ledger;
  ClientToken client;
  JobId job;
  JobCall call;
  std::unique_ptr<Attachment> streams;
  std::vector<Ledger::Ticket> questions;
  bool sent_away = false;
  Lifetime lifetime;
};

// A seat whose client has gone without a word.
struct JobSeats::Vacancy {
  ClientToken client;
  JobId job;
  std::unique_ptr<Timer> timer;
};

JobSeats::JobSeats(Sessions& sessions, Ledger& ledger, Streams& streams, Interrupts& interrupts)
    : node_(sessions.node()), ledger_(ledger), streams_(streams), interrupts_(interrupts) {
  sessions.on<client::StreamFrame>(
      [this](Session& session, client::StreamFrame frame, const auto&) {
        const auto seat = seats_.find(&session);
        if (seat == seats_.end() || seat->second->streams->receive(frame.bytes)) return;
        session.dismiss({Error::invalid, "the node got a damaged stream frame"});
      },
      Sessions::notices_only);
  sessions.on<client::DetachJob>([this](Session& session, auto, const auto& call) { detach(session, call); });
  streams_.hooks().locate_client = [this](JobId job, auto done) { locate_client(job, std::move(done)); };
  ledger_.on_abandoned([this](const JobRecord& job) { abandon(job); });
  node_.roster().on_change([this](const ViewChange&) { send_away_if_draining(); });
}

JobSeats::~JobSeats() = default;

void JobSeats::seat_first(const Session& session, ClientToken client, JobId job, Duration grace,
                          const JobCall& call) {
  await_successor(session, seat(session, client, job, grace, call), 1);
}

void JobSeats::seat_next(const Session& session, ClientToken client, const JobRecord& job,
                         const JobCall& call) {
  const auto last = std::ranges::find(seats_, job.id, [](const auto& entry) { return entry.second->job; });
  if (last != seats_.end()) turn_out(*last->first, client);
  Seat& taken = seat(session, client, job.id, job.grace, call);
  ledger_.attach(job, number_of(client), taken.lifetime.guard([this, &session, &taken](auto recorded) {
    await_successor(session, taken, recorded.sequence);
  }));
  send_away_if_draining();
}

JobSeats::Seat& JobSeats::seat(const Session& session, ClientToken client, JobId job, Duration grace,
                               const JobCall& call) {
  Seat& seat = *(seats_[&session] = std::unique_ptr<Seat>(new Seat{ledger_, client, job, call}));
  call.send(client::Attached{job, grace});
  call.on_abandoned([this, &session] { vacate(session); });
  seat.streams = streams_.attach(job, [call](std::string bytes) { call.send(client::StreamFrame{bytes}); });
  seat.questions.push_back(ledger_.await_end(job, [this, &session, call](Result<JobRecord> ended) {
    ended ? call.reply(*ended->status) : call.fail(ended.error());
    seats_.erase(&session);
  }));
  return seat;
}

void JobSeats::await_successor(const Session& session, Seat& seat, std::uint32_t sequence) {
  seat.questions.push_back(ledger_.await_client(seat.job, sequence, [this, &session](Result<JobRecord> job) {
    if (job && !job->ended) turn_out(session, ClientToken{job->client.session});
  }));
}

// A client's earlier request may have lain in a paused node, and overtaken its latest. It then tries again.
void JobSeats::turn_out(const Session& session, ClientToken successor) {
  const auto seat = std::move(seats_.extract(&session).mapped());
  if (successor == seat->client || successor == ClientToken{}) return seat->call.fail(Error::unavailable);
  seat->call.fail(Error::refused, "another client has attached to the job");
}

void JobSeats::detach(const Session& session, const ClientCall<client::DetachJob>& call) {
  const auto seat = seats_.find(&session);
  if (seat == seats_.end()) return call.fail(Error::invalid, "this connection has no job");
  ledger_.get(seat->second->job, ledger_patience, [this, &session, call](Result<JobRecord> job) {
    if (!job) return call.fail(job.error());
    if (!call.is_open() || job->ended) return call.reply(*job);
    seats_.erase(&session);
    ledger_.attach(*job, std::nullopt, [call, job](auto) { call.reply(*job); });
  });
}

void JobSeats::vacate(const Session& session) {
  const auto seat = seats_.extract(&session);
  if (!seat) return;
  const auto vacancy = vacancies_.insert(vacancies_.end(), {seat.mapped()->client, seat.mapped()->job});
  vacancy->timer = std::make_unique<Timer>(node_.timers(), [this, vacancy] { review(vacancy); });
  vacancy->timer->set(comeback_window);
}

void JobSeats::review(std::list<Vacancy>::iterator vacancy) {
  ledger_.get(vacancy->job, ledger_patience, [this, vacancy](Result<JobRecord> job) {
    if (!job && is_retryable(job.error())) return review(vacancy);
    const bool retaken =
        std::ranges::any_of(seats_, [&](const auto& entry) { return entry.second->job == vacancy->job; });
    if (job && !job->ended && !retaken && job->client.node == node_.roster().self() &&
        job->client.session == number_of(vacancy->client)) {
      abandon(*job);
    }
    vacancies_.erase(vacancy);
  });
}

// Detaching lets the job's traps write, and so finish within the grace.
void JobSeats::abandon(const JobRecord& job) {
  if (!job.background) interrupts_.hang_up(job.id, job.grace);
  ledger_.attach(job, std::nullopt, [](auto) {});
}

void JobSeats::locate_client(JobId job, std::function<void(ClientPlace)> done) {
  ledger_.await_client(job, 0, [done = std::move(done)](Result<JobRecord> record) {
    if (!record || record->ended) return done({ClientPlace::State::gone});
    if (record->client.is_detached()) return done({ClientPlace::State::detached});
    done({ClientPlace::State::attached, record->client.node.node});
  });
}

void JobSeats::send_away_if_draining() {
  if (!node_.roster().is_draining(node_.roster().here())) return;
  for (const auto& [session, seat] : seats_) {
    if (!std::exchange(seat->sent_away, true)) seat->call.send(client::Draining{});
  }
}

}  // namespace vproc
