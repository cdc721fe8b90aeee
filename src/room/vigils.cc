#include "room/vigils.h"

#include <fmt/core.h>

namespace vproc::room {
namespace {

constexpr Duration vigils_period = 200ms;  // Nothing announces the end of a need.
constexpr Duration keepers_slack = 1s;     // For it to end its frame, or for its node's view to reach us.
// A node that has just started takes no work until it has seen the shared folders.
constexpr Duration patience_with_refusals = 60s;

}  // namespace

Vigils::Vigils(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Holds& holds)
    : roster_(roster), timers_(timers), post_(post), kernel_(kernel), holds_(holds), timer_(timers, [this] {
        review();
      }) {
  post.on<FrameKept>([this](Incarnation from, const FrameKept& news) { on(from, news); });
  post.on<FrameGone>([this](Incarnation from, const FrameGone& news) { on(from, news); });
  post.on<FrameFound>([this](Incarnation from, FrameFound news) {
    const auto found = vigils_.find(news.hold);
    if (found == vigils_.end() || found->second.host != from) return;
    found->second.state = Vigil::State::found;
    found->second.ran = news.ran;
    found->second.until = timers_.now() + patience_with_refusals;
    wake(found->second);
  });
  post.on<FrameUnfit>([this](Incarnation, const FrameUnfit& news) {
    unfit_[news.need] = news;
    timer_.set_within(vigils_period);
  });
  post.on<LienRefused>([this](Incarnation, LienRefused refusal) {
    const auto found = vigils_.find(refusal.hold);
    if (found != vigils_.end()) give_up(found->second, "its licences had gone to another need");
  });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.any() || change.joined.any()) review();
  });
}

const Vigil* Vigils::of(Pid need) const {
  const auto latest = latest_.find(need);
  if (latest == latest_.end()) return nullptr;
  const Vigil& vigil = vigils_.at(latest->second);
  return vigil.is_forsaken && vigil.state == Vigil::State::absent ? nullptr : &vigil;
}

Vigil& Vigils::put(Vigil vigil) {
  if (const auto earlier = vigils_.find(vigil.hold); earlier != vigils_.end()) unlist(earlier->second);
  const HoldId hold = latest_[vigil.claimant.need] = vigil.hold;
  return vigils_[hold] = std::move(vigil);
}

void Vigils::on(Incarnation from, const FrameKept& news) {
  put({.hold = news.hold,
       .claimant = news.claimant,
       .host = from,
       .machine = roster_.find(from.node)->machine,
       .keeping = news.keeping,
       .began = timers_.now() - news.ran,
       .is_transient = roster_.find(from.node)->capacity.is_transient});
  evicted_.erase(news.claimant.need);
  holds_.set_lien(news.hold, news.counts);
}

// The vigil of the need that was lost may still have its lien, which then stays.
bool Vigils::inherit(Vigil vigil, std::string_view objection) {
  if (const auto found = vigils_.find(vigil.hold); found != vigils_.end()) {
    const Vigil& earlier = found->second;
    const bool is_ours =
        vigil.claimant.need == earlier.claimant.need || vigil.claimant.is_heir_of(earlier.claimant);
    if (earlier.state != Vigil::State::absent || !is_ours) return false;
  }
  vigil.is_inherited = true;
  Vigil& heirs = put(std::move(vigil));
  miss_host(heirs);
  if (!objection.empty()) give_up(heirs, objection);
  follow_host(heirs);
  timer_.set_within(vigils_period);
  return true;
}

void Vigils::on(Incarnation from, const FrameGone& news) {
  const auto found = vigils_.find(news.hold);
  if (found == vigils_.end() || found->second.host != from || found->second.claimant.need != news.need)
    return;
  Vigil& vigil = found->second;
  const bool was_awaited = vigil.state != Vigil::State::watching && !news.is_running;
  vigil.state = Vigil::State::absent;
  if (roster_.is_alive(from) && roster_.find(from.node)->machine != vigil.machine)
    give_up(vigil, "another machine has taken its node's number");
  if (news.is_evicted) {
    note_eviction(vigil);
    give_up(vigil, "it was evicted while it was frozen");
  }
  if (was_awaited && vigil.is_inherited) give_up(vigil, "its machine no longer has it");
  if (was_awaited)
    give_up(vigil,
            "its machine came back without it, as after a reboot, or had to discard its reads or writes");
  remove(news.hold);
}

void Vigils::review() {
  std::vector<HoldId> overdue;
  for (auto& [hold, vigil] : vigils_) {
    if (vigil.state != Vigil::State::absent && !roster_.is_alive(vigil.host)) miss_host(vigil);
    if (vigil.state == Vigil::State::watching) continue;
    if (Vproc* attempt = kernel_.find(std::exchange(vigil.turned_away, {}))) attempt->wake();
    if (!vigil.is_forsaken && kernel_.find(vigil.claimant.need) == nullptr) {
      vigil.is_left_to_heir = true;
      give_up(vigil, "");
    }
    follow_host(vigil);
    const bool is_absent = vigil.state == Vigil::State::absent;
    const bool has_left = is_absent && is_forgotten(vigil.host.node);
    // Should it return after all, its licences are checked against the totals.
    if (has_left && !vigil.is_transient) holds_.set_lien(hold, {});
    if (is_absent && timers_.now() >= vigil.until) {
      if (has_left && vigil.is_transient) note_eviction(vigil);
      give_up(vigil, "its machine was not back in time");
      overdue.push_back(hold);
    }
    timer_.set_within(vigils_period);
  }
  for (const HoldId hold : overdue) remove(hold);
  std::erase_if(evicted_, [this](Pid need) { return kernel_.find(need) == nullptr; });
  std::erase_if(unfit_, [this](const auto& entry) { return kernel_.find(entry.first) == nullptr; });
  if (!evicted_.empty() || !unfit_.empty()) timer_.set_within(vigils_period);
}

std::optional<FrameUnfit> Vigils::take_unfit(Pid need) {
  auto news = unfit_.extract(need);
  return news ? std::optional(std::move(news.mapped())) : std::nullopt;
}

void Vigils::note_eviction(const Vigil& vigil) {
  if (vigil.is_forsaken || vigil.is_inherited) return;
  evicted_.insert(vigil.claimant.need);
  timer_.set_within(vigils_period);
}

// The keeper's patience is measured from its lease's end, which was before the verdict.
void Vigils::miss_host(Vigil& vigil) {
  vigil.state = Vigil::State::absent;
  vigil.until = timers_.now() + vigil.keeping.patience_after(timers_.now() - vigil.began) + keepers_slack;
  wake(vigil);
}

void Vigils::follow_host(Vigil& vigil) {
  if (vigil.state != Vigil::State::absent || !roster_.is_up(vigil.host.node)) return;
  vigil.state = Vigil::State::claiming;
  vigil.host = roster_.incarnation_of(vigil.host.node);
  tell_host(vigil);
}

// A claim of a forsaken frame would let its unsent writes land, perhaps on a later run's.
void Vigils::tell_host(const Vigil& vigil) {
  if (vigil.is_forsaken)
    return post_.send(vigil.host, ForsakeFrame{vigil.hold, vigil.claimant, vigil.is_left_to_heir});
  post_.send(vigil.host, AwaitFrame{vigil.hold, vigil.claimant});
}

void Vigils::forsake(Pid need, std::string_view why) {
  if (const auto latest = latest_.find(need); latest != latest_.end())
    give_up(vigils_.at(latest->second), why);
}

void Vigils::give_up(Vigil& vigil, std::string_view why) {
  if (std::exchange(vigil.is_forsaken, true)) return;
  if (vigil.state != Vigil::State::absent) tell_host(vigil);
  Vproc* need = kernel_.find(vigil.claimant.need);
  if (need == nullptr || why.empty()) return;
  need->add_notice({.text = fmt::format("a kept frame could not go on, since {}", why),
                    .forbids_success = false,
                    .nodes = {vigil.host.node}});
  need->wake();
}

void Vigils::unlist(const Vigil& vigil) {
  const auto latest = latest_.find(vigil.claimant.need);
  if (latest != latest_.end() && latest->second == vigil.hold) latest_.erase(latest);
}

void Vigils::remove(HoldId hold) {
  const Vigil vigil = std::move(vigils_.extract(hold).mapped());
  unlist(vigil);
  holds_.set_lien(hold, {});
  wake(vigil);
  if (Vproc* attempt = kernel_.find(vigil.turned_away)) attempt->wake();
}

void Vigils::wake(const Vigil& vigil) {
  if (Vproc* need = kernel_.find(vigil.claimant.need)) need->wake();
}

bool Vigils::may_try_again(HoldId hold, Pid attempt, const MoveError& why) {
  const auto found = vigils_.find(hold);
  if (found == vigils_.end() || found->second.state != Vigil::State::found) return false;
  Vigil& vigil = found->second;
  if (timers_.now() >= vigil.until)
    give_up(vigil, why.reason.empty() ? "its machine could not be reached" : why.reason);
  if (!vigil.is_forsaken) vigil.turned_away = attempt;
  return !vigil.is_forsaken;
}

// A draining node admits it, as one that goes to a thing there. An eviction uses up no retry.
void Vigils::send_to_frame(Vproc& attempt, const Keeping::Left& left) {
  const auto fail = [this, host = left.host](Vproc& stranded) {
    Kernel::set_tenancy(stranded, std::nullopt);
    stranded.exit(roster_.is_alive(host) ? Status::evicted() : Status::node_failure());
  };
  const bool is_there = left.host == roster_.self();
  if (Kernel::tenancy_of(attempt) != nullptr) {
    if (is_there && holds_.find(left.hold) == nullptr) fail(attempt);
    return;
  }
  Kernel::set_tenancy(attempt, Tenancy{.hold = left.hold, .is_on_its_way = true});
  if (!roster_.is_alive(left.host) || (is_there && !holds_.enter(left.hold, attempt.pid())))
    return fail(attempt);
  if (is_there) return attempt.wake();
  on_sent(attempt, left.host);
  const auto moved = [this, fail, hold = left.hold, pid = attempt.pid()](const MoveResult& result) {
    Vproc* stranded = result ? nullptr : kernel_.find(pid);
    if (stranded == nullptr) return;
    if (!may_try_again(hold, pid, result.error())) return fail(*stranded);
    Kernel::set_tenancy(*stranded, std::nullopt);
  };
  kernel_.migrate(attempt.pid(), left.host, MovePurpose::to_room, false, moved, /*is_to_thing=*/true);
}

}  // namespace vproc::room
