#include "link/roster.h"

#include <algorithm>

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
