// A process on this node: its pvproc, its pproc, and its places in this node's tables.
//
// This class has only the calls that need no other part of the core. calls/system_calls.cc has the others.
#pragma once

#include <array>
#include <memory>

#include "vproc/backlogs.h"
#include "vproc/process/child_table.h"
#include "vproc/process/pending_signals.h"
#include "vproc/process/presence.h"
#include "vproc/process/process_state.h"

namespace vproc {

class Resident : public Vproc, public Runnable {
 public:
  Resident(const Pvproc& record, std::shared_ptr<const Job> job);
  virtual ~Resident() = default;

  Pid pid() const final { return pv.pid; }
  Pid ppid() const final { return pv.parent.pid; }
  Pgid pgid() const final { return pv.pgid; }
  Sid sid() const final { return pv.sid; }
  const Job& job() const final { return *shared_job; }
  bool must_yield() const final;
  MemoryAccount& memory() const final { return *presence[in_job]->memory; }
  void note_exec() final { pv.has_execed = true; }
  void note_signal(int signal, SignalNews news) final;
  void add_usage(const Usage& usage) final;
  void set_user(const UserIds& user) final;
  Disposition disposition(int signal) const final;
  SignalMask blocked() const final { return pv.blocked; }
  void set_child_flags(bool no_stop_signals, bool no_zombies) final;
  bool has_signal() const final;
  std::size_t pending_count() const final;
  std::optional<SignalInfo> take_signal() final;
  SignalMask pending() const final { return signals ? signals->mask() : 0; }
  std::optional<SignalInfo> take_signal_in(SignalMask wanted) final;
  void set_parent_death_signal(int signal) final;
  std::optional<CallResult> take_result() final;

  User& user() const { return *presence[in_job]->user; }
  bool must_wait_to_be_saved() const;  // See User::has_many_images_under_way.
  Charge charge_for_image(std::size_t size);
  PvprocExtras& ensure_extras();
  bool is_tenant() const { return extras && extras->tenancy; }
  bool is_in_running_need() const;
  bool is_parked() const { return extras && extras->parked; }
  bool is_in_lot() const { return is_parked() && extras->parked->tenancy; }  // It has given up its room.
  Undertaking* undertaking() const { return extras && extras->undertaking ? &*extras->undertaking : nullptr; }
  ChildTable& child_table();
  bool has_children() const { return children && !children->entries().empty(); }
  bool is_orphan() const { return pv.parent.pid == init_pid && pv.pid != leader_of(pv.job); }
  ParentInfo as_parent() const { return {pv.pid, pv.pgid, pv.sid, pv.version_as_parent}; }
  bool has_subreapers() const { return extras && !extras->subreapers.empty(); }
  bool has_ties() const { return extras && extras->ties.needs_care(); }
  bool is_in(Scope scope) const;
  bool is_sending_stop() const;        // Whether the call that it is in is a kill with SIGSTOP.
  bool is_stopped_for_client() const;  // See KernelHooks::first_group_stops.
  UserIds user_ids() const { return extras && extras->user ? *extras->user : UserIds::of(job().uid); }
  UserIds user_ids_of(const Child& zombie) const;
  SignalInfo signal_to_send(int signal) const;
  bool takes(const SignalInfo& info) const { return may_signal(info, user_ids(), pv.sid); }
  // For the roles in which a member claims its group: anchor, stopped and stranded.
  static unsigned flag_for(Role role) {
    return 1U << (static_cast<int>(role) - static_cast<int>(Role::anchor));
  }
  bool claims_as(Role role) const { return (group_roles & flag_for(role)) != 0; }
  SignalMask unblocked_pending() const { return pending() & ~pv.blocked; }
  // Only a shell does nothing that the core and the streams do not see.
  bool can_bear_debt() const { return (next_pproc ? next_pproc : pproc)->kind() == HostKind::shell; }
  void add_debt(Debt added) { debt = std::max(debt, added); }

  Pvproc pv;
  std::shared_ptr<const Job> shared_job;
  std::unique_ptr<PvprocExtras> extras;
  std::unique_ptr<PendingSignals> signals;
  std::unique_ptr<ChildTable> children;

  // Its group, session and job here, and its place in each one's list of residents.
  enum Circle : std::uint8_t { in_group, in_session, in_job };
  std::array<Presence*, 3> presence{};
  std::array<std::uint32_t, 3> slot{};
  std::uint32_t sibling_slot = 0;  // Its place among its parent's children here.

  Debt debt = 0;
  ProcessState state;
  Incarnation moving_to;               // The destination of its move, from the proposal until the commit.
  bool has_had_sigkill = false;        // Even if it had another cause of death first.
  bool was_killed_by_process = false;  // Its cause of death is a SIGKILL that a process sent.
  bool pproc_stopped = false;          // What the pproc was last told.
  std::uint8_t group_roles = 0;
  bool changing_group = false;   // It does not move meanwhile.
  bool awaits_adoption = false;  // By the subreaper that it names as its parent. It neither moves nor leaves.
  std::uint16_t awaited_kin =
      0;  // Rounds of news for subreapers, or of one, that are unanswered. It stays here.
  // Arrivals, its own or an adopted child's, whose claims the trackers have yet to confirm. It stays here.
  std::uint32_t unconfirmed_arrivals = 0;
  // Listings up to this wave may have begun before the trackers knew that it was here. See RowGate.
  std::uint64_t unlisted_up_to = 0;
  bool asking_to_stop = false;  // It does not run until we know whether its group is orphaned.
  bool awaits_review = false;   // It was stopped as it entered its group, which may be orphaned.

  std::unique_ptr<Pproc> pproc;
  std::unique_ptr<Pproc>
      next_pproc;  // From an exec. It takes the other's place as soon as that has returned.

 private:
  // These lead to parts further up. A part that needs one of those must be given it.
  using Vproc::add_notice, Vproc::exit, Vproc::is_sure_of_ppid, Vproc::kill, Vproc::raise, Vproc::wake;
};

}  // namespace vproc
