#include "jobs/send_off.h"

#include "base/invariant.h"

namespace vproc {
namespace {

// A destination may refuse for a reason of its own, so a few are asked: first on other machines, then on
// this.
constexpr int tries_each = 3;

}  // namespace

void SendOff::begin(JobId job, Done done) {
  kernel_.let_move(job);
  try_next({job, std::move(done)});
}

void SendOff::try_next(Errand errand) {
  const NodeId to = errand.refusals < 2 * tries_each ? choose(errand.refusals >= tries_each) : no_node;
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
NodeId SendOff::choose(bool wants_neighbour) const {
  NodeId node = no_node;
  for (std::size_t left = roster_.view().members.size(); left > 0; --left) {
    node = next_peer_();
    if (node == no_node || is_neighbour(node) == wants_neighbour) break;
  }
  return node;
}

}  // namespace vproc
