#include "room/evictions.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration question_life = 2s;  // The process that was asked may have moved or ended.
constexpr Terms::Eviction plain_requeue{SIGTERM, 2s};

MoveResult refusal(std::string reason) {
  return tl::unexpected(MoveError{Error::refused, std::move(reason)});
}

const Lease* innermost_attempt(const Vproc& process) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy == nullptr) return nullptr;
  const auto found =
      std::find_if(tenancy->leases.rbegin(), tenancy->leases.rend(), std::mem_fn(&Lease::is_attempt));
  return found != tenancy->leases.rend() ? &*found : nullptr;
}

}  // namespace

struct Evictions::Reply {
  static constexpr std::string_view name = "WhetherAttemptCouldBeRepeated";
  Question question;
  bool could = false;
};

Evictions::Evictions(Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases)
    : timers_(timers),
      post_(post),
      kernel_(kernel),
      holds_(holds),
      leases_(leases),
      sweep_timer_(timers, [this] { questions_.clear(); }),
      requeue_timer_(timers, [this] {
        while (!requeues_.empty()) answer_requeues(requeues_.begin()->first, std::nullopt);
      }) {
  post.on<Question>([this](Incarnation from, const Question& question) {
    Vproc* retrier = kernel_.find(question.retrier);
    if (retrier == nullptr) return;
    questions_[question.retrier] = {from, question};
    sweep_timer_.set(question_life);
    retrier->wake();
  });
  post.on<Reply>([this](Incarnation, const Reply& reply) { on(reply); });
}

const Lease* Evictions::lease_of(HoldId id) const {
  const Hold* hold = holds_.find(id);
  if (hold == nullptr || hold->tenants.empty()) return nullptr;
  const std::vector<Lease>& leases = Kernel::tenancy_of(*kernel_.find(*hold->tenants.begin()))->leases;
  return leases.empty() ? nullptr : &leases.front();
}

bool Evictions::is_leaving(HoldId id) const {
  const Lease* lease = lease_of(id);
  return lease != nullptr && lease->fate;
}

void Evictions::evict(HoldId id, Instant latest) {
  const Lease* lease = lease_of(id);
  if (lease == nullptr || !lease->terms.eviction || is_leaving(id)) return;
  if (const Vproc* attempt = kernel_.find(lease->holder)) ask(*attempt, latest.time_since_epoch());
}

void Evictions::requeue(Vproc& process, Done done) {
  const Lease* lease = innermost_attempt(process);
  const Pproc& pproc = kernel_.pproc_of(process);
  if (pproc.attempt() != 0 && (lease == nullptr || lease->holder != process.pid()))
    return kernel_.requeue(process.job().uid, Pid{pproc.attempt()}, std::move(done));
  if (lease == nullptr)
    return done(refusal(pproc.waits_for() ? "it is queued already" : "it is no attempt of a 'need --retry'"));
  if (const std::optional<Status> fate = fate_of(process))
    return done(fate == Status::evicted() ? MoveResult() : refusal("it is ending already"));
  const Vproc* attempt = kernel_.find(lease->holder);
  if (attempt == nullptr) return kernel_.requeue(process.job().uid, lease->holder, std::move(done));
  if (attempt->ppid() == init_pid)
    return done(refusal("its 'need' has been lost, so nothing would queue it again"));
  requeues_.emplace(attempt->pid(), std::move(done));
  requeue_timer_.set_within(question_life);
  ask(*attempt, std::nullopt);
}

void Evictions::ask(const Vproc& attempt, std::optional<Duration> latest) {
  post_.send(kernel_.node_of_parent(attempt), Question{attempt.pid(), attempt.ppid(), latest});
}

void Evictions::answer(Pid retrier, bool could) {
  if (const auto asked = questions_.extract(retrier))
    post_.send(asked.mapped().first, Reply{asked.mapped().second, could});
}

void Evictions::on(const Reply& reply) {
  const auto& [pid, retrier, latest] = reply.question;
  const Vproc* attempt = kernel_.find(pid);
  if (attempt == nullptr || innermost_attempt(*attempt) == nullptr || fate_of(*attempt) ||
      Kernel::has_died(*attempt))
    return answer_requeues(pid, std::nullopt);
  if (!reply.could) {
    if (latest) on_refused(Kernel::tenancy_of(*attempt)->hold);
    return answer_requeues(pid, refusal("it could not be run again: its streams cannot be put back as they "
                                        "were, or its 'need' has been told to end"));
  }
  if (latest) {
    RARE("a need is evicted");
    end(*attempt, std::max(Instant(*latest) - timers_.now(), Duration()));
  } else if (requeues_.contains(pid)) {
    end(*attempt, Duration::max());
  }
  answer_requeues(pid, MoveResult());
}

void Evictions::end(const Vproc& attempt, Duration most_grace) {
  const Terms::Eviction how = innermost_attempt(attempt)->terms.eviction.value_or(plain_requeue);
  leases_.end(Kernel::tenancy_of(attempt)->hold, attempt.pid(),
              {Status::evicted(), how.signal, std::min(how.grace, most_grace)});
}

void Evictions::answer_requeues(Pid attempt, const std::optional<MoveResult>& result) {
  while (const auto asker = requeues_.extract(attempt)) asker.mapped()(result);
}

}  // namespace vproc::room
