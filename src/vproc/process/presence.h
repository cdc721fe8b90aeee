// A presence is this node's part of one group, session or job.
#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>
#include "base/box.h"
#include "base/memory_account.h"
#include "vproc/notice.h"
#include "vproc/process/marks.h"
#include "vproc/tracking/claims.h"

namespace vproc {

class Resident;
struct User;

using QueueHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class T>
using Queue = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
struct Runnable : QueueHook {};

// Invariant: every member here has had exactly the waves that `marks` covers, or joined after them.
// So a process needs no marks of its own for waves, and a child is born with its parent's.
struct Presence : QueueHook {
  Scope scope;
  std::shared_ptr<const Job> job;
  Sid session;  // Of a group.
  Marks marks;
  std::vector<Resident*> residents;
  std::uint32_t zombies = 0;
  // Besides members: child-table entries, and whatever we are still passing on to another node.
  std::uint32_t references = 0;
  Claims::Sequence claim_sequence = 0;  // Once this is confirmed, every new wave finds this node.
  Instant idle_since;

  // For a job only.
  User* user = nullptr;
  MemoryAccount::Ptr memory;
  Queue<Runnable> runnable;
  Duration credit{};                 // See Scheduler.
  Instant takes_long_steps_until{};  // The same.
  bool has_large_images = false;
  std::uint32_t reported_members = 0;
  std::uint32_t orphans = 0;
  bool is_nearly_full = false;  // Its tracker says so.
  bool full = false;            // Its tracker says that it has all the processes it may.
  bool is_interrupted = false;  // It has had Ctrl-C, or the like, and its grace is running.
  Instant interrupted_at{};
  bool is_killed = false;  // It has had SIGKILL.
  Box<Notices> notices;    // Those that its processes have made or brought here. See JobNotices.
  bool closing = false;    // Somebody is waiting for it to end.

  std::size_t members() const { return residents.size() + zombies; }
};

}  // namespace vproc
