// Values by which the watchers of a need's streams tell one call, or one stream, from its like.
#pragma once

#include <cstdint>
#include <string_view>

namespace vproc::streams {

// The `size` of a FileCall that has a file described only so that it can be locked.
inline constexpr std::uint64_t described_for_lock = 1;

// The Provenance::device, and then the path, of a socket for which a proxy can stand.
inline constexpr std::string_view paired_socket = "a socket pair";

}  // namespace vproc::streams
