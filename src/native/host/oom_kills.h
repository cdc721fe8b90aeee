// The programs that the machine's kernel has killed for want of memory, which it only counts.
#pragma once

#include <cstdint>

namespace vproc::stand_in {

class OomKills {
 public:
  OomKills();

  bool take_one();  // False if each since we began has been taken.

 private:
  std::uint64_t taken_;
};

}  // namespace vproc::stand_in
