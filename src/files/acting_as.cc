#include "files/acting_as.h"

#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/invariant.h"

namespace vproc::files {
namespace {

constexpr auto nobody = static_cast<uid_t>(-1);

thread_local bool is_lent = false;

// The C library's setgroups would change every thread.
bool set_groups(const std::vector<gid_t>& groups) {
  return syscall(SYS_setgroups, groups.size(), groups.data()) == 0;
}

bool call_on_capabilities(long call, __user_cap_data_struct* sets) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  return syscall(call, &header, sets) == 0;
}

}  // namespace

ActingAs::ActingAs(const std::optional<Maker>& maker) {
  if (!maker) return;
  groups_.resize(std::max(getgroups(0, nullptr), 0));
  has_changed_ = getgroups(static_cast<int>(groups_.size()), groups_.data()) >= 0 &&
                 call_on_capabilities(SYS_capget, capabilities_.data()) && set_groups({});
  error_ = EPERM;
  if (!has_changed_) return;
  is_lent = true;
  setfsgid(maker->gid);
  setfsuid(maker->uid);
  Capabilities none = capabilities_;
  for (auto& set : none) set.effective = 0;
  if (call_on_capabilities(SYS_capset, none.data()) && user() == maker->uid && group() == maker->gid)
    error_ = 0;
}

ActingAs::~ActingAs() {
  if (!has_changed_) return;
  is_lent = false;
  setfsuid(geteuid());
  setfsgid(getegid());
  const bool is_restored = call_on_capabilities(SYS_capset, capabilities_.data()) && set_groups(groups_);
  INVARIANT(is_restored, "a thread of root's agent cannot take its rights back");
}

std::optional<Maker> ActingAs::unless_self(const std::optional<Maker>& maker) {
  return maker && geteuid() != 0 && maker->uid == geteuid() ? std::nullopt : maker;
}

uid_t ActingAs::user() { return setfsuid(nobody); }
gid_t ActingAs::group() { return setfsgid(nobody); }
bool ActingAs::is_root() { return geteuid() == 0 && !is_lent; }

}  // namespace vproc::files
