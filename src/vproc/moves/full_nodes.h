// Keeps placement within each user's limits on the destination. Placing a child takes one message, which
// cannot be refused. So a node on which a user has reached a limit tells every node that places a child of
// that user's there, and tells it again when the user has room. Meanwhile those children start beside their
// parent, where the fork has been checked. The limit is passed only by the children that were already on
// their way.
#pragma once

#include <functional>
#include <set>

#include "base/timers.h"
#include "link/post.h"
#include "vproc/process/residents.h"
#include "vproc/process/users.h"

namespace vproc {

class FullNodes {
 public:
  FullNodes(Timers& timers, Post& post, Users& users, const Residents& residents);

  // At the destination, once children of `user` have arrived.
  void on_placed(NodeId source, Uid user);
  // At the source.
  bool is_full(NodeId node, Uid user) const { return full_.contains({node, user}); }

  void on_view(const ViewChange& change);

 private:
  bool is_full_here(Uid user) const;
  void announce_room();

  Post& post_;
  Users& users_;
  const Residents& residents_;
  std::set<std::pair<NodeId, Uid>> full_;  // What other nodes have told us.
  std::set<std::pair<NodeId, Uid>> told_;  // What we have told them.
  Timer review_;
};

}  // namespace vproc
