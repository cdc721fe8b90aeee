#include "room/evictions.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration question_life = 2s;  // The process that was asked may have moved or ended.

}  // namespace

struct Evictions::Consent {
  static constexpr std::string_view name = "AttemptCouldBeRepeated";
  Question question;
};

Evictions::Evictions(Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases)
    : timers_(timers),
      post_(post),
      kernel_(kernel),
      holds_(holds),
      leases_(leases),
      sweep_timer_(timers, [this] { questions_.clear(); }) {
  post.on<Question>([this](Incarnation from, const Question& question) {
    Vproc* retrier = kernel_.find(question.retrier);
    if (retrier == nullptr) return;
    questions_[question.retrier] = {from, question};
    sweep_timer_.set(question_life);
    retrier->wake();
  });
  post.on<Consent>([this](Incarnation, const Consent& consent) { on(consent); });
}

const Lease* Evictions::lease_of(HoldId id) const {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr || hold->tenants.empty()) return nullptr;
  const std::vector<Lease>& leases = Kernel::tenancy_of(*kernel_.find(*hold->tenants.begin()))->leases;
  return leases.empty() ? nullptr : &leases.front();
}

void Evictions::evict(HoldId id, Instant latest) {
  const Lease* lease = lease_of(id);
  if (lease == nullptr || !lease->terms.eviction || lease->fate) return;
  if (const Vproc* attempt = kernel_.find(lease->holder))
    post_.send(kernel_.node_of_parent(*attempt), Question{id, attempt->ppid(), latest.time_since_epoch()});
}

void Evictions::answer(Pid retrier, bool could) {
  const auto asked = questions_.extract(retrier);
  if (asked && could) post_.send(asked.mapped().first, Consent{asked.mapped().second});
}

void Evictions::on(const Consent& consent) {
  const Lease* lease = lease_of(consent.question.hold);
  if (lease == nullptr || lease->fate || kernel_.find(lease->holder) == nullptr) return;
  RARE("a need is evicted");
  const auto [signal, grace] = *lease->terms.eviction;
  const Duration left = std::max(Instant(consent.question.latest) - timers_.now(), Duration());
  leases_.end(consent.question.hold, lease->holder, {Status::evicted(), signal, std::min(grace, left)});
}

}  // namespace vproc::room
