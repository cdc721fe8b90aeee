#include "vproc/relatives/children.h"

#include "base/invariant.h"
#include "base/wait_group.h"
#include "vproc/process/lost_work.h"
#include "vproc/requeued.h"

namespace vproc {
namespace {

constexpr std::size_t most_withheld =
    64;  // Only a real program's SIGCHLDs are withheld, and those may merge.
constexpr std::size_t most_ended_children = 4096;

bool has_had(const Resident& subreaper, Pid child) {
  return subreaper.extras && std::ranges::count(subreaper.extras->ended_children, child) != 0;
}

void note_ended(std::vector<Pid>& ended, Pid child) {
  if (ended.size() >= most_ended_children)
    ended.erase(ended.begin(), ended.begin() + most_ended_children / 2);
  ended.push_back(child);
}

// Node failure kills a child through either end of its move, or through another part of its attempt.
NodeId node_of_news(const Child& child, const Roster& roster) {
  if (child.news != Status::node_failure() || !roster.is_alive(child.where.at)) return child.where.at.node;
  return roster.is_alive(child.where.moving_to) ? no_node : child.where.moving_to.node;
}

}  // namespace

// A child was moving between the receiver and a node that is now dead. The receiver has seen the verdict by
// the time it reads this, so its answer is final: no image can come from the dead node any more.
struct Children::AskFate {
  static constexpr std::string_view name = "AskFate";
  Pid child;
  std::uint32_t version;
  std::uint64_t token;
};
struct Children::Fate {
  static constexpr std::string_view name = "Fate";
  AskFate question;
  bool here;
};

Children::Children(const Roster& roster, Post& post, const KernelHooks& hooks, Claims& claims,
                   Presences& presences, Scheduler& scheduler, const Residents& residents,
                   ChildTables& child_tables, InFlight& in_flight, const Debts& debts, KeptJobs& kept_jobs,
                   Courier& courier, Orphans& orphans, const Exits& exits, Signals& signals,
                   ActiveWaves& active_waves, FamilyLinks& family_links)
    : roster_(roster),
      post_(post),
      hooks_(hooks),
      claims_(claims),
      presences_(presences),
      scheduler_(scheduler),
      residents_(residents),
      child_tables_(child_tables),
      in_flight_(in_flight),
      debts_(debts),
      kept_jobs_(kept_jobs),
      courier_(courier),
      orphans_(orphans),
      exits_(exits),
      signals_(signals),
      active_waves_(active_waves),
      family_links_(family_links) {
  post.on<AskFate>([this](Incarnation from, const AskFate& question) {
    const bool here = residents_.find(question.child) != nullptr || exits_.is_reporting(question.child);
    post_.send(from, Fate{question, here});
  });
  post.on<Fate>([this](Incarnation from, const Fate& fate) { on(from, fate); });
}

void Children::on_report(Resident& parent, const request::Report& report, ReturnAddress back) {
  NodeSet unconfirmed;
  take(parent, report, unconfirmed);
  answer(back, {std::nullopt, parent.as_parent()}, Urgency::prompt, unconfirmed);
}

// The orphan's node may let go of its IDs once it has the answer.
void Children::on_orphan(Resident& subreaper, const request::Adopt& request, ReturnAddress back) {
  const request::Report& report = request.report;
  if (request.is_presumed_lost && subreaper.extras &&
      std::ranges::count(subreaper.extras->collected_below, report.child) != 0)
    return courier_.answer(back, {});
  NodeSet origins;
  for (const NodeId origin : {report.child.origin(), report.pgid.origin(), report.sid.origin()})
    origins.set(number_of(origin));
  if (origins.test(number_of(no_node))) return courier_.answer(back, {Error::invalid});
  const Entry* known = child_tables_.find(Pid{report.child.number});
  if (known != nullptr && known->parent != &subreaper)
    return courier_.bounce(back);  // Its last parent is still here.
  if (known == nullptr && subreaper.extras) {
    const auto kept = subreaper.extras->deposits.extract(report.child);
    if (kept && kept.mapped().status.is_final()) {
      kept.mapped().pgid = report.pgid;  // A parent can change its zombie's group.
      adopt_deposit(subreaper, report.child, kept.mapped());
    } else if (report.status.is_final() && subreaper.extras->is_subreaper) {
      adopt_deposit(subreaper, report.child,
                    {report.pgid, report.sid, report.status, report.usage.or_blank(), report.user,
                     report.born, report.has_execed});
    }
    subreaper.pv.left_orphans |= report.left_orphans;
  }
  if (known == nullptr && !has_had(subreaper, report.child)) {
    if (!subreaper.extras || !subreaper.extras->is_subreaper) return courier_.answer(back, {Error::refused});
    const Child orphan{.pid = report.child,
                       .pgid = report.pgid,
                       .sid = report.sid,
                       .where = report.where,
                       .version = report.version,
                       .changes = report.changes,
                       .born = report.born};
    Entry& entry = enter_adopted(subreaper, orphan);
    if (report.status.kind == Status::Kind::stopped && !report.is_collected)
      subreaper.children->set_news(entry, report.status);
    scheduler_.wake(subreaper);
    check_alive(subreaper, entry);
  }
  answer(back, {std::nullopt, subreaper.as_parent()}, Urgency::prompt, origins);
}

Children::Entry& Children::enter_adopted(Resident& subreaper, const Child& orphan) {
  Entry& entry = child_tables_.enter(subreaper, orphan);
  entry.regrouped = true;
  if (hooks_.adopted) hooks_.adopted(orphan.pid, subreaper.pv.pid);
  ++subreaper.unconfirmed_arrivals;
  claims_.confirm(orphan.pid.origin(), [this, pid = subreaper.pv.pid] {
    if (Resident* same = residents_.find(pid)) --same->unconfirmed_arrivals;
  });
  return entry;
}

void Children::on_deposit(Resident& subreaper, const request::Entrust& news) {
  const Entry* known = child_tables_.find(news.child);
  if (!subreaper.extras || !subreaper.extras->is_subreaper || has_had(subreaper, news.child) ||
      (known != nullptr && known->parent == &subreaper))
    return;
  if (news.only_regroups) {
    const auto kept = subreaper.extras->deposits.find(news.child);
    if (kept != subreaper.extras->deposits.end()) kept->second.pgid = news.deposit.pgid;
    return;
  }
  subreaper.extras->deposits[news.child] = news.deposit;
  check_deposit(subreaper, news.child);
}

// A parent that lives has the status or has had it, and sees to the deposits itself.
void Children::on_offer(Resident& heir, const request::Offer& offer, ReturnAddress back) {
  const std::vector<Pid>& nearer = offer.deposit.nearer;
  if (has_had(heir, offer.child) || (!nearer.empty() && nearer.front() == heir.pv.pid))
    return courier_.answer(back, {});
  if (!heir.extras || !heir.extras->deposits.contains(offer.child))
    return courier_.answer(back, {Error::refused});
  if (Deposit& kept = heir.extras->deposits.at(offer.child); offer.deposit.status.is_final()) {
    std::vector<Pid> before_heir = std::move(kept.nearer);
    kept = offer.deposit;
    kept.nearer = std::move(before_heir);
  }
  // The farther subreaper lets go of these IDs when it has the answer.
  NodeSet origins;
  for (const Pid id : offer.deposit.ids_with(offer.child)) origins.set(number_of(id.origin()));
  const auto done = [=, this, pid = heir.pv.pid, child = offer.child,
                     end = begin_inquiry(heir, offer.child)] {
    const Resident* same = residents_.find(pid);
    if (same != nullptr && (has_had(*same, child) || wake_keeper(pid, child) != nullptr)) {
      answer(back, {}, Urgency::prompt, origins);
    } else {
      courier_.bounce(back);
    }
    end();
  };
  offer_deposit(heir.pv.pid, offer.child, 0, roster_.view().number, done);
}

void Children::on_withdrawal(Resident& keeper, const request::Withdraw& withdrawal) {
  if (!keeper.extras) return;
  keeper.extras->deposits.erase(withdrawal.child);
  if (withdrawal.may_be_adopted) note_ended(keeper.extras->collected_below, withdrawal.child);
}

// The parent is woken when that is done. One that wants no zombies has dropped its own claim by then.
void Children::withdraw_deposits(const Resident& parent, Pid child) {
  if (!withdrawing_.insert(child).second) return;
  claims_.hold({child, Role::parent});
  const WaitGroup withdrawn([this, pid = parent.pv.pid, child] {
    claims_.release({child, Role::parent});
    withdrawing_.erase(child);
    Entry* entry = child_tables_.find(child);
    if (entry == nullptr) return;
    if (entry->parent->pv.pid == pid) entry->child.has_deposits = false;
    scheduler_.wake(*entry->parent);
  });
  const request::Withdraw withdrawal{child, parent.extras->has_been_subreaper};
  for (const auto* keepers : {&parent.extras->subreapers, &parent.extras->passed_over}) {
    for (const Pid keeper : *keepers) courier_.send(keeper, withdrawal, withdrawn.add());
  }
  withdrawn.close();
}

// The result ends it.
std::function<void()> Children::begin_inquiry(const Resident& subreaper, Pid child) {
  const std::array<Pid, 3> ids = subreaper.extras->deposits.at(child).ids_with(child);
  child_tables_.hold_deposit(ids);
  return [this, ids, token = in_flight_.begin_adoption(subreaper.pv.job)] {
    child_tables_.release_deposit(ids);
    in_flight_.end(token);
  };
}

// The question is not answered while the status is on its way to a parent.
void Children::check_deposit(const Resident& subreaper, Pid child) {
  const Deposit& deposit = subreaper.extras->deposits.at(child);
  if (deposit.seen_in >= roster_.last_loss()) return;
  const std::function<void()> done = begin_inquiry(subreaper, child);
  const auto heard = [this, pid = subreaper.pv.pid, child, status = deposit.status,
                      view = roster_.view().number, done](const request::Answer& answer, NodeId) {
    if (answer.error) return offer_deposit(pid, child, 0, view, done);
    if (Resident* keeper = wake_keeper(pid, child)) {
      // One that has exited since may have found no parent.
      Deposit& kept = keeper->extras->deposits.at(child);
      if (kept.status == status) kept.seen_in = std::max(kept.seen_in, view);
    }
    done();
  };
  courier_.send(child, request::Inspect{.is_for_deposit = true}, heard);
}

// Nobody has the child. It is offered to those with a better right, from that one on.
void Children::offer_deposit(Pid subreaper, Pid child, std::size_t heir, ViewNumber view,
                             const std::function<void()>& done) {
  Resident* keeper = wake_keeper(subreaper, child);
  if (keeper == nullptr) return done();
  const Deposit& deposit = keeper->extras->deposits.at(child);
  if (heir >= deposit.nearer.size()) return adopt_if_still_lost(subreaper, child, view, done);
  const auto answered = [=, this](const request::Answer& answer, NodeId) {
    if (answer.error) return offer_deposit(subreaper, child, heir + 1, view, done);
    note_seen(subreaper, child, view);
    done();
  };
  courier_.send(deposit.nearer[heir], request::Offer{child, deposit}, answered);
}

// One of those may have handed it, as it ended, to a subreaper that is too new to be named in the deposit.
void Children::adopt_if_still_lost(Pid subreaper, Pid child, ViewNumber view,
                                   const std::function<void()>& done) {
  const auto heard = [=, this](const request::Answer& answer, NodeId) {
    if (!answer.error) {
      RARE("a lost process has gone to a subreaper that its deposit does not name");
      note_seen(subreaper, child, view);
    } else if (Resident* keeper = wake_keeper(subreaper, child)) {
      adopt_deposit(*keeper, child, keeper->extras->deposits.extract(child).mapped());
    }
    done();
  };
  courier_.send(child, request::Inspect{.is_for_deposit = true}, heard);
}

void Children::note_seen(Pid subreaper, Pid child, ViewNumber view) {
  Resident* keeper = wake_keeper(subreaper, child);
  if (keeper == nullptr) return;
  ViewNumber& seen_in = keeper->extras->deposits.at(child).seen_in;
  seen_in = std::max(seen_in, view);
}

// Null if it has left, or no longer has that deposit. Its wait may have been held up by the doubt.
Resident* Children::wake_keeper(Pid subreaper, Pid child) {
  Resident* keeper = residents_.find(subreaper);
  if (keeper == nullptr || keeper->state.has_died()) return nullptr;
  scheduler_.wake(*keeper);
  return keeper->extras->deposits.contains(child) ? keeper : nullptr;
}

void Children::adopt_deposit(Resident& subreaper, Pid child, Deposit deposit) {
  // Its number was free while nobody had it.
  if (has_had(subreaper, child) || child_tables_.find(Pid{child.number}) != nullptr) return;
  if (!deposit.status.is_final()) {
    RARE("subreaper adopts a process that was lost with its parent");
    deposit.status = Status::node_failure();
    subreaper.pv.left_orphans = true;
  }
  Entry& entry = enter_adopted(subreaper, {.pid = child,
                                           .pgid = deposit.pgid,
                                           .sid = deposit.sid,
                                           .where = {roster_.self()},
                                           .has_execed = deposit.has_execed,
                                           .born = deposit.born});
  if (deposit.usage != Usage{}) subreaper.children->usage[child.number] = deposit.usage;
  if (deposit.user) subreaper.extras->zombie_users[child.number] = *deposit.user;
  record(subreaper, entry, deposit.status);
}

void Children::on_exits(Resident& parent, const request::Exited& exited, ReturnAddress back) {
  // A parent that is frozen for a move must be free of debt, and one that has finished can wait for none.
  if (!exited.output.empty() && parent.state.is_leaving()) return courier_.bounce(back);
  const Pid pid = parent.pv.pid;
  const auto is_passing_on = [&](const request::Report& report) {
    return orphans_.is_handing_over(pid, report.child);
  };
  if (parent.state.has_finished() && std::ranges::any_of(exited.reports, is_passing_on))
    return courier_.bounce(back);
  debts_.adopt(parent, exited.output);
  if (parent.state.has_finished()) kept_jobs_.keep_until_safe(parent);
  NodeSet unconfirmed;
  for (const request::Report& report : exited.reports) take(parent, report, unconfirmed);
  // An orphan's last parent may be waiting for a subreaper's answer.
  const bool is_awaited =
      parent.presence[Resident::in_job]->closing || (parent.extras && parent.extras->is_subreaper);
  const Urgency urgency = is_awaited ? Urgency::prompt : Urgency::lazy;
  if (!parent.state.has_finished()) return answer(back, {}, urgency, unconfirmed);
  // A child that has ended need not be found and told. Its node keeps its IDs until a subreaper has them.
  const WaitGroup passed_on([=, this] { answer(back, {}, urgency, unconfirmed); });
  for (const request::Report& report : exited.reports) orphans_.on_exit(pid, report, passed_on.add());
  passed_on.close();
}

void Children::take(Resident& parent, const request::Report& report, NodeSet& unconfirmed) {
  Entry* entry = child_tables_.entry_of(parent, report.child.number);
  if (entry == nullptr || entry->child.pid != report.child) return;
  Child& child = entry->child;
  const bool fresh = !child.is_zombie() && report.version > child.version;
  if (fresh && (child.pgid != report.pgid || child.sid != report.sid)) regroup(parent, *entry, report);
  presences_.add_unconfirmed_origins(std::array{entry->group, entry->session}, unconfirmed);
  if (!fresh) {
    RARE("stale report is dropped");
    return;
  }
  child.version = report.version;
  if (child.where.is_moving() && !report.status.is_final()) family_links_.on_moved(parent.pv.pid);
  child.where = report.where;
  child.has_execed = report.has_execed;
  child.may_have_changed_room |= report.leaves_its_room;
  child.is_need |= report.is_need;
  if (report.is_need && report.status.is_final() && hooks_.need_ended)
    hooks_.need_ended(parent.job(), child.pid, report.where.at, report.status, report.usage.or_blank());
  child.regrouped_by = report.regrouped_by;
  parent.pv.left_orphans |= report.left_orphans;
  if (Box<Undertaking> left = report.undertaking; left && parent.undertaking() != nullptr)
    parent.undertaking()->inherit(*left);
  if (report.usage.or_blank() != Usage{}) parent.children->usage[child.pid.number] = *report.usage;
  if (report.user) parent.ensure_extras().zombie_users[child.pid.number] = *report.user;

  const bool changed = std::exchange(child.changes, report.changes) != report.changes;
  if (changed) child.shares_stop = report.shares_stop;
  if (changed || report.status.is_final()) record(parent, *entry, report.status);
  if (report.status.is_final()) return;
  if (report.has_had_sigkill) parent.children->set_news(*entry, std::nullopt);
  // A report that was sent before a verdict may name the dead node.
  check_alive(parent, *entry);
}

// The child's node lets go of its group and session when it has this answer, so we must have them first.
void Children::answer(ReturnAddress back, const request::Answer& answer, Urgency urgency,
                      const NodeSet& unconfirmed) {
  if (unconfirmed.none()) return courier_.answer(back, answer, urgency);
  claims_.confirm(unconfirmed, [this, back, answer] { courier_.answer(back, answer); });
}

void Children::regroup(Resident& parent, Entry& entry, const request::Report& report) {
  Presence& group = presences_.acquire(Scope::of(report.pgid), parent.shared_job, report.sid);
  Presence& session = presences_.acquire(Scope::of(report.sid), parent.shared_job);
  presences_.release(*std::exchange(entry.group, &group));
  presences_.release(*std::exchange(entry.session, &session));
  group.marks.merge(report.group_marks);
  active_waves_.age_marks_later();
  entry.regrouped = true;
  entry.child.pgid = report.pgid;
  entry.child.sid = report.sid;
  // The parent may be waiting for the group that the child has left.
  scheduler_.wake(parent);
}

void Children::record(Resident& parent, Entry& entry, Status news) {
  INVARIANT(!entry.child.is_zombie(), "child {} has news after its end", entry.child.pid.number);
  PROTOCOL_INVARIANT(!news.is_final() || residents_.find(entry.child.pid) == nullptr,
                     "child {} is said to have ended ({}), but is here", entry.child.pid.number,
                     news.reason());
  const bool is_clones_end = news.is_final() && entry.child.is_clone();
  const std::uint8_t number = is_clones_end ? entry.child.exit_signal : SIGCHLD;
  SignalInfo signal{number, entry.child.pid.number, parent.user_ids_of(entry.child).real, news};
  if (const auto used = parent.children->usage.find(signal.sender); used != parent.children->usage.end()) {
    constexpr std::uint64_t us_per_tick = 10'000;
    const Usage& all = used->second;
    signal.user_ticks = static_cast<std::uint32_t>((all.user_us - all.childrens_user_us) / us_per_tick);
    signal.system_ticks = static_cast<std::uint32_t>((all.system_us - all.childrens_system_us) / us_per_tick);
  }
  const bool ignores = is_clones_end ? !is_signal(number) : (parent.pv.ignored & bit_of(SIGCHLD)) != 0;
  parent.children->set_news(entry, news);
  if (news.is_final()) {
    child_tables_.count_zombie(parent, entry, +1);
    active_waves_.on_zombie(parent, entry.child);
    const Pid child = entry.child.pid;
    if (news.is_loss() && news != status_of_requeued()) note_loss(parent, entry.child);
    if (parent.extras && parent.extras->has_been_subreaper) note_ended(parent.extras->ended_children, child);
    entry.child.has_deposits =
        parent.has_subreapers() || (parent.extras && !parent.extras->passed_over.empty());
    if (!is_clones_end && (ignores || parent.pv.no_zombies)) {
      if (entry.child.has_deposits) withdraw_deposits(parent, child);
      child_tables_.reap(parent, entry);
    }
    child_ended(parent, child);
  }
  if (!ignores && (news.is_final() || !parent.pv.no_stop_signals)) tell_of_child(parent, signal);
  scheduler_.wake(parent);
}

// It makes no difference whether the parent ever collects the child. A `need` that gives up after a lost
// attempt ends with that status in its turn.
void Children::note_loss(Resident& parent, const Child& child) {
  if (child.pid.number != parent.pproc->attempt() && is_loss_final(parent)) hooks_.work_lost(parent.pv.job);
}

// A real program could act on a status in ways that we cannot hold back until the output that came with it is
// safe.
bool Children::withholds_news(Resident& parent) const {
  return parent.debt != 0 && !parent.can_bear_debt() && !debts_.is_safe(parent);
}

// A child cannot be told that its parent's queue is full, so its SIGCHLD then merges with one that is
// waiting. Those that come with a zombie need not, since zombies are limited.
void Children::tell_of_child(Resident& parent, const SignalInfo& signal) {
  if (!signal.child->is_final() || parent.pv.no_zombies) {
    if ((parent.pending() & bit_of(SIGCHLD)) != 0 && !signals_.has_room(parent, SIGCHLD)) return;
    if (withholds_news(parent) && parent.ensure_extras().withheld_signals.size() >= most_withheld) return;
  }
  if (withholds_news(parent)) return parent.ensure_extras().withheld_signals.push_back(signal);
  tell_withheld(parent);
  signals_.deliver(parent, signal);
}

void Children::tell_withheld(Resident& parent) {
  if (!parent.extras) return;
  for (const SignalInfo& signal : std::exchange(parent.extras->withheld_signals, {}))
    signals_.deliver(parent, signal);
}

Result<std::optional<Waited>> Children::not_yet(const WaitFor& what) {
  if (what.must_be_sure) return fail(Error::unavailable);
  return std::nullopt;
}

Result<std::optional<Waited>> Children::wait(Resident& parent, const WaitFor& what) {
  if (!parent.children || !parent.state.is_resident()) return fail(Error::no_children);
  const Result<Entry*> selected = parent.children->select(
      what, what.kind == WaitFor::Kind::child ? child_tables_.entry_of(parent, what.number) : nullptr);
  if (!selected) return fail(selected.error());
  if (*selected == nullptr || withholds_news(parent)) return std::nullopt;

  Entry& entry = **selected;
  Waited waited{entry.child.pid, *entry.child.news};
  waited.user = parent.user_ids_of(entry.child).real;
  waited.node = node_of_news(entry.child, roster_);
  waited.stands_for_need = entry.child.stands_for_need();
  waited.may_have_changed_room = entry.child.may_have_changed_room;
  waited.shares_stop = entry.child.shares_stop && waited.status.kind == Status::Kind::stopped;
  const auto usage = parent.children->usage.find(waited.pid.number);
  if (usage != parent.children->usage.end()) waited.usage = usage->second;
  if (what.peek) return waited;
  if (entry.child.has_deposits) withdraw_deposits(parent, waited.pid);
  if (entry.child.has_deposits) return not_yet(what);
  if (waited.usage != Usage{}) parent.add_usage(waited.usage.as_childs());
  if (entry.child.is_zombie()) {
    child_tables_.reap(parent, entry);
  } else {
    parent.children->set_news(entry, std::nullopt);
    if (parent.has_subreapers()) tell_collected(parent, entry.child);
  }
  return waited;
}

// The parent does not end, and so the child is not adopted, until the child has heard.
void Children::tell_collected(Resident& parent, const Child& child) {
  ++parent.awaited_kin;
  courier_.send(child.pid, request::Collected{child.changes},
                [this, &parent](const request::Answer&, NodeId) {
                  --parent.awaited_kin;
                  scheduler_.wake(parent);
                });
}

void Children::tell_children(Resident& parent, std::function<void()> done) {
  ++parent.pv.version_as_parent;
  if (!parent.children) return done();
  const WaitGroup told(std::move(done));
  for (const auto& entry : parent.children->entries()) {
    if (!entry.child.is_zombie())
      courier_.send(entry.child.pid, request::Reparent{parent.pv.pid, parent.as_parent()}, told.add(),
                    no_node, Bearing::of(parent.pv.job));
  }
  told.close();
}

void Children::adopt(Resident& parent, const std::vector<Child>& table) {
  for (const Child& child : table) {
    if (child_tables_.find(Pid{child.pid.number}) != nullptr) continue;
    const Entry& entry = child_tables_.enter(parent, child);
    if (child.is_zombie()) {
      child_tables_.count_zombie(parent, entry, +1);
      active_waves_.on_zombie(parent, child);
    } else {
      active_waves_.on_living_child(parent, child);
    }
  }
  if (parent.children) parent.children->sort_news();
  if (!table.empty()) family_links_.on_moved(parent.pv.pid);
  // The parent's source may not have seen every verdict. This check comes last, so that a loss is ordered
  // after all the older news.
  check_all_alive(parent);
}

void Children::check_all_alive(Resident& parent) {
  if (parent.extras) {
    for (const auto& [child, deposit] : parent.extras->deposits) check_deposit(parent, child);
  }
  if (!parent.children) return;
  auto& entries = parent.children->entries();
  // A parent that wants no zombies drops entries as we go.
  for (auto next = entries.begin(); next != entries.end();) check_alive(parent, *next++);
}

// Needs no tracker and no settled view, so a second failure cannot delay the report of the first.
void Children::check_alive(Resident& parent, Entry& entry) {
  const Child& child = entry.child;
  if (child.is_zombie()) return;
  const auto [at, moving_to] = child.where;
  const bool source_lives = roster_.is_alive(at);
  const bool destination_lives = roster_.is_alive(moving_to);
  if (source_lives && (destination_lives || !child.where.is_moving())) return;
  if (!source_lives && !destination_lives) return lose(parent, entry, child.where.likeliest());
  RARE("one end of a child's move has died");
  fates_asked_[++last_token_] = in_flight_.begin_fate(parent.pv.pid);
  post_.send(source_lives ? at : moving_to, AskFate{child.pid, child.version, last_token_});
}

void Children::on(Incarnation from, const Fate& fate) {
  if (const auto asked = fates_asked_.extract(fate.question.token)) in_flight_.end(asked.mapped());
  Entry* found = child_tables_.find(fate.question.child);
  if (found == nullptr || found->child.is_zombie() || found->child.version != fate.question.version) return;
  Whereabouts& where = found->child.where;
  if (!where.is_moving()) return;
  if (fate.here) {
    where = {from};
    return;
  }
  const NodeId dead = where.at == from ? where.moving_to.node : where.at.node;
  lose(*found->parent, *found, dead);
}

void Children::lose(Resident& parent, Entry& entry, NodeId node) {
  RARE("child is killed by node failure");
  parent.pv.left_orphans = true;
  if (Undertaking* undertaking = parent.undertaking()) {
    undertaking->is_disturbed = true;
    undertaking->cast_doubt(Doubt::loss);
  }
  if (hooks_.lost) hooks_.lost(entry.child.pid, parent.pv.job, node);
  // The children of a parent that has finished may have left the dead node without telling it.
  const Child& child = entry.child;
  if ((child.is_need || child.leads_to_need) && !parent.state.has_finished() && hooks_.need_ended) {
    const Incarnation host = child.where.at.node == node ? child.where.at : child.where.moving_to;
    hooks_.need_ended(parent.job(), child.pid, host, Status::node_failure(), {});
  }
  record(parent, entry, Status::node_failure());
  if (parent.is_tenant() && hooks_.room != nullptr) hooks_.room->on_child_lost(parent);
}

void Children::on_view(const ViewChange& change) {
  if (change.died.none()) {
    if (roster_.last_loss() != roster_.view().number) return;
    // A node may have come and gone in views that this one skipped.
    for (const Resident* keeper : residents_.in_order()) {
      if (!keeper->extras) continue;
      for (const auto& [child, deposit] : keeper->extras->deposits) check_deposit(*keeper, child);
    }
    return;
  }
  for (const auto& [token, fate] : std::exchange(fates_asked_, {})) in_flight_.end(fate);
  for (Resident* parent : residents_.in_order()) check_all_alive(*parent);
}

}  // namespace vproc
