// Where a path leads, given the text of each link on its way.
#pragma once

#include <functional>
#include <string>

namespace vproc::likeness {

// `path` is absolute. `text_of` is given paths with no link in them, and gives "" for what is not a link.
std::string walk_links(const std::string& path, bool follows_last,
                       const std::function<std::string(const std::string&)>& text_of);

}  // namespace vproc::likeness
