// Lends one thread of root's agent the lesser rights of a process that has given up root's.
#pragma once

#include <linux/capability.h>
#include <sys/types.h>

#include <array>
#include <optional>
#include <vector>

#include "vproc/ties.h"

namespace vproc::files {

class ActingAs {
 public:
  // With no maker, the thread keeps its rights. With one, it has no capabilities and no further groups.
  explicit ActingAs(const std::optional<Maker>& maker);
  ActingAs(const ActingAs&) = delete;
  ActingAs& operator=(const ActingAs&) = delete;
  ~ActingAs();

  int error() const { return error_; }  // Unless this is 0, nothing may be done.

  // Of this thread, for files.
  static uid_t user();
  static gid_t group();
  static bool is_root();
  // Only root can act as anybody, and another user need not to act as themselves.
  static std::optional<Maker> unless_self(const std::optional<Maker>& maker);

 private:
  using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

  bool has_changed_ = false;
  int error_ = 0;
  std::vector<gid_t> groups_;
  Capabilities capabilities_{};
};

}  // namespace vproc::files
