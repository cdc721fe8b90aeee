#include "vproc/moves/launch_plan.h"

#include <algorithm>
#include <random>
#include <utility>

#include "link/grid.h"

namespace vproc {
namespace {

// The last size in 1..most for which `holds`, or else 0. It must hold for all below that.
template <class Holds>
std::uint32_t largest(std::uint64_t most, Holds holds) {
  std::uint64_t low = 0;
  while (low < most) {
    const std::uint64_t middle = (low + most + 1) / 2;
    if (holds(static_cast<std::uint32_t>(middle))) {
      low = middle;
    } else {
      most = middle - 1;
    }
  }
  return static_cast<std::uint32_t>(low);
}

}  // namespace

LaunchPlan::LaunchPlan(const Roster& roster, const NodeSet& avoided, std::uint32_t seed)
    : roster_(roster), seed_(seed), taken_(avoided) {
  for (const Member& member : roster.view().members) {
    if (!member.is_open()) continue;
    ++nodes_;
    cores_ += member.capacity.cores;
  }
}

void LaunchPlan::add(Pid parent, Incarnation home, std::uint16_t share, std::uint32_t children) {
  const auto [family, is_new] = families_.try_emplace(parent);
  if (is_new) shares_ += share;
  family->second.home = home;
  family->second.waiting += children;
  children_ += children;
  taken_.set(number_of(home.node));
  used_.set(number_of(home.node));
}

LaunchPlan::Sizes LaunchPlan::choose_sizes() const {
  constexpr std::uint64_t harmless_plot = 7;  // Beyond that, parents use their silent siblings' shares too.
  const std::uint64_t of_farm = nodes_to_use(nodes_);
  const std::uint64_t wanted =
      std::min(of_farm, std::max(of_farm * shares_ / whole_farm, children_ / harmless_plot));

  const std::uint32_t at_home = largest(children_, [this](std::uint32_t room) {
    std::uint64_t kept = 0;
    for (const auto& [parent, family] : families_) kept += family.at_home + family.staying_in(room);
    return kept <= children_ * 3 / 8;
  });
  // The parents' own nodes may be enough, and the few large families among them must still be spread.
  const std::uint64_t twice_the_mean = 2 * children_ / std::max<std::uint64_t>(wanted, used_.count());
  const std::uint32_t plot = largest(twice_the_mean, [&](std::uint32_t size) {
    std::uint64_t used = used_.count();
    for (const auto& [parent, family] : families_)
      used += (family.waiting - family.staying_in(std::min(size, at_home)) + size - 1) / size;
    return used >= wanted;
  });
  return {std::max(plot, 1U), std::min(plot, at_home)};
}

std::uint32_t LaunchPlan::scaled_to(NodeId node, std::uint32_t size) const {
  const std::uint64_t cores = std::max<std::size_t>(cores_, 1);
  return static_cast<std::uint32_t>((size * nodes_ * roster_.find(node)->capacity.cores + cores / 2) / cores);
}

// Small families choose first, since large ones use up the nodes in their lines.
std::vector<LaunchPlan::Deal> LaunchPlan::deal() {
  std::vector<Deal> deals;
  for (const auto& [parent, family] : families_) {
    if (family.waiting != 0) deals.push_back({parent, family.home});
  }
  if (deals.empty()) return deals;
  std::ranges::stable_sort(deals, {}, [this](const Deal& deal) { return families_.at(deal.parent).waiting; });
  const Sizes sizes = choose_sizes();
  if (free_.empty()) list_free_nodes();
  for (Deal& deal : deals) deal.plots = plots_for(families_.at(deal.parent), sizes);
  std::erase_if(free_, [this](NodeId node) { return taken_[number_of(node)]; });
  return deals;
}

void LaunchPlan::list_free_nodes() {
  free_ = nodes_in(roster_.open() & ~taken_);
  std::ranges::shuffle(free_, std::minstd_rand(seed_++));
}

// The nodes that are quickest to reach come first. The plot at home is last, so that its children do not hold
// up their siblings' leaving.
std::vector<LaunchPlan::Plot> LaunchPlan::plots_for(Family& family, Sizes sizes) {
  const NodeId home = family.home.node;
  const std::uint32_t staying =
      family.staying_in(roster_.accepts_work(home) ? scaled_to(home, sizes.at_home) : 0);
  family.at_home += staying;
  std::uint32_t left = std::exchange(family.waiting, 0) - staying;
  if (!roster_.is_alive(family.home)) return {};

  std::vector<Plot> plots;
  const auto take = [&](const auto& suits) {
    for (auto node = free_.begin(); left != 0 && node != free_.end(); ++node) {
      if (taken_[number_of(*node)] || !roster_.accepts_work(*node) || !suits(*node)) continue;
      taken_.set(number_of(*node));
      used_.set(number_of(*node));
      plots.push_back({*node, std::clamp(scaled_to(*node, sizes.plot), 1U, left)});
      left -= plots.back().children;
    }
  };
  const Machines& machines = roster_.machines();
  if (machines.count() > 1 && machines.nodes_beside(home).size() > 1) {
    take([&](NodeId node) {
      return machines.are_together(node, home) && ++family.plots_beside < nodes_ / families_.size();
    });
  }
  if (const Grid grid; grid.is_used(roster_)) {
    const std::size_t side = grid.width_for(roster_), own = number_of(home);
    take([&](NodeId node) {
      return number_of(node) / side == own / side || number_of(node) % side == own % side;
    });
  }
  const auto any = [](NodeId) { return true; };
  take(any);
  if (left != 0) {
    taken_.reset();
    list_free_nodes();
    take(any);
  }
  if (staying != 0) plots.push_back({home, staying});
  return plots;
}

}  // namespace vproc
