// The pidfds of an agent's programs. Each is the read end of a real pipe, so dup, fork, close and every kind
// of poll need no help. We hold the write end, and write a byte when the process has ended.
//
// Its parent hears of that at once. For any other holder we ask after the process, ever more seldom.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "agent/agent.h"
#include "base/lifetime.h"
#include "native/remote/daemon.h"
#include "native/trace/procfs.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

struct PidFile {
  Pid pid;  // Whole, so that it never names a later process with that number.
  bool has_ended = false;
};

class PidFiles {
 public:
  using Reply = std::shared_ptr<std::optional<bridge::Probed>>;

  PidFiles(agent::Agent& agent, Daemon& daemon);

  // False if we are short of descriptors.
  bool add(RealFd write_end, PidFile file, bridge::Key holder);
  RealFd open(PidFile file, bridge::Key holder, int flags);  // Gives the program's end.
  const PidFile* find(const procfs::Inode& inode) const;
  const PidFile* behind(pid_t tid, int fd) const;

  // Call it in the holder's step, whenever one of its children may have changed.
  void look_at_children(bridge::Key holder);
  void on_ended(Pid pid);
  void on_signalled(Pid pid);  // It may be about to end.
  void forget_holder(bridge::Key holder);

  bool has_room() const { return probes_.size() < bridge::Probe::most_outstanding; }
  // `on_reply` is called once the reply has been filled in, unless nobody holds it any more.
  Reply probe(Pid pid, std::function<void()> on_reply);

 private:
  struct Entry {
    PidFile file;
    boost::asio::posix::stream_descriptor our_end;
    std::optional<bridge::Key> parent;  // The holder, for as long as it may be that.
    Duration pause{};
    Instant next_probe;
    Reply reply;
  };
  struct Probe {
    std::weak_ptr<Reply::element_type> reply;
    std::function<void()> on_reply;
  };

  void probe_after(Entry& entry, Duration pause);
  void wake_at(Instant time);
  void probe_due();
  void take_reply(const procfs::Inode& inode);
  void on(const bridge::Probed& answer);

  agent::Agent& agent_;
  Daemon& daemon_;
  std::map<procfs::Inode, Entry> entries_;
  std::map<std::uint64_t, Probe> probes_;
  std::uint64_t last_probe_ = 0;
  boost::asio::steady_timer timer_;
  std::optional<Instant> timer_at_;
  Lifetime lifetime_;
};

}  // namespace vproc::native
