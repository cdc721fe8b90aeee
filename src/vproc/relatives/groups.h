// setpgid and setsid.
//
// A process enters a group only once this node is in the group's node set, so that it misses no wave, and
// keeps its old group until its parent knows of the new one. It does not move in between.
#pragma once

#include "vproc/process/calls.h"
#include "vproc/routing/courier.h"

namespace vproc {

class Groups {
 public:
  explicit Groups(Core& core) : core_(core) {}

  void setpgid(Resident& process, std::uint32_t pgid, Calls::Finisher done);
  void setsid(Resident& process, Calls::Finisher done);
  void on_forked_into_group(Resident& child);
  void on_request(Resident& child, const request::SetGroup& request, ReturnAddress back);

 private:
  // One call under way. The process may die at any step, so each step looks it up again.
  struct Change {
    Pid pid;
    Calls::Finisher done;
    Presence* group = nullptr;
    Presence* session = nullptr;
  };
  using Step = std::function<void(Resident&, Change&)>;

  void wait_turn(const Resident& process, std::function<void(Resident&)> call);
  void proceed(Change change, const Step& step);
  void once_confirmed(Change change, Step step);
  void join_distant(Change change, std::uint32_t pgid);
  void catch_up_and_enter(Change change, bool must_exist);
  void enter(Resident& process, Change& change);
  void end(const Change& change, std::optional<Error> error);

  Core& core_;
  absl::btree_map<Pid, std::function<void(Resident&)>>
      waiting_;  // A process's own call, behind its parent's.
};

}  // namespace vproc
