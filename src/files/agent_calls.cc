#include "files/agent_calls.h"

#include <algorithm>

namespace vproc::files {

AgentCalls::AgentCalls(agent::Agents& agents) : most_files_(agents.limits().files) {
  agents.on<Answer>(lifetime_.guard(std::bind_front(&AgentCalls::take_answer, this)));
  agents.on_lost(lifetime_.guard(std::bind_front(&AgentCalls::fail_calls_to, this)));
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

std::shared_ptr<void> AgentCalls::count_file(Uid user, bool may_refuse) {
  std::weak_ptr<const bool>& count = open_files_[user];
  if (may_refuse && std::cmp_greater_equal(count.use_count(), most_files_)) return nullptr;
  auto held = count.lock();
  if (held == nullptr) held = std::make_shared<const bool>();
  count = held;
  return std::const_pointer_cast<bool>(held);
}

std::vector<FileWait> AgentCalls::waits_longer_than(Duration time) const {
  const auto begun_by = std::chrono::steady_clock::now() - time;
  std::vector<FileWait> waits;
  for (const auto& [id, call] : pending_) {
    if (call.since > begun_by) break;
    const JobId job = call.link->job().id;
    const bool is_known = std::ranges::find(waits, job, &FileWait::job) != waits.end();
    if (!call.path.empty() && !is_known) waits.push_back({job, call.path});
  }
  return waits;
}

}  // namespace vproc::files
