// The jobs whose clients are at this node. An attachment carries a job's streams, tells its client of the
// job's end, and hangs the job up if the client vanishes.
#pragma once

#include <list>
#include <map>

#include "client/job_requests.h"
#include "daemon/sessions.h"
#include "daemon/terminal_notes.h"
#include "jobs/interrupts.h"
#include "jobs/job_kills.h"
#include "jobs/ledger.h"
#include "jobs/scratch_folders.h"
#include "jobs/stalls.h"
#include "streams/streams.h"

namespace vproc {

class AttachedClients {
 public:
  static constexpr const char* too_fast = "your jobs' records are changing faster than one user's may";
  static constexpr const char* taken_over = "another client has attached to the job";
  using JobCall = ClientCall<client::AttachJob>;

  // Also serves StreamFrame, ClientStops, StandBy, DetachJob, NoteInput, NoteTerminal and RecallTerminal, and
  // takes StreamHooks::locate_client and Ledger::on_abandoned.
  AttachedClients(Sessions& sessions, Ledger& ledger, Streams& streams, Interrupts& interrupts,
                  ScratchFolders& scratch, Stalls& stalls);
  ~AttachedClients();

  static void tell_end(const JobRecord& job, const JobCall& call);

  bool is_attached(const Session& session) const { return attachments_.contains(&session); }
  bool has_job_without_retries(const Session& session, JobId job) const;
  // Whether a client, or a hang-up, depends on this node. A client that is stopped or out of reach finds
  // another when it can.
  bool is_needed() const;
  void warn_all(const Notices& warning) const;

  static Attacher attacher(const Session& session, client::ClientToken client);
  // For a job that was opened in this turn, with this session's client.
  void attach(const Session& session, const JobRecord& job, const JobCall& call);
  void offer_outputs(const Session& session, const ClientLayout& layout);  // Then: see Attachment::offer.
  // A record from the ledger may lack an attachment that was made here since.
  Result<JobRecord> bring_up_to_date(Result<JobRecord> job) const;
  // Takes an unfinished job over from its last connection.
  void take_over(const Session& session, const Attacher& client, const JobRecord& job, const JobCall& call);

 private:
  struct Client;
  struct Vacancy;
  struct Witness;

  void admit(const Session& session, const JobRecord& job, const JobCall& call);
  void serve(Client& attachment, Attaching attaching);
  void conclude(JobRecord ended, const Client& attachment);
  void await_news(const Session& session, const JobRecord& known);
  void note_stop(const Session& session, bool stopped, const ClientCall<client::ClientStops>& call);
  void record_stop(Client& attachment, bool stopped, std::function<void()> stored);
  void stand_by(const Session& session, const client::StandBy& request,
                const ClientCall<client::StandBy>& call);
  void report_silence(Client& attachment);
  void watch_first_process(Client& attachment);
  void continue_if_suspended(const JobRecord& job);
  void serve_terminals(Sessions& sessions);
  bool has_witness(const JobRecord& job) const;
  void turn_out(const Session& session, client::ClientToken successor, NodeId its_node);
  void detach(const Session& session, const ClientCall<client::DetachJob>& call);
  Attachment* streams_of(const Session& session) const;  // Or null.
  void give_permits(const Session& session, const ClientCall<client::SeekPermits>& call);
  void note_exit(const Session& witness, const ClientCall<client::ClientExited>& call);
  void vacate(const Session& session);
  void forgo_next_attempt(const JobRecord& job);
  void add_vacancy(const JobRecord& job, bool fell_silent, Duration delay);
  void review(std::list<Vacancy>::iterator vacancy);
  void abandon(JobRecord job, std::string_view why);
  void locate_client(JobId job, std::function<void(ClientPlace)> done);
  void send_away_if_draining();
  void leave_behind(const Session& session, Client& attachment);

  Node& node_;
  Ledger& ledger_;
  JobKills kills_{node_.timers(), node_.kernel(), ledger_};
  Streams& streams_;
  Interrupts& interrupts_;
  ScratchFolders& scratch_;
  Stalls& stalls_;
  TerminalNotes terminals_;
  std::map<const Session*, std::unique_ptr<Witness>> witnesses_;
  std::map<const Session*, std::unique_ptr<Client>> attachments_;
  // Those that have been replaced, and have yet to say what output they have taken.
  std::map<const Session*, std::unique_ptr<Client>> retiring_;
  std::map<const Session*, std::unique_ptr<Attachment>> permit_seekers_;
  std::set<std::pair<JobId, std::uint64_t>> exited_;  // Jobs with retries, and their clients' sessions.
  std::list<Vacancy> vacancies_;
};

}  // namespace vproc
