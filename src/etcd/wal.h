// Reads how far a stopped member's write-ahead log goes, as etcd would find it at its next start.
#pragma once

#include <cstdint>
#include <filesystem>

namespace vproc::etcd {

// In Raft's order: the greater log has every committed entry that the lesser has.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const LogPosition&) const = default;
};

// All zero if there is no log.
struct LogEnd {
  LogPosition position;
  std::uint64_t member = 0;    // The ID under which it was written.
  std::uint32_t checksum = 0;  // Of all that was ever written, votes included.
  std::filesystem::path file;  // The newest.
  bool has_snapshot = false;   // In that file.
  std::uint64_t cluster = 0;

  // The first leader of a new or restored cluster is elected in term 2.
  bool is_unused() const { return !has_snapshot && position.term <= 1; }
  bool is_just_restored() const { return has_snapshot && position.term == 1; }
};

// A record that is torn or damaged ends its file.
LogEnd read_log_end(const std::filesystem::path& data_folder);

}  // namespace vproc::etcd
