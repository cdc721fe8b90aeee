// Where a path leads, through whatever links are on its way.
#pragma once

#include <string>

#include "streams/local_things.h"

namespace vproc::files {

// `path` is absolute. Nothing need have the name, or its folder. Links in /proc are not followed, since they
// would mean this process. It may wait for a file server.
std::string follow_links(const std::string& path);

// As local::Vet says. `root` goes before each path, for a process that may have mounts of its own. It may
// wait for a file server.
local::Reply find_planted(const local::Vet& vet, const std::string& root = "");

}  // namespace vproc::files
