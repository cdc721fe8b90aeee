// POSIX: a group is orphaned when no member has a parent in another group of the same session. We call such
// a member an anchor. A group that loses its last anchor while a member is stopped gets SIGHUP and SIGCONT.
// This is the members' side. The group's tracker decides: see relatives/reviews.h.
//
// Invariant: a member that stopped in an anchored group carries the fact that it is owed the hang-up, and
// some anchor is *relied on*: its exit is not complete before the group has been reviewed. So no other
// anchor costs anything, and the debt outlives any node but the member's own.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/group_roles.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"
#include "vproc/process/residents.h"
#include "vproc/reports/review_messages.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class OrphanedGroups {
 public:
  OrphanedGroups(const Roster& roster, Timers& timers, Post& post, const Tracker& tracker,
                 const Presences& presences, GroupRoles& group_roles, const Residents& residents);

  // The answer was true at some moment after this call.
  void ask(Pgid group, std::function<void(bool orphaned)> done);
  // The process may have become an anchor, or ceased to be one. `done` runs, perhaps at once, when its
  // group's stopped members have had what follows from that.
  void follow_up(const Resident& process, std::function<void()> done);
  // Instead of `GroupRoles::update` and `follow_up`, for a process that has just entered its group.
  void on_joined(Resident& process, std::function<void()> done);
  // Its parent has just forked it into another group. A fork cannot wait, so it is relied on from its birth.
  void on_born_anchor(Resident& child, std::function<void()> done);
  std::size_t size() const { return unsent_.size() + sent_.size(); }

  void on_view();

 private:
  struct Question {
    Pgid group;
    review::Reason reason = review::Reason::change;
    std::vector<std::function<void(bool)>> askers;
  };

  Question& next_question(Pgid group, review::Reason reason);
  void send(std::uint64_t token, const Question& question);
  void on(const review::Answer& answer);
  void on(const review::Anchored& news);

  const Roster& roster_;
  Post& post_;
  const Tracker& tracker_;
  const Presences& presences_;
  GroupRoles& group_roles_;
  const Residents& residents_;
  absl::btree_map<Pgid, Question> unsent_;  // One turn's askers share a question.
  absl::btree_map<std::uint64_t, Question> sent_;
  std::uint64_t last_token_ = 0;
  Timer timer_;
};

}  // namespace vproc
