#include "vproc/reports/orphans.h"

#include "vproc/process/lost_work.h"

namespace vproc {
namespace {

request::Report exit_of(const Resident& parent, const Child& zombie) {
  request::Report exit{.child = zombie.pid,
                       .pgid = zombie.pgid,
                       .sid = zombie.sid,
                       .status = *zombie.news,
                       .has_execed = zombie.has_execed,
                       .born = zombie.born};
  const auto& usage = parent.children->usage;
  if (const auto used = usage.find(zombie.pid.number); used != usage.end()) exit.usage = used->second;
  if (parent.extras->zombie_users.contains(zombie.pid.number)) exit.user = parent.user_ids_of(zombie);
  return exit;
}

std::array<Pid, 3> ids_of(const Child& child) {
  return {child.pid, leader_of(child.pgid), leader_of(child.sid)};
}

}  // namespace

Orphans::Orphans(const Roster& roster, const KernelHooks& hooks, ChildTables& child_tables,
                 InFlight& in_flight, Courier& courier)
    : roster_(roster), hooks_(hooks), child_tables_(child_tables), in_flight_(in_flight), courier_(courier) {}

void Orphans::orphan_all(Resident& parent, std::function<void()> done) {
  if (!parent.children) return done();
  const Pid pid = parent.pv.pid;
  const bool has_subreapers = parent.has_subreapers();
  if (has_subreapers && parent.has_children()) families_[pid].subreapers = parent.extras->subreapers;
  child_tables_.withdraw(parent);
  for (const auto& entry : parent.children->entries()) {
    if (entry.child.has_deposits) {
      for (const Pid keeper : parent.extras->passed_over)
        courier_.send(keeper, request::Withdraw{entry.child.pid}, [](const request::Answer&, NodeId) {});
    }
    if (!entry.child.is_zombie()) {
      parent.pv.left_orphans = true;
      families_[pid].is_loss_final = is_loss_final(parent);
      tell(pid, entry, parent.pv.job);
    } else if (has_subreapers) {
      const InFlight::Token token = in_flight_.begin_exit(entry.child, parent.pv.job);
      hand_over(pid, {exit_of(parent, entry.child)}, 0, [this, entry, token] {
        child_tables_.release(entry, false);
        in_flight_.end(token);
      });
    } else {
      child_tables_.release(entry, true);
    }
  }
  parent.children.reset();
  const auto family = families_.find(pid);
  if (family == families_.end()) return done();
  family->second.done = std::move(done);
}

// Below a subreaper our claim stays until the child is accounted for, so that none adopts its deposit
// meanwhile.
void Orphans::tell(Pid parent, const ChildTable::Entry& entry, JobId job) {
  const Child& child = entry.child;
  families_[parent].unsettled[child.pid] = {Step::telling};
  std::function<void()> accounted_for = [] {};
  if (families_.at(parent).subreapers.empty()) {
    child_tables_.release(entry, false);
  } else {
    child_tables_.hold_deposit(ids_of(child));  // It may have been lost before it made one.
    accounted_for = [this, entry, token = in_flight_.begin_adoption(job)] {
      child_tables_.release(entry, false);
      child_tables_.release_deposit(ids_of(entry.child));
      in_flight_.end(token);
    };
  }
  const auto told = [=, this](const request::Answer& answer, NodeId) {
    if (answer.error && is_at(parent, child.pid, Step::telling) && !is_taken_over(parent, child.pid)) {
      on_not_found(parent, child, job, accounted_for);
    } else {
      accounted_for();
    }
    settle(parent, child.pid, Step::telling);
  };
  families_.at(parent).unsettled.at(child.pid).errand =
      courier_.send(child.pid, request::Reparent{parent}, told, child.where.likeliest(), Bearing::of(job));
}

void Orphans::on_exit(Pid parent, const request::Report& exit, std::function<void()> passed_on) {
  if (is_at(parent, exit.child, Step::telling)) {
    const Family& family = families_.at(parent);
    if (!family.subreapers.empty()) return hand_over(parent, {exit}, 0, std::move(passed_on));
    courier_.give_up(family.unsettled.at(exit.child).errand);
  }
  passed_on();
  settle(parent, exit.child, Step::telling);
}

// Offers the child to the subreapers from that one on.
void Orphans::hand_over(Pid parent, request::Adopt adoption, std::size_t subreaper,
                        std::function<void()> passed_on) {
  request::Report& exit = adoption.report;
  Family& family = families_.at(parent);
  family.unsettled[exit.child] = {Step::handing_over};
  const auto finish = [this, parent, child = exit.child, passed_on] {
    passed_on();
    settle(parent, child, Step::handing_over);
  };
  if (subreaper == family.subreapers.size()) return finish();
  const Pid heir = family.subreapers[subreaper];
  exit.regrouped_by = 0;  // Each parent numbers its own calls.
  exit.where = {roster_.self()};
  exit.version = 1;
  const auto adopted = [=, this](const request::Answer& answer, NodeId node) {
    if (answer.error) return hand_over(parent, adoption, subreaper + 1, passed_on);
    courier_.send(
        heir, request::Exited{{adoption.report}}, [finish](const request::Answer&, NodeId) { finish(); },
        node);
  };
  courier_.send(heir, adoption, adopted);
}

bool Orphans::is_taken_over(Pid former, Pid child) const {
  if (child_tables_.find(child) != nullptr) return true;
  return std::ranges::any_of(families_, [&](const auto& entry) {
    const auto& [parent, family] = entry;
    if (parent == former || !family.unsettled.contains(child)) return false;
    // Of two that are both looking for it, the subreaper has had it last.
    return is_handing_over(parent, child) || std::ranges::count(family.subreapers, former) == 0;
  });
}

bool Orphans::is_at(Pid parent, Pid child, Step step) const {
  const auto family = families_.find(parent);
  if (family == families_.end()) return false;
  const auto found = family->second.unsettled.find(child);
  return found != family->second.unsettled.end() && found->second.step == step;
}

void Orphans::settle(Pid parent, Pid child, Step step) {
  if (!is_at(parent, child, step)) return;
  families_.at(parent).unsettled.erase(child);
  if (!families_.at(parent).unsettled.empty()) return;
  families_.extract(parent).mapped().done();
}

// The child was not found, and has sent no report. Its parent ended before the verdict that would have said
// why.
void Orphans::on_not_found(Pid parent, const Child& child, JobId job, std::function<void()> done) {
  for (const Incarnation end : {child.where.moving_to, child.where.at}) {
    if (end.node == no_node || roster_.is_alive(end)) continue;
    hooks_.perhaps_lost(job, end.node);
    if (const Family& family = families_.at(parent); family.subreapers.empty()) {
      if (family.is_loss_final) hooks_.work_lost(job);
      break;
    }
    const request::Report loss{.child = child.pid,
                               .pgid = child.pgid,
                               .sid = child.sid,
                               .status = Status::node_failure(),
                               .born = child.born};
    return hand_over(parent, {loss, true}, 0, std::move(done));
  }
  done();
}

}  // namespace vproc
