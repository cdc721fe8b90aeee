// Evens out the farm. Each node decides for itself, at its heartbeat, from the loads that the last one
// brought back. It weighs two things: the processes that want a core, and the number of processes.
//
// No thrashing: a node sheds only after it has been well above the mean for a while, and then goes on until
// it is close to the mean. No herding: it asks a light node for room first, and a node promises no more
// room than it has, however many ask.
//
// A move is weighed by the bytes that it would send. The cheapest processes go first. A large one goes only
// for a core, once it has wanted one for longer than its move would take, and it counts as many moves toward
// the rate.
//
// A node that is short of memory sheds large processes whatever the mean is, and no node takes one that would
// make it short. Needs go last, and only if the machine itself is short.
#pragma once

#include <map>

#include "balance/residents.h"
#include "balance/settings.h"
#include "link/post.h"
#include "membership/types.h"

namespace vproc::balance {

class Balancer {
 public:
  Balancer(Roster& roster, Timers& timers, Post& post, Residents& residents);

  void configure(const Settings& settings) { settings_ = settings; }
  // Call at each heartbeat. It only looks, so it needs no turn.
  Load measure(const LoadHints& hints);
  // Whether `review` has anything to do. On an even farm it has not, and the node sleeps on.
  bool wants_review() const;
  void review();

  std::uint64_t moves_made() const { return moves_made_; }

 private:
  enum class Weight : std::uint8_t { busy, processes, memory };
  struct AskRoom;
  struct Room;
  struct Promise {
    Instant until;
    Weight weight;
    std::uint32_t count;
    std::uint64_t bytes;
  };

  Load load() const;
  bool is_heavy() const;
  bool could_shed_memory() const;
  const PeerLoad& roomiest_peer() const;
  void earn_moves();
  bool is_worth_moving(const Resident& process, Weight weight) const;
  bool ask_for_room(Weight weight);
  bool shed_memory();
  void send(const Resident& process, NodeId node);
  std::uint32_t surplus(Weight weight) const;
  std::uint32_t room_for(const AskRoom& ask);
  void fill(NodeId node, const Room& room);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Residents& residents_;
  Settings settings_;

  LoadHints hints_;
  std::vector<Resident> running_, hungry_;  // Running at the last heartbeat, and at the last two.
  std::map<Pid, Instant> hungry_since_;     // Of those that are large.
  std::map<Pid, std::uint64_t> leaving_;    // The large ones that are on their way, and their bytes.
  int heavy_beats_ = 0;                     // In a row, well above the mean.
  int calm_beats_ = 0;                      // In a row, with no surplus.
  int resting_beats_ = 0;                   // Left, after finding nothing that can move.
  bool thinning_ = false;                   // Shedding by number, until close to the mean.

  std::uint64_t round_ = 0;
  std::vector<Resident> candidates_;         // This round's, the best last.
  double allowance_ = 0;                     // Moves that this node's share of the cluster's rate has earned.
  std::map<Pid, Instant> left_alone_until_;  // Those that are moving, or would not.
  std::vector<Promise> promises_;
  std::uint64_t moves_made_ = 0;
};

}  // namespace vproc::balance
