// The parent's side of the family: fork, the children's reports, wait, and children lost with a node.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/serial_hash.h"
#include "vproc/process/resident.h"
#include "vproc/routing/courier.h"

namespace vproc {

class Children {
 public:
  explicit Children(Core& core);

  Result<Vproc*> start_job(Job job, std::unique_ptr<Pproc> leader);
  Result<Vproc*> fork(Resident& caller, std::unique_ptr<Pproc> pproc, const ForkOptions& options);
  Result<std::optional<Waited>> wait(Resident& parent, const WaitFor& what);
  void on_report(Resident& parent, const request::Report& report, ReturnAddress back);
  void tell_withheld(Resident& parent);  // Once its debt is safe.
  void on_exits(Resident& parent, const request::Exited& exited, ReturnAddress back);

  std::optional<Error> regroup_zombie(Pid zombie, Presence& group);

  // Tells its living children that it has changed group or session. `done` may run at once.
  void tell_kin(Resident& parent, std::function<void()> done);
  // The parent is exiting: init takes its children, and reaps its zombies. `done` runs once they know.
  void orphan_all(Resident& parent, std::function<void()> done);

  // A table leaves this node in two steps, as its owner does.
  void withdraw(Resident& parent);
  void let_go(Resident& parent);
  void adopt(Resident& parent, const std::vector<Child>& table);

  using Entry = ChildTable::Entry;
  Entry* find(Pid child) const;
  Entry* entry_of(const Resident& parent, std::uint32_t child) const;
  // A child that was moving to or from a dead node may be on no node, and not yet a zombie. Until the other
  // end has said, its parent stays here, and a wave that seeks every member waits.
  bool has_doubts() const { return !doubts_.empty(); }
  bool has_doubts(const Resident& parent) const;
  std::size_t size() const { return entries_.size() + doubts_.size() + farewells_.size(); }

 private:
  struct AskFate;
  struct Fate;
  struct Farewell {
    absl::btree_set<Pid> untold;
    std::function<void()> done;
  };

  Result<Pgid> group_for(Resident& parent, Pid child, const ForkOptions& options) const;
  Entry& enter(Resident& parent, const Child& child);
  void note_if_lost(Pid parent, Pid child, JobId job, const Whereabouts& where);
  void on_orphaned(Pid parent, Pid child);
  bool withholds_news(Resident& parent) const;
  void tell_of_child(Resident& parent, const SignalInfo& signal);
  void take(Resident& parent, const request::Report& report, NodeSet& unconfirmed);
  void answer(Resident& parent, ReturnAddress back, const request::Answer& answer, Urgency urgency,
              const NodeSet& unconfirmed);
  void regroup(Resident& parent, Entry& entry, const request::Report& report);
  void record(Resident& parent, Entry& entry, Status news);
  void count_zombie(Resident& parent, const Entry& entry, int change);
  void release(const Entry& entry, bool reaped);
  void reap(Resident& parent, Entry& entry);
  void check_all_alive(Resident& parent);
  void check_alive(Resident& parent, Entry& entry);
  void lose(Resident& parent, Entry& entry, NodeId node);
  void on(Incarnation from, const Fate& fate);

  Core& core_;
  absl::flat_hash_map<std::uint32_t, Entry*, SerialHash> entries_;  // Of all the tables here.
  absl::btree_map<std::uint64_t, Pid> doubts_;  // The parent, for each AskFate that has no answer yet.
  std::uint64_t last_ticket_ = 0;
  absl::btree_map<Pid, Farewell> farewells_;  // Of exiting parents.
  absl::btree_set<Pid>
      awaiting_pids_;  // Came here, and tried to fork, before this node had its records back.
};

}  // namespace vproc
