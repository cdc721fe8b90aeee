// Takes the place of src/net/version.cc, to make the builds that test_upgrade.py installs.
#include "net/version.h"

namespace vproc::net {

constinit const std::string_view release = "next";
constinit const std::uint32_t wire_version = WIRE_VERSION;

}  // namespace vproc::net
