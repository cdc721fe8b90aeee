#include "link/roster.h"

#include <algorithm>
#include <cctype>

#include "base/invariant.h"

namespace vproc {

const Member* Roster::find(NodeId node) const {
  const std::size_t index = number_of(node);
  return index < slots_.size() && slots_[index] != 0 ? &view_.members[slots_[index] - 1] : nullptr;
}

bool Roster::is_alive(Incarnation incarnation) const {
  const Member* member = find(incarnation.node);
  return member != nullptr && member->since == incarnation.since;
}

bool is_name_of(std::string_view machine, std::string_view name) {
  const auto [shorter, longer] = std::ranges::minmax(machine, name, {}, &std::string_view::size);
  const auto lower = [](unsigned char letter) { return std::tolower(letter); };
  if (shorter.empty() || !std::ranges::equal(shorter, longer.substr(0, shorter.size()), {}, lower, lower))
    return false;
  const bool is_host = shorter.find('.') == std::string_view::npos && std::isalpha(lower(longer.back())) != 0;
  return shorter.size() == longer.size() || (is_host && longer[shorter.size()] == '.');
}

NodeId Roster::node_on(std::string_view name, std::size_t choice) const {
  if (is_name_of(machine(), name) && accepts_work(here())) return here();
  const auto& members = view().members;
  const auto named =
      std::ranges::find_if(members, [&](const Member& member) { return is_name_of(member.machine, name); });
  if (named == members.end()) return no_node;
  const NodeId open = peer_on(named->machine, choice);
  return open != no_node ? open : named->node;
}

NodeId Roster::heard_coordinator() const {
  const auto& coordinators = view().coordinators;
  const auto heard =
      std::ranges::find_if(coordinators, [this](NodeId node) { return is_up(node) && !is_suspect(node); });
  return heard == coordinators.end() ? here() : *heard;
}

NodeId Roster::peer_on(std::string_view machine, std::size_t choice) const {
  std::vector<NodeId> peers;
  for (const Member& member : view_.members) {
    if (member.machine == machine && member.node != here() && accepts_work(member.node))
      peers.push_back(member.node);
  }
  return peers.empty() ? no_node : peers[choice % peers.size()];
}

void Roster::install(View view) {
  INVARIANT(view.number > view_.number, "view {} after view {}", view.number, view_.number);
  const View previous = std::exchange(view_, std::move(view));
  slots_.assign(view_.members.empty() ? 0 : number_of(view_.members.back().node) + 1, 0);
  std::uint16_t place = 0;
  for (const Member& member : view_.members) slots_.at(number_of(member.node)) = ++place;
  machines_ = Machines(view_, share_memory_);
  INVARIANT(is_alive(self_), "view {} leaves out its own node", view_.number);

  for (const Member& member : view_.members) {
    if (member.since > previous.number) continue;
    const auto before = std::ranges::lower_bound(previous.members, member.node, {}, &Member::node);
    PROTOCOL_INVARIANT(
        before != previous.members.end() && before->node == member.node && before->since == member.since,
        "view {} brings node {} back after its verdict", view_.number, number_of(member.node));
  }

  ViewChange change;
  for (const Member& member : previous.members) {
    if (!is_alive({member.node, member.since})) change.died.set(number_of(member.node));
  }
  if (change.died.any() || view_.number != previous.number + 1) last_loss_ = view_.number;
  for (const auto& listener : listeners_) listener(change);
}

void Roster::on_change(std::function<void(const ViewChange&)> listener) {
  listeners_.push_back(std::move(listener));
}

}  // namespace vproc
