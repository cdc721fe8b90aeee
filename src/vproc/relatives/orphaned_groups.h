// POSIX: a group is orphaned when no member has a parent in another group of the same session. We call such
// a member an anchor. A group that loses its last anchor while a member is stopped gets SIGHUP and SIGCONT.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "vproc/process/resident.h"

namespace vproc {

class OrphanedGroups {
 public:
  explicit OrphanedGroups(Core& core);

  // Call after its parent, group or stopped state has changed.
  void update_claims(Resident& process);
  void drop_claims(Resident& process);

  // `done` may run at once.
  void ask(Pgid group, std::function<void(bool orphaned)> done);
  // At the tracker.
  void on_last_anchor_gone(Pgid group);
  std::size_t size() const { return questions_.size() + unanchored_.size(); }

 private:
  struct Ask;
  struct Answer;
  void set_claim(const Resident& process, Role role, bool& held, bool wanted);
  void send_question(Pgid group);
  void ask_members(Pgid group, std::function<void(bool orphaned)> done);
  bool is_anchored(Pgid group) const;
  void hang_up_unanchored();

  Core& core_;
  absl::btree_map<Pgid, std::vector<std::function<void(bool)>>> questions_;
  absl::btree_set<Pgid> unanchored_;
  Timer timer_;
};

}  // namespace vproc
