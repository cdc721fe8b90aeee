// Nodes fall silent one after another, so that no view settles, until a series of calls has been answered.
#pragma once

#include <functional>
#include <vector>

#include "base/lifetime.h"
#include "sim/trial/improviser.h"

namespace vproc::sim {

class Churn {
 public:
  static void adapt(ClusterOptions& options);

  Churn(Testbed& testbed, Clients& clients, Improviser& improviser);
  void run(Duration before_demands);

 private:
  using Call = std::function<void(const Clients::Done&)>;

  void fail_next();
  const Process* start_job();
  void use_untouched_job();
  void use_random_jobs();
  Call list(Scope scope);
  Call kill(Scope scope, int signal);
  std::shared_ptr<const bool> demand(const char* what, Duration limit, const Call& call);  // Is it answered?
  void demand_in_five_verdicts(const char* what, Scope scope, const Call& call, bool is_signal);
  void await_answers();

  Testbed& testbed_;
  Clients& clients_;
  Improviser& improviser_;
  Cluster& cluster_ = testbed_.cluster();
  World& world_ = testbed_.world();
  Random& random_ = cluster_.random();
  std::vector<NodeId> sound_, frail_;
  int unanswered_ = 0;
  Lifetime lifetime_;
};

}  // namespace vproc::sim
