#include "vproc/calls/calls.h"

#include "base/callbacks.h"
#include "base/invariant.h"

namespace vproc {
namespace {

// The targets of a kill that are still bare numbers. A probe does no harm, whoever gets it.
std::vector<std::pair<Scope::Kind, Pid*>> bare_targets(Call& call) {
  std::vector<std::pair<Scope::Kind, Pid*>> bare;
  const auto note = [&](Scope::Kind kind, Pid& id, const SignalInfo& info) {
    if (id.is_bare() && info.signal != 0) bare.emplace_back(kind, &id);
  };
  if (auto* one = std::get_if<Call::Signal>(&call.what)) {
    note(one->request.target.kind, one->request.target.id, one->request.info);
  } else if (auto* each = std::get_if<Call::SignalEach>(&call.what)) {
    for (Pid& pid : each->pids) note(Scope::Kind::process, pid, each->info);
  }
  return bare;
}

const Call::SetGroup* setpgid_of(const Resident& caller) {
  return caller.extras && caller.extras->call ? std::get_if<Call::SetGroup>(&caller.extras->call->what)
                                              : nullptr;
}

bool asks_for_ppid(const Resident& caller) {
  return caller.extras && caller.extras->call &&
         std::holds_alternative<Call::AskForPpid>(caller.extras->call->what);
}

// A process that asks for its own move is held up by that move.
bool acts_on_others(const Call& call, Pid caller) {
  const auto* move = std::get_if<Call::Migrate>(&call.what);
  return move != nullptr ? move->process != caller
                         : std::holds_alternative<Call::Signal>(call.what) ||
                               std::holds_alternative<Call::SignalEach>(call.what);
}

bool sends_sigkill(const Call& call) {
  if (const auto* each = std::get_if<Call::SignalEach>(&call.what)) return each->info.signal == SIGKILL;
  const auto* one = std::get_if<Call::Signal>(&call.what);
  return one != nullptr && one->request.info.signal == SIGKILL;
}

bool is_anchor_in(const Resident& parent, const Child& child, Scope target) {
  return target.id.matches(target.kind == Scope::Kind::group ? leader_of(child.pgid) : child.pid) &&
         !child.is_zombie() && child.sid == parent.pv.sid && child.pgid != parent.pv.pgid;
}

}  // namespace

Calls::Calls(const Roster& roster, Scheduler& scheduler, const Residents& residents,
             const ChildTables& child_tables, Debts& debts, Courier& courier, Resolver& resolver,
             OrphanedGroups& orphaned_groups, Parents& parents, Groups& groups, Kills& kills)
    : roster_(roster),
      scheduler_(scheduler),
      residents_(residents),
      child_tables_(child_tables),
      debts_(debts),
      courier_(courier),
      resolver_(resolver),
      orphaned_groups_(orphaned_groups),
      parents_(parents),
      groups_(groups),
      kills_(kills) {}

void Calls::start(Resident& caller, const Call& call) {
  ++caller.pv.calls;
  caller.ensure_extras().result.reset();
  caller.extras->call = call;
  resolve_and_run(caller);
}

Finisher Calls::finisher(Resident& caller) {
  caller.ensure_extras().result.reset();
  return finisher_for(caller.pv, ++caller.pv.calls);
}

Finisher Calls::finisher_for(const Pvproc& pv, std::uint64_t call) {
  return [this, caller = pv.pid, job = pv.job, call](const Vproc::CallResult& result) {
    const request::CallReturns returned{call, result};
    if (Resident* process = residents_.find(caller)) return on_return(*process, returned);
    courier_.send(
        caller, returned, [](const request::Answer&, NodeId) {}, no_node, Bearing::of(job));
  };
}

void Calls::finish(Resident& caller, const Vproc::CallResult& result) {
  // The call number moves on, so that a second copy of the result ends nothing.
  ++caller.pv.calls;
  caller.ensure_extras().call.reset();
  caller.extras->result = result;
  scheduler_.wake(caller);
}

void Calls::on_return(Resident& caller, const request::CallReturns& returned) {
  if (returned.call != caller.pv.calls) return;
  // It may have heard of another subreaper since it asked.
  if (asks_for_ppid(caller) && caller.has_subreapers() && returned.result.ppid != caller.ppid().number)
    return caller.ppid() == init_pid ? finish(caller, {.ppid = init_pid.number}) : run(caller);
  if (returned.result.error != Error::no_such_process || setpgid_of(caller) == nullptr)
    return finish(caller, returned.result);
  caller.extras->call->runs_at = {};
  set_group_if_ended(caller);
}

void Calls::on_child_ended(Resident& parent, Pid child) {
  const Call::SetGroup* change = setpgid_of(parent);
  if (change != nullptr && change->child == child && parent.extras->call->runs_at == Incarnation{})
    set_group_if_ended(parent);
}

// The child has turned its parent's setpgid away, as it is ending. The call runs nowhere until it is a
// zombie.
void Calls::set_group_if_ended(Resident& parent) {
  const auto [child, pgid] = *setpgid_of(parent);
  if (const auto* entry = child_tables_.find(child); entry != nullptr && !entry->child.is_zombie()) {
    RARE("setpgid waits for its child's status");
    return;
  }
  const std::uint64_t call = parent.pv.calls;
  parent.extras->call.reset();
  groups_.set_zombies_group(parent, child, pgid, call, finisher(parent));
}

void Calls::restart_if_lost(Resident& caller) {
  if (!caller.extras || !caller.extras->call || roster_.is_alive(caller.extras->call->runs_at)) return;
  RARE("call is made again after its node died");
  resolve_and_run(caller);
}

// Invariant: a kill begins only once the caller's own record names whole IDs, so that a repeat means the same
// targets. Until then the call runs nowhere, and a caller that moves asks afresh at its destination.
void Calls::resolve_and_run(Resident& caller) {
  if (!acts_on_others(*caller.extras->call, caller.pv.pid)) return resolve_now(caller);
  debts_.add_debt_of_act(caller);
  if (debts_.is_safe(caller)) return resolve_now(caller);
  caller.extras->call->runs_at = {};
  const auto if_stalled =
      sends_sigkill(*caller.extras->call) ? Debts::IfStalled::pass : Debts::IfStalled::wait;
  debts_.after(caller.pv.job, caller.debt, if_stalled, [this, pid = caller.pv.pid, number = caller.pv.calls] {
    Resident* waiting = residents_.find(pid);
    if (waiting == nullptr || waiting->pv.calls != number || waiting->state.has_finished()) return;
    if (!roster_.is_alive(waiting->extras->call->runs_at)) resolve_now(*waiting);
  });
}

void Calls::resolve_now(Resident& caller) {
  if (bare_targets(*caller.extras->call).empty()) return run(caller);

  const auto call = std::make_shared<Call>(*caller.extras->call);
  const auto bare = bare_targets(*call);
  const auto one_less = after_all(bare.size(), [this, call, pid = caller.pv.pid, number = caller.pv.calls] {
    Resident* waiting = residents_.find(pid);
    if (waiting == nullptr || waiting->pv.calls != number) return;
    if (roster_.is_alive(waiting->extras->call->runs_at)) return;
    waiting->extras->call = std::move(*call);
    run(*waiting);
  });
  for (const auto& [kind, id] : bare) {
    resolver_.resolve({kind, *id}, [one_less, id = id](Pid owner) {
      *id = owner;
      one_less();
    });
  }
}

void Calls::run(Resident& caller) {
  caller.extras->call->runs_at = roster_.self();
  const Call call = *caller.extras->call;  // A result that comes at once clears the original.
  const Pvproc& pv = caller.pv;
  const Finisher done = finisher_for(pv, pv.calls);
  const RequestId id{std::uint64_t{pv.pid.number} << 32 | pv.pid.birth, pv.calls};
  std::visit(
      Overloaded{
          [&](const Call::Signal& kill) {
            Kill request = kill.request;
            request.info = as_sent(caller, request.target, request.info);
            request.senders_job = pv.job;
            kills_.kill(id, request, [done](Result<> result) {
              done({result ? std::nullopt : std::optional(result.error())});
            });
          },
          [&](const Call::SignalEach& kill) { signal_each(caller, id, kill, done); },
          [&](const Call::SetGroup& change) {
            courier_.send(change.child, request::SetGroup{pv.pid, pv.calls, pv.sid, change.pgid},
                          [done](const request::Answer& answer, NodeId) { done({answer.error}); });
          },
          [&](const Call::Migrate& move) {
            migrate(
                move.process, {caller.job().uid, move.to},
                [done](const MoveResult& result) {
                  if (result) {
                    done({});
                  } else {
                    done({result.error().error, result.error().reason});
                  }
                },
                Bearing::of(pv.job));
          },
          [&](const Call::Inspect& query) {
            inspect(query.process, [done](const Result<ProcessRow>& row) {
              if (row) {
                done({.pgid = row->pgid, .sid = row->sid, .is_zombie = row->state == RunState::zombie});
              } else {
                done({row.error()});
              }
            });
          },
          [&](const Call::InspectGroup& query) { groups_.inspect(query.group, done); },
          [&](const Call::AskForPpid&) {
            parents_.find_living(Parents::succession_of(caller),
                                 [done](Pid parent) { done({.ppid = parent.number}); });
          },
          [&](const Call::AskIfOrphaned&) {
            orphaned_groups_.ask(pv.pgid, [done](bool orphaned) { done({.orphaned = orphaned}); });
          },
      },
      call.what);
}

SignalInfo Calls::as_sent(const Resident& sender, Scope target, SignalInfo info) const {
  if (info.signal != SIGSTOP || !sender.children || target.kind > Scope::Kind::group) return info;
  // An anchor on another node is best, as it may outlive the sender.
  const auto settles_it = [&](const ChildTable::Entry& entry) {
    if (!is_anchor_in(sender, entry.child, target)) return false;
    info.anchor = entry.child.pid;
    return entry.child.where.likeliest() != roster_.here();
  };
  const ChildTable::Entry* named = child_tables_.entry_of(sender, target.id.number);
  if ((named != nullptr && settles_it(*named)) || target.kind == Scope::Kind::process) return info;
  for (const auto& entry : sender.children->entries()) {
    if (settles_it(entry)) break;
  }
  return info;
}

// One request ID serves all the targets, since each process keeps its own marks.
void Calls::signal_each(const Resident& caller, RequestId id, const Call::SignalEach& kill,
                        const Finisher& done) {
  const auto result = std::make_shared<Vproc::CallResult>();
  const auto one_less = after_all(kill.pids.size() + 1, [result, done] { done(*result); });
  for (const Pid pid : kill.pids) {
    kills_.kill(id,
                {.target = Scope::of(pid),
                 .info = as_sent(caller, Scope::of(pid), kill.info),
                 .senders_job = caller.pv.job},
                [result, one_less, pid](Result<> sent) {
                  if (!sent) result->failures[pid.number] = sent.error();
                  one_less();
                });
  }
  one_less();
}

void Calls::migrate(Pid process, const request::Move& move, std::function<void(MoveResult)> done,
                    Bearing bearing) {
  courier_.send(
      process, move,
      [done = std::move(done)](const request::Answer& answer, NodeId) { done(answer.with_reason()); },
      no_node, bearing);
}

void Calls::inspect(Pid process, std::function<void(Result<ProcessRow>)> done) {
  courier_.send(
      process, request::Inspect{},
      [done = std::move(done)](const request::Answer& answer, NodeId) {
        const auto* row = std::get_if<ProcessRow>(&answer.detail);
        if (row != nullptr) {
          done(*row);
        } else {
          done(fail(answer.error.value_or(Error::unavailable)));
        }
      },
      no_node, Bearing::of_sender());
}

void Calls::on_view(const ViewChange& change) {
  if (change.died.none()) return;
  for (Resident* caller : residents_.in_order()) restart_if_lost(*caller);
}

}  // namespace vproc
