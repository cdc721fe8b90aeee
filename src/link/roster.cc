#include "link/roster.h"

#include <algorithm>
#include <cctype>

#include "base/invariant.h"

namespace vproc {

ViewNews ViewNews::of_whole(View view) {
  NodeSet gone = NodeSet().set();
  for (const Member& member : view.members) gone.reset(number_of(member.node));
  return {std::move(view), gone};
}

void ViewNews::apply_to(View& earlier) && {
  std::vector<Member> members = std::move(earlier.members);
  const auto from = [&](NodeId node) { return std::ranges::lower_bound(members, node, {}, &Member::node); };
  const auto is_gone = [this](const Member& member) { return gone[number_of(member.node)]; };
  if (gone.any()) {
    const auto first = from(static_cast<NodeId>(gone._Find_first()));
    members.erase(std::remove_if(first, members.end(), is_gone), members.end());
  }

  std::vector<Member> newcomers;
  for (Member& member : view.members) {
    if (const auto known = from(member.node); known != members.end() && known->node == member.node) {
      *known = std::move(member);
    } else {
      newcomers.push_back(std::move(member));
    }
  }
  // Merged from the back, so that no member moves twice.
  std::size_t unmoved = members.size();
  std::size_t filled = unmoved + newcomers.size();
  if (filled > members.capacity()) members.reserve(filled + filled / 16);
  members.resize(filled);
  for (auto newcomer = newcomers.rbegin(); newcomer != newcomers.rend(); ++newcomer) {
    while (unmoved > 0 && members[unmoved - 1].node > newcomer->node)
      members[--filled] = std::move(members[--unmoved]);
    members[--filled] = std::move(*newcomer);
  }
  earlier = std::move(view);
  earlier.members = std::move(members);
}

void ViewNews::add(ViewNews later) {
  gone |= later.gone;
  changed_in.insert(changed_in.end(), later.changed_in.begin(), later.changed_in.end());
  for (const Member& member : later.view.members) gone.reset(number_of(member.node));
  std::move(later).apply_to(view);
}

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

ViewChange Roster::change_by(const ViewNews& news) const {
  ViewChange change{.died = up_ & news.gone, .amended = news.gone};
  for (const Member& member : news.view.members) {
    change.amended.set(number_of(member.node));
    if (is_alive({member.node, member.since})) continue;
    PROTOCOL_INVARIANT(member.since > view_.number, "view {} brings node {} back after its verdict",
                       news.view.number, number_of(member.node));
    change.joined.set(number_of(member.node));
  }
  change.died |= up_ & change.joined;
  return change;
}

void Roster::date_changes(const ViewNews& news, const NodeSet& amended) {
  const auto date = [this](NodeId node, ViewNumber view) {
    if (number_of(node) >= changed_in_.size()) changed_in_.resize(number_of(node) + 1);
    changed_in_[number_of(node)] = view;
  };
  for (const NodeId node : nodes_in(amended)) date(node, news.view.number);
  for (const auto& [node, view] : news.changed_in) date(node, view);
}

void Roster::follow(ViewNews news) {
  INVARIANT(news.view.number > view_.number, "view {} after view {}", news.view.number, view_.number);
  const ViewChange change = change_by(news);
  if (change.died.any() || news.view.number != view_.number + 1) last_loss_ = news.view.number;
  date_changes(news, change.amended);
  NodeSet told;
  for (const Member& member : news.view.members) {
    told.set(number_of(member.node));
    open_[number_of(member.node)] = member.is_open();
  }
  up_ = (up_ & ~news.gone) | told;
  open_ &= up_;
  std::move(news).apply_to(view_);

  const std::vector<NodeId> nodes = nodes_in(up_);
  slots_.assign(nodes.empty() ? 0 : number_of(nodes.back()) + 1, 0);
  std::uint16_t place = 0;
  for (const NodeId node : nodes) slots_[number_of(node)] = ++place;
  INVARIANT(is_alive(self_), "view {} leaves out its own node", view_.number);
  machines_ = Machines(machines_, nodes, told, [this](NodeId node) {
    return share_memory_ ? std::optional<std::string_view>(find(node)->machine) : std::nullopt;
  });
  for (const auto& listener : listeners_) listener(change);
}

void Roster::on_change(std::function<void(const ViewChange&)> listener) {
  listeners_.push_back(std::move(listener));
}

}  // namespace vproc
