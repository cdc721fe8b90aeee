// Lets a program that reads a pipe in quick succession do so through a conduit. The daemon borrows the
// bytes from the pipe's home, sends them here, and gives back those that were not read.
//
// The kernel does not tell when a reader is waiting. So the conduit closes when it runs dry, and before any
// call that needs the pipe's home. There is at most one.
#pragma once

#include <deque>

#include "native/process/conduit.h"
#include "native/remote/daemon.h"

namespace vproc::native {

class Inflow {
 public:
  explicit Inflow(Services& services);

  // After each trapped read on a proxy. True if a conduit would be worth having.
  bool note_read(const Stream& stream, std::size_t count);
  void try_conduit(const std::shared_ptr<Proxy>& proxy, bridge::Key reader);
  void close(const Proxy& proxy);  // If it is the conduit.
  void close();

 private:
  void on(const bridge::Borrowed& block);
  void take(std::uint64_t loan, std::string block);
  void feed();
  std::size_t pump();
  void take_back();
  std::uint64_t bytes_read() const;

  Services& services_;

  bridge::StreamKey candidate_ = 0;  // The stream that was read last,
  Instant streak_began_;             // since when,
  std::uint64_t streak_ = 0;         // and how many bytes.
  bridge::StreamKey refused_ = 0;    // One that could not be borrowed,
  Instant refused_at_;               // and when.

  std::optional<Conduit> conduit_;
  RealFd read_end_;  // Our own. It also keeps SIGPIPE from us.
  std::uint64_t loan_ = 0;
  std::deque<std::string> waiting_;  // For room in the pipe.
  std::uint64_t fed_ = 0, seen_read_ = 0, told_read_ = 0;
  bool is_last_ = false;  // No more is coming.
  bool has_given_back_ = false;
};

}  // namespace vproc::native
