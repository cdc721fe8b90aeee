// A server as people write it: "lic1:5053", "10.0.0.7:5053" or "[fd00::7]:5053".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace vproc {

struct HostPort {
  std::string host;  // Without brackets.
  std::uint16_t port = 0;

  static std::optional<HostPort> parse(std::string_view text);  // It looks no name up.
};

}  // namespace vproc
