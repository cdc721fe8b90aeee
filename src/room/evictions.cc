#include "room/evictions.h"

#include <algorithm>

#include "base/invariant.h"
#include "vproc/requeued.h"

namespace vproc::room {
namespace {

constexpr Duration question_life = 2s;  // The process that was asked may have moved or ended.
constexpr Duration readers_pause = 100ms;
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
      logs_timer_(timers, [this] { review_logs(); }),
      requeue_timer_(timers,
                     [this] {
                       while (!requeues_.empty()) answer_requeues(requeues_.begin()->first, std::nullopt);
                     }),
      reader_timer_(timers, [this] { review_readers(); }) {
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
  if (lease == nullptr) return evict_frozen(id);
  if (!lease->terms.eviction || is_leaving(id)) return;
  if (would_park(id) && parker_.is_in_a_move(id)) return;
  const Vproc* attempt = kernel_.find(lease->holder);
  if (attempt == nullptr) return;
  // An attempt outlives its need only in a job that has a retry left, and that job's next attempt runs it.
  if (attempt->ppid() == init_pid) return end(*attempt, std::max(latest - timers_.now(), Duration()));
  ask(*attempt, would_park(id) ? Purpose::parking : Purpose::eviction, latest);
}

void Evictions::requeue(Vproc& process, Done done) {
  if (is_in_lot(process)) {
    lot_.give_up(process);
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

// A need that runs attempts takes the order first, so that it knows what to make of its attempt's end.
void Evictions::carry_out(Vproc& process, const NeedOrder& order, Done done) {
  if (!Kernel::is_at_rest(process)) return done(std::nullopt);
  const bool is_skip = order.kind == NeedOrder::Kind::skip;
  if (order.operator_id && order.operator_id != process.job().uid)
    process.add_notice(
        notice_of_operator(*order.operator_id, is_skip ? "skipped frames" : "requeued frames"));
  if (is_in_lot(process)) return requeue(process, std::move(done));
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  if (tenancy != nullptr && !tenancy->leases.empty() && tenancy->leases.front().holder == process.pid()) {
    const Lease& lease = tenancy->leases.front();
    // The job's next attempt runs again what has outlived its script.
    if (!is_skip && (tenancy->is_spared || (lease.terms.is_replaceable && process.ppid() != init_pid))) {
      const Status fate = status_of_requeued();
      if (lease.fate && lease.fate != fate) return done(refusal("it is ending already"));
      const Terms::Eviction how = lease.terms.eviction.value_or(plain_requeue);
      if (!lease.fate) leases_.end(tenancy->hold, process.pid(), {fate, how.signal, how.grace});
      return done(MoveResult());
    }
    if (!lease.is_attempt && !is_skip)
      return done(refusal("it has none of --each, --retry and --hold, so nothing would queue it again"));
    if (!is_skip) return requeue(process, std::move(done));
    if (lease.is_attempt && !tenancy->is_spared) {
      end(process, Duration::max());
      return done(MoveResult());
    }
    const std::function<void()> marked =
        lifetime_.guard([this, pid = process.pid(), names = order.names, done] {
          if (kernel_.find(pid) == nullptr) return done(std::nullopt);
          skip_running(pid, names);
          done(MoveResult());
        });
    if (!tenancy->skip_mark || !kernel_.hooks().record_skip) return marked();
    return kernel_.hooks().record_skip(process.job(), *tenancy->skip_mark, order.names, marked);
  }
  Pproc& pproc = kernel_.pproc_of(process);
  if (!pproc.take_order(order))
    return done(refusal("it is ending, or has read input that cannot be given again"));
  if (pproc.attempt() == 0) return done(MoveResult());
  const auto ended = [done = std::move(done), is_skip](const MoveResult& result) {
    done(result || is_skip || result.error().error != Error::refused ? MoveResult() : result);
  };
  kernel_.requeue(process.job().uid, Pid{pproc.attempt()}, ended, NeedOrder{order.kind});
}

// For a need that is its own attempt, or an attempt that has outlived its need.
void Evictions::skip_running(Pid need, const std::string& names) {
  Vproc& process = *kernel_.find(need);
  if (Kernel::has_died(process) || Kernel::tenancy_of(process) == nullptr || fate_of(process)) return;
  Tenancy tenancy = *Kernel::tenancy_of(process);
  if (tenancy.attempt) tenancy.attempt->is_skipped = true;
  const HoldId hold = tenancy.hold;
  Kernel::set_tenancy(process, std::move(tenancy));
  process.add_notice(notice_of_skip(names));
  leases_.end(hold, need, {Status::exited(0), plain_requeue.signal, plain_requeue.grace});
}

void Evictions::ask(const Vproc& attempt, Purpose purpose, Instant latest) {
  post_.send(kernel_.node_of_parent(attempt),
             Question{attempt.pid(), attempt.ppid(), purpose, latest.time_since_epoch()});
}

bool Evictions::has_need_opened_log(const Vproc& attempt) {
  const auto [entry, is_new] = logs_.try_emplace(attempt.pid());
  if (is_new) ask(attempt, Purpose::opening_log);
  logs_timer_.set_within(readers_pause);
  return entry->second || attempt.ppid() == init_pid;
}

// Once an attempt has its lease, its command has begun.
void Evictions::review_logs() {
  std::erase_if(logs_, [this](const auto& entry) {
    Vproc* attempt = kernel_.find(entry.first);
    const Tenancy* tenancy = attempt != nullptr ? Kernel::tenancy_of(*attempt) : nullptr;
    if (tenancy == nullptr || !tenancy->is_on_its_way) return true;
    if (attempt->ppid() == init_pid) attempt->wake();
    if (attempt->ppid() != init_pid && !entry.second) ask(*attempt, Purpose::opening_log);
    return false;
  });
  if (!logs_.empty()) logs_timer_.set(readers_pause);
}

void Evictions::watch_inputs(Vproc& attempt, std::vector<std::uint64_t> inputs) {
  if (inputs.empty()) return;
  Tenancy tenancy = *Kernel::tenancy_of(attempt);
  tenancy.leases.back().inputs = std::move(inputs);
  tenancy.leases.back().need = attempt.ppid();
  Kernel::set_tenancy(attempt, std::move(tenancy));
}

void Evictions::tell_of_input(const Vproc& tenant, const Lease& lease) {
  if (readers_.try_emplace(lease.holder, Reader{Kernel::tenancy_of(tenant)->hold, lease.need}).second)
    ask_for_reader(lease.holder);
}

// No attempt can follow one that has lost its need, or whose exit has been reported. One that is not here may
// also be on the other side of a move, which its reader then waits out.
void Evictions::ask_for_reader(Pid attempt) {
  const Reader& reader = readers_.at(attempt);
  const Hold* hold = holds_.find(reader.hold);
  const Vproc* holder = kernel_.find(attempt);
  const bool may_be_retried =
      hold != nullptr && (holder != nullptr ? holder->ppid() == reader.need : !hold->peers().empty());
  if (!may_be_retried) return let_read(attempt);
  if (holder != nullptr) ask(*holder, Purpose::taking_input);
  reader_timer_.set_within(readers_pause);
}

void Evictions::review_readers() {
  for (const auto& [attempt, reader] : std::map(readers_)) ask_for_reader(attempt);
}

void Evictions::let_read(Pid attempt) {
  const auto reader = readers_.extract(attempt);
  const Hold* hold = reader ? holds_.find(reader.mapped().hold) : nullptr;
  if (hold == nullptr) return;
  for (const Pid pid : hold->tenants) {
    Vproc& tenant = *kernel_.find(pid);
    Tenancy tenancy = *Kernel::tenancy_of(tenant);
    const auto lease = std::ranges::find(tenancy.leases, attempt, &Lease::holder);
    if (lease == tenancy.leases.end()) continue;
    lease->inputs.clear();
    Kernel::set_tenancy(tenant, std::move(tenancy));
    tenant.wake();
  }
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
  const auto& [pid, retrier, purpose, latest] = reply.question;
  if (purpose == Purpose::going_on) return lot_.on_answer(pid, reply.could);
  if (purpose == Purpose::taking_input) return let_read(pid);
  Vproc* attempt = kernel_.find(pid);
  if (purpose == Purpose::opening_log) {
    if (attempt == nullptr || !logs_.contains(pid)) return;
    logs_[pid] = true;
    return attempt->wake();
  }
  if (purpose == Purpose::frozen) {
    const Tenancy* tenancy = attempt != nullptr ? Kernel::tenancy_of(*attempt) : nullptr;
    if (tenancy != nullptr) parker_.on_freeze_noted(tenancy->hold);
    return;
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
