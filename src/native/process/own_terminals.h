// Job control on the pseudo-terminals that a job's programs make, as script, expect and tmux do.
//
// The kernel knows nothing of the cluster's sessions and groups. So a small process, the *sentry*, takes each
// such terminal as its own, and reports the signals that it gets. We pass them on to the foreground group.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <map>
#include <memory>

#include "native/remote/daemon.h"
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
  Terminal* of_session(std::uint32_t session) const;
  Terminal* on_device(unsigned device) const;
  // If the process leads a session, its terminal's foreground group is hung up.
  void on_exit(Pid process);

 private:
  void listen(const std::shared_ptr<Terminal>& terminal);
  void on_report(Terminal& terminal, int report);

  boost::asio::io_context& loop_;
  Daemon& daemon_;
  std::map<std::uint32_t, std::shared_ptr<Terminal>> terminals_;  // By session.
};

}  // namespace vproc::native
