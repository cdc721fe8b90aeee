// The child's side of the family: telling the parent how we are, and noticing that it has gone.
//
// An orphan names its nearest subreaper as its parent at once, and asks to be adopted. If that one has gone
// too, or refuses, it tries the next, and last init. Its reports and its exit wait until it has a parent
// again.
#pragma once

#include <set>

#include <absl/container/btree_map.h>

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
          ParentLinks& parent_links, GroupRoles& group_roles, Residents& residents, Courier& courier,
          OrphanedGroups& orphaned_groups);

  Sighting last_seen(Pid parent) const;
  // Nodes have died since it was last seen, so it may have been reported dead, unknown to its children.
  bool is_in_doubt(Pid parent) const;

  // `done` runs once the parent has the report or is known to be gone, which may be at once.
  void report(Resident& child, std::function<void()> done = nullptr);
  request::Report describe(Resident& child) const;
  // `news` names init if that parent has ended. It is ignored if the child has another by now.
  void learn(Resident& child, Pid parent, const ParentInfo& news);
  // `done` runs at once unless the child awaits adoption.
  void once_adopted(Pid child, std::function<void()> done);
  // For these two, `done` runs once all the descendants know, which may be at once.
  void add_subreaper(Resident& descendant, const request::NewSubreaper& news, std::function<void()> done);
  void tell_of_subreaper(const Resident& parent, Pid subreaper, std::function<void()> done);
  // A process knows of only so many. One more below them is refused, and one more above them fails the job.
  static Notice too_many_subreapers(bool forbids_success);
  static bool has_room_for(const Resident& descendant, const request::NewSubreaper& news);
  // Leaves a deposit with each subreaper above the parent. `done` runs once they have it, which may be at
  // once.
  void deposit(const Resident& child, const request::Report& report, ViewNumber seen_in,
               std::function<void()> done);
  // Brings a living child's deposits up to date. It is woken when that is done.
  void renew_deposits(Resident& child);
  void renew_deposits(Resident& child, std::function<void()> done);  // `done` may run at once.

  // A parent has moved here. Its children's nodes are told, so that exits need no look-up.
  void announce(const Resident& parent);
  // Its children here are told if it is gone. `done` may run at once.
  void check_alive(
      Pid parent, std::function<void(bool alive)> done = [](bool) {});

  // Its parent, and then each subreaper that would take that one's place.
  static std::vector<Pid> succession_of(const Resident& child);
  // Finds the first of them that lives, or else init. `done` may run at once.
  void find_living(std::vector<Pid> succession, std::function<void(Pid)> done);

  void on_view(const ViewChange& change);
  std::size_t size() const { return waiting_.size(); }

  // That parent has, and the process is now another's child. With `true`, it may have died with its node.
  Event<Resident&, Pid, bool> parent_ended;
  // While the result is held, the child's reports leave out its latest stop, which it may not live to obey.
  std::shared_ptr<void> hold_back_stop(Pid child);

 private:
  struct ParentMoved;
  void tell_children(Pid parent, const ParentInfo& news);
  void find_new_parent(Resident& child);
  void ask_for_adoption(Resident& child);
  void end_adoption(Resident& child);
  void entrust(request::Entrust news, std::size_t spared, std::function<void()> done);
  void withdraw_if_passed_over(Pid child, Pid keeper);
  void review_roles(Resident& child);
  void check_after_loss(Pid parent);
  void check_some();
  void vouch(Incarnation tracker, const review::Vouch& request);

  const Roster& roster_;
  Post& post_;
  const Presences& presences_;
  ParentLinks& parent_links_;
  GroupRoles& group_roles_;
  Residents& residents_;
  Courier& courier_;
  OrphanedGroups& orphaned_groups_;

  absl::btree_map<Pid, std::vector<std::function<void()>>> waiting_;  // For the adoption of each child.
  std::vector<Pid> unchecked_;
  std::set<Pid> in_question_;
  absl::btree_map<Pid, std::vector<std::function<void()>>> renewals_;  // Under way, and who awaits each.
  Timer timer_;
  const std::shared_ptr<std::multiset<Pid>> still_stopping_ = std::make_shared<std::multiset<Pid>>();
};

}  // namespace vproc
