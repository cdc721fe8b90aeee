// A process's mappings, and how its copy's are brought into line with them without losing the pages that have
// arrived. Both ends of a move work that out, and must agree.
#pragma once

#include <map>

#include "native/move/file_identity.h"
#include "native/move/pages.h"
#include "native/trace/injector.h"

namespace vproc::native {

// Why no copy of the mapping can be made, if so.
std::optional<std::string> objection_to(const procfs::Mapping& mapping);
bool may_be_made_writable(pid_t pid, const procfs::Mapping& mapping);

// The first place from `lowest` on where `size` bytes meet none of `taken`.
Address find_gap(Mappings taken, Address lowest, std::uint64_t size);

// For each of `after`, the part that keeps the pages which it had under `before`. It may be empty.
struct Kept {
  Extent part;
  const procfs::Mapping* was = nullptr;
};
std::vector<Kept> kept_parts(const Mappings& before, const Mappings& after);

using MappedFile = std::pair<std::string, std::uint64_t>;  // Its path, and its inode at the source.
using Looks = std::map<MappedFile, Address>;               // Where Identifier::in will find each.

// Leaves the kernel's own mappings alone. `free_fd` is the copy's lowest free descriptor. Looks at each file
// that it opens.
Looks add_rearrangement(CallTable& table, const Mappings& before, const Mappings& after, int free_fd);

}  // namespace vproc::native
