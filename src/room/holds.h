// This node's own room, and who is in it.
//
// Invariant: the holds here never add up to more than the node has, and no two have the same device, whatever
// the matcher believes. A hold lasts while a tenant is here or some node may still send one.
#pragma once

#include <absl/container/btree_set.h>

#include "room/liaison.h"

namespace vproc::room {

struct Hold {
  Demand demand;
  Amount amount;
  Instant since;
  Devices devices;
  absl::btree_set<Pid> tenants;
  std::multiset<Incarnation> awaited;  // Nodes that have yet to say Settle. This one is among them in a move.
  std::set<Incarnation> elders_at;     // Nodes that have some of its tenants, which have moved ahead of ours.
  std::set<Incarnation> juniors_at;    // Nodes that it is moving from, or failed to move from whole.

  // The other nodes that may have some of its tenants.
  std::set<Incarnation> peers() const {
    std::set<Incarnation> all = elders_at;
    all.insert(juniors_at.begin(), juniors_at.end());
    return all;
  }
};

class Holds {
 public:
  Holds(Roster& roster, Timers& timers, Post& post, Liaison& liaison);

  const Hold* find(HoldId id) const;
  const std::map<HoldId, Hold>& all() const { return holds_; }
  Amount held() const { return held_; }
  // They must be as many as this node's capacity says. Unless it is called, they are numbered from 0.
  void name_devices(Devices devices) { named_devices_ = std::move(devices); }
  Devices free_devices() const;

  // False if this node has no such hold.
  bool enter(HoldId id, Pid tenant);
  void leave(HoldId id, Pid tenant);
  // Keeps a hold, with or without tenants, until `settle` is called for this node.
  void pin(HoldId id);
  void settle(HoldId id, Incarnation source);
  void note_elders_at(HoldId id, Incarnation node);
  void note_none_at(HoldId id, Incarnation node);
  // Frees its cores and memory.
  void vacate(HoldId id);
  // For a kept frame that an earlier incarnation has left, before any matcher has called. The hold is pinned.
  // False if this node no longer has that room.
  bool restore(HoldId id, const Demand& demand, const Devices& devices, Duration age);
  void pass_to(HoldId id, JobId job);              // A later attempt of its job.
  void set_lien(HoldId id, const Counts& counts);  // See Lien.

  std::function<void(HoldId)> on_released;

 private:
  void on(const Reserve& order);
  void on(const ViewChange& change);
  void report();
  void release_if_unused(HoldId id);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Liaison& liaison_;
  std::map<HoldId, Hold> holds_;
  std::map<HoldId, Counts> liens_;
  Amount held_;
  Devices named_devices_;
};

}  // namespace vproc::room
