// Calls such as setpriority and prlimit on another real program of the job, wherever it is.
// The daemons take the call to that program's agent, which makes it with the job's rights.
#pragma once

#include <map>
#include <memory>

#include "agent/channel.h"
#include "procview/messages.h"

namespace vproc::native {

struct Services;

// Which arguments of a call name the process, and the memory that it reads and writes. -1 for none.
struct CallShape {
  long call = 0;
  int pid = 0;
  int input = -1, output = -1;
  std::uint64_t size = 0;  // Of each of those two. If it is 0, the second argument gives it.

  static const CallShape* of(long call);  // Null unless it can be made from afar.
  std::uint64_t size_in(const procview::Adjustment& adjustment) const;
};

// No system call. Its first argument is a real PID on the machine that its input names, and it gives the PID
// of the program that has it, or 0.
inline constexpr long who_has_real_pid = -1;
// Nor is this. It gives the PID of a program that has the thread, unless that is its first argument, or 0.
inline constexpr long who_has_thread = -2;
// Nor this, whose input is an encoded SignalInfo for the thread. Signal 0 only asks whether there is one.
// It sends nothing, and gives 1, if the signal would stop the process: only the core keeps that before a
// SIGCONT.
inline constexpr long signal_thread = -3;
// Nor this, whose input is the end of a file's path. It gives the PID of a program that has a record lock of
// its own on that file, or 0. The first argument is the lock that is wanted, F_RDLCK or F_WRLCK, and the lock
// must be in its way. The second is the PID of the program that asks, which does not count.
inline constexpr long who_has_lock = -4;
// Nor this, whose input is an encoded list of inode numbers. It gives the place, from 1, of the last that a
// program has open or mapped, or 0.
inline constexpr long who_has_files = -5;

class Adjustments {
 public:
  using Reply = std::shared_ptr<std::optional<procview::Adjusted>>;

  explicit Adjustments(Services& services);

  // Empty unless the process is on this node, and is not leaving it.
  std::optional<procview::Outcome> make_here(std::uint32_t pid, const procview::Adjustment& adjustment) const;

  bool has_room() const { return awaited_.size() < procview::Ask::most_outstanding; }
  // `on_reply` is called once the reply has been filled in, unless nobody holds it any more.
  Reply start(procview::Ask ask, std::function<void()> on_reply);

 private:
  struct Awaited {
    std::weak_ptr<Reply::element_type> reply;
    std::function<void()> on_reply;
  };

  void take_reply(procview::Adjusted adjusted);
  void adjust(const procview::Adjust& order) const;

  Services& services_;
  std::map<std::uint64_t, Awaited> awaited_;
  std::uint64_t last_id_ = 0;
};

}  // namespace vproc::native
