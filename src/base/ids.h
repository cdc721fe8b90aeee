// The names of nodes, processes, groups, sessions, jobs and users.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <utility>

namespace vproc {

enum class NodeId : std::uint16_t {};  // From 1 to max_node.
inline constexpr NodeId no_node{0};
inline constexpr std::uint16_t max_node = 4080;
constexpr std::uint16_t number_of(NodeId node) { return static_cast<std::uint16_t>(node); }
constexpr bool is_valid(NodeId node) { return node != no_node && number_of(node) <= max_node; }

using ViewNumber = std::uint32_t;

// One life of a node, named by the view that admitted it. A dead incarnation never returns.
struct Incarnation {
  NodeId node{};
  ViewNumber since = 0;
  auto operator<=>(const Incarnation&) const = default;
};

inline constexpr int node_bits = 12, serial_bits = 30 - node_bits;
static_assert(max_node < 1 << node_bits);
// Linux's own PIDs are all lower. So neither kind can be taken for the other, by `kill` or in /proc.
inline constexpr std::uint32_t lowest_pid = 1U << 22;
inline constexpr std::uint32_t highest_pid = (1U << 30) - 1;  // A mutex has no room for a higher owner.

constexpr std::uint32_t first_pid_of(NodeId node) {
  return lowest_pid + ((number_of(node) - 1U) << serial_bits);
}
static_assert(first_pid_of(NodeId{max_node + 1}) == highest_pid + 1);

// The one exception. A standalone shell's first process goes by the real PID that its caller knows, so that
// other programs can probe and signal its `$$`. Only vsh sets this, before it has a node or a thread.
inline std::optional<std::uint32_t> borrowed_pid;
inline constexpr NodeId lone_node{1};

// False for init, and for the IDs of the machine's processes and of programs' later threads.
inline bool is_cluster_pid(std::int64_t number) { return number >= lowest_pid || borrowed_pid == number; }

// `number` is what users see: its origin's first PID plus a serial. `birth` tells apart the successive
// owners of one number, so that a late message cannot hit a successor. An ID typed by a user is bare: birth 0
// matches whoever owns the number now.
template <class Tag>
struct Id {
  std::uint32_t number = 0;
  std::uint32_t birth = 0;

  NodeId origin() const {
    if (number < lowest_pid || number > highest_pid) return borrowed_pid == number ? lone_node : no_node;
    return static_cast<NodeId>(((number - lowest_pid) >> serial_bits) + 1);
  }
  constexpr bool is_bare() const { return birth == 0; }
  constexpr bool matches(Id actual) const {
    return number == actual.number && (is_bare() || birth == actual.birth);
  }
  auto operator<=>(const Id&) const = default;
  template <class H>
  friend H AbslHashValue(H state, Id id) {
    return H::combine(std::move(state), std::uint64_t{id.birth} << 32 | id.number);
  }
};
using Pid = Id<struct PidTag>;
using Pgid = Id<struct PgidTag>;
using Sid = Id<struct SidTag>;
using JobId = Id<struct JobTag>;

inline constexpr Pid init_pid{1, 0};
inline constexpr std::uint32_t never_born = 1U << 31;  // A birth that no origin gives.

constexpr Pgid group_led_by(Pid leader) { return {leader.number, leader.birth}; }
constexpr Sid session_led_by(Pid leader) { return {leader.number, leader.birth}; }
constexpr JobId job_led_by(Pid leader) { return {leader.number, leader.birth}; }
template <class Tag>
constexpr Pid leader_of(Id<Tag> id) {
  return {id.number, id.birth};
}

enum class Uid : std::uint32_t {};
inline constexpr Uid root_uid{0};

}  // namespace vproc
