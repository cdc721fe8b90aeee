#include "mounts/nfs.h"

#include "base/numbers.h"

namespace vproc::mounts {

std::optional<std::uint16_t> nfs_port(const Mount& mount) {
  constexpr std::uint16_t usual_port = 2049;
  constexpr std::string_view setting = "port=";
  const std::string_view type =
      mount.type.starts_with("fuse.") ? &mount.type[sizeof "fuse"] : mount.type.c_str();
  if ((type != "nfs" && type != "nfs4") || mount.source.find(":/") == std::string::npos) return std::nullopt;
  if (mount.is_fuse() && !mount.has_option("user_id=0")) return std::nullopt;
  for (const std::string_view option : mount.options) {
    if (!option.starts_with(setting)) continue;
    const std::uint16_t port = parse_number<std::uint16_t>(option.substr(setting.size())).value_or(0);
    if (port != 0) return port;
  }
  return usual_port;
}

}  // namespace vproc::mounts
