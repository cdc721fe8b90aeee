// What really became of each job's leader, and so which statuses the ledger may give for it.
#pragma once

#include <algorithm>
#include <map>

#include "office.h"

namespace vproc::sim {

// Leaders are known by their exit codes, which differ and are not 0.
class Fates {
 public:
  explicit Fates(Cluster& cluster) : cluster_(cluster) {}

  void note(Incarnation node, int code, Step step) {
    if (code == 0) return;
    Fate& fate = fates_[code];
    if (step != Step::offered) fate.holders.clear();
    fate.holders.push_back(node);
    if (step != Step::exited) return;
    fate.exited = true;
    await_handing_on(node, fate);
  }

  // "Node failure" needs the death of a node that held the leader, or its status, when no other did.
  bool allows(int code, Status status) const {
    const Fate& fate = fates_.at(code);
    if (status != Status::node_failure()) return fate.exited && status == Status::exited(code);
    return std::ranges::any_of(fate.holders, [&](Incarnation node) { return cluster_.is_dead(node); });
  }

 private:
  struct Fate {
    std::vector<Incarnation> holders;  // Where it last ran, and where it has been offered since.
    bool exited = false;
  };

  void await_handing_on(Incarnation holder, Fate& fate) {
    cluster_.after(50ms, [=, this, &fate] {
      if (cluster_.is_dead(holder)) return;
      if (cluster_.layers<Office>(holder.node).ledger.census().at("ledger.submissions") == 0)
        return fate.holders.clear();
      await_handing_on(holder, fate);
    });
  }

  Cluster& cluster_;
  std::map<int, Fate> fates_;
};

}  // namespace vproc::sim
