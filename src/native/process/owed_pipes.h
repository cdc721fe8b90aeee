// What another node has written behind to a full kernel pipe waits in the daemon. A program that has since
// had a status or a signal may take that for proof that the bytes are in its pipe, so they are *owed*. Until
// they are all in, each program that can read the pipe stops after every call, and goes on only when the
// daemon has filled the pipe up again. So it never finds the pipe empty too early. One that makes many calls
// meanwhile adds a filter instead, and is held up only before the calls that can look at the pipe.
#pragma once

#include <map>
#include <set>

#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
struct Services;

struct OwedReader {
  std::set<int> trapped;  // The numbers for which it, or an ancestor, has added that filter.
  bool traps_all = false;
  std::uint32_t steps = 0;  // Since it may last have got an owed pipe under another number.
  bool needs_steps = true;

  bool wants_filter() const;
};

class OwedPipes {
 public:
  explicit OwedPipes(Services& services) : services_(services) {}

  // No reader of a pipe that is owed bytes runs on unseen once this has returned.
  void on(const bridge::OwePipe& news);
  bool must_step(const Process& process);
  bool holds_up(const Process& process);
  bool has(const procfs::Inode& file) const { return pipes_.contains(file); }
  // The process has just got that descriptor, or is about to copy it.
  void note_copy(Process& process, pid_t tid, int fd) const;
  void on_executed(Process& process);

 private:
  struct Pipe {
    int write_end = -1;                      // Ours.
    std::map<bridge::Key, bool> is_read_by;  // As far as we have looked.
  };
  static bool reads(const Process& process, const procfs::Inode& inode, Pipe& pipe);

  Services& services_;
  std::map<procfs::Inode, Pipe> pipes_;
};

}  // namespace vproc::native
