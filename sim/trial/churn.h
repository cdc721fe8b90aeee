// Nodes fall silent one after another, so that no view settles, until a series of calls has been answered.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "sim/trial/improviser.h"

namespace vproc::sim {

class Churn {
 public:
  static void adapt(ClusterOptions& options);
  static std::vector<NodeId> sound_nodes_of(const Cluster& cluster);  // Those that will not fail.

  Churn(Testbed& testbed, Clients& clients, Improviser& improviser);
  void run(Duration before_demands);

 private:
  using Call = std::function<void(const Clients::Done&)>;
  struct Work {
    const char* what;
    Scope scope;
    std::optional<int> signal;  // None for a listing.
    Duration began{};
    Stamp began_at = 0;
    std::shared_ptr<bool> is_answered;
  };
  struct Tenure {
    Incarnation tracker;
    Duration since{};
  };

  void fail_next();
  const Process* start_job();
  void use_untouched_job();
  void use_random_jobs();
  Call list(Scope scope);
  Call kill(Scope scope, int signal);
  std::shared_ptr<bool> make(const char* what, const Call& call);  // Is it answered?
  void stop_awaiting(bool& is_answered);
  void demand_at_once(const char* what, const Call& call);
  void demand_in_five_verdicts(Work work, const Call& call);
  void judge(const Work& work);
  Duration last_change_of_tracker(const Work& work) const;
  void note_trackers();
  void await_answers();

  Testbed& testbed_;
  Clients& clients_;
  Improviser& improviser_;
  Cluster& cluster_ = testbed_.cluster();
  World& world_ = testbed_.world();
  Random& random_ = cluster_.random();
  std::vector<NodeId> sound_, frail_;
  std::map<NodeId, Tenure> tenures_;  // By origin.
  ViewNumber noted_in_ = 0;
  int unanswered_ = 0;
  Lifetime lifetime_;
};

}  // namespace vproc::sim
