// A name in the rules of access that this machine does not know grants nothing, so a daemon may start without
// it. Its account may have been removed, or its server of accounts be late, so it is looked up again.
#pragma once

#include <future>

#include "daemon/admission.h"

namespace vproc {

class LateNames {
 public:
  // It never waits. Call it often.
  void look_up(AccessRules& rules, Instant now);

 private:
  std::future<std::map<AccessRules::Name, std::uint32_t>> found_;
  Instant next_look_{};
};

}  // namespace vproc
