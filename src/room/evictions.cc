#include "room/evictions.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration question_life = 2s;  // The process that was asked may have moved or ended.
constexpr Duration beginners_patience = 2s, beginners_pause = 100ms;
constexpr Duration exits_patience = 2s;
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
  Seniority seniority;  // The sender's.
};

Evictions::Evictions(Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases,
                     Parker& parker, ParkingLot& lot)
    : timers_(timers),
      post_(post),
      kernel_(kernel),
      holds_(holds),
      leases_(leases),
      parker_(parker),
      lot_(lot),
      sweep_timer_(timers, [this] { questions_.clear(); }),
      requeue_timer_(timers,
                     [this] {
                       while (!requeues_.empty()) answer_requeues(requeues_.begin()->first, std::nullopt);
                     }),
      beginning_timer_(timers, [this] { review_beginnings(); }) {
  post.on<Question>([this](Incarnation from, const Question& question) {
    Vproc* retrier = kernel_.find(question.retrier);
    if (retrier == nullptr) return;
    questions_[question.retrier] = {from, question};
    sweep_timer_.set(question_life);
    retrier->wake();
  });
  parker.tell_of_freeze = std::bind_front(&Evictions::tell_of_freeze, this);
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
  return lease != nullptr && (lease->fate || is_parking(id));
}

bool Evictions::would_park(HoldId id) const {
  const Lease* lease = lease_of(id);
  return lease != nullptr && lease->terms.eviction && lease->terms.eviction->parks &&
         !parker_.has_given_up(id);
}

void Evictions::evict(HoldId id, Instant latest) {
  const Lease* lease = lease_of(id);
  if (lease == nullptr || !lease->terms.eviction || is_leaving(id)) return;
  if (would_park(id) && parker_.is_in_a_move(id)) return;
  const Vproc* attempt = kernel_.find(lease->holder);
  if (attempt == nullptr) return;
  if (attempt->ppid() == init_pid) return on_refused(id);  // Nothing is left to queue it again.
  ask(*attempt, would_park(id) ? Purpose::parking : Purpose::eviction, latest);
}

void Evictions::requeue(Vproc& process, Done done) {
  if (is_in_lot(process)) {
    process.exit(Status::evicted());
    return done(MoveResult());
  }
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
  ask(*attempt, Purpose::requeue);
}

void Evictions::ask(const Vproc& attempt, Purpose purpose, Instant latest, std::string news) {
  post_.send(kernel_.node_of_parent(attempt),
             Question{attempt.pid(), attempt.ppid(), purpose, latest.time_since_epoch(), std::move(news)});
}

// News that is never heard costs a checkpoint at most, so no frame waits long for a silent node.
bool Evictions::tell_of_beginning(const Vproc& attempt, std::string news) {
  const auto waiting = beginnings_.try_emplace(attempt.pid(), timers_.now() + beginners_patience).first;
  if (waiting->second <= timers_.now()) {
    beginnings_.erase(waiting);
    return true;
  }
  ask(attempt, Purpose::beginning, {}, std::move(news));
  beginning_timer_.set_within(beginners_pause);
  return false;
}

bool Evictions::awaits_stamps(const Vproc& tenant, Status status, std::function<void()> then) {
  if (status != Status::evicted() || exits_.erase(tenant.pid()) != 0) return false;
  const Lease* lease = innermost_attempt(tenant);
  if (lease == nullptr || lease->holder != tenant.pid() || tenant.ppid() == init_pid ||
      Kernel::is_interrupted(tenant))
    return false;
  exits_[tenant.pid()] = {timers_.now() + exits_patience, std::move(then)};
  exit_timer_.set_within(exits_patience);
  ask(tenant, Purpose::ended);
  return true;
}

void Evictions::let_exit(Pid attempt) {
  const auto exit = exits_.find(attempt);
  if (exit != exits_.end() && exit->second.then) std::exchange(exit->second.then, nullptr)();
}

void Evictions::review_exits() {
  std::vector<Pid> overdue;
  for (const auto& [attempt, exit] : exits_) {
    if (exit.until <= timers_.now()) {
      overdue.push_back(attempt);
    } else {
      exit_timer_.set_within(exit.until - timers_.now());
    }
  }
  for (const Pid attempt : overdue) let_exit(attempt);
}

void Evictions::review_beginnings() {
  std::erase_if(beginnings_, [this](const auto& entry) { return kernel_.find(entry.first) == nullptr; });
  for (const auto& [attempt, until] : beginnings_) kernel_.find(attempt)->wake();
  if (!beginnings_.empty()) beginning_timer_.set(beginners_pause);
}

std::optional<Evictions::Purpose> Evictions::question_for(Pid retrier) const {
  const auto asked = questions_.find(retrier);
  return asked != questions_.end() ? std::optional(asked->second.second.purpose) : std::nullopt;
}

void Evictions::answer(Pid retrier, bool could) {
  if (const auto asked = questions_.extract(retrier))
    post_.send(asked.mapped().first,
               Reply{asked.mapped().second, could, seniority_of(*kernel_.find(retrier))});
}

void Evictions::on(const Reply& reply) {
  const auto& [pid, retrier, purpose, latest, news] = reply.question;
  if (purpose == Purpose::going_on) return lot_.on_answer(pid, reply.could);
  Vproc* attempt = kernel_.find(pid);
  if (purpose == Purpose::beginning) {
    if (attempt == nullptr || !beginnings_.contains(pid)) return;
    beginnings_.at(pid) = timers_.now();
    return attempt->wake();
  }
  if (purpose == Purpose::frozen || purpose == Purpose::ended) {
    const Tenancy* tenancy = attempt != nullptr ? Kernel::tenancy_of(*attempt) : nullptr;
    if (tenancy != nullptr) parker_.on_freeze_noted(tenancy->hold);
    return let_exit(pid);
  }
  if (attempt == nullptr || innermost_attempt(*attempt) == nullptr || fate_of(*attempt) ||
      Kernel::has_died(*attempt))
    return answer_requeues(pid, std::nullopt);
  const bool is_to_park = purpose == Purpose::parking && !requeues_.contains(pid);
  if (!reply.could && !(is_to_park && parker_.is_last_resort())) {
    if (purpose != Purpose::requeue) on_refused(Kernel::tenancy_of(*attempt)->hold);
    return answer_requeues(pid, refusal("it could not be run again: its streams cannot be put back as they "
                                        "were, or its 'need' has been told to end"));
  }
  if (const HoldId id = Kernel::tenancy_of(*attempt)->hold; is_to_park) {
    if (would_park(id)) parker_.park(id, pid, reply.seniority);
  } else if (purpose == Purpose::eviction) {
    RARE("a need is evicted");
    end(*attempt, std::max(Instant(latest) - timers_.now(), Duration()));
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
