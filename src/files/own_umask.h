// The kernel applies the umask, since only it knows whether a default ACL overrides that. A umask is shared
// by threads unless they part.
#pragma once

#include <sched.h>
#include <sys/stat.h>

#include <optional>

namespace vproc::files {

class OwnUmask {
 public:
  explicit OwnUmask(mode_t mask) {
    thread_local const bool has_parted = unshare(CLONE_FS) == 0;
    if (has_parted && mask != 0) before_ = umask(mask);
  }
  OwnUmask(const OwnUmask&) = delete;
  ~OwnUmask() {
    if (before_) umask(*before_);
  }
  bool is_in_force() const { return before_.has_value(); }

 private:
  std::optional<mode_t> before_;
};

}  // namespace vproc::files
