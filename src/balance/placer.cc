#include "balance/placer.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "link/grid.h"
#include "vproc/moves/launch_plan.h"

namespace vproc::balance {
namespace {

constexpr std::uint32_t longest_run = 32;
constexpr std::uint32_t harmless_run = 7;  // However small the job.
constexpr double dense_share = 0.25;       // Of a node: the parent is one of several that each node has.
constexpr int crowded_nodes_passed = 4;
constexpr std::size_t parents_remembered = 896;

// Children that do real work must stay spread, so a parent has to show that its own do not.
constexpr Duration short_life = 200ms;
constexpr std::uint16_t short_lives_to_churn = 8;

constexpr std::size_t strides_kept = 32;
// Parents keep children on their own machine only if it has at least so many of them, so that it evens out.
constexpr std::size_t least_parents_on_a_machine = 4;
constexpr double least_parents_in_line = 8;  // The same for a row and column of the grid.
constexpr std::uint32_t shortest_run_beside =
    3;  // Shorter ones are a small job's, which costs little anyway.

// How much the steps of a tour bunch together before it is complete: the sum of the quotients in Euclid's
// algorithm, which is least near the golden ratio. Empty if the tour would miss some places.
std::optional<std::uint32_t> bunching(std::uint32_t places, std::uint32_t stride) {
  std::uint32_t sum = 0;
  while (stride != 0) {
    sum += places / stride;
    places = std::exchange(stride, places % stride);
  }
  return places == 1 ? std::optional(sum) : std::nullopt;
}

// Any number of steps by one of these covers the places about evenly, and so the machines too.
std::vector<std::uint32_t> even_strides(std::uint32_t places) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> ranked;
  for (std::uint32_t stride = 1; stride < std::max(places, 2U); ++stride) {
    if (const auto sum = bunching(std::max(places, 1U), stride)) ranked.emplace_back(*sum, stride);
  }
  std::ranges::sort(ranked);
  ranked.resize(std::min(strides_kept, (ranked.size() + 1) / 2));
  std::vector<std::uint32_t> strides(ranked.size());
  std::ranges::transform(ranked, strides.begin(), &std::pair<std::uint32_t, std::uint32_t>::second);
  return strides;
}

// With the open nodes in a ring, machine by machine, those a machine's length before and after this one. So
// partnership is mutual, and it is between machines unless one has most of the nodes.
std::array<NodeId, 2> partners_of(NodeId here, const View& view) {
  std::vector<const Member*> ring;
  for (const Member& member : view.members) {
    if (member.is_open() || member.node == here) ring.push_back(&member);
  }
  if (ring.size() < 2) return {no_node, no_node};
  std::ranges::stable_sort(ring, {}, &Member::machine);
  std::size_t place = 0, largest = 1;
  for (std::size_t i = 0; i < ring.size(); ++i) {
    if (ring[i]->node == here) place = i;
    if (i >= largest && ring[i]->machine == ring[i - largest]->machine) ++largest;
  }
  const std::size_t reach = 2 * largest <= ring.size() ? largest : 1;
  return {ring[(place + reach) % ring.size()]->node, ring[(place + ring.size() - reach) % ring.size()]->node};
}

}  // namespace

Placer::Placer(Roster& roster, const Timers& timers, std::uint64_t seed)
    : roster_(roster),
      timers_(timers),
      random_((seed + number_of(roster.here())) * 0x9e3779b97f4a7c15U >> 33) {
  own_tour_ = new_tour();
}

// Only when it is needed, since most nodes place nothing in most views.
void Placer::list_open_nodes() {
  if (std::exchange(listed_in_, roster_.view().number) == roster_.view().number) return;
  open_peers_ = in_line_ = {};
  const Grid grid;
  most_cores_ = 1;
  for (const Member& member : roster_.view().members) {
    if (!member.is_open() || member.node == roster_.here()) continue;
    open_peers_.nodes.push_back(member.node);
    if (grid.is_used(roster_) && grid.is_in_line(roster_, member.node)) in_line_.nodes.push_back(member.node);
    most_cores_ = std::max(most_cores_, member.capacity.cores);
  }
  const auto machine_of = [this](NodeId node) { return roster_.machines().of(node); };
  if (!std::ranges::is_sorted(open_peers_.nodes, {}, machine_of))
    std::ranges::stable_sort(open_peers_.nodes, {}, machine_of);
  partners_.reset();
}

Placer::Tour Placer::new_tour() {
  return {.position = static_cast<std::uint32_t>(random_()), .stride = static_cast<std::uint32_t>(random_())};
}

NodeId Placer::advance(Tour& tour, Ring& ring) {
  if (ring.strides.empty()) ring.strides = even_strides(ring.size());
  NodeId fallback = no_node;
  int passed = 0;
  for (std::size_t left = ring.size(); left > 0 && passed < crowded_nodes_passed; --left) {
    tour.position = (tour.position + ring.strides[tour.stride % ring.strides.size()]) % ring.size();
    const NodeId node = ring.nodes[tour.position];
    if (roster_.is_suspect(node)) continue;
    fallback = node;
    if (crowded_.test(number_of(node))) {
      ++passed;
      continue;
    }
    // Each node is taken in proportion to its cores.
    const std::uint32_t cores = roster_.find(node)->capacity.cores;
    if (cores == most_cores_ || random_() % most_cores_ < cores) return node;
  }
  return fallback;
}

NodeId Placer::next_peer() {
  list_open_nodes();
  return advance(own_tour_);
}

NodeId Placer::place(PlacePolicy policy, const Birth& birth) {
  NodeId node = no_node;
  if (policy != PlacePolicy::here) list_open_nodes();
  if (policy == PlacePolicy::automatic)
    node = birth.is_program ? place_program(birth) : place_automatically(birth);
  if (policy == PlacePolicy::random) {
    Tour tour = new_tour();
    node = advance(tour);
  }
  return node == no_node ? roster_.here() : node;
}

Placer::Run& Placer::run_of(Pid parent) {
  if (const auto known = runs_.find(parent); known != runs_.end()) return known->second;
  if (runs_.size() == parents_remembered) runs_.clear();
  return runs_[parent] = {.tour = new_tour()};
}

bool Placer::is_churning(Run& run, const Birth& birth) {
  const Duration gap = timers_.now() - std::exchange(run.last_birth, timers_.now());
  if (birth.family > 1 || run.placed == 0 || gap > short_life) {
    run.hurried = 0;
  } else if (run.hurried < short_lives_to_churn) {
    ++run.hurried;
  }
  return run.hurried == short_lives_to_churn;
}

NodeId Placer::partner_for(Pid parent) {
  if (!partners_) partners_ = partners_of(roster_.here(), roster_.view());
  const std::size_t first = parent.number * 2654435761U >> 31;
  for (const NodeId partner : {(*partners_)[first], (*partners_)[1 - first]}) {
    if (has_room(partner)) return partner;
  }
  return no_node;
}

NodeId Placer::place_automatically(const Birth& birth) {
  if (roster_.accepts_work(birth.plot)) return birth.plot;
  Run& run = run_of(birth.parent);
  if (is_churning(run, birth)) {
    if (const NodeId partner = partner_for(birth.parent); partner != no_node) return partner;
  }
  const bool is_first_and_only = birth.is_workers_child && run.placed == 0 && birth.family == 1;
  if (is_first_and_only && nodes_in_share(birth) <= dense_share && has_room(roster_.here())) {
    ++run.placed;
    return roster_.here();
  }
  const bool still_good = has_room(run.node);
  // An only child follows its predecessor, whose node has the code and an open link.
  if (birth.family == 1 && still_good) return run.node;
  // The node of a job's leader takes its turn once every other has had a child.
  const bool our_turn = run.placed++ == open_peers_.size() && birth.parent_share == whole_farm;
  if (our_turn && birth.family > open_peers_.size() && roster_.accepts_work(roster_.here()))
    return roster_.here();
  // A leader is likely to have many children, whose reports should not all go to one node.
  if (birth.leads_group || run.left == 0 || !still_good) {
    run.node = next_beside(run, birth);
    if (run.node == no_node) run.node = next_in_line(run, birth);
    if (run.node == no_node) run.node = next_in_lap(run, birth);
    run.left = birth.leads_group ? 1 : run_length(birth);
  }
  --run.left;
  return run.node;
}

// A parent whose share of the farm is a small part of a machine takes the nodes that follow its own, and so
// spares the network. The tour that placed it has left about that many between it and the next such parent.
NodeId Placer::next_beside(Run& run, const Birth& birth) const {
  const std::span<const NodeId> machine = roster_.machines().nodes_beside(roster_.here());
  const auto share = static_cast<std::size_t>(nodes_in_share(birth));
  if (birth.leads_group || roster_.machines().count() == 1 || run.taken_beside >= share) return no_node;
  if (share * least_parents_on_a_machine > machine.size() || run_length(birth) < shortest_run_beside)
    return no_node;
  ++run.taken_beside;
  const std::size_t own_place = std::ranges::lower_bound(machine, roster_.here()) - machine.begin();
  const NodeId node = machine[(own_place + run.taken_beside) % machine.size()];
  return has_room(node) ? node : no_node;
}

// One of many parents uses its own row and column first, since those are reached with no corner. Between them
// the parents' lines cover the farm.
NodeId Placer::next_in_line(Run& run, const Birth& birth) {
  if (run.taken_in_line >= in_line_.size() ||
      nodes_in_share(birth) * least_parents_in_line > static_cast<double>(in_line_.size()))
    return no_node;
  ++run.taken_in_line;
  const NodeId node = advance(run.tour, in_line_);
  return has_room(node) ? node : no_node;
}

double Placer::nodes_in_share(const Birth& birth) const {
  return static_cast<double>(open_peers_.size() + 1) * birth.parent_share / whole_farm;
}

// The parent's first child is on this node, so this node's next turn comes after every other's.
NodeId Placer::place_program(const Birth& birth) {
  const NodeId here = roster_.here();
  if (birth.seat == here ? roster_.accepts_work(here) : has_room(birth.seat)) return birth.seat;
  Run& run = run_of(birth.parent);
  ++run.placed;
  if (run.placed % (open_peers_.size() + 1) == 0 && has_room(here)) return here;
  return advance(run.tour);
}

// How many nodes the family keeps to, or 0 if it may use all.
std::uint32_t Placer::lap_of(const Birth& birth) const {
  const std::size_t nodes = open_peers_.size() + 1, lap = LaunchPlan::nodes_to_use(nodes);
  const bool is_large = nodes >= LaunchPlan::least_nodes && birth.family >= lap * harmless_run;
  return is_large && birth.parent_share == whole_farm && !birth.leads_group ? lap : 0;
}

NodeId Placer::next_in_lap(Run& run, const Birth& birth) {
  if (const std::uint32_t lap = lap_of(birth); lap != 0) {
    if (run.runs_in_lap >= lap) {
      run.tour.position = run.lap_start;
      run.runs_in_lap = 0;
    }
    if (run.runs_in_lap++ == 0) run.lap_start = run.tour.position;
  }
  return advance(run.tour);
}

std::uint32_t Placer::run_length(const Birth& birth) const {
  if (const std::uint32_t lap = lap_of(birth); lap != 0) return std::min(birth.family / lap, 2 * longest_run);
  const double nodes = nodes_in_share(birth);
  const auto to_cover = static_cast<std::uint32_t>(std::lround(birth.family / std::max(nodes, 1.0)));
  // A small job must not be left with one node that holds much of it.
  return std::clamp(to_cover, 1U, std::min(longest_run, harmless_run + birth.family / 64));
}

}  // namespace vproc::balance
