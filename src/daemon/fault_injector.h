// Applies a local cluster's table of faults to what this daemon sends. With no table, it passes everything.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "net/faults.h"

namespace vproc {

class FaultInjector {
 public:
  FaultInjector(Timers& timers, std::shared_ptr<net::Faults> faults, NodeId self);

  bool is_cut_from(NodeId node) const { return ours_ != nullptr && ours_->cut.test(number_of(node)); }
  // Whether TCP would fail on this link, which it does if either way is cut.
  bool is_broken(NodeId node) const { return loses_data(self_, node) || loses_data(node, self_); }

  // Calls `send(bytes)` now, later or never.
  template <class Send>
  void carry(NodeId to, std::string_view bytes, Send send) {
    if (ours_ == nullptr) return send(bytes);
    if (is_cut_from(to) || random_() % 100 < ours_->loss_percent) return;
    if (ours_->delay_ms == 0) return send(bytes);
    delay([send = std::move(send), copy = std::string(bytes)] { send(copy); });
  }

  // The same, for what goes by the data path.
  template <class Send>
  void carry_data(NodeId to, std::string_view bytes, Send send) {
    if (!loses_data(self_, to)) carry(to, bytes, std::move(send));
  }

 private:
  bool loses_data(NodeId from, NodeId to) const {
    if (faults_ == nullptr) return false;
    const net::Faults::Sender& sender = faults_->of(from);
    return sender.cut.test(number_of(to)) || sender.cut_for_data.test(number_of(to));
  }
  void delay(std::function<void()> send);
  void release();

  Timers& timers_;
  NodeId self_;
  std::shared_ptr<net::Faults> faults_;
  const net::Faults::Sender* ours_;
  std::minstd_rand random_;
  std::deque<std::pair<Instant, std::function<void()>>> delayed_;
  Timer timer_;
};

}  // namespace vproc
