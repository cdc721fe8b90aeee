// A daemon's hold on its warden. There is none until the machine has a mount of NFS.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <filesystem>

#include "base/lifetime.h"
#include "os/mountinfo.h"
#include "spawner/warden_orders.h"

namespace vproc::spawner {

class WardenLink {
 public:
  struct Post {
    std::string gate;            // No other node of the machine may have this name.
    std::filesystem::path lock;  // Made with the first warden, and left as a sign that there may be a gate.
    std::filesystem::path keepers;  // The folder of their doors.
    int lifeline = -1;
  };
  struct Hooks {
    std::function<void(Instant end)> let_programs_run_until;
    std::function<void(std::vector<WrittenFile>)> landed_late;
  };
  // For a daemon that has yet to join, or to use any mount. It waits some seconds for the last daemon's
  // debts.
  static void await_former_life(const Post& post);

  WardenLink(boost::asio::io_context& loop, Post post, Hooks hooks);

  // `farm_tmp` is a mount namespace, or -1.
  void renew(Instant lease_end, bool has_agents, int farm_tmp);
  void tell_claims(Claims claims);
  void on_verdict(Verdict verdict);  // Before the programs are killed. It waits for a moment.
  void let_go();                     // After that, if the daemon stops.
  bool has_warden() const { return socket_.is_open(); }
  // The last life's debts have long been neither sent nor discarded, so the node is of no use.
  bool is_stuck() const;

 private:
  void start();
  void listen();
  bool await(const std::function<bool()>& is_over, Duration patience);
  void take_news();

  boost::asio::io_context& loop_;
  Post post_;
  Hooks hooks_;
  boost::asio::posix::stream_descriptor socket_;
  os::Fd process_;  // A pidfd.
  os::MountChanges mount_changes_;
  bool is_needed_ = false;
  bool has_life_ended_ = false;  // And its debts are not settled.
  bool may_kill_ = false;
  int unanswered_ = 0;        // Orders that are owed a Settled.
  Instant settling_since_{};  // In the future while the debts may only be held for kept frames.
  Lifetime lifetime_;
};

}  // namespace vproc::spawner
