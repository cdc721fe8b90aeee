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

  std::uint64_t revision() const { return std::max({priority.revision, cores.revision, memory.revision}); }
  // It leaves alone what has a later revision.
  void apply(const SettingsChange& change, std::uint64_t its_revision) {
    const auto revise = [its_revision](auto& setting, const auto& value) {
      if (value) setting = std::max(setting, {its_revision, *value});
    };
    revise(priority, change.priority);
    revise(cores, change.cores);
    revise(memory, change.memory);
  }
  void merge(const JobSettings& other) {
    priority = std::max(priority, other.priority);
    cores = std::max(cores, other.cores);
    memory = std::max(memory, other.memory);
  }
  bool operator==(const JobSettings&) const = default;
};

}  // namespace vproc::room
