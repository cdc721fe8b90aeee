// Says on a terminal what vp is waiting for, when a Ctrl-C or a Ctrl-Z has not had its effect at once.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "client/client.h"

namespace vproc::cli {

class Explainer {
 public:
  struct Hooks {
    std::function<std::optional<JobId>()> job;
    std::function<std::string()> own_reason;  // What vp knows without asking the cluster, if anything.
  };

  Explainer(client::Client& cluster, Hooks hooks);
  ~Explainer();

  // From 300 ms on, it says each new reason, until `stop`.
  void start();
  void stop();

 private:
  void look_in(Duration delay);
  void look();
  void look_during_search();
  std::string own_reason(bool is_node_silent) const;
  void say(const std::string& reason);

  client::Client& cluster_;
  Hooks hooks_;
  boost::asio::steady_timer timer_;
  bool has_terminal_;  // Asked at the start, since the question goes to a FUSE server, which may stall later.
  bool is_running_ = false;
  bool is_asking_ = false;
  Duration pause_{};
  std::string said_;
};

}  // namespace vproc::cli
