#include "vproc/tracking/hand_offs.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {

HandOffs::Names HandOffs::name(Pid process, JobId job, NodeId to) {
  return {name(process.origin(), to), name(job.origin(), to)};
}

// The table of our own IDs dies with us, and its successor musters everybody.
HandOffs::Name HandOffs::name(NodeId origin, NodeId to) {
  if (origin == roster_.here()) return nullptr;
  Name own = find(origin, to);
  if (own && is_confirmed(*own)) return own;
  if (Name any = find(origin, no_node); any && is_confirmed(*any)) return any;
  if (own) return own;
  const HandOff hand_off{{roster_.self(), ++last_number_}, origin, {to}};
  return add({hand_off, tell(hand_off)});
}

HandOffs::Name HandOffs::find(NodeId origin, NodeId to) const {
  const auto known = by_origin_and_node_.find({origin, to});
  return known != by_origin_and_node_.end() ? known->second.lock() : nullptr;
}

bool HandOffs::is_confirmed(const Entry& entry) const {
  return claims_.is_confirmed(entry.hand_off.origin, entry.sequence);
}

HandOffs::Name HandOffs::add(Entry entry) {
  Name name(new Entry(std::move(entry)), [this](const Entry* ended) {
    withdraw(*ended);
    delete ended;
  });
  entries_[name->hand_off.id] = name.get();
  for (const NodeId node : name->hand_off.to)
    by_origin_and_node_.try_emplace({name->hand_off.origin, node}, name);
  return name;
}

Claims::Sequence HandOffs::tell(HandOff hand_off) {
  hand_off.view = roster_.view().number;
  post_.send(tracker_.tracker_of(hand_off.origin), hand_off, Urgency::lazy, Bearing::none());
  return hand_off.to.empty() ? 0 : claims_.count_one(hand_off.origin);
}

void HandOffs::withdraw(const Entry& entry) {
  const auto& [id, origin, to, view] = entry.hand_off;
  entries_.erase(id);
  for (const NodeId node : to) {
    const auto known = by_origin_and_node_.find({origin, node});
    if (known != by_origin_and_node_.end() && known->second.expired()) by_origin_and_node_.erase(known);
  }
  tell({id, origin});
}

bool HandOffs::are_confirmed(const Names& names) const {
  return std::ranges::all_of(names, [this](const Name& name) { return !name || is_confirmed(*name); });
}

NodeSet HandOffs::unconfirmed_origins(const Names& names) const {
  NodeSet origins;
  for (const Name& name : names) {
    if (name && !is_confirmed(*name)) origins.set(number_of(name->hand_off.origin));
  }
  return origins;
}

std::optional<HandOff> HandOffs::name_for(Incarnation holder, NodeId origin, std::vector<NodeId> to) {
  if (!roster_.is_alive(holder) || holder.node == origin || tracker_.tracker_of(origin) != roster_.here())
    return std::nullopt;
  const HandOff hand_off{{roster_.self(), ++last_number_}, origin, std::move(to), roster_.view().number};
  tracker_.apply(holder.node, hand_off);
  return hand_off;
}

HandOffs::Name HandOffs::take(const HandOff& named) {
  return add({named, tracker_.term_of(named.origin) > named.view ? tell(named) : 0});
}

void HandOffs::on_view() {
  const ViewNumber seen = std::exchange(last_view_, roster_.view().number);
  for (const auto& [id, entry] : entries_) {
    if (tracker_.term_of(entry->hand_off.origin) > seen) tell(entry->hand_off);
  }
}

}  // namespace vproc
