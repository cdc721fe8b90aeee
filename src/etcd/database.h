// Reads a stopped member's database, which is a file of bbolt's.
#pragma once

#include <cstdint>
#include <filesystem>

namespace vproc::etcd {

inline std::filesystem::path database_in(const std::filesystem::path& data_folder) {
  return data_folder / "member/snap/db";
}

// The index of the last entry that it has taken in. etcd skips every entry up to there. 0 if it cannot be
// read.
std::uint64_t read_applied_index(const std::filesystem::path& data_folder);

}  // namespace vproc::etcd
