// The programs that may write to a pump with no trap: the one that it was made for, and that one's
// descendants.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
class Proxy;
struct Services;

using PumpId = std::uint64_t;

// A process's side of it, which a child inherits.
struct HeldPumps {
  // A process that has been stepped through this many calls adds a filter instead, which its descendants
  // keep.
  static constexpr std::uint32_t most_steps = 1000;

  std::set<PumpId> held;     // It may have closed some.
  std::uint32_t steps = 0;   // Since they were last all unwatched.
  bool are_watched = false;  // By their numbers, like other proxies.

  bool must_be_given_up() const { return steps > most_steps && !are_watched; }
  bool is_untrapped(PumpId pump) const { return !are_watched && held.contains(pump); }
};

// Of threads, which may still be in calls that we have not seen.
class Interruptions {
 public:
  void add(pid_t tid, std::weak_ptr<void> until_stop) { threads_.emplace_back(tid, std::move(until_stop)); }
  bool are_over();

 private:
  std::vector<std::pair<pid_t, std::weak_ptr<void>>> threads_;
  int looks_ = 0;
};

class PumpHolders {
 public:
  PumpHolders(const Services& services, PumpId pump);

  bool hold_kernel_pipe() const;
  bool may_influence(const PumpHolders& others) const;  // Or be influenced, unseen but through vproc.
  void name_in(bridge::WroteBehind& output) const;

  enum class Sleeper : std::uint8_t { none, possible, found };
  Sleeper seek_sleeper(const procfs::Inode& pipe) const;  // A thread that waits to write to it.
  Interruptions interrupt() const;
  bool may_be_cut_short(
      const Proxy& terminal) const;  // Some thread's write to it, whose stop has not been handled.
  // If `output` ends with what such a write has written, has it made again, and gives the size of that.
  std::size_t undo_last_write(const Proxy& terminal, std::string_view output) const;
  void forget_steps() const;
  void wake() const;

 private:
  PumpId pump_;
  std::vector<Process*> all_;
};

}  // namespace vproc::native
