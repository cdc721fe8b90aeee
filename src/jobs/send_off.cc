#include "jobs/send_off.h"

#include "base/invariant.h"

namespace vproc {
namespace {

// A destination may refuse for a reason of its own, so a few are asked: first on other machines, then on
// this.
constexpr int tries_each = 3;

}  // namespace

void SendOff::begin(JobId job, const NodeSet& shunned, Done done) {
  kernel_.let_move(job);
  try_next({job, shunned, std::move(done)});
}

void SendOff::try_next(Errand errand) {
  const NodeId to =
      errand.refusals < 2 * tries_each ? choose(errand.refusals >= tries_each, errand.shunned) : no_node;
  if (to == no_node) return errand.done(true, errand.reason);
  const bool stays = is_neighbour(to);
  const Pid leader = leader_of(errand.job);
  kernel_.migrate(root_uid, leader, to, [this, stays, errand = std::move(errand)](MoveResult moved) mutable {
    if (moved) return errand.done(false, stays ? errand.reason : "");
    const MoveError& why = moved.error();
    if (why.error == Error::no_such_process) return errand.done(false, "");
    RARE("a job's first process is offered to another node");
    if (why.error == Error::refused) {
      ++errand.refusals;
      if (errand.reason.empty()) errand.reason = why.reason;
    }
    try_next(std::move(errand));
  });
}

bool SendOff::is_neighbour(NodeId node) const {
  return roster_.find(node)->machine == roster_.find(roster_.here())->machine;
}

// One of the other kind, if there is none of the kind that is wanted.
NodeId SendOff::choose(bool wants_neighbour, const NodeSet& shunned) const {
  NodeId chosen = no_node;
  for (std::size_t left = roster_.view().members.size(); left > 0; --left) {
    const NodeId node = next_peer_();
    if (node == no_node) break;
    const bool is_shunned = shunned.test(number_of(node));
    if (!is_shunned || chosen == no_node) chosen = node;
    if (!is_shunned && is_neighbour(node) == wants_neighbour) break;
  }
  return chosen;
}

}  // namespace vproc
