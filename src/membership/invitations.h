// A joiner's evidence that it could hold a lease. A member that holds none keeps every view from settling.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

class Invitations {
 public:
  explicit Invitations(const Context& context) : context_(context) {}

  void on(const Invitation& invitation, NodeId from);
  // The coordinators that answer in time, and have done so throughout this node's probation.
  std::vector<NodeId> inviters() const;
  // An incarnation has ended. From the second in a row that was lossy or never ready for work, the probation
  // grows.
  void start_again(bool has_served);

 private:
  struct Streak {
    Instant first;
    Instant last = Instant::min();
  };
  bool is_broken(const Streak& streak) const;

  const Context& context_;
  std::map<NodeId, Streak> streaks_;
  bool has_failed_ = false;
  Duration probation_{};
};

}  // namespace vproc::membership
