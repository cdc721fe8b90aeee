#include "base/host_port.h"

#include "base/numbers.h"

namespace vproc {

std::optional<HostPort> HostPort::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const std::uint16_t port = parse_number<std::uint16_t>(text.substr(colon + 1)).value_or(0);
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (port == 0 || host.empty() || host.find_first_of(" \t,;@/") != std::string_view::npos)
    return std::nullopt;
  return HostPort{std::string(host), port};
}

}  // namespace vproc
