// Lets programs that write to their client or to a pipe in quick succession go on without waiting for its
// answer. A write is either trapped and answered at once, or goes into a conduit.
//
// Invariant: whatever the agent says to the daemon comes after every write that has returned, since the
// conduit is *swept* before each message. The daemon holds that message's effect back until the bytes are
// safe. Nothing would tell which of two conduits was written first, so there is at most one.
#pragma once

#include <map>

#include "native/process/conduit.h"
#include "native/remote/daemon.h"

namespace vproc::native {

class Process;

class Outflow {
 public:
  explicit Outflow(Services& services);
  Outflow(const Outflow&) = delete;
  ~Outflow();

  // For each trapped write on a proxy that is beginning. If true, call `write_behind` in its place.
  bool admit(const Stream& stream, std::uint64_t size);
  void write_behind(Process& writer, const Stream& stream, std::string_view data);
  void note_end_of_write(const Stream& stream);  // Of one that waited: that time was no lull.

  bool is_busy(const Stream& stream) const;  // It may be written behind just now.
  void try_conduit(const std::shared_ptr<Proxy>& proxy);
  // Before another process may come to write to the conduit.
  void forget_sole_writer();
  // When a program has collected a child. That may have been a pipe's last reader, so SIGPIPE may be due.
  void forget_pipes_allowances();

 private:
  struct Flow {
    bool is_pipe = false;
    Instant last_write, last_wish;
    std::uint64_t streak = 0;  // Of writes with no lull between them.
    std::int64_t allowed = 0;  // A sweep may overdraw it.
    std::int64_t last_allowance = 0;
    std::optional<std::int64_t> sent_since_wish;  // While the answer is awaited.
  };

  Flow* flow_for_write(bridge::StreamKey stream);
  void spend(bridge::StreamKey stream, Flow& flow, std::size_t size);
  std::size_t sweep();
  std::size_t pump();
  void on(const bridge::Allowance& allowance);

  Services& services_;
  agent::Channel& channel_;
  Timer flush_timer_;
  std::map<bridge::StreamKey, Flow> flows_;

  std::optional<Conduit> conduit_;
  bridge::WroteBehind swept_;         // What is known of the conduit's bytes.
  std::pair<RealFd, RealFd> sluice_;  // The ends of a pipe of one page.
  bool must_close_ = false;
};

}  // namespace vproc::native
