// What each user has of this node: memory, processes and time.
#pragma once

#include <map>
#include <optional>

#include "base/memory_account.h"
#include "vproc/process/presence.h"

namespace vproc {

struct User : QueueHook {
  static constexpr std::size_t small_image = 16 << 10;  // Such images are not counted as under way.

  // While this is true, the processes of the user's jobs that have larger images wait to be moved or placed.
  // That bounds the time that one turn spends saving them, and the memory that their images take.
  bool has_many_images_under_way() const { return images_under_way->used() > 4 << 20; }

  MemoryAccount::Ptr memory;
  MemoryAccount::Ptr images_under_way{new MemoryAccount};
  MemoryAccount::Ptr past_waves{new MemoryAccount};  // What ActiveWaves remembers of those that it has sent.
  Instant waves_are_slowed_until{};                  // Since some node remembers too many of them.
  std::size_t processes = 0;

  // For the Scheduler, in whose queue the user is while any of its jobs can run.
  Queue<Presence> runnable;
  Duration credit{};
};

class Users {
 public:
  // About what the core and a small host keep for one process.
  static constexpr std::size_t bytes_per_process = 2048;

  // One user may have `user_memory` bytes, and all together twice that.
  Users(std::size_t user_memory, std::size_t max_residents);

  User& of(Uid uid);  // The record lasts as long as the node: users are few.

  // Why `user` may not have another process on a node that has `residents`, if it may not.
  std::optional<Error> refusal(const User& user, std::size_t residents) const;
  bool has_many_past_waves(Uid uid) { return of(uid).past_waves->used() > most_for_past_waves_; }

 private:
  MemoryAccount::Ptr memory_;
  std::size_t max_residents_, most_for_past_waves_;
  std::map<Uid, User> users_;
};

}  // namespace vproc
