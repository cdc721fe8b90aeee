// How each system call, and each kind of descriptor, can pass news between machines. Open files are flushed
// before news leaves, and refreshed once it has come: docs/internals/shared-paths.md.
//
// Invariant: a call or a kind that is not listed counts as news both ways, so an omission costs only time.
#pragma once

#include <cstdint>
#include <optional>

#include "streams/descriptors.h"

namespace vproc::native {

struct NewsRule {
  enum class Role : std::uint8_t {
    unlisted,
    none,        // It stays within the machine, or uses a channel whose order vproc does not keep.
    any,         // It may tell or learn anything.
    tells,       // Another process may hear of it.
    signals,     // The same, unless the caller signals itself. `argument` is the signal.
    learns,      // By its result: see `brings_news`.
    uses,        // The descriptors `gives_to` and `takes_from`, whose Carrier decides.
    closes,      // The descriptor `argument`.
    closes_any,  // Of its descriptors.
    locks,
  };
  Role role = Role::unlisted;
  // Each is the place of an argument.
  std::optional<int> gives_to, takes_from;
  int argument = 0;
};

// `second_argument` tells fcntl's commands apart.
NewsRule news_rule(long call, int second_argument = 0);

// What lies behind a descriptor.
enum class Carrier : std::uint8_t {
  channel,   // A process on another node may be at its other end.
  far_file,  // Another machine's kernel reads and writes the file, past this machine's cache.
  own,       // This machine's kernel serves it. Circles see to its pipes.
  outlet,    // Nothing that it gives or takes is another process's of the job.
};

// For a proxy. `type` is the S_IFMT bits of what it stands for.
Carrier carrier_of(Description::Kind kind, std::uint32_t type);

}  // namespace vproc::native
