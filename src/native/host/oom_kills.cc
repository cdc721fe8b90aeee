#include "native/host/oom_kills.h"

#include <fstream>
#include <string>

namespace vproc::stand_in {
namespace {

std::uint64_t count_kills() {
  std::ifstream counters("/proc/vmstat");
  std::uint64_t count = 0;
  for (std::string name; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

}  // namespace

OomKills::OomKills() : taken_(count_kills()) {}

bool OomKills::take_one() {
  if (count_kills() <= taken_) return false;
  ++taken_;
  return true;
}

}  // namespace vproc::stand_in
