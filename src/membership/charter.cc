#include "membership/charter.h"

#include <ranges>

#include <algorithm>

#include "link/fleet_settings.h"
#include "membership/host_names.h"

namespace vproc::membership {
namespace {

// One entry of the settings stands for all that were removed, so that no late wish brings one back.
constexpr const char* last_removal = "";

std::size_t most_removed_of(std::size_t size) { return std::max<std::size_t>(size / 10, 1); }

void change_tag(Enrolment& enrolment, const std::string& tag, bool is_wanted) {
  auto& tags = enrolment.member.capacity.tags;
  const bool has_changed = is_wanted ? tags.insert(tag).second : tags.erase(tag) != 0;
  if (!has_changed) return;
  auto& changes = enrolment.tag_changes.ensure();
  if (changes.erase(tag) == 0) changes[tag] = is_wanted;
  if (changes.empty()) enrolment.tag_changes.reset();
}

}  // namespace

const Enrolment* Charter::find_alive(NodeId node) const {
  const auto found = nodes.find(node);
  return found != nodes.end() && found->second.alive ? &found->second : nullptr;
}

// A machine that has rebooted is another host, and there may be nobody to declare its old nodes dead.
const Member* Charter::namesake_of(const Member& joiner) const {
  const auto ip_of = [](std::string_view address) { return address.substr(0, address.rfind(':')); };
  const Member* namesake = nullptr;
  for (const auto& [node, enrolment] : nodes) {
    const Member& member = enrolment.member;
    if (!enrolment.alive || member.machine != joiner.machine) continue;
    if (member.capacity.host == joiner.capacity.host || ip_of(member.address) == ip_of(joiner.address))
      return nullptr;
    namesake = &member;
  }
  return namesake;
}

bool Charter::is_coordinator(NodeId node) const { return std::ranges::count(coordinators, node) != 0; }

std::vector<NodeId> Charter::coordinators_in_order() const {
  std::vector<NodeId> ordered = coordinators;
  std::ranges::stable_partition(ordered, [this](NodeId node) { return node == nearest_to_store; });
  return ordered;
}

NodeId Charter::steady_coordinator() const {
  return is_coordinator(steady_seat) ? steady_seat : coordinators_in_order().back();
}

NodeSet Charter::cut_off() const {
  NodeSet set;
  for (const auto& [node, enrolment] : nodes) set[number_of(node)] = enrolment.cut_off;
  return set;
}

bool Charter::may_cut_off(NodeId node, bool holds_nothing) const {
  std::size_t size = 0;
  std::size_t removed = 1;
  std::size_t harmed = holds_nothing ? 0 : 1;
  bool is_one_machine = true;
  for (const auto& [other, enrolment] : nodes) {
    if (!enrolment.alive && !(enrolment.cut_off && enrolment.changed > sound)) continue;
    ++size;
    if (!enrolment.cut_off) continue;
    ++removed;
    harmed += enrolment.held_nothing ? 0 : 1;
    is_one_machine &= enrolment.member.machine == nodes.at(node).member.machine;
  }
  return (is_one_machine ? harmed : removed) <= most_removed_of(size);
}

bool Charter::stands_aside(NodeId node) const {
  const Enrolment& own = nodes.at(node);
  if (own.alive || !own.cut_off || !own.held_nothing) return false;
  std::size_t size = 0;
  std::size_t ahead = 0;
  for (const auto& [other, enrolment] : nodes) {
    const bool is_out =
        !enrolment.alive && enrolment.cut_off && enrolment.member.machine == own.member.machine;
    size += enrolment.alive || is_out ? 1 : 0;
    ahead += is_out && (!enrolment.held_nothing || other < node) ? 1 : 0;
  }
  return ahead >= most_removed_of(size);
}

std::string_view Charter::setting(const std::string& key) const {
  const auto found = settings.find(key);
  return found == settings.end() ? std::string_view() : found->second.value;
}

bool Charter::has_set_since(const std::string& key, ViewNumber view) const {
  const auto found = settings.find(settings.contains(key) ? key : last_removal);
  return found != settings.end() && found->second.changed > view;
}

bool Charter::has_working_coordinator() const {
  return std::ranges::any_of(coordinators,
                             [this](NodeId node) { return nodes.at(node).member.is_meant_to_work(); });
}

bool Charter::has_working_member() const {
  return std::ranges::any_of(
      nodes, [](const auto& entry) { return entry.second.alive && entry.second.member.is_meant_to_work(); });
}

ViewNews Charter::news_of(const NodeSet& changed) const {
  ViewNews news{.view = {.number = number, .coordinators = coordinators_in_order()}};
  View& view = news.view;
  for (const auto& [key, setting] : settings) {
    if (key != last_removal) view.settings.emplace(key, setting.value);
  }
  if (is_coordinator(steady_seat)) view.steady_seat = steady_seat;
  view.seated_in = term;
  for (const NodeId node : coordinators) view.seated_in = std::max(view.seated_in, nodes.at(node).changed);
  for (const NodeId node : nodes_in(changed)) {
    news.changed_in.emplace_back(node, nodes.at(node).changed);
    if (const Enrolment* enrolment = find_alive(node)) {
      view.members.push_back(enrolment->member);
    } else {
      news.gone.set(number_of(node));
    }
  }
  return news;
}

View Charter::view() const { return news_of(changed_since(0)).view; }

NodeSet Charter::changed_since(ViewNumber base) const {
  NodeSet changed;
  for (const auto& [node, enrolment] : nodes) changed[number_of(node)] = enrolment.changed > base;
  return changed;
}

bool Charter::is_well_formed() const { return Charter().can_take(*this); }

bool Charter::can_take(const Charter& changes) const {
  const auto is_filed = [](const auto& entry) {
    return is_valid(entry.first) && entry.second.member.node == entry.first;
  };
  const auto holder = [&](NodeId node) { return changes.nodes.contains(node) ? &changes : this; };
  const auto is_on_record = [&](const FormerTerm& ended) {
    return std::ranges::all_of(ended.coordinators,
                               [&](NodeId node) { return holder(node)->nodes.contains(node); });
  };
  const auto is_alive = [&](NodeId node) { return holder(node)->find_alive(node) != nullptr; };
  return (changes.number == 0 || changes.lease >= MembershipTiming::shortest_lease) &&
         std::ranges::all_of(changes.nodes, is_filed) && std::ranges::all_of(changes.former, is_on_record) &&
         std::ranges::all_of(changes.coordinators, is_alive);
}

Charter Charter::changes_since(ViewNumber base) const {
  Charter changes{protocol, cluster,          store_id,    number,   term,     coordinators, former, lease,
                  sound,    nearest_to_store, steady_seat, whole_in, settings, unnumbered,   {}};
  for (const auto& entry : nodes) {
    if (entry.second.changed > base) changes.nodes.insert(changes.nodes.end(), entry);
  }
  return changes;
}

void Charter::take(Charter changes) {
  auto all = std::move(nodes);
  std::vector<std::pair<NodeId, Enrolment>> newcomers;
  for (auto& entry : changes.nodes) {
    if (const auto known = all.find(entry.first); known != all.end()) {
      known->second = std::move(entry.second);
    } else {
      newcomers.push_back(std::move(entry));
    }
  }
  if (const std::size_t size = all.size() + newcomers.size(); size > all.capacity())
    all.reserve(size + size / 16);
  if (!newcomers.empty())
    all.insert(boost::container::ordered_unique_range, newcomers.begin(), newcomers.end());
  *this = std::move(changes);
  nodes = std::move(all);
}

Charter Charter::successor() const {
  Charter next = *this;
  ++next.number;
  return next;
}

// A drain's reason and changes of tags belong to a machine, under whichever number it comes back. A node that
// has only been given another name at its address stays closed too.
Unnumbered Charter::take_orders_for(const Member& joiner) {
  const auto orders_in = [](const Enrolment& record) {
    return Unnumbered{record.member.machine, record.drain_reason, record.tag_changes};
  };
  const Enrolment& holder = nodes[joiner.node];
  if (holder.member.machine == joiner.machine) return orders_in(holder);
  Unnumbered orders;
  if (holder.member.address == joiner.address) orders.drain_reason = holder.drain_reason;
  for (const auto& [node, record] : nodes) {
    if (record.member.machine == joiner.machine && record.member.address == joiner.address)
      orders = orders_in(record);
  }
  if (const auto own = std::ranges::find(unnumbered, joiner.machine, &Unnumbered::machine);
      own != unnumbered.end()) {
    orders = std::move(*own);
    unnumbered.erase(own);
  }
  if (!holder.drain_reason.empty() || holder.tag_changes) unnumbered.push_back(orders_in(holder));
  if (unnumbered.size() > Unnumbered::most) unnumbered.erase(unnumbered.begin());
  return orders;
}

Enrolment& Charter::admit(Member member, std::uint64_t nonce, Duration wanted_lease) {
  member.since = number;
  const NodeId node = member.node;
  Unnumbered orders = take_orders_for(member);
  member.draining |= !orders.drain_reason.empty();
  nodes[node] = {.member = std::move(member),
                 .nonce = nonce,
                 .lease = wanted_lease,
                 .alive = true,
                 .was_lossy = nodes[node].was_lossy,
                 .changed = number,
                 .drain_reason = std::move(orders.drain_reason)};
  for (const auto& [tag, is_wanted] : orders.tag_changes.or_blank()) change_tag(nodes[node], tag, is_wanted);
  return nodes[node];
}

// A worker goes on until it says that it lacks a folder, or each new declaration would stop the whole farm.
bool Charter::heed(NodeId node, FolderProof proof, bool is_joining) {
  const Member& member = nodes.at(node).member;
  bool works = proof != FolderProof::none && member.is_meant_to_work();
  if (works && (is_joining || !member.takes_work)) {
    const FolderSettings folders = folder_settings_in(settings, &Setting::value);
    works = folders.empty() || proof == proof_of(folders, member.capacity.tags);
  }
  if (works == member.takes_work) return false;
  Member& amended = amend(node).member;
  amended.takes_work = works;
  amended.capacity.awaits_folders = !works;
  return true;
}

void Charter::choose_lease() {
  Duration longest{};
  for (const auto& [node, enrolment] : nodes) {
    if (enrolment.alive) longest = std::max(longest, enrolment.lease);
  }
  if (longest == 0s) return;
  if (longest < lease) end_term();
  lease = longest;
}

void Charter::set(const std::string& key, const std::string& value) {
  settings.erase(key);
  settings[value.empty() ? last_removal : key] = {value, number};
}

Enrolment& Charter::amend(NodeId node) {
  Enrolment& enrolment = nodes.at(node);
  enrolment.changed = number;
  return enrolment;
}

std::optional<Error> Charter::objection_to(const RecordEdit& edit) const {
  const auto found = nodes.find(edit.node);
  if (found == nodes.end() || is_forgotten(found->second.member)) return Error::no_such_node;
  if (edit.forgets && (found->second.alive || stands_aside(edit.node))) return Error::refused;
  Enrolment edited = found->second;
  for (const auto& [tag, is_wanted] : edit.tags) change_tag(edited, tag, is_wanted);
  // Its file may have gained tags since others were added, and the operator must be able to remove some.
  const std::size_t most = std::max(Capacity::most_tags, found->second.member.capacity.tags.size());
  if (edited.member.capacity.tags.size() > most) return Error::limit_reached;
  return std::nullopt;
}

bool Charter::edit(const RecordEdit& edit) {
  if (objection_to(edit) || nodes.at(edit.node).changed > edit.made_in) return false;
  const FolderSettings folders = folder_settings_in(settings, &Setting::value);
  for (const auto& [tag, is_wanted] : edit.tags) {
    // A tag counts only once the node has proved the folders that go with it.
    const bool is_new = is_wanted && !nodes.at(edit.node).member.capacity.tags.contains(tag);
    if (is_new && has_folder_for(tag, folders)) heed(edit.node, FolderProof::none);
    const auto has_it = [&tag = tag](const auto& entry) {
      return !is_forgotten(entry.second.member) && entry.second.member.capacity.tags.contains(tag);
    };
    const bool was_had = std::ranges::any_of(nodes, has_it);
    change_tag(amend(edit.node), tag, is_wanted);
    if (was_had != std::ranges::any_of(nodes, has_it))
      set(std::string(removed_tag_prefix) + tag, was_had ? "yes" : "");
  }
  if (edit.forgets) forget(edit.node);
  set(last_edit_key, std::to_string(number));
  return true;
}

// Former terms and the changes since any view name nodes by their records, so none is ever dropped.
void Charter::forget(NodeId node) {
  Enrolment& enrolment = nodes.at(node);
  enrolment = {.member = std::move(enrolment.member), .fate = enrolment.fate, .changed = number};
  enrolment.member.machine.clear();
  set(last_edit_key, std::to_string(number));
}

void Charter::appoint(std::vector<NodeId> successors) {
  if (successors == coordinators) return;
  end_term();
  coordinators = std::move(successors);
  if (!is_coordinator(steady_seat)) steady_seat = no_node;
}

// The store's leader often moves because its machine has a bad link. That machine must not get the steady
// seat merely by coming last in the new order.
void Charter::name_nearest_to_store(NodeId coordinator) {
  const NodeId former = std::exchange(nearest_to_store, coordinator);
  amend(coordinator);  // For View::seated_in.
  if (coordinators.size() == most_coordinators && !is_coordinator(steady_seat) &&
      steady_coordinator() == former)
    steady_seat = coordinators_in_order()[1];
}

void Charter::end_term() {
  if (term == number) return;
  if (!coordinators.empty()) former.push_back({number, coordinators, lease});
  term = number;
}

std::vector<NodeId> choose_coordinators(const Charter& charter, const NodeSet& unfit,
                                        const NodeSet& candidates, bool keeps_incumbents) {
  // Incumbents first. Then high numbers, because low ones are the roots of trees and most clients' choice.
  std::vector<const Member*> in_line;
  const auto consider = [&](NodeId node) {
    const Enrolment* enrolment = charter.find_alive(node);
    if (enrolment != nullptr && !unfit.test(number_of(node))) in_line.push_back(&enrolment->member);
  };
  std::ranges::for_each(charter.coordinators, consider);
  std::map<NodeId, const Member*> chosen;
  if (keeps_incumbents) {
    for (const Member* member : in_line) chosen.emplace(member->node, member);
  }
  for (auto entry = charter.nodes.rbegin(); entry != charter.nodes.rend(); ++entry) {
    const NodeId node = entry->first;
    if (candidates.test(number_of(node)) && !charter.is_coordinator(node)) consider(node);
  }
  // Nodes that are draining, or take no work, serve only when there is nobody else.
  if (std::ranges::any_of(in_line, &Member::is_open)) {
    std::erase_if(in_line, [](const Member* member) {
      // Most nodes may be kept from work by their mounts, and the farm must still outlive a failure.
      const bool awaits_work =
          member->is_meant_to_work() && !member->draining && !member->capacity.is_transient;
      return !member->is_open() && !awaits_work;
    });
  }
  std::ranges::stable_partition(
      in_line, [&](const Member* member) { return charter.nodes.at(member->node).is_beside_store; });

  const auto seat_unless = [&](const auto& clash) {
    for (const Member* member : in_line) {
      if (chosen.size() == most_coordinators) break;
      const auto clashes = [&](const auto& other) { return clash(*member, *other.second); };
      if (std::ranges::none_of(chosen, clashes)) chosen.emplace(member->node, member);
    }
  };
  seat_unless(share_a_host);
  seat_unless([](const Member& one, const Member& other) { return one.machine == other.machine; });
  seat_unless([](const Member&, const Member&) { return false; });
  std::vector<NodeId> nodes;
  nodes.reserve(chosen.size());
  for (const auto& [node, member] : chosen) nodes.push_back(node);
  return nodes;
}

}  // namespace vproc::membership
