// Tells a connection that is blocked from one that shares a full link. The kernel resends on both, but only
// on the second does what it resends get through.
#pragma once

#include <optional>

#include "base/timers.h"
#include "net/socket.h"

namespace vproc::net {

// One for all of a node's connections.
class Blockages {
 public:
  // Kept with each connection, from the first look that finds it in trouble until it advances.
  struct Trouble {
    Instant since, seen_at;
    std::uint64_t bytes_acknowledged = 0;
    bool has_lost_bytes = false;
  };

  // While no connection has lately recovered from a loss, any trouble counts at once.
  bool is_blocked(const Progress& progress, std::optional<Trouble>& trouble, Instant now);

 private:
  Instant congested_until_ = Instant::min();
};

}  // namespace vproc::net
