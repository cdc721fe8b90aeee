// What vpd is to a node: the loop that gives it inputs and turns, by a clock of its own.
#pragma once

#include "sim/cluster/cluster.h"

namespace vproc::sim {

class Machine {
 public:
  Machine(Cluster& cluster, NodeId id);
  ~Machine();

  void boot();
  void crash();
  void restart();
  void pause();
  void resume();
  void hold_up(Duration span);
  void skip(Duration span);

  void submit(std::function<void(Node&)> action);

  bool has_crashed() const { return membership_ == nullptr; }
  bool has_ended(Incarnation incarnation) const { return incarnation.since <= last_ended_; }
  bool is_ready() const;
  Node* node() const { return node_.get(); }
  void* equipment() const { return equipment_.get(); }
  Membership& membership() const { return *membership_; }
  Store& store() const { return *turn_store_; }

 private:
  struct Outgoing {
    NodeId to;
    bool is_datagram;  // For membership; otherwise a packet for Links.
    std::string bytes;
  };
  MembershipHooks membership_hooks();
  void tell_loop(std::function<void()> news);
  void let_loop_go_on();
  void admit(Incarnation self);
  void expel();
  void announce_death();
  void delay_settling(Duration delay);
  void observe(NodeId to, std::string_view name, std::string_view bytes);

  Instant clock() const;
  Instant membership_clock() const;
  void receive(bool is_datagram, std::string bytes);
  void enqueue(std::function<void()> input);
  void wake_soon();
  void wake_within(Duration delay);
  void turn();
  void transmit();
  void await_deadline();

  Cluster& cluster_;
  NodeId id_;
  Duration clock_offset_;
  std::int64_t drift_ppm_;

  std::uint64_t boots_ = 0;
  ViewNumber last_ended_ = 0;
  bool paused_ = false, in_turn_ = false;
  bool lapsed_ = false;               // Paused before its turn last checked the lease, and not after.
  std::function<void()> after_turn_;  // A crash that was called for during the turn.
  // While the loop is held up and membership goes on: the lease that it last knew of, and the news since.
  std::optional<Instant> stale_lease_;
  std::vector<std::function<void()>> news_;
  Duration held_until_{};
  Duration wake_at_ = Duration::max();
  std::vector<std::function<void()>> inputs_, taken_inputs_;
  std::vector<Outgoing> outbox_;
  std::vector<Outgoing> will_;  // The obituary, for each coordinator.
  absl::flat_hash_map<NodeId, Duration> connected_until_;

  Timers timers_;  // Membership's.
  std::unique_ptr<Store> store_;
  std::unique_ptr<Membership> membership_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<Store> turn_store_;
  std::shared_ptr<void> equipment_;
};

}  // namespace vproc::sim
