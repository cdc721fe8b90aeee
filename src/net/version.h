// Which build this is. The values have a source file of their own, so that a test can link a build that
// differs.
#pragma once

#include <cstdint>
#include <string_view>

namespace vproc::net {

extern const std::string_view release;  // Such as "1.2.3".
// Rises whenever a message between nodes or a greeting changes.
extern const std::uint32_t wire_version;

}  // namespace vproc::net
