// Gives any node a coordinator's table of nodes, for `vp nodes`. It lasts for one incarnation.
#pragma once

#include <map>
#include <set>

#include "link/post.h"
#include "membership/types.h"

namespace vproc {

class NodeDirectory {
 public:
  using Done = std::function<void(std::vector<NodeRow>)>;

  // `table` is Membership::table.
  NodeDirectory(Roster& roster, Timers& timers, Post& post, std::function<std::vector<NodeRow>()> table);

  // If no coordinator answers within a second, this node's own table is given, without the loads.
  void list(Done done);
  // What the table is to say of this node while it is up.
  void remark(std::string text);

 private:
  struct Remark;
  struct Ask;
  struct Table;
  void tell_coordinators();
  std::vector<NodeRow> rows() const;
  void answer(const std::vector<NodeRow>& rows);

  Roster& roster_;
  Post& post_;
  std::function<std::vector<NodeRow>()> table_;
  std::vector<Done> waiting_;
  std::string remark_;
  std::set<Incarnation> told_;
  std::map<NodeId, std::pair<ViewNumber, std::string>> remarks_;  // Each with its incarnation's first view.
  std::uint64_t round_ = 0;
  Timer patience_;
};

}  // namespace vproc
