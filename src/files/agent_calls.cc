#include "files/agent_calls.h"

#include <set>

namespace vproc::files {

AgentCalls::AgentCalls(agent::Agents& agents) {
  agents.on<Answer>(lifetime_.guard(std::bind_front(&AgentCalls::take_answer, this)));
  agents.on_lost(lifetime_.guard(std::bind_front(&AgentCalls::fail_calls_to, this)));
}

CallId AgentCalls::expect(const Link& link, std::string_view path, FileCallback<std::string> done) {
  const CallId id = next_id_++;
  if (link->loss()) {
    done(tl::unexpected(link->loss()->error));
  } else {
    pending_[id] = {link, std::string(path), std::chrono::steady_clock::now(), std::move(done)};
  }
  return id;
}

void AgentCalls::abandon(CallId id) {
  const auto call = pending_.extract(id);
  if (call) call.mapped().link->send(Abandon{id});
}

void AgentCalls::take_answer(agent::AgentLink& link, Answer answer) {
  const CallId unfinished = unfinished_.try_emplace(link.weak_from_this(), answer.id).first->second;
  if (unfinished != answer.id) return link.dismiss("it began an answer in the middle of another");
  if (answer.is_last) unfinished_.erase(link.weak_from_this());
  const auto found = pending_.find(answer.id);
  if (found == pending_.end()) return;  // It was abandoned.
  Pending& call = found->second;
  if (call.link.get() != &link) return link.dismiss("it answered another job's call");
  if (call.pieces.size() + answer.bytes.size() > largest_result)
    return link.dismiss("its answer was too long");
  call.pieces += answer.bytes;
  if (!answer.is_last) return;
  Pending answered = std::move(pending_.extract(found).mapped());
  if (answer.error != 0) return answered.done(tl::unexpected(answer.error));
  answered.done(std::move(answered.pieces));
}

void AgentCalls::fail_calls_to(const agent::AgentLink& link) {
  std::erase_if(unfinished_, [](const auto& entry) { return entry.first.expired(); });
  std::vector<CallId> failed;
  for (const auto& [id, call] : pending_) {
    if (call.link.get() == &link) failed.push_back(id);
  }
  for (const CallId id : failed) {
    const auto call = pending_.extract(id);  // An earlier callback may have abandoned it.
    if (call) call.mapped().done(tl::unexpected(link.loss()->error));
  }
}

std::vector<FileWait> AgentCalls::waits_longer_than(Duration time) const {
  const auto begun_by = std::chrono::steady_clock::now() - time;
  std::vector<FileWait> waits;
  std::set<JobId> known;
  for (const auto& [id, call] : pending_) {
    if (call.since > begun_by) break;
    const JobId job = call.link->job().id;
    if (!call.path.empty() && known.insert(job).second) waits.push_back({job, call.path});
  }
  return waits;
}

}  // namespace vproc::files
