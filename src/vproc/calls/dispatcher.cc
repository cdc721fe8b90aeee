#include "vproc/calls/dispatcher.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {
namespace {

// As on Linux, a process that has ended can be signalled and looked at until it is waited for.
request::Answer answer_for_ended(const request::Any& request, const ProcessRow& row, const UserIds& user,
                                 Sid session) {
  if (std::holds_alternative<request::Inspect>(request)) return {std::nullopt, row};
  const auto* signal = std::get_if<request::Signal>(&request);
  if (signal == nullptr) return {Error::no_such_process};
  if (!may_signal(signal->info, user, session)) return {Error::not_permitted};
  return {};
}

// A dying parent still takes reports, so that a child that dies with it is not counted as an orphan, and is
// their parent for as long as it has their entries: a child that stopped reporting sooner might be taken for
// lost. It may need its call's result to finish. A dying child may still be its group's anchor.
bool concerns_the_dying(const Resident& process, const request::Any& request) {
  if (std::holds_alternative<request::AskParent>(request))
    return !process.state.has_finished() || process.children != nullptr;
  if (std::holds_alternative<request::CallReturns>(request)) return !process.state.has_finished();
  return request::is_from_child(request) || std::holds_alternative<request::Reparent>(request) ||
         std::holds_alternative<request::Inspect>(request);
}

}  // namespace

Dispatcher::Dispatcher(const Roster& roster, const KernelHooks& hooks, const Residents& residents,
                       const ChildTables& child_tables, const Rows& rows, Courier& courier,
                       OrphanedGroups& orphaned_groups, Parents& parents, const Orphans& orphans,
                       Exits& exits, Stops& stops, RowGate& row_gate, Children& children, Groups& groups,
                       Moves& moves, Kills& kills, Calls& calls, JobNotices& job_notices)
    : roster_(roster),
      hooks_(hooks),
      residents_(residents),
      child_tables_(child_tables),
      rows_(rows),
      courier_(courier),
      orphaned_groups_(orphaned_groups),
      parents_(parents),
      orphans_(orphans),
      exits_(exits),
      stops_(stops),
      row_gate_(row_gate),
      children_(children),
      groups_(groups),
      moves_(moves),
      kills_(kills),
      calls_(calls),
      job_notices_(job_notices) {}

void Dispatcher::dispatch(Pid target, const request::Any& request, ReturnAddress back) {
  const auto* signal = std::get_if<request::Signal>(&request);
  PROTOCOL_INVARIANT(signal == nullptr || signal->info.signal == 0 || !target.is_bare(),
                     "a signal has come for whoever has number {}", target.number);
  if (Resident* resident = residents_.find(target)) {
    if (resident->state.has_died() && !concerns_the_dying(*resident, request)) {
      RARE("request for a dying process");
      if (signal != nullptr && signal->info.signal == SIGKILL && resident->takes(signal->info))
        exits_.on_sigkill(*resident);
      courier_.answer(back,
                      answer_for_ended(request, rows_.of(*resident), resident->user_ids(), resident->pv.sid));
    } else {
      serve(*resident, request, back);
    }
    return;
  }
  const auto* entry = child_tables_.find(target);
  // A child that may be alive is told itself, since its group may be orphaned.
  if (const auto* news = std::get_if<request::Reparent>(&request);
      news != nullptr && news->parent.pid == init_pid && (entry == nullptr || entry->child.is_zombie()) &&
      orphans_.is_taken_over(news->sender, target))
    return courier_.answer(back, {});
  if (entry == nullptr || !entry->child.is_zombie()) return courier_.bounce(back, courier_.hint_for(target));
  const Resident& parent = *entry->parent;
  const Child& zombie = entry->child;
  courier_.answer(
      back, answer_for_ended(request, rows_.of(parent, zombie), parent.user_ids_of(zombie), zombie.sid));
}

void Dispatcher::serve(Resident& target, const request::Any& request, ReturnAddress back) {
  const auto answer = [&](const request::Answer& reply) { courier_.answer(back, reply); };
  std::visit(Overloaded{
                 [&](const request::Report& report) { children_.on_report(target, report, back); },
                 [&](const request::Exited& exited) {
                   job_notices_.adopt(target, exited.notices);
                   children_.on_exits(target, exited, back);
                 },
                 [&](const request::Signal& signal) {
                   const auto error = kills_.receive(target, signal);
                   if (error == Error::unavailable) return courier_.bounce(back);
                   if (error || signal.info.signal == 0) return answer({error});
                   const auto finish = [this, pid = target.pv.pid, signal, back] {
                     kills_.answer_once_passed_on(pid, signal, back);
                   };
                   if (!Stops::is_awaited(signal.info.signal) && signal.info.signal != SIGKILL)
                     return finish();
                   stops_.once_changed(target.pv.pid, finish);
                 },
                 [&](const request::Reparent& news) { reparent(target, news, back); },
                 [&](const request::Adopt& orphan) { children_.on_orphan(target, orphan, back); },
                 [&](const request::Entrust& news) {
                   children_.on_deposit(target, news);
                   answer({});
                 },
                 [&](const request::Offer& offer) { children_.on_offer(target, offer, back); },
                 [&](const request::Withdraw& withdrawal) {
                   Children::on_withdrawal(target, withdrawal);
                   answer({});
                 },
                 [&](const request::Collected& news) {
                   target.pv.is_change_collected |= news.changes == target.pv.changes;
                   answer({});
                 },
                 [&](const request::NewSubreaper& news) { add_subreaper(target, news, back); },
                 [&](const request::Move& move) { moves_.begin(target, move, back); },
                 [&](const request::Requeue& requeue) {
                   if (!may_control(requeue.caller, target.job().uid)) return answer({Error::not_permitted});
                   if (hooks_.room == nullptr) return answer({Error::refused});
                   if (requeue.operator_id && requeue.operator_id != target.job().uid)
                     static_cast<Vproc&>(target).add_notice(
                         notice_of_operator(*requeue.operator_id, "requeued frames"));
                   hooks_.room->requeue(target, requeue.order, courier_.answerer(back));
                 },
                 [&](const request::SetGroup& change) { groups_.on_request(target, change, back); },
                 [&](const Bequest& bequest) {
                   inherit(target, bequest);
                   answer({});
                 },
                 [&](const request::Inspect&) { inspect(target, back); },
                 [&](const request::AskParent&) {
                   answer({std::nullopt, target.as_parent()});
                 },
                 [&](const request::CallReturns& returned) {
                   calls_.on_return(target, returned);
                   courier_.answer(back, {}, Urgency::lazy);
                 },
             },
             request);
}

void Dispatcher::inspect(const Resident& target, ReturnAddress back) {
  ProcessRow row = rows_.of(target);
  if (!parents_.is_in_doubt(target.ppid())) return courier_.answer(back, {std::nullopt, row});
  parents_.find_living(Parents::succession_of(target), [this, back, row](Pid parent) mutable {
    row.ppid = parent.number;
    courier_.answer(back, {std::nullopt, row});
  });
}

void Dispatcher::reparent(Resident& child, const request::Reparent& news, ReturnAddress back) {
  const Pid pid = child.pv.pid;
  parents_.learn(child, news.sender, news.parent);
  parents_.once_adopted(pid, [this, pid, back] { confirm_parent(pid, back); });
}

void Dispatcher::confirm_parent(Pid pid, ReturnAddress back) {
  const Resident* child = residents_.find(pid);
  if (child == nullptr) return courier_.answer(back, {});
  const WaitGroup told([this, back] { courier_.answer(back, {}); });
  // Until it has this answer, a parent that has ended would report the child's loss.
  if (child->is_orphan() && !child->state.has_died()) hooks_.await_orphans_known(told.add());
  orphaned_groups_.follow_up(*child, told.add());
  told.close();
}

void Dispatcher::add_subreaper(Resident& descendant, const request::NewSubreaper& news, ReturnAddress back) {
  if (!Parents::has_room_for(descendant, news))
    job_notices_.add_for(descendant, Parents::too_many_subreapers(true));
  const WaitGroup known([this, back] { courier_.answer(back, {}); });
  parents_.add_subreaper(descendant, news, known.add());
  row_gate_.show_again(descendant, known.add());
  known.close();
}

// A move that has already been cleared of ties must start over.
void Dispatcher::inherit(Resident& parent, const Bequest& bequest) {
  if (bequest.machine != roster_.machine()) return;
  if (parent.state.is(Stage::frozen)) moves_.postpone(parent);
  Ties& ties = parent.ensure_extras().ties;
  for (auto [thing, bond] : bequest.things) {
    bond.owner = parent.pv.pid;
    ties.add(thing, bond, parent.memory());
  }
  if (hooks_.ties != nullptr) hooks_.ties->watch();
}

}  // namespace vproc
