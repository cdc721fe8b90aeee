#include "daemon/job_service.h"

#include <fmt/core.h>

#include "base/callbacks.h"
#include "jobs/diagnosis.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

using namespace client;

constexpr Duration ledger_patience = 10s;
constexpr std::string_view one_job = "a connection carries one job at a time";

bool is_sane(Duration grace) { return grace >= Duration::zero() && grace <= max_grace; }

template <class Request>
void fail_to_find(const ClientCall<Request>& call, Error error) {
  call.fail(error, error == Error::no_such_process ? "no such job" : "");
}

}  // namespace

template <class Request>
void JobService::serve(Sessions& sessions,
                       void (JobService::*handler)(Session&, Request, const ClientCall<Request>&)) {
  sessions.on<Request>(std::bind_front(handler, this));
}

JobService::JobService(Sessions& sessions, Ledger& ledger, Streams& streams, ShellHost& shell)
    : node_(sessions.node()),
      ledger_(ledger),
      streams_(streams),
      shell_(shell),
      interrupts_(node_.roster(), node_.timers(), node_.kernel(), ledger),
      seats_(sessions, ledger, streams, interrupts_) {
  serve(sessions, &JobService::start);
  serve(sessions, &JobService::attach);
  serve(sessions, &JobService::interrupt);
  serve(sessions, &JobService::wait);
  serve(sessions, &JobService::list);
  add_listener(node_.kernel().hooks().leader_exited,
               [this](const LeaderExit& exit) { streams_.leader_exited(exit); });
}

void JobService::start(Session& session, StartJob request, const ClientCall<StartJob>& call) {
  if (request.place > PlacePolicy::here || request.launch.arguments.empty() ||
      !request.launch.directory.starts_with('/') || !is_sane(request.grace)) {
    return call.fail(Error::invalid);
  }
  if (seats_.is_seated(session)) return call.fail(Error::invalid, std::string(one_job));
  const auto here = number_of(node_.roster().here());
  if (node_.roster().is_draining(node_.roster().here()))
    return call.fail(Error::unavailable, fmt::format("node {} is draining", here));
  if (!node_.kernel().is_ready())
    return call.fail(Error::unavailable, fmt::format("node {} is starting", here));

  const Caller& caller = session.caller();
  Program program{.arguments = std::move(request.launch.arguments),
                  .environment = std::move(request.launch.environment),
                  .directory = std::move(request.launch.directory),
                  .umask = request.launch.umask & 0777,
                  .descriptors = streams_.client_descriptors(request.layout)};
  const Result<Vproc*> leader = node_.kernel().start_job(
      {.uid = caller.uid, .gid = caller.gid, .groups = caller.groups, .place = request.place},
      shell_.start(std::move(program)));
  if (!leader) return call.fail(leader.error());

  const JobId job = (*leader)->job().id;
  // Invariant: a job that has done anything is listed. Were it to run at once, this node could die with the
  // only record of a job that has shown its ID and has children elsewhere.
  node_.kernel().hold_back(job);
  const auto begin = [this, job] { node_.kernel().let_go(job); };
  if (request.detached) {
    return (void)ledger_.open(job, caller.uid, std::move(request.command), request.grace, std::nullopt,
                              [begin, call, attached = Attached{job, request.grace}] {
                                begin();
                                call.send(attached);
                                call.reply();
                              });
  }
  const JobRecord record = ledger_.open(job, caller.uid, std::move(request.command), request.grace,
                                        static_cast<std::uint64_t>(request.client), begin);
  seats_.seat(session, record, call.as<AttachJob>());
}

void JobService::attach(Session& session, AttachJob request, const ClientCall<AttachJob>& call) {
  ledger_.get(request.job, ledger_patience, [this, &session, request, call](Result<JobRecord> job) {
    if (!call.is_open()) return;  // And `session` may be gone.
    if (!job) return fail_to_find(call, job.error());
    if (!session.caller().may_control(job->uid)) return call.fail(Error::not_permitted);
    if (job->ended) return JobSeats::tell_end(*job, call);
    if (seats_.is_seated(session)) return call.fail(Error::invalid, std::string(one_job));
    seats_.take_over(session, request.client, *job, call);
  });
}

// The kill itself checks permission, so Ctrl-C waits for no word from the ledger.
void JobService::interrupt(Session& session, InterruptJob request, const ClientCall<InterruptJob>& call) {
  if (request.signal > max_signal || request.id.sequence == 0 || !is_sane(request.grace)) {
    return call.fail(Error::invalid);
  }
  const Caller& caller = session.caller();
  // A repeated ID is answered from memory, so the ID must name the job too.
  const RequestId id{request_named(caller.uid, request.id.caller, request.job.number).caller,
                     request.id.sequence};
  interrupts_.interrupt({id, request.job, caller.uid, request.signal, request.grace},
                        [call](Result<> result) { result ? call.reply() : call.fail(result.error()); });
}

void JobService::wait(Session&, WaitJob request, const ClientCall<WaitJob>& call) {
  const Ledger::Ticket question = ledger_.await_end(request.job, [call](Result<JobRecord> job) {
    job ? call.reply(*job) : fail_to_find(call, job.error());
  });
  call.on_abandoned([this, question] { ledger_.cancel(question); });
}

void JobService::list(Session&, ListJobs request, const ClientCall<ListJobs>& call) {
  const auto on_list = [this, call](Result<JobPage> page) {
    page ? explain(std::move(*page), call) : fail_to_find(call, page.error());
  };
  if (!request.job) return void(ledger_.list(request.from, ledger_patience, on_list));
  ledger_.get(*request.job, ledger_patience, [on_list](Result<JobRecord> job) {
    on_list(job.map([](const JobRecord& found) { return JobPage{{found}}; }));
  });
}

void JobService::explain(JobPage page, const ClientCall<ListJobs>& call) {
  std::vector<JobRecord>& jobs = page.records;
  const auto reply =
      std::make_shared<ListJobs::Reply>(ListJobs::Reply{std::vector<JobRow>(jobs.size()), page.next});
  if (jobs.empty()) return call.reply(*reply);
  const auto explained = after_all(jobs.size(), [reply, call] { call.reply(*reply); });
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    JobRow& row = reply->rows[i] = {std::move(jobs[i])};
    diagnose(node_.roster(), node_.kernel(), row.record, [explained, &row](std::string reason) {
      row.waiting_for = std::move(reason);
      explained();
    });
  }
}

}  // namespace vproc
