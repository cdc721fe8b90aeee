// A file server that squashes root would give the history to `nobody`, as whom any service may run. So
// daemons that are root write it under an ID that Debian reserves, and gives to no account.
#pragma once

#include <sys/fsuid.h>

namespace vproc::os {

inline constexpr uid_t history_user = 65533;

// While it lasts, this thread reaches files as that user, if it is root's.
class AsHistoryUser {
 public:
  AsHistoryUser() : own_(::setfsuid(history_user)) {}
  AsHistoryUser(const AsHistoryUser&) = delete;
  AsHistoryUser& operator=(const AsHistoryUser&) = delete;
  ~AsHistoryUser() { ::setfsuid(own_); }

 private:
  uid_t own_;
};

}  // namespace vproc::os
