#include "daemon/job_finder.h"

#include "client/job_requests.h"
#include "daemon/listing_queue.h"
#include "jobs/job_names.h"

namespace vproc {
namespace {

using client::FindNamedJob;
using client::ListAttempts;
using FoundJobs = std::function<void(const Result<std::vector<JobsAttempts>>&)>;

// An attempt may begin between two pages, and then the search is made again.
void gather_jobs(Ledger& ledger, const JobFilter& filter, const FoundJobs& done, JobId from = {},
                 std::vector<JobRecord> earlier = {}, int tries_left = 3) {
  auto on_page = [=, &ledger, records = std::move(earlier)](Result<JobPage> page) mutable {
    if (!page) return done(fail(page.error()));
    for (JobRecord& record : page->records) {
      record.scratch = {};  // The folder may be yet to be made, and another user could take its name.
      records.push_back(std::move(record));
    }
    if (page->next) return gather_jobs(ledger, filter, done, *page->next, std::move(records), tries_left);
    const std::vector<JobsAttempts> jobs = group_attempts(std::move(records));
    const auto lacks_latest = [](const JobsAttempts& job) { return job.back().successor.has_value(); };
    if (tries_left > 1 && std::ranges::any_of(jobs, lacks_latest))
      return gather_jobs(ledger, filter, done, {}, {}, tries_left - 1);
    done(jobs);
  };
  ledger.list(from, 10s, std::move(on_page), filter);
}

template <class Request, class Answer>
void find_jobs(ListingQueue& queue, Ledger& ledger, Uid user, const JobFilter& filter,
               const ClientCall<Request>& call, Answer answer) {
  queue.add(user, call, [=, &ledger](const std::function<void()>& done) {
    gather_jobs(ledger, filter, [=](const Result<std::vector<JobsAttempts>>& jobs) {
      done();
      jobs ? answer(*jobs) : call.fail(jobs.error());
    });
  });
}

}  // namespace

void serve_job_finding(Sessions& sessions, Ledger& ledger) {
  const auto queue = std::make_shared<ListingQueue>(sessions.node());
  sessions.on<FindNamedJob>(
      [queue, &ledger](Session& session, const FindNamedJob& request, const ClientCall<FindNamedJob>& call) {
        if (request.label.empty() || request.label.size() > JobRecord::max_name)
          return call.fail(Error::no_such_process, "no job has that name");
        const Uid user = session.caller().uid;
        find_jobs(*queue, ledger, user, {.name = request.label}, call,
                  [=](const std::vector<JobsAttempts>& jobs) {
                    const auto job = choose_named(jobs, user);
                    if (!job)
                      return call.fail(jobs.empty() ? Error::no_such_process : Error::refused, job.error());
                    call.reply({job->front().id, job->back().id});
                  });
      });
  sessions.on<ListAttempts>(
      [queue, &ledger](Session& session, const ListAttempts& request, const ClientCall<ListAttempts>& call) {
        find_jobs(*queue, ledger, session.caller().uid, {.attempts_of = request.job}, call,
                  [call](const std::vector<JobsAttempts>& jobs) {
                    if (jobs.empty()) return call.fail(Error::no_such_process, "no such job");
                    if (jobs.back().back().successor)
                      return call.fail(Error::unavailable, "it is being run again");
                    call.reply(jobs.back());
                  });
      });
}

}  // namespace vproc
