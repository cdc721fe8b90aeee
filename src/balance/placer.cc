#include "balance/placer.h"

#include <algorithm>

namespace vproc::balance {
namespace {

constexpr std::uint32_t shortest_run = 4, longest_run = 32;
constexpr std::uint32_t most_singles = 128;  // Children of a job that get a node each.
constexpr int crowded_nodes_passed = 4;

// Primes above max_node share no factor with any number of nodes.
constexpr std::array<std::uint32_t, 16> strides{1031, 1097, 1163, 1229, 1297, 1361, 1427, 1489,
                                                1553, 1619, 1693, 1759, 1823, 1889, 1951, 2017};

}  // namespace

Placer::Placer(Roster& roster, std::uint64_t seed)
    : roster_(roster), random_((seed + number_of(roster.here())) * 0x9e3779b97f4a7c15U >> 33) {
  own_tour_ = new_tour();
  list_open_nodes();
  roster.on_change([this](const ViewChange&) { list_open_nodes(); });
}

void Placer::list_open_nodes() {
  open_peers_.clear();
  for (const Member& member : roster_.view().members) {
    if (!member.draining && member.node != roster_.here()) open_peers_.push_back(member.node);
  }
}

bool Placer::accepts_work(NodeId node) const {
  const Member* member = roster_.find(node);
  return member != nullptr && !member->draining && !roster_.is_suspect(node);
}

Placer::Tour Placer::new_tour() {
  return {.position = static_cast<std::uint32_t>(random_()), .stride = strides[random_() % strides.size()]};
}

NodeId Placer::advance(Tour& tour) {
  NodeId fallback = no_node;
  int passed = 0;
  for (std::size_t left = open_peers_.size(); left > 0 && passed < crowded_nodes_passed; --left) {
    tour.position = (tour.position + tour.stride) % open_peers_.size();
    const NodeId node = open_peers_[tour.position];
    if (roster_.is_suspect(node)) continue;
    if (!crowded_.test(number_of(node))) return node;
    fallback = node;
    ++passed;
  }
  return fallback;
}

NodeId Placer::next_peer() { return advance(own_tour_); }

NodeId Placer::place(Pid parent, PlacePolicy policy, const Birth& birth) {
  NodeId node = no_node;
  if (policy == PlacePolicy::automatic) node = place_automatically(parent, birth);
  if (policy == PlacePolicy::random) {
    Tour tour = new_tour();
    node = advance(tour);
  }
  return node == no_node ? roster_.here() : node;
}

Placer::Run& Placer::run_of(Pid parent) {
  Run& run = runs_[(parent.number * 2654435761U >> 16) % runs_.size()];
  if (run.parent != parent) run = {.parent = parent, .tour = new_tour()};
  return run;
}

NodeId Placer::place_automatically(Pid parent, const Birth& birth) {
  Run& run = run_of(parent);
  const bool still_good = accepts_work(run.node) && !crowded_.test(number_of(run.node));
  // An only child follows its predecessor, whose node has the code and an open link.
  if (birth.siblings == 0 && still_good) return run.node;
  // The parent's node takes its turn once every other has had a child.
  if (birth.parent_rank == 0 && birth.siblings == open_peers_.size() && accepts_work(roster_.here())) {
    return roster_.here();
  }
  // A leader is likely to have many children, whose reports should not all go to one node.
  if (birth.leads_group || run.left == 0 || !still_good) {
    run.node = advance(run.tour);
    run.left = birth.leads_group ? 1 : run_length(run, birth);
    run.earlier_runs = std::min<int>(run.earlier_runs + 1, max_node);
  }
  --run.left;
  return run.node;
}

// No parent knows how large its job is. Its rank says how many relatives were forked before it, and it
// supposes that they have children as it does. journal/placement.md has the figures behind the constants.
std::uint32_t Placer::run_length(const Run& run, const Birth& birth) const {
  const auto nodes = static_cast<std::uint32_t>(open_peers_.size()) + 1;
  if (birth.siblings + 16 * birth.parent_rank < std::min(nodes, most_singles)) return 1;
  if (fixed_run_ != 0) return fixed_run_;
  const double covered = std::min(1.0, (4.0 * birth.parent_rank + run.earlier_runs) / nodes);
  const auto length =
      shortest_run + static_cast<std::uint32_t>((longest_run - shortest_run) * covered * covered * covered);
  // A small job must not be left with one node that holds much of it.
  return std::min(length, 5 + birth.siblings / 32);
}

}  // namespace vproc::balance
