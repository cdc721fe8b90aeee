// Random faults, for any test on a Cluster. Each is undone after a random time, or by `stop`.
#pragma once

#include <string>

#include "base/lifetime.h"
#include "sim/cluster/cluster.h"

namespace vproc::sim {

class Faults {
 public:
  // Call it before the cluster first runs. Each run draws its own mix of faults, since a fault that is always
  // there can hide the races that another would show.
  explicit Faults(Cluster& cluster);

  // Schedules `count` faults over the next `span`, some in bursts and some aimed at a message.
  void spread(int count, Duration span);
  // Strikes one end of the `nth` message from now that has this name, or any name if it is empty.
  void aim(std::string name, int nth);
  // Leaves the node half connected, late or forever restarting, until `stop`.
  void cripple(NodeId victim);
  // Heals, resumes and restarts everything. A stall of the store runs its course.
  void stop();

 private:
  enum class Kind : std::uint8_t { crash, pause, isolate, cut, split, slow, storm, store, no_data };
  struct Aim {
    std::string name;
    int countdown;
  };
  void strike(NodeId victim);
  void keep_restarting(NodeId victim);
  void watch(const Sent& sent);
  void aim_at_random();
  void cut(NodeId from, NodeId to, Duration span);
  void cut_data(NodeId victim, Duration span);
  void split(NodeId victim, Duration span);
  void later(Duration delay, std::function<void()> action);

  Cluster& cluster_;
  Random& random_;
  std::vector<Kind> mix_;
  std::vector<Aim> aims_;
  std::vector<std::string_view> names_;  // Of the messages seen so far.
  int ambushes_ = 0;                     // Faults that wait for a kind of message not seen yet.
  std::optional<Lifetime> active_{std::in_place};
};

}  // namespace vproc::sim
