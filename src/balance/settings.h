// What `vp balance` shows and sets. It lives in the view, so it is the same on every node and outlasts them.
#pragma once

#include <cstdint>
#include <string>

#include "link/roster.h"

namespace vproc::balance {

struct Settings {
  static constexpr const char* key = "balance";
  static Settings in(const View& view);
  std::string as_stored() const;

  bool enabled = true;
  std::uint32_t moves_per_minute = 6000;  // The most that the balancer makes, in the whole cluster.
  bool operator==(const Settings&) const = default;
};

}  // namespace vproc::balance
