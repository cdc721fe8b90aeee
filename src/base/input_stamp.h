// Tells a detached job's stdin from another file at its path. Machines may differ on inodes and exact times.
#pragma once

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <cstdint>
#include <string>
#include <string_view>

namespace vproc {

inline constexpr std::size_t stamped_head_size = 64 << 10;

// `head` is the file's first bytes, up to that size. The time stands for the rest.
inline std::string stamp_of_input(std::string_view head, std::uint64_t size, std::int64_t modified_s) {
  boost::crc_32_type sum;
  sum.process_bytes(head.data(), head.size());
  return fmt::format("{}:{}:{}", size, sum.checksum(), size > head.size() ? modified_s : 0);
}

}  // namespace vproc
