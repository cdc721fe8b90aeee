#include "balance/placer.h"

#include <algorithm>
#include <cmath>

namespace vproc::balance {
namespace {

constexpr std::uint32_t longest_run = 32;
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

NodeId Placer::place(PlacePolicy policy, const Birth& birth) {
  NodeId node = no_node;
  if (policy == PlacePolicy::automatic) node = place_automatically(birth);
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

NodeId Placer::place_automatically(const Birth& birth) {
  Run& run = run_of(birth.parent);
  const bool still_good = roster_.accepts_work(run.node) && !crowded_.test(number_of(run.node));
  // An only child follows its predecessor, whose node has the code and an open link.
  if (birth.family == 1 && still_good) return run.node;
  // The node of a job's leader takes its turn once every other has had a child.
  const bool our_turn = run.placed++ == open_peers_.size() && birth.parent_share == whole_farm;
  if (our_turn && birth.family > open_peers_.size() && roster_.accepts_work(roster_.here()))
    return roster_.here();
  // A leader is likely to have many children, whose reports should not all go to one node.
  if (birth.leads_group || run.left == 0 || !still_good) {
    run.node = advance(run.tour);
    run.left = birth.leads_group ? 1 : run_length(birth);
  }
  --run.left;
  return run.node;
}

std::uint32_t Placer::run_length(const Birth& birth) const {
  const double nodes = static_cast<double>(open_peers_.size() + 1) * birth.parent_share / whole_farm;
  const auto to_cover = static_cast<std::uint32_t>(std::lround(birth.family / std::max(nodes, 1.0)));
  // No parent knows how large its job is, and a small one must not be left with one node that holds much of
  // it.
  return std::clamp(to_cover, 1U, std::min(longest_run, 7 + birth.family / 64));
}

}  // namespace vproc::balance
