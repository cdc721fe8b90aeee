// Job control on the pseudo-terminals that a job's programs make, as script, expect and tmux do.
//
// The kernel knows nothing of the cluster's sessions and groups. So a small process, the *sentry*, takes each
// such terminal as its own, and reports the signals that it gets. We pass them on to the foreground group.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <map>
#include <memory>

#include "native/remote/daemon.h"
#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

class OwnTerminals {
 public:
  struct Terminal {
    explicit Terminal(boost::asio::io_context& loop) : reports(loop) {}
    Terminal(const Terminal&) = delete;
    ~Terminal();

    std::uint32_t session = 0, foreground = 0;
    unsigned device = 0;  // Of its slave. 0 once it has been hung up.
    std::string path;
    std::optional<procfs::Inode> inode;
    std::uint64_t pings = 0, echoes = 0;
    std::optional<int> error;  // From the sentry's TIOCSCTTY, once it has made that.
    std::function<void()> on_taken;
    pid_t sentry = 0;
    boost::asio::posix::stream_descriptor reports;
  };

  OwnTerminals(boost::asio::io_context& loop, Daemon& daemon) : loop_(loop), daemon_(daemon) {}

  // The same for both ends. 0 if `fd` is no terminal.
  static unsigned device_of(const RealFd& fd);
  // Makes `slave` the session's terminal, unless that fails. Calls `done` later, or at once.
  void take(std::uint32_t session, const RealFd& slave, std::string path, std::function<void()> done);
  bool empty() const { return terminals_.empty(); }
  Terminal* of_session(std::uint32_t session) const;
  Terminal* on_device(unsigned device) const;
  // Gives a number for `has_passed_on`, which says whether the signals that the terminal had raised by now
  // have reached their targets.
  static std::uint64_t ping(Terminal& terminal);
  bool has_passed_on(const Terminal& terminal, std::uint64_t ping) const;
  void on_signalled() { --under_way_; }
  // If the process leads a session, its terminal's foreground group is hung up.
  void on_exit(Pid process);

 private:
  void send(Scope target, int signal);
  void listen(const std::shared_ptr<Terminal>& terminal);
  void on_report(Terminal& terminal, int report);

  boost::asio::io_context& loop_;
  Daemon& daemon_;
  int under_way_ = 0;                                             // Signals.
  std::map<std::uint32_t, std::shared_ptr<Terminal>> terminals_;  // By session.
};

}  // namespace vproc::native
