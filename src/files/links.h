// Where a path leads, through whatever links are on its way.
#pragma once

#include <string>

namespace vproc::files {

// `path` is absolute. Nothing need have the name, or its folder. Links in /proc are not followed, since they
// would mean this process. It may wait for a file server.
std::string follow_links(const std::string& path);
std::string text_of_link(const std::string& path);  // Empty for anything else.

}  // namespace vproc::files
