#include "membership/path_check.h"

#include <algorithm>
#include <bit>

#include "base/invariant.h"
#include "membership/witnesses.h"

namespace vproc::membership {
namespace {

constexpr Duration tick = PathProbes::tick;
constexpr Duration worth_a_complaint = 1s;
constexpr Duration time_to_find_a_way = 3500ms;  // By then Links has tried a score of relays.
constexpr std::size_t most_complaints = 4;       // At each heartbeat.
constexpr int most_returned = 8;                 // In a second.
constexpr Duration return_lasts = 2s;
constexpr Duration complaint_holds = 1s;
constexpr Duration blocked_for_good = 1250ms;
// Datagrams must have passed this long, with no longer gap, for blocked probes to count. Otherwise a short
// loss of all traffic, which a lease survives, would be taken for a loss of the data path.
constexpr Duration heard_for_good = 1500ms;
constexpr Duration longest_gap = 800ms;
constexpr Duration longest_check = 4s;  // Then other witnesses are tried, unless these have decided.
constexpr Duration rest_after_a_pass = 500ms;
constexpr Duration calm_spell = 5s;  // With no complaint, which ends the back-off.

}  // namespace

PathCheck::PathCheck(Context& context, std::function<NodeSet()> suspects, std::function<void()> changed)
    : context_(context),
      suspects_(std::move(suspects)),
      changed_(std::move(changed)),
      probes_(context),
      ticker_(context.timers, [this] { on_tick(); }) {}

std::vector<Stall> PathCheck::worth_complaints(const DataPathHooks& path) {
  std::vector<Stall> stalls = path.stalls(worth_a_complaint);
  std::ranges::stable_sort(stalls, std::greater(),
                           [](const Stall& stall) { return std::pair(stall.is_blocked, stall.length); });
  stalls.resize(std::min(stalls.size(), most_complaints));
  return stalls;
}

bool PathCheck::may_complain_to(NodeId peer) {
  if (context_.charter.find_alive(peer) == nullptr) return false;
  if (returned_at_.contains(peer)) return true;
  if (suspects_().test(number_of(peer)) || !fresh_complaints_.is_available()) return false;
  fresh_complaints_.spend(1);
  return true;
}

bool PathCheck::may_return_complaint() {
  if (context_.now() - 1s >= second_began_) {
    second_began_ = context_.now();
    returned_in_second_ = 0;
  }
  return returned_in_second_++ < most_returned;
}

void PathCheck::complain() {
  std::erase_if(returned_at_,
                [this](const auto& entry) { return context_.now() - entry.second > return_lasts; });
  for (const Stall& stall : worth_complaints(context_.hooks.data_path)) {
    if (!may_complain_to(stall.peer)) continue;
    const auto& is_blocked = context_.hooks.data_path.is_blocked;
    const bool has_grounds =
        stall.is_blocked || is_blocked(stall.peer) || (stall.hop != no_node && is_blocked(stall.hop));
    context_.send(stall.peer,
                  Complaint{Complaint::Kind::first_hand, stall.length >= time_to_find_a_way, has_grounds});
  }
}

void PathCheck::seek_proof() {
  seeks_proof_until_ = context_.now() + 1s;
  if (!ticker_.is_set()) ticker_.set(0s);
}

void PathCheck::on(const Complaint& complaint, const Peer& from) {
  if (context_.charter.find_alive(context_.here()) == nullptr) return;
  if (complaint.kind == Complaint::Kind::returned) returned_at_[from.node] = context_.now();
  if (complaint.kind == Complaint::Kind::first_hand && may_return_complaint()) {
    context_.send(from, Complaint{Complaint::Kind::returned, complaint.is_stuck, complaint.is_blocked});
  }
  if (context_.now() - calm_spell > accused_until_) checks_in_vain_ = 0;
  const Instant until = context_.now() + complaint_holds;
  if (complaint.kind == Complaint::Kind::of_machine) {
    warned_until_ = until;
  } else {
    accused_until_ = until;
  }
  if (complaint.is_stuck) stuck_until_ = until;
  if (complaint.is_blocked) blocked_until_ = until;
  if (!ticker_.is_set()) ticker_.set(0s);
}

void PathCheck::on(const ProbeRequest& request, const Peer& from) {
  probes_.keep_probing(from.node);
  NodeSet reached;
  for (const NodeId other : request.others) {
    if (!is_valid(other)) continue;
    probes_.keep_probing(other);
    reached[number_of(other)] = probes_.state_of(other).works;
  }
  context_.send(from, ProbeReport{request.check, probes_.state_of(from.node), PackedNodes(reached)});
}

void PathCheck::on(const ProbeReport& report, NodeId from) {
  const auto witness = std::ranges::find(witnesses_, from, &Witness::node);
  if (report.check != check_ || witness == witnesses_.end()) return;
  if (!is_heard(*witness)) witness->heard_since = context_.now();
  witness->heard_at = context_.now();
  witness->to_us = report.to_asker;
  witness->reaches = report.reached.unpack();
  probes_.keep_probing(from);
}

void PathCheck::on_tick() {
  if (context_.now() >= std::max(accused_until_, warned_until_) && !is_seeking_proof()) {
    witnesses_.clear();
    return set_cut_off(false);
  }
  ticker_.set(tick);
  if (witnesses_.empty()) {
    if (context_.now() - backed_off(rest_after_a_pass) >= passed_at_) begin();
    return;
  }

  const Duration elapsed = context_.now() - began_;
  if (!asks_all_) {
    const Witness& first = witnesses_.front();
    if (works_with(first)) return pass();
    if (!is_heard(first) && elapsed >= backed_off(2 * tick)) return begin();
    asks_all_ = blocked_with(first) > 0s;
  }
  if (asks_all_) checks_in_vain_ = 0;
  const auto working = std::ranges::count_if(witnesses_, [&](const Witness& one) { return works_with(one); });
  if (static_cast<std::size_t>(working) >= majority_of(witnesses_.size())) return pass();

  const bool has_failed = fails_with_most();
  set_cut_off(has_failed && context_.now() < stuck_until_);
  if (!has_failed && elapsed >= std::max(longest_check, backed_off(rest_after_a_pass))) return begin();
  ask_witnesses();
}

void PathCheck::begin() {
  witnesses_.clear();
  for (const NodeId node : choose_witnesses(context_, suspects_())) witnesses_.push_back({.node = node});
  if (witnesses_.empty()) return pass();
  check_ = context_.random();
  began_ = context_.now();
  ++checks_in_vain_;
  asks_all_ = is_seeking_proof() || context_.now() < warned_until_;
  ask_witnesses();
}

// On an overloaded farm every node hears complaints without end, and each check costs a connection. But a
// node whose path then fails must still be removed within 10 s.
Duration PathCheck::backed_off(Duration first) const {
  if (is_seeking_proof() || context_.now() < warned_until_) return first;
  const int most_doublings = context_.now() < blocked_until_ ? 2 : 5;
  return first * (1 << std::clamp(checks_in_vain_ - 2, 0, most_doublings));
}

// The path works, or there is nobody to test it with.
void PathCheck::pass() {
  witnesses_.clear();
  passed_at_ = context_.now();
  set_cut_off(false);
  if (is_seeking_proof()) proof_lasts_until_ = context_.now() + 2s;
}

// What costs most is asked for only when the transport has reported trouble, which load alone never causes.
void PathCheck::ask_witnesses() {
  ProbeRequest request{check_};
  if (!asks_all_) return context_.send(witnesses_.front().node, request);
  for (const Witness& witness : witnesses_) {
    if (blocked_with(witness) > 0s) request.others.push_back(witness.node);
  }
  if (is_seeking_proof() || request.others.size() < majority_of(witnesses_.size())) request.others.clear();
  for (const Witness& witness : witnesses_) context_.send(witness.node, request);
  if (!request.others.empty() && context_.now() < accused_until_) warn_machine();
}

// The other nodes of this machine are probably cut off too, and would otherwise be found one after another.
void PathCheck::warn_machine() {
  const auto is_ours = [&](NodeId node) {
    return context_.charter.nodes.at(node).member.machine == context_.options.machine;
  };
  if (std::ranges::all_of(witnesses_, is_ours, &Witness::node)) return;
  for (const auto& [node, enrolment] : context_.charter.nodes) {
    if (!enrolment.alive || enrolment.cut_off || node == context_.here() || !is_ours(node)) continue;
    context_.send(node, Complaint{Complaint::Kind::of_machine, context_.now() < stuck_until_});
  }
}

void PathCheck::set_cut_off(bool cut_off) {
  if (cut_off == is_cut_off_) return;
  is_cut_off_ = cut_off;
  if (cut_off) {
    RARE("a node found that it has no data path");
    context_.log("heartbeats pass, but data does not: check the firewall's rules for TCP, and the MTU");
  }
  changed_();
}

bool PathCheck::is_heard(const Witness& witness) const {
  return witness.heard_at >= context_.now() - longest_gap;
}

bool PathCheck::works_with(const Witness& witness) const {
  return is_heard(witness) && witness.to_us.works && probes_.state_of(witness.node).works;
}

Duration PathCheck::blocked_with(const Witness& witness) const {
  if (!is_heard(witness)) return 0s;
  return std::max(witness.to_us.blocked, probes_.state_of(witness.node).blocked);
}

bool PathCheck::has_failed_with(const Witness& witness) const {
  return blocked_with(witness) >= blocked_for_good &&
         witness.heard_at - witness.heard_since >= heard_for_good;
}

// Tries every subset of the witnesses, of which there are few.
bool PathCheck::fails_with_most() const {
  const std::size_t count = witnesses_.size();
  const auto agree = [&](unsigned subset) {
    for (std::size_t i = 0; i < count; ++i) {
      if ((subset >> i & 1) == 0) continue;
      if (!has_failed_with(witnesses_[i])) return false;
      for (std::size_t j = 0; j < count; ++j) {
        const bool must_reach = j != i && (subset >> j & 1) != 0;
        if (must_reach && !witnesses_[i].reaches.test(number_of(witnesses_[j].node))) return false;
      }
    }
    return true;
  };
  const auto needed = static_cast<int>(std::max<std::size_t>(majority_of(count), 2));
  for (unsigned subset = 0; subset < 1U << count; ++subset) {
    if (std::popcount(subset) == needed && agree(subset)) return true;
  }
  return false;
}

}  // namespace vproc::membership
