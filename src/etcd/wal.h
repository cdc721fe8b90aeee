// Reads how far a stopped member's write-ahead log goes, as etcd would find it at its next start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <tl/expected.hpp>
#include <vector>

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
  bool is_damaged = false;  // That file goes on, with a record that is not whole.

  // By `etcdctl snapshot restore`, with no leader since: the first is elected in term 2.
  bool is_just_restored() const { return has_snapshot && position.term == 1; }
};

// A record that is torn or damaged ends its file.
LogEnd read_log_end(const std::filesystem::path& data_folder);

// The IDs of all the members, present or removed, that its log and its snapshots tell of.
std::set<std::uint64_t> read_known_members(const std::filesystem::path& data_folder);

struct Voter {
  std::uint64_t id = 0;
  std::string peer_url;
};

// The members that vote as of the end of its log. Those that the log itself adds come last, in its order.
std::vector<Voter> read_voters(const std::filesystem::path& data_folder);

// Replaces a member's data with a log under those IDs that has no entry.
tl::expected<void, std::string> write_empty_log(const std::filesystem::path& data_folder,
                                                std::uint64_t cluster, std::uint64_t member);

}  // namespace vproc::etcd
