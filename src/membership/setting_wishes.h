// The changes of View::settings that calls on this node are waiting for.
//
// A wish names the view in which it was made, and is void once a later view has set its key. So one that was
// held up never undoes what was set meanwhile. It also ends soon after its caller has stopped asking.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

class SettingWishes {
 public:
  explicit SettingWishes(const Context& context) : context_(context) {}

  // See Membership::set_setting.
  bool ask(SettingWish wish);
  // One that is still open, for a heartbeat.
  std::optional<SettingWish> next() const;

 private:
  struct Asked {
    SettingWish wish;
    Instant until;
  };

  const Context& context_;
  std::map<std::string, Asked> asked_;  // By key.
};

}  // namespace vproc::membership
