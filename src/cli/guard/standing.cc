#include "cli/guard/standing.h"

namespace vproc::guard {

using enum Standing::Disk;

bool is_ahead(const Standing& ours, const Standing& theirs, const std::optional<Standing>& third) {
  // A database has only what was committed, so one of the whole logs must reach as far.
  const auto covers_theirs = [&](const Standing& other) {
    return other.disk == whole && other.cluster == theirs.cluster &&
           theirs.position.index <= other.position.index;
  };
  if (ours.disk != whole || theirs.disk == lost) return false;
  if (theirs.disk == founding || theirs.disk == given_up) return true;
  if (theirs.cluster != ours.cluster) return false;
  if (theirs.disk == torn) return covers_theirs(ours) || (third && covers_theirs(*third));
  return std::tie(theirs.position, theirs.peer_url) < std::tie(ours.position, ours.peer_url);
}

bool may_found_with(const Standing& ours, const Standing& theirs) {
  return ours.disk == founding && theirs.disk == founding && ours.token == theirs.token;
}

}  // namespace vproc::guard
