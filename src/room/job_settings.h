// What `vp priority` and `vp limit` set. It is kept on the job's record, from which the matcher reads it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace vproc::room {

using Priority = std::int8_t;
inline constexpr int lowest_priority = -100, highest_priority = 100;

// Of two copies the greater stands, so they can be merged in any order.
template <class T>
struct Revised {
  std::uint64_t revision = 0;
  T value{};
  auto operator<=>(const Revised&) const = default;
};

// What is empty stays as it is. An empty value inside lifts the limit.
struct SettingsChange {
  std::optional<Priority> priority;
  std::optional<std::optional<std::uint32_t>> cores;
  std::optional<std::optional<std::uint64_t>> memory;
  bool operator==(const SettingsChange&) const = default;
};

struct JobSettings {
  Revised<Priority> priority;
  Revised<std::optional<std::uint32_t>> cores;   // The most that its needs may hold together.
  Revised<std::optional<std::uint64_t>> memory;  // Of each need that has yet to begin.
  // As an operator has lowered those three. Only an operator may set them any higher.
  Revised<std::optional<Priority>> highest_priority;
  Revised<std::optional<std::uint32_t>> most_cores;
  Revised<std::optional<std::uint64_t>> most_memory;

  std::uint64_t revision() const { return std::max({priority.revision, cores.revision, memory.revision}); }
  // It leaves alone what has a later revision.
  void apply(const SettingsChange& change, std::uint64_t its_revision) {
    const auto revise = [its_revision](auto& setting, const auto& value) {
      if (value) setting = std::max(setting, {its_revision, *value});
    };
    revise(priority, change.priority);
    revise(cores, change.cores);
    revise(memory, change.memory);
    stay_below_ceilings();
  }
  // To set a value that is in force holds it there. To raise one makes no ceiling, but lifts any that there
  // is.
  void apply_as_operator(const SettingsChange& change, std::uint64_t its_revision) {
    const auto move_ceiling = [its_revision](auto& ceiling, const auto& setting, const auto& value) {
      if (!value || setting.revision >= its_revision) return;
      if (ceiling.value || !exceeds(*value, setting.value)) ceiling = {its_revision, *value};
    };
    move_ceiling(highest_priority, priority, change.priority);
    move_ceiling(most_cores, cores, change.cores);
    move_ceiling(most_memory, memory, change.memory);
    apply(change, its_revision);
  }
  // An empty value is no limit.
  template <class One, class Other>
  static bool exceeds(const One& one, const Other& other) {
    const std::optional value = one, limit = other;
    return limit && (!value || *value > *limit);
  }
  void merge(const JobSettings& other) {
    priority = std::max(priority, other.priority);
    cores = std::max(cores, other.cores);
    memory = std::max(memory, other.memory);
    highest_priority = std::max(highest_priority, other.highest_priority);
    most_cores = std::max(most_cores, other.most_cores);
    most_memory = std::max(most_memory, other.most_memory);
    stay_below_ceilings();
  }
  // The job's user may have made a later change, before that node had heard of the operator's.
  void stay_below_ceilings() {
    if (exceeds(priority.value, highest_priority.value)) priority.value = *highest_priority.value;
    if (exceeds(cores.value, most_cores.value)) cores.value = most_cores.value;
    if (exceeds(memory.value, most_memory.value)) memory.value = most_memory.value;
  }
  bool operator==(const JobSettings&) const = default;
};

}  // namespace vproc::room
