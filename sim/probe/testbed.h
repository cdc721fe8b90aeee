// A simulated cluster that hosts probes, with the model watching everything that they see and do.
#pragma once

#include <absl/container/inlined_vector.h>

#include "jobs/ledger.h"
#include "sim/model/model.h"
#include "sim/probe/action.h"

namespace vproc::sim {

class Probe;

// Tells each probe what to do next: at random, or from a script.
class Director {
 public:
  virtual ~Director() = default;
  virtual Action next(const Process& process) = 0;
  virtual void done(const Process& /*process*/, const Action& /*action*/, const Outcome& /*outcome*/) {}
  virtual void caught(const Process& /*process*/, const SignalInfo& /*info*/) {}
  virtual void view_changed() {}
};

struct Quirks {
  // How often probes make use of a host's rights, at each step of a move or an exit.
  int hesitate_percent = 0;  // Says "not yet".
  int refuse_percent = 0;
  // If not 0, fatal signals wait for the probes' handlers, and this share of those take a while.
  int slow_handler_percent = 0;
  std::uint32_t max_processes = Job().max_processes;
  bool with_ledger = true;  // Without it, nothing but its processes keeps a job's ID in use.
};

class Testbed {
 public:
  Testbed(const ClusterOptions& options, Director& director, const Quirks& quirks = {});

  Cluster& cluster() { return cluster_; }
  Model& model() { return model_; }
  World& world() { return model_.world; }

  // Stops early at a violation.
  void run_for(Duration span) {
    cluster_.run_until([this] { return world().violation().has_value(); }, span);
  }

  Ledger* ledger(NodeId node) const;

  // Call it in the turn of `node`.
  Result<Process*> start_job(Node& node, Uid uid);
  void set_draining(NodeId node, bool draining);
  // Has the process ask its director again, if it is idle.
  void wake(const Process& process);
  // What the process is in the middle of, if anything.
  std::optional<Action> action_of(const Process& process) const;

 private:
  friend class Probe;
  class Layers;
  std::shared_ptr<void> equip(Node& node);
  void signalled(const Vproc& self, const SignalInfo& info, Incarnation at);
  void leader_exited(const LeaderExit& exit);

  Director& director_;
  Quirks quirks_;
  absl::flat_hash_map<Pid, absl::InlinedVector<Probe*, 2>> copies_;  // More than one during a move.
  Model model_{cluster_};
  Cluster cluster_;  // Last, since its probes use all the above until they are destroyed.
};

}  // namespace vproc::sim
