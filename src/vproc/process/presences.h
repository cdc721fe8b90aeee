// This node's part of each group, session and job, and its place in their node sets.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <span>
#include <vector>

#include "base/memory_account.h"
#include "vproc/tracking/claims.h"
#include "vproc/waves/marks.h"

namespace vproc {

struct Core;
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
  Claims::Ticket ticket = 0;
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
  bool full = false;            // Its tracker says that it has all the processes it may.
  bool is_interrupted = false;  // It has had Ctrl-C, or the like, and its grace is running.
  bool closing = false;         // Somebody is waiting for it to end.

  std::size_t members() const { return residents.size() + zombies; }
};

class Presences {
 public:
  // An unused presence is kept a while: most are needed again, and leaving is then off everyone's path.
  static constexpr Duration linger = 250ms;

  explicit Presences(Core& core);

  Presence* find(Scope scope) const;
  // By an ID that may lack its birth, and only if there are members here.
  Presence* find_populated(Scope scope) const;
  Presence& acquire(Scope scope, const std::shared_ptr<const Job>& job, Sid session = {});
  static Presence& retain(Presence& presence);
  void release(Presence& presence);
  void close(JobId job);

  // The origins of those that their tracker may not know of yet, so that a wave could miss this node.
  NodeSet unconfirmed_origins(std::span<Presence* const> presences) const;
  const auto& all() const { return presences_; }

 private:
  void leave_idle();

  Core& core_;
  absl::btree_map<Scope, std::unique_ptr<Presence>> presences_;
  std::vector<Scope> idle_;  // May name presences that are in use again, or gone.
  Timer timer_;
};

}  // namespace vproc
