// The need under which a program runs by `vp run --need`.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

namespace vproc::room {

// `options` are the program's. `held` is null outside a need, and otherwise as Tenancy::counted. Inside, the
// program just runs, unless it counts something of which that need has none. It then asks for that as an
// inner need, and so fails.
std::optional<std::vector<std::string>> options_to_ask(const std::vector<std::string>& options,
                                                       const std::set<std::string>* held);

}  // namespace vproc::room
