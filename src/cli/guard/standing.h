// What a waiting member tells of its disk, and what follows when several are compared.
#pragma once

#include <optional>

#include "etcd/wal.h"

namespace vproc::guard {

struct Standing {
  enum class Disk : std::uint8_t {
    lost,      // It is empty, or of another cluster than the member's file names.
    founding,  // It has been in no cluster yet, and the operator has ordered one.
    given_up,  // The member was joining as a learner, or has been told to.
    torn,      // Its database is ahead of its log, so it would skip new entries. It is a copy, or is damaged.
    whole,
  };

  Disk disk = Disk::lost;
  std::string peer_url;
  std::string token;
  std::uint64_t cluster = 0;
  etcd::LogPosition position;  // Of its log, or of its database if that is further.
};

// Whether ours may start because theirs stays out. `third` is as it was last heard, if it was.
bool is_ahead(const Standing& ours, const Standing& theirs, const std::optional<Standing>& third);
bool may_found_with(const Standing& ours, const Standing& theirs);

}  // namespace vproc::guard
