#include "net/version.h"

namespace vproc::net {

constinit const std::string_view release = VPROC_RELEASE;
constinit const std::uint32_t wire_version = 12;

}  // namespace vproc::net
