#include "sim/model/orphanings.h"

#include <algorithm>

namespace vproc::sim {
namespace {

Scope group_of(const Process& process) { return {Scope::Kind::group, process.group.latest()}; }

bool is_regrouping(const Process* process) { return process->group.is_changing(); }

}  // namespace

// A member anchors its group if its parent is in another group of the same session.
bool Orphanings::surely_anchored(const Scope& group, Stamp since) const {
  return std::ranges::any_of(world_.candidates(group), [&](const Process* member) {
    const Process* parent = member->parent;
    const Pid session = member->session.latest();
    return parent != nullptr && member->born < since && world_.surely_lives(*member) &&
           world_.surely_lives(*parent) && world_.member_since(*member, group) < since &&
           parent->group.last_answer() < since && !world_.maybe_member(*parent, group, since) &&
           member->session.sure_since(session) < since && parent->session.sure_since(session) < since;
  });
}

bool Orphanings::maybe_anchored(const Scope& group, Stamp from, Late late) const {
  const auto may_be_lost = [&](const Process& process) {
    return process.reported ? process.reported == Status::node_failure() : world_.is_at_risk(process);
  };
  const auto has_ended = [&](const Process& process, bool until_seen) {
    if (until_seen)
      return process.parent != nullptr && process.reported_at < from;  // By a parent, not the ledger.
    return std::min(process.finished, process.reported_at) < from;
  };
  return std::ranges::any_of(world_.candidates(group), [&](const Process* member) {
    const Process* parent = member->parent;
    if (parent == nullptr) return false;
    if (late == Late::everybody && (may_be_lost(*member) || may_be_lost(*parent))) return true;
    const bool until_seen = late == Late::everybody || (late == Late::forked_in && member->forked_into_group);
    if (until_seen && (is_regrouping(member) || is_regrouping(parent))) return true;
    if (has_ended(*member, until_seen) || has_ended(*parent, until_seen)) return false;
    const Stamp first = std::max(from, member->born);
    return member->group.maybe_in(group.id, from) && parent->group.sure_since(group.id) > first &&
           member->session.maybe_shared(parent->session, first);
  });
}

void Orphanings::end_ask(const Process& caller, Stamp call, const Vproc::CallResult& answer) {
  PROMISE(world_, !answer.error, "the question whether a group is orphaned failed: {}",
          describe(*answer.error));
  // This checker does not follow an anchor from one parent to the next.
  if (std::ranges::any_of(world_.candidates(Scope::of(caller.job)), &Process::has_been_subreaper)) return;
  const auto fits = [&](Pid leader) {
    const Scope group{Scope::Kind::group, leader};
    return answer.orphaned ? !surely_anchored(group, call) : maybe_anchored(group, call);
  };
  PROMISE(world_, std::ranges::any_of(caller.group.possible_since(call), fits),
          "{} was wrongly said {}to be orphaned", name_of(group_of(caller)), answer.orphaned ? "" : "not ");
}

void Orphanings::arrive(const Process& process, const SignalInfo& info, const KillCall* call) {
  const bool from_core = !info.value && info.signal != SIGCHLD;
  const Process* hung_up = std::exchange(awaiting_continue_, nullptr);
  if (hung_up != nullptr) {
    PROMISE(world_, hung_up == &process && from_core && info.signal == SIGCONT,
            "Signals: {} was hung up, but not continued", name_of(hung_up->pid));
  } else if (from_core && info.signal == parent_death_signal) {
    world_.expect_dead(*process.parent, "Signals: its child had its parent-death signal");
  } else if (from_core) {
    PROMISE(world_, info.signal == SIGHUP, "Signals: nobody sent {} to {}", signal_name(info.signal),
            name_of(process.pid));
    check_hang_up(process);
    awaiting_continue_ = &process;
  }
  if (process.finished != never) return;

  if (default_action(info.signal) == DefaultAction::stop) {
    const Stamp now = world_.tick();
    Stop& stop = stops_[process.job].try_emplace(process.pid, Stop{&process, now}).first->second;
    stop.last_signal = now;
    // If the sender dies meanwhile, it sent the signal while it lived.
    if (call != nullptr && info.anchor == process.pid) stop.began = std::min(stop.began, call->start);

  } else if ((info.signal == SIGCONT || (call != nullptr && call->request.interrupt)) &&
             stops_.contains(process.job)) {
    const auto stop = stops_.at(process.job).extract(process.pid);
    if (!stop) return;
    const Stamp began = stop.mapped().began;
    if (process.group.sure_since(process.group.latest()) > began ||
        !surely_anchored(group_of(process), began))
      causes_[process.job].push_back({&process, began, world_.tick()});
  }
}

// Some member may have been stopped while the group still had an anchor, and the group has had one since this
// process was last hung up.
void Orphanings::check_hang_up(const Process& process) {
  std::vector<Cause> causes = causes_[process.job];
  for (const auto& [pid, stop] : stops_[process.job]) causes.push_back({stop.process, stop.began, never});
  const auto has_cause = [&](Pid leader) {
    const Scope group{Scope::Kind::group, leader};
    const auto last = hung_up_.find({process.pid, leader});
    // The exit of an anchor that was forked in may be ordered as late as its report, which waits for its
    // fork's news.
    if (last != hung_up_.end() && !maybe_anchored(group, last->second, Late::forked_in)) return false;
    return std::ranges::any_of(causes, [&](const Cause& cause) {
      return cause.process->group.maybe_in(leader, cause.began, cause.ended) &&
             maybe_anchored(group, cause.began, Late::forked_in) && !surely_anchored(group, cause.began);
    });
  };
  const Stamp now = world_.tick();
  const std::vector<Pid> groups = process.group.possible_since(now);
  PROMISE(world_, std::ranges::any_of(groups, has_cause), "Signals: {} was hung up without cause",
          name_of(process.pid));
  if (groups.size() == 1) hung_up_[{process.pid, groups.front()}] = now;
}

void Orphanings::note_debts(JobId job) {
  for (auto& [pid, stop] : stops_[job]) note_debt(stop);
}

// A change of group that has not returned may yet be ordered after an exit.
void Orphanings::note_debt(Stop& stop) {
  const Scope group = group_of(*stop.process);
  const bool is_sure = stop.seen_at_rest || stop.process->stopped_since != never;
  if (!is_sure || is_owed(stop) || std::ranges::any_of(world_.candidates(group), is_regrouping)) return;
  const Stamp now = world_.tick();
  if (!surely_anchored(group, now)) return;
  stop.owed_since = now;
  stop.forked_on.clear();
  if (surely_anchored(group, stop.began)) return;
  for (const Process* member : world_.candidates(group)) {
    if (member->forked_into_group && member->born > stop.began) stop.forked_on.push_back(member->birthplace);
  }
}

bool Orphanings::is_owed(const Stop& stop) const {
  const Process& process = *stop.process;
  if (std::ranges::any_of(stop.forked_on, [&](Incarnation at) { return world_.cluster().is_dead(at); }))
    return false;
  return stop.owed_since != never && !process.inbox.is_killed() && process.finished == never &&
         !world_.is_at_risk(process) && world_.member_since(process, group_of(process)) < stop.owed_since;
}

// On one machine the hang-up is part of the exit. After a node failure it waits for the cluster to recover.
void Orphanings::check_hung_up(JobId job) {
  const auto stops = stops_.find(job);
  if (stops == stops_.end()) return;
  for (const auto& [pid, stop] : stops->second) {
    PROMISE(world_, !is_owed(stop) || maybe_anchored(group_of(*stop.process), world_.tick(), Late::everybody),
            "Signals: the exit that orphaned {} was reported before its hang-up", name_of(pid));
  }
}

void Orphanings::check_at_rest() {
  const Stamp now = world_.tick();
  for (auto& [job, stops] : stops_) {
    for (auto& [pid, stop] : stops) {
      const Process& process = *stop.process;
      if (process.finished != never) continue;
      const Scope group = group_of(process);
      const Stamp member_since = world_.member_since(process, group);
      if (!process.is_stopped()) {
        PROMISE(world_, member_since > stop.last_signal || !surely_anchored(group, stop.last_signal),
                "Signals: {} ignored a terminal stop, though its group is not orphaned", name_of(pid));
        continue;
      }
      const bool by_terminal = process.inbox.stopped() == Inbox::Stopped::maybe && member_since < stop.began;
      PROMISE(world_, maybe_anchored(group, now) || !(by_terminal || is_owed(stop)),
              "Signals: {} was left stopped in an orphaned group", name_of(pid));
      stop.seen_at_rest = true;
      stop.forked_on.clear();
      note_debt(stop);
    }
  }
}

}  // namespace vproc::sim
