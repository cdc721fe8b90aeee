// With `vp run render >log`, programs on the client's own node write to the client's very descriptor, with no
// trap. It still stands for the client's stream, so a process that leaves takes that along.
//
// A stalled server would hold up even the exit of a program that has its file, and so a script's traps. Such
// a file is lent only to a program that has begun to write much, under a number that stays watched.
//
// The loan ends if the client goes, or if the file is to be appended to, which needs the client's permits
// (streams/own_appends.h). Each program then stops at its next call, and exchanges the descriptor for a
// proxy.
#pragma once

#include <map>

#include "files/descriptor.h"
#include "native/bridge/messages.h"
#include "native/trace/procfs.h"

namespace vproc::native {

class Process;
struct Services;

class LentOutputs {
 public:
  explicit LentOutputs(Services& services) : services_(services) {}

  enum class Borrower : std::uint8_t { starting, busy };
  int find(const Stream& stream, Borrower borrower);  // Our copy of the descriptor, or -1.
  void note_holder(Process& program) const;
  // Null unless that descriptor has a lent opening. Its process must be stopped.
  Stream stream_behind(pid_t tid, int fd) const;
  static void recall_from(Process& program);
  void on(const bridge::RecallOutputs& recall);

 private:
  struct Output {
    std::shared_ptr<files::Descriptor> file;
    Stream stream;
  };

  Services& services_;
  std::map<int, Output> outputs_;  // By the client's number.
  bridge::Key grantor_ = 0;        // Of their streams. An earlier one's mean nothing to the daemon.
  bool are_recalled_ = false;
};

}  // namespace vproc::native
