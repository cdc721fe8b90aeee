// What a client may still ask once its ticket has lapsed: all that it needs to see its own job to the end.
#pragma once

#include <type_traits>

#include "client/job_requests.h"
#include "client/node_requests.h"
#include "client/process_requests.h"

namespace vproc {

template <class Request, class... Kinds>
constexpr bool is_one_of = (std::is_same_v<Request, Kinds> || ...);

template <class Request>
bool resumes(const Request& request, const std::optional<std::pair<JobId, std::uint64_t>>& resumable) {
  if constexpr (is_one_of<Request, client::ResumeJob, client::StandBy>) {
    return resumable == std::pair(request.job, static_cast<std::uint64_t>(request.client));
  } else {
    return false;
  }
}

template <class Request>
bool keeps_to_own_job(const Request& request, std::optional<JobId> own) {
  using namespace client;
  if constexpr (is_one_of<Request, InterruptJob, ExplainJob, FindWriter, WaitJob, ReportResult>) {
    return own && request.job.number == own->number;
  } else if constexpr (is_one_of<Request, SendSignal>) {
    // A terminal's keys go to its foreground group. Whose group that is, the handler must find out.
    return own && (request.target == Scope::of(*own) || request.target == Scope::of(leader_of(*own)) ||
                   request.target.kind == Scope::Kind::group);
  } else if constexpr (is_one_of<Request, Resolve>) {
    return own && request.scope.kind == Scope::Kind::group;
  } else {
    return is_one_of<Request, Ping, StreamFrame, ClientStops, NoteInput, NoteTerminal, DetachJob,
                     ClientExited, ListNodes, SeekPermits>;
  }
}

}  // namespace vproc
