// Serves the requests that start, rejoin, interrupt, steer, await and list jobs.
#pragma once

#include "daemon/attached_clients.h"
#include "daemon/job_plan.h"
#include "daemon/job_start.h"
#include "daemon/listing_queue.h"
#include "daemon/present_rights.h"
#include "jobs/met_redos.h"
#include "jobs/prerequisites.h"
#include "jobs/progress_collector.h"
#include "jobs/progress_reporter.h"
#include "jobs/queue_waits.h"
#include "jobs/reruns.h"
#include "jobs/send_off.h"
#include "jobs/stalls.h"
#include "jobs/steering.h"
#include "net/own_farm.h"
#include "shell/host.h"

namespace vproc {

class JobService {
 public:
  JobService(Sessions& sessions, Ledger& ledger, Streams& streams, ShellHost& shell, ScratchFolders& scratch,
             HostFacts host);

  std::function<void(JobId)> on_started = [](JobId) {};  // Before any of the job has run.

  // A phrase for what stopping this node would cut short, or nothing. If it `is_late`, a grace that is on its
  // job's record does not count, since a coordinator would take that up again.
  std::string_view unfinished_duty(bool is_late) const;
  bool is_idle() const { return unfinished_duty(false).empty(); }
  std::size_t progress_entries() const { return reporter_.size() + collector_.size(); }
  void stop_soon() { collector_.stop_soon(); }
  bool owes_counts() const { return reporter_.owes_last_report() || collector_.owes_counts(); }
  progress::Collector& collector() { return collector_; }
  Stalls& stalls() { return stalls_; }
  Reruns& reruns() { return reruns_; }
  MetRedos& met_redos() { return met_redos_; }
  Gate& gate() { return gate_; }
  Prerequisites& prerequisites() { return prerequisites_; }

  // The operator's needs for programs, and the folder that has the program `need`.
  void provide(ProgramNeeds needs, std::string folder_of_need, const net::Farm& farm);
  void check_rights(const AccessRules& rules) { rights_.heed(rules); }  // At each later attempt.
  // `start` is called for a job that is sure to need its agent here, while its record is being stored.
  void start_agents_early(std::function<void(const Job&)> start) { start_agent_ = std::move(start); }

 private:
  using Starter = std::pair<Uid, client::ClientToken>;
  struct Starting {
    ClientCall<client::StartJob> call;
    std::optional<ClientCall<client::SettleStart>> question;  // That awaits its end.
  };

  std::optional<std::string> reason_to_start_elsewhere();
  void judge_start(Session& session, client::JudgeStart request, const ClientCall<client::JudgeStart>& call);
  std::optional<client::Failure> objection_to_terms(const Session& session, const client::StartJob& request);
  void may_start(Session& session, client::MayStart request, const ClientCall<client::MayStart>& call);
  bool expects_start() const {
    return starts_expected_ != 0 && node_.timers().now() < starts_expected_until_;
  }
  void start(Session& session, client::StartJob request, const ClientCall<client::StartJob>& call);
  void start_through_gate(Instant until, Session& session, client::StartJob request,
                          const ClientCall<client::StartJob>& call);
  void start_first_attempt(Session& session, client::StartJob request,
                           const ClientCall<client::StartJob>& call);
  void start_next_attempt(Session& session, client::StartJob request,
                          const ClientCall<client::StartJob>& call);
  std::optional<client::Failure> objection_to_starting(const Session& session, Uid user);
  std::optional<JobId> start_planned(Session& session, JobPlan plan, bool is_from_afar,
                                     const ClientCall<client::StartJob>& call);
  void begin_unless_given_up(JobId lost, JobId next, const std::string& tie);
  std::optional<Gate::Bar> bar_for_want_of_node(const Gate::Entrant& entrant);
  void report_result(Session& session, client::ReportResult request,
                     const ClientCall<client::ReportResult>& call);
  void explain_kill(const Session& session, JobId job, const ClientCall<client::ExplainJob>& call);
  tl::expected<JobRecord, client::Failure> create(JobPlan plan, bool is_from_afar,
                                                  const std::string& earlier_output = {});
  JobRecord open(const JobRecord& job, std::optional<Attacher> client, std::function<void()> prepared);
  tl::expected<JobId, Reruns::Refusal> run_again(const JobRecord& ended);
  void resume_ended(Session& session, client::RunJobAgain request,
                    const ClientCall<client::RunJobAgain>& call);
  void steer(Session& session, client::SteerJob request, const ClientCall<client::SteerJob>& call);
  void begin(JobId job, const std::string& tie);
  void begin_again(JobId job, const NodeSet& unlike_model);
  void begin_again_on(JobId job, NodeId node);
  void begin_detached(const client::Attached& job, Starter starter, PlacePolicy place, const std::string& tie,
                      const ClientCall<client::StartJob>& call);
  void settle_start(Session& session, client::SettleStart request,
                    const ClientCall<client::SettleStart>& call);
  std::string turn_back(JobId job, const std::string& reason);
  bool takes_work() const;
  void confirm_control(Session& session, client::ConfirmJobControl request,
                       const ClientCall<client::ConfirmJobControl>& call);
  void may_overlap(Session& session, client::MayOverlap request, const ClientCall<client::MayOverlap>& call);
  void find_latest(Session& session, client::FindLatestAttempt request,
                   const ClientCall<client::FindLatestAttempt>& call);
  void attach(Session& session, client::AttachJob request, const ClientCall<client::AttachJob>& call);
  void resume(Session& session, client::ResumeJob request, const ClientCall<client::ResumeJob>& call);
  void take_over(Session& session, const Attacher& client, const Result<JobRecord>& job,
                 const AttachedClients::JobCall& call);
  void interrupt(Session& session, client::InterruptJob request,
                 const ClientCall<client::InterruptJob>& call);
  void explain_job(Session& session, client::ExplainJob request, const ClientCall<client::ExplainJob>& call);
  void wait(Session& session, client::WaitJob request, const ClientCall<client::WaitJob>& call);
  void tell_of_end(const JobRecord& job, const ClientCall<client::WaitJob>& call, Instant until);
  void await_last_attempt(JobId job, const ClientCall<client::WaitJob>& call);
  void list(Session& session, client::ListJobs request, const ClientCall<client::ListJobs>& call);
  void list_now(client::ListJobs request, const ClientCall<client::ListJobs>& call,
                const std::function<void()>& done);
  void explain(JobPage page, const ClientCall<client::ListJobs>& call, const std::function<void()>& done);

  template <class Request>
  void serve(Sessions& sessions, void (JobService::*handler)(Session&, Request, const ClientCall<Request>&));

  Node& node_;
  ListingQueue listings_{node_};
  ProgramNeeds usual_needs_;
  std::string folder_of_need_;
  net::Farm farm_;
  std::function<void(const Job&)> start_agent_ = [](const Job&) {};
  std::size_t starts_expected_ = 0;  // Of clients that were told that they may.
  Instant starts_expected_until_{};
  std::map<Starter, Starting> starting_;  // Detached starts that are under way.
  std::deque<Starter> given_up_;  // Their requests may still be on the way, on connections that were lost.
  Ledger& ledger_;
  Streams& streams_;
  ShellHost& shell_;
  ScratchFolders& scratch_;
  const HostFacts host_;
  Interrupts interrupts_;
  Stalls stalls_;
  AttachedClients clients_;
  SendOff send_off_;
  MetRedos met_redos_{node_.kernel(), ledger_};
  Gate gate_;
  Prerequisites prerequisites_{node_.timers(), node_.kernel(), ledger_, gate_};
  PresentRights rights_{node_.roster(), node_.timers(), node_.post(), ledger_};
  Reruns reruns_;
  Steering steering_{node_.timers(), ledger_, node_.room()};
  QueueWaits queue_waits_{node_.roster(), node_.timers(), node_.post(), node_.room()};
  progress::Reporter reporter_;
  progress::Collector collector_;
  std::vector<std::function<void()>> second_looks_;  // At the gate, or at records that await word of output.
  Timer second_look_timer_{node_.timers(), [this] {
                             for (const auto& look : std::exchange(second_looks_, {})) look();
                           }};
};

}  // namespace vproc
