// The child's side of the family: telling the parent how we are, and noticing that it has gone.
#pragma once

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/reports/orphaned_groups.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/requests.h"

namespace vproc {

class Parents {
 public:
  Parents(const Roster& roster, Timers& timers, Post& post, const Presences& presences,
          ParentLinks& parent_links, GroupRoles& group_roles, const Residents& residents, Courier& courier,
          OrphanedGroups& orphaned_groups);

  Sighting last_seen(Pid parent) const;
  // Nodes have died since it was last seen, so it may have been reported dead, unknown to its children.
  bool is_in_doubt(Pid parent) const;

  // `done` runs once the parent has the report or is known to be gone, which may be at once.
  void report(Resident& child, std::function<void()> done = nullptr);
  request::Report describe(Resident& child) const;
  void learn(Resident& child, const ParentInfo& parent);

  // A parent has moved here. Its children's nodes are told, so that exits need no look-up.
  void announce(const Resident& parent);
  // Its children here are told if it is gone. `done` may run at once.
  void check_alive(
      Pid parent, std::function<void(bool alive)> done = [](bool) {});

  void on_view(const ViewChange& change);

  Event<Resident&, Pid> parent_ended;  // That parent has, and the process is now init's child.

 private:
  struct ParentMoved;
  void tell_children(Pid parent, const ParentInfo& news);
  void check_some();
  void vouch(Incarnation tracker, const review::Vouch& request);

  const Roster& roster_;
  Post& post_;
  const Presences& presences_;
  ParentLinks& parent_links_;
  GroupRoles& group_roles_;
  const Residents& residents_;
  Courier& courier_;
  OrphanedGroups& orphaned_groups_;

  std::vector<Pid> unchecked_;
  Timer timer_;
};

}  // namespace vproc
