#include "vproc/routing/dispatch.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/waves/rows.h"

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
// still their parent until it has finished, for which it may need its call's result. A dying child may still
// be its group's anchor.
bool concerns_the_dying(const Resident& process, const request::Any& request) {
  if (std::holds_alternative<request::AskKin>(request) ||
      std::holds_alternative<request::CallReturns>(request))
    return !process.finished;
  return request::is_from_child(request) || std::holds_alternative<request::Reparent>(request) ||
         std::holds_alternative<request::Inspect>(request);
}

void inspect(Core& core, const Resident& target, ReturnAddress back) {
  ProcessRow row = row_of(core, target);
  if (target.is_sure_of_ppid()) return core.courier.answer(back, {std::nullopt, row});
  core.parents.check_alive(target.ppid(), [&core, back, row](bool alive) mutable {
    if (!alive) row.ppid = init_pid.number;
    core.courier.answer(back, {std::nullopt, row});
  });
}

// A move that has already been cleared of ties must start over.
void inherit(Core& core, Resident& parent, const Bequest& bequest) {
  if (parent.residency == Residency::frozen) core.moves.postpone(parent);
  Ties& ties = parent.extras().ties;
  std::erase(ties.awaited, bequest.child);
  if (bequest.machine == core.roster.machine()) {
    for (const auto& [thing, bond] : bequest.things)
      ties.add(thing, {bond.use, bond.whole, parent.pv.pid}, parent.memory());
    if (core.hooks.ties != nullptr) core.hooks.ties->watch();
    return;
  }
  const auto* entry = core.children.find(bequest.child);
  if (bequest.asks_to_stay && entry != nullptr && !entry->child.is_zombie())
    ties.awaited.push_back(bequest.child);
}

void serve(Core& core, Resident& target, const request::Any& request, ReturnAddress back) {
  const auto answer = [&](const request::Answer& reply) { core.courier.answer(back, reply); };
  std::visit(Overloaded{
                 [&](const request::Report& report) { core.children.on_report(target, report, back); },
                 [&](const request::Exited& exited) { core.children.on_exits(target, exited, back); },
                 [&](const request::Signal& signal) {
                   const auto error = core.signals.receive(target, signal);
                   if (error || !Stops::is_awaited(signal.info.signal)) return answer({error});
                   core.stops.once_changed(target.pv.pid, [&core, back] { core.courier.answer(back, {}); });
                 },
                 [&](const request::Reparent& news) {
                   core.parents.learn(target, news.parent);
                   // Until it has this answer, a parent that has ended would report the child's loss.
                   const bool needs_watching = target.is_orphan() && !target.dying;
                   const auto done =
                       after_all(needs_watching ? 2 : 1, [&core, back] { core.courier.answer(back, {}); });
                   if (needs_watching) core.hooks.await_orphans_known(done);
                   core.orphaned_groups.follow_up(target, done);
                 },
                 [&](const request::Move& move) { core.moves.begin(target, move, back); },
                 [&](const request::SetGroup& change) { core.groups.on_request(target, change, back); },
                 [&](const Bequest& bequest) {
                   inherit(core, target, bequest);
                   answer({});
                 },
                 [&](const request::Inspect&) { inspect(core, target, back); },
                 [&](const request::AskKin&) {
                   answer({std::nullopt, target.as_parent()});
                 },
                 [&](const request::CallReturns& returned) {
                   core.calls.on_return(target, returned);
                   core.courier.answer(back, {}, Urgency::lazy);
                 },
             },
             request);
}

}  // namespace

bool dispatch_request(Core& core, Pid target, const request::Any& request, ReturnAddress back) {
  if (Resident* resident = core.residents.find(target)) {
    if (resident->dying && !concerns_the_dying(*resident, request)) {
      RARE("request for a dying process");
      const auto* signal = std::get_if<request::Signal>(&request);
      if (signal != nullptr && signal->info.signal == SIGKILL && resident->takes(signal->info))
        core.exits.hurry(*resident);
      core.courier.answer(
          back, answer_for_ended(request, row_of(core, *resident), resident->user_ids(), resident->pv.sid));
    } else {
      serve(core, *resident, request, back);
    }
    return true;
  }
  const auto* entry = core.children.find(target);
  if (entry == nullptr || !entry->child.is_zombie()) return false;
  const Resident& parent = *entry->parent;
  const Child& zombie = entry->child;
  core.courier.answer(
      back, answer_for_ended(request, row_of(core, parent, zombie), parent.user_ids_of(zombie), zombie.sid));
  return true;
}

}  // namespace vproc
