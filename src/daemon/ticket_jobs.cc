#include "daemon/ticket_jobs.h"

#include <algorithm>

#include "daemon/revocations.h"

namespace vproc {
namespace {

const Job* find_stamped_job(const Kernel& kernel, Uid user, std::optional<std::uint32_t> other_than) {
  if (kernel.residents_of(user) == 0) return nullptr;
  for (const Vproc* resident : kernel.residents()) {
    const Job& job = resident->job();
    if (job.uid == user && job.ticket_stamp && job.ticket_stamp != other_than) return &job;
  }
  return nullptr;
}

}  // namespace

std::optional<std::uint32_t> stamp_for_job_of(const Session& session, const Kernel& kernel,
                                              const Roster& roster) {
  if (session.in_job == InJob::no) return session.ticket_stamp;
  const Uid user = session.caller().uid;
  if (session.in_job == InJob::of_this_node && find_stamped_job(kernel, user, std::nullopt) == nullptr)
    return std::nullopt;
  return latest_revocation(roster.view(), user).stamp;
}

std::optional<client::Failure> objection_of_revocation(const Session& session, const Kernel& kernel,
                                                       const Roster& roster) {
  const Uid user = session.caller().uid;
  const Revocation latest = latest_revocation(roster.view(), user);
  if (session.in_job == InJob::no || latest.asked_in == 0) return std::nullopt;
  if (session.in_job == InJob::maybe)
    return client::Failure{
        Error::unavailable,
        "since your tickets have been revoked, a job starts others only through its own node"};
  const Job* job = find_stamped_job(kernel, user, latest.stamp);
  if (job == nullptr) return std::nullopt;
  return client::Failure{
      Error::refused,
      fmt::format("job {} came by a ticket that has been revoked, so no job of yours starts another on "
                  "this node while it is here",
                  job->id.number)};
}

}  // namespace vproc
