// Holds back the exit of a need that was cut short, or is to be tried again, until what it wrote on this node
// has reached its file servers. A killed program's writes outlive it in its machine's cache.
//
// Invariant: no attempt begins before the writes of the last have landed, if that one's node lives. Only
// Ctrl-C, or a SIGKILL after which nothing is tried again, ends the wait sooner.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "vproc/kernel.h"

namespace vproc::room {

class Flushes {
 public:
  struct Hooks {
    // False if the job has nothing to flush here. Otherwise `done` is called in a later turn.
    std::function<bool(JobId job, std::function<void()> done)> flush;
    // The wait is long, and the need's room is to go to others meanwhile. It is no tenant afterwards.
    std::function<void(Vproc& holder, Status status)> vacate;
  };
  Flushes(Timers& timers, Kernel& kernel, Hooks hooks);

  // As RoomKeeper::awaits_remains.
  bool awaits(Vproc& tenant, Status status, std::function<void()> then);
  void on_left(Pid tenant) { flushed_.erase(tenant); }
  std::size_t size() const { return waits_.size() + flushed_.size(); }

 private:
  // What may run its command again.
  enum class Sequel : std::uint8_t { none, needs_attempt, jobs_attempt };
  struct Wait {
    Status status;
    Sequel sequel = Sequel::none;
    Instant since;
    std::function<void()> then;
  };
  static bool is_given_up(const Vproc& holder, Sequel sequel);
  void review();
  void release(Pid holder);

  Timers& timers_;
  Kernel& kernel_;
  Hooks hooks_;
  std::map<Pid, Wait> waits_;
  std::set<Pid> flushed_;  // Tenants whose exit may be asked about again.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::room
