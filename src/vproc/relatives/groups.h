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
  explicit Groups(Core& core);

  void setpgid(Resident& process, std::uint32_t pgid, Calls::Finisher done);
  void setsid(Resident& process, Calls::Finisher done);
  void on_forked_into_group(Resident& child);
  void on_request(Resident& child, const request::SetGroup& request, ReturnAddress back);
  // The parent's node does it all, since the zombie is only an entry in its table.
  void set_zombies_group(Resident& parent, Pid zombie, std::uint32_t pgid, std::uint64_t call,
                         Calls::Finisher done);

  // Whether a newcomer's parent has yet to take its place in the group's node set. It may fork into the group
  // with the marks that it was sent, so no signal that those lack may end before then.
  std::uint64_t last_ticket() const { return last_ticket_; }
  bool in_flight(Scope scope, std::uint64_t up_to_ticket) const;
  std::size_t size() const { return waiting_.size() + awaiting_empty_.size() + unreported_.size(); }

 private:
  // One call under way. The process may die at any step, so each step looks it up again.
  struct Change {
    Pid pid;
    Calls::Finisher done;
    Presence* group = nullptr;
    Presence* session = nullptr;
    std::uint64_t parents_call = 0;  // If it is its parent that asks.
    std::optional<Pid> zombie;       // If it is not the process that changes, but this child of it.
  };
  using Step = std::function<void(Resident&, Change&)>;

  void wait_turn(const Resident& process, std::function<void(Resident&)> call);
  void proceed(Change change, const Step& step);
  void once_confirmed(Change change, Step step);
  void await_empty_group(const Change& change);
  void found_session(Resident& leader, Change& change);
  void join(Resident& process, Change change, std::uint32_t pgid);
  void join_distant(Change change, std::uint32_t pgid);
  void catch_up_and_enter(Change change, bool must_exist);
  void enter(Resident& process, Change& change);
  void end(const Change& change, std::optional<Error> error);

  Core& core_;
  // A process's own call, behind its parent's.
  absl::btree_map<Pid, std::function<void(Resident&)>> waiting_;
  std::vector<Change> awaiting_empty_;
  absl::btree_map<std::uint64_t, Pgid> unreported_;
  std::uint64_t last_ticket_ = 0;
  Timer retry_;
};

}  // namespace vproc
