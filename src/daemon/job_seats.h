// The jobs whose clients are at this node. A seat carries a job's streams, tells its client of the job's end,
// and hangs the job up if the client vanishes.
#pragma once

#include <list>
#include <map>

#include "client/job_requests.h"
#include "daemon/sessions.h"
#include "jobs/interrupts.h"
#include "jobs/ledger.h"
#include "streams/streams.h"

namespace vproc {

class JobSeats {
 public:
  using JobCall = ClientCall<client::AttachJob>;

  // Also serves StreamFrame and DetachJob, and takes StreamHooks::locate_client and Ledger::on_abandoned.
  JobSeats(Sessions& sessions, Ledger& ledger, Streams& streams, Interrupts& interrupts);
  ~JobSeats();

  bool is_seated(const Session& session) const { return seats_.contains(&session); }
  std::size_t count() const { return seats_.size() + vacancies_.size(); }

  // For a job that was opened in this turn, with this client.
  void seat_first(const Session& session, client::ClientToken client, JobId job, Duration grace,
                  const JobCall& call);
  // Takes an unfinished job over from its last client.
  void seat_next(const Session& session, client::ClientToken client, const JobRecord& job,
                 const JobCall& call);

 private:
  struct Seat;
  struct Vacancy;

  Seat& seat(const Session& session, client::ClientToken client, JobId job, Duration grace,
             const JobCall& call);
  void await_successor(const Session& session, Seat& seat, std::uint32_t sequence);
  void turn_out(const Session& session, client::ClientToken successor);
  void detach(const Session& session, const ClientCall<client::DetachJob>& call);
  void vacate(const Session& session);
  void review(std::list<Vacancy>::iterator vacancy);
  void abandon(const JobRecord& job);
  void locate_client(JobId job, std::function<void(ClientPlace)> done);
  void send_away_if_draining();

  Node& node_;
  Ledger& ledger_;
  Streams& streams_;
  Interrupts& interrupts_;
  std::map<const Session*, std::unique_ptr<Seat>> seats_;
  std::list<Vacancy> vacancies_;
};

}  // namespace vproc
