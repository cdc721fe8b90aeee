// Where a member's log ended when its etcd last stopped, kept in the machine's memory, which no copy of a
// disk brings back. A log that still ends there has forgotten nothing: it is as if etcd had only been paused.
//
// Invariant: it is read once and then gone, so it never speaks for a disk that has run, or has told the
// others that it waits, since it was given.
#pragma once

#include "cli/guard/member.h"
#include "etcd/wal.h"

namespace vproc::guard {

class SavedLogEnd {
 public:
  // Waits for whoever is to give it, and then keeps others waiting, in this process and its forks.
  // If the memory cannot be used, there is never any.
  explicit SavedLogEnd(const Member& member);

  // Whether there was any, and it is true of the disk.
  bool take() const;
  // Of the folder that was the member's when this was constructed, wherever that is now.
  void give() const;
  // Says that this process is the one that is to give it.
  void sign_on() const;

  // Waits for it to be given, for a member whose etcd has ended. A giver that takes too long is killed, and
  // the member must then prove its disk to the others.
  static void await_giving(const Member& member);
  // As a loss of power would.
  static void discard(const Member& member);

  // The operator's word in its place. It waits for nobody, and a member that is waiting will find it.
  static Outcome<> vouch(const Member& member);

 private:
  const Member& member_;
  net::Fd memory_;
  net::Fd data_;
};

}  // namespace vproc::guard
