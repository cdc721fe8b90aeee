// Each machine gives a shared folder a device number of its own. A program that has seen one may compare it
// with those that it sees later, as tar, find and du do. So after a move it is shown the numbers that it
// knew.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

#include "ties/places.h"

namespace vproc::native {

struct DeviceNumbers {
  struct Known {
    std::uint64_t number = 0;
    bool is_served = false;
  };
  std::map<std::string, Known> mounts;           // By path. Empty while the real numbers will do.
  std::map<std::uint64_t, std::uint64_t> shown;  // By real number, on this node.

  // For the image of `pid`. Throws Refusal.
  DeviceNumbers on_leaving(pid_t pid, const ties::Places& places) const;
  void on_arriving();
  bool differ() const { return !mounts.empty(); }
  std::uint64_t show(std::uint64_t real, pid_t tid);
};

}  // namespace vproc::native
