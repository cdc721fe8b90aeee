// Whether a need is worth waiting for: some node on record could run it, or the operator expects one.
#pragma once

#include "room/protocol.h"

namespace vproc::room {

class KnownNodes {
 public:
  // Gives a node's latest incarnation, alive or not, or null if it never joined.
  using MemberOf = std::function<const Member*(NodeId)>;

  KnownNodes(const Roster& roster, MemberOf member_of) : roster_(roster), member_of_(std::move(member_of)) {}

  // Counts aside. For a need that `has_waited`, the nodes that the farm has since forgotten count too.
  bool could_meet(const Demand& demand, bool has_waited = false);
  // Whether a node has been forgotten, or a tag changed or no longer expected, since the last call.
  bool were_edited();
  // Until `end_exceptions`, those that have waited for this go on waiting, whatever the farm has.
  void except(const Need& need) { exceptions_.insert(need); }
  void end_exceptions() { exceptions_.clear(); }

 private:
  bool any_suits(const Demand& demand, bool counts_forgotten);
  bool is_expected(const Demand& demand);

  const Roster& roster_;
  MemberOf member_of_;
  std::uint16_t last_suitable_ = 1;  // The search begins here.
  std::string last_edit_;
  std::set<std::string> expected_;  // At the last `were_edited`.
  std::set<Need> exceptions_;
};

}  // namespace vproc::room
