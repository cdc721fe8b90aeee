#include "daemon/process_service.h"

#include "base/callbacks.h"
#include "client/process_requests.h"
#include "daemon/kill_targets.h"
#include "daemon/listing_service.h"
#include "jobs/request_ids.h"
#include "vproc/process/marks.h"

namespace vproc {
namespace {

using client::ListProcesses;
using client::Migrate;
using client::OrderNeed;
using client::Requeue;
using client::Resolve;
using client::SendSignal;

constexpr Duration member_patience = 250ms;
constexpr Duration dying_interval = 100ms, dying_patience = 20s;

void resolve(Kernel& kernel, const Resolve& request, const ClientCall<Resolve>& call) {
  if (request.scope.kind >= Scope::Kind::cluster) return call.fail(Error::invalid);
  kernel.resolve(request.scope, [call](Pid owner, ViewNumber view) { call.reply({owner, view}); });
}

// An attached client signals a group only for its terminal, and the job has chosen that group. So the signal
// must reach no further than the job's own could.
Uid sender_of(const Session& session, Scope target) {
  return session.own_job && target.kind == Scope::Kind::group ? session.owner_of_own_job
                                                              : session.caller().uid;
}

// A job's first session and first group have its ID. A terminal's keys are meant for one command only.
bool may_stand_for_job(const Session& session, Scope target) {
  return target.kind == Scope::Kind::job || (target.kind != Scope::Kind::process && !session.own_job);
}

// It may wait for KillTargets, by when its session may be gone.
void send(Kernel& kernel, Reruns& reruns, RequestId id, const SignalInfo& info, bool affects_rerun,
          const SendSignal& request, const ClientCall<SendSignal>& call) {
  const Kill kill{.target = request.target, .info = info, .begun_in = request.begun_in};
  const auto answer = [call](Result<> result) {
    if (!result) return call.fail(result.error());
    call.reply();
  };
  if (affects_rerun) return reruns.kills().kill(id, kill, answer);
  kernel.kill(id, kill, answer);
}

// A group lies within one job, so any member shows which, and a silent node need not be waited for.
void if_within(Kernel& kernel, Scope group, JobId job, const std::string& refusal,
               const ClientCall<SendSignal>& call, const std::function<void()>& then) {
  kernel.list(group, member_patience, true, [=, &kernel](const Result<Listing>& members) {
    if (members && !members->rows.empty())
      return members->rows.front().job == job.number ? then() : call.fail(Error::refused, refusal);
    if (!members) return call.fail(members.error());
    if (members->gaps.empty()) return call.fail(Error::no_such_process);
    if (call.is_open()) if_within(kernel, group, job, refusal, call, then);
  });
}

void kill(Kernel& kernel, Reruns& reruns, KillTargets& targets, const Session& session,
          const SendSignal& request, const ClientCall<SendSignal>& call) {
  if (request.target.kind >= Scope::Kind::cluster || request.signal > max_signal ||
      request.id.sequence == 0) {
    return call.fail(Error::invalid);
  }
  const RequestId id = owned_by(session.caller().uid, request.id);
  const SignalInfo info{.signal = request.signal,
                        .uid = sender_of(session, request.target),
                        .is_suspension = (request.signal == SIGSTOP || request.signal == SIGCONT) &&
                                         session.own_job && request.target == Scope::of(*session.own_job),
                        .is_from_operator = session.is_operator() && !session.own_job};
  // A stop by Ctrl-Z is recorded by the job's first process, which may have gone by the time of `fg`.
  const bool affects_rerun = may_stand_for_job(session, request.target) &&
                             (!session.own_job || session.own_job_may_overlap ||
                              JobKills::ends_job(request.signal) || request.signal == SIGCONT);
  const Pid target = request.target.id;
  const auto lapse = session.restrictions.lapse ? session.restrictions.lapse() : std::nullopt;
  if (lapse && session.own_job && request.target.kind == Scope::Kind::group) {
    return if_within(kernel, request.target, *session.own_job, *lapse, call,
                     [=, &kernel, &reruns] { send(kernel, reruns, id, info, affects_rerun, request, call); });
  }
  if (id.sequence != Marks::named_call || request.signal == 0 || target.is_bare() ||
      target.birth == never_born)
    return send(kernel, reruns, id, info, affects_rerun, request, call);
  const auto on_verdict = [=, &kernel, &reruns](KillTargets::Verdict verdict) {
    switch (verdict) {
      case KillTargets::Verdict::is_meant:
        return send(kernel, reruns, id, info, affects_rerun, request, call);
      case KillTargets::Verdict::was_for_another:
        return call.fail(Error::no_such_process, "this request ID was for an earlier owner of that number");
      case KillTargets::Verdict::is_forgotten:
        return call.fail(Error::outcome_unknown,
                         "this request ID may have been used too long ago to tell for whom, so nothing was "
                         "sent; if the call is new, give it another ID");
      case KillTargets::Verdict::store_failed:
        return call.fail(Error::outcome_unknown,
                         "etcd could not note this request ID, so nothing was sent now; a kill without "
                         "--request-id does not need etcd");
    }
  };
  targets.bind(
      {{session.caller().uid, id.caller, target.birth}, [call] { return call.is_open(); }, on_verdict});
}

void requeue(Kernel& kernel, const Session& session, const Requeue& request,
             const ClientCall<Requeue>& call) {
  const auto taken = [call](const MoveResult& result) {
    if (!result) return call.fail(result.error().error, result.error().reason);
    call.reply();
  };
  if (!session.is_operator()) return kernel.requeue(session.caller().uid, request.pid, taken);
  kernel.requeue(root_uid, request.pid, taken, {}, session.caller().uid);
}

void order_need(Kernel& kernel, const Session& session, const OrderNeed& request,
                const ClientCall<OrderNeed>& call) {
  NeedOrder order{request.kind, request.names.substr(0, NeedOrder::longest_names)};
  if (session.is_operator()) order.operator_id = session.caller().uid;
  const auto taken = [call](const MoveResult& result) {
    if (!result) return call.fail(result.error().error, result.error().reason);
    call.reply();
  };
  kernel.requeue(session.is_operator() ? root_uid : session.caller().uid, request.pid, taken,
                 std::move(order));
}

// A dying process turns a move away, but its end may yet wait a long time, for its last output say. The
// client is told that it has gone only when a listing agrees.
class Migrations {
 public:
  explicit Migrations(Node& node) : node_(node), timer_(node.timers(), [this] { try_again(); }) {}

  void start(Uid caller, const Migrate& request, const ClientCall<Migrate>& call) {
    if (!is_valid(request.to)) return call.fail(Error::no_such_node);
    attempt({caller, request, call, node_.timers().now() + dying_patience});
  }

 private:
  struct Migration {
    Uid caller;
    Migrate request;
    ClientCall<Migrate> call;
    Instant deadline;
  };

  void attempt(const Migration& move) {
    const auto answered = [this, move](const MoveResult& result) {
      if (result) return move.call.reply();
      if (result.error().error == Error::no_such_process) return confirm_end(move);
      move.call.fail(result.error().error, result.error().reason);
    };
    node_.kernel().migrate_by_hand(move.caller, move.request.pid, move.request.to, answered,
                                   move.request.force);
  }

  void confirm_end(const Migration& move) {
    const auto listed = [this, move](const Result<Listing>& listing) {
      if (shows_end(listing)) return move.call.fail(Error::no_such_process);
      if (node_.timers().now() > move.deadline) return move.call.fail(Error::unavailable, "it is ending");
      put_off_.push_back(move);
      timer_.set_within(dying_interval);
    };
    node_.kernel().list(Scope::of(move.request.pid), ListingService::patience, false, listed);
  }

  static bool shows_end(const Result<Listing>& listing) {
    if (!listing) return listing.error() == Error::no_such_process;
    return std::ranges::all_of(listing->rows, [](const auto& row) { return row.state == RunState::zombie; });
  }

  void try_again() {
    for (const Migration& move : std::exchange(put_off_, {})) {
      if (move.call.is_open()) attempt(move);
    }
  }

  Node& node_;
  std::vector<Migration> put_off_;
  Timer timer_;
};

}  // namespace

void serve_processes(Sessions& sessions, Reruns& reruns, Store& store) {
  Node& node = sessions.node();
  Kernel& kernel = node.kernel();
  const auto listings = std::make_shared<ListingService>(node);
  const auto targets = std::make_shared<KillTargets>(node.roster(), node.timers(), node.post(), store);
  const auto migrations = std::make_shared<Migrations>(node);
  sessions.on<ListProcesses>([listings](Session& session, auto request,
                                        auto call) { listings->add(session.caller().uid, request, call); },
                             4);
  sessions.on<client::FindWriter>(
      [listings](Session& session, auto request, auto call) {
        listings->find_writer(session.caller().uid, request, call);
      },
      1);
  sessions.on<Resolve>([&](Session&, auto request, auto call) { resolve(kernel, request, call); },
                       client::max_calls_at_once);
  sessions.on<SendSignal>([&, targets](Session& session, auto request,
                                       auto call) { kill(kernel, reruns, *targets, session, request, call); },
                          client::max_calls_at_once);
  sessions.on<Migrate>([migrations](Session& session, auto request,
                                    auto call) { migrations->start(session.caller().uid, request, call); },
                       client::max_calls_at_once);
  sessions.on<OrderNeed>(
      [&](Session& session, auto request, auto call) { order_need(kernel, session, request, call); },
      client::max_calls_at_once);
  sessions.on<Requeue>(
      [&](Session& session, auto request, auto call) { requeue(kernel, session, request, call); },
      client::max_calls_at_once);
}

}  // namespace vproc
