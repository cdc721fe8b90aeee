// What a waiting member tells of its disk, and what follows when several are compared.
#pragma once

#include <optional>

#include "etcd/wal.h"

namespace vproc::guard {

struct Standing {
  etcd::LogPosition position;  // Of its log, or of its database if that is further.
  // A member gets a new ID at each start without proof, and both others must store it. So these tell a
  // history from one that was abandoned.
  std::set<std::uint64_t> known_members;
  bool is_just_restored = false;
  std::string peer_url;
  std::uint64_t member = 0;  // 0 if it has no log.
  std::uint64_t cluster = 0;
  std::vector<etcd::Voter> voters;
  // Its database is ahead of its log, as in a folder that was copied while etcd ran. Started so, it would
  // skip new entries.
  bool is_torn = false;
  bool is_damaged = false;   // It is torn since its log has a bad record, so its database is suspect too.
  bool is_joining = false;   // It has given up its data, and tells nothing of them.
  bool is_seconder = false;  // It has made the empty log that a Revival asks for.
};

// The ends of two logs say nothing if their histories have parted. The third member then decides.
bool is_ahead(const Standing& ours, const Standing& theirs, const Standing& third);

// How the store starts when the two best disks could not elect a leader as they are. The source keeps its
// data. The seconder gives up its own for an empty log, under the ID by which the source knows it. With no
// entries it can only elect the source, and is then sent that one's data. The third joins as a learner.
struct Revival {
  std::string source;  // Its peer URL.
  // If so, the others first give up their data, and the source then restores its database as a snapshot.
  bool is_source_torn = false;
  etcd::Voter seconder;
  std::uint64_t cluster = 0;
};

// The same for any order of the three. Empty if none is needed, or if a disk has been lost.
std::optional<Revival> plan_revival(const Standing& one, const Standing& another, const Standing& third);

}  // namespace vproc::guard
