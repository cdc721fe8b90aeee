// Each machine gives a shared folder a device number of its own. A program that has seen one may compare it
// with those that it sees later, as tar, find and du do. So after a move it is shown the numbers that it
// knew. So it is for a nameless file, which is made again and gets another inode.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "ties/places.h"

namespace vproc::native {

struct DeviceNumbers {
  struct Known {
    std::uint64_t number = 0;
    bool is_served = false;
  };
  struct File {
    std::uint64_t device = 0, inode = 0;
    bool operator==(const File&) const = default;
  };
  struct Nameless {
    File known, real;
    int fd = -1;  // Of its last move. One that had been closed by then only keeps its number from others.
  };
  std::map<std::string, Known> mounts;           // By path. Empty while the real numbers will do.
  std::map<std::uint64_t, std::uint64_t> shown;  // By real number, on this node.
  std::vector<Nameless> nameless;

  // For the image of `pid`. Throws Refusal.
  DeviceNumbers on_leaving(pid_t pid, const ties::Places& places, const std::vector<int>& nameless_fds) const;
  void on_arriving();
  void find_nameless(pid_t copy);
  bool differ() const { return !mounts.empty() || !nameless.empty(); }
  File show(File real, bool has_name, pid_t tid);
};

}  // namespace vproc::native
