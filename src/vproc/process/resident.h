// A process on this node: its pvproc, its pproc, and its places in this node's tables. The Vproc calls only
// route to the protocol that owns each one.
#pragma once

#include <array>
#include <memory>

#include "vproc/backlogs.h"
#include "vproc/process/child_table.h"
#include "vproc/process/pending_signals.h"
#include "vproc/process/presences.h"

namespace vproc {

enum class Residency : std::uint8_t {
  settled,   // The only copy, and it may run.
  newborn,   // Has never run, and is about to be placed on another node.
  frozen,    // Still the only copy, while its destination prepares.
  arriving,  // Restored here, but not yet ours.
  departed,  // Another node's now. Kept only for what it holds.
};

class Resident final : public Vproc, public Runnable {
 public:
  Resident(Core& core, const Pvproc& record, std::shared_ptr<const Job> job);

  Pid pid() const override { return pv.pid; }
  Pid ppid() const override { return pv.parent.pid; }
  bool is_sure_of_ppid() const override;
  Pgid pgid() const override { return pv.pgid; }
  Sid sid() const override { return pv.sid; }
  const Job& job() const override { return *shared_job; }
  Pgid kin_group(std::uint32_t number) const override;
  NodeId node() const override;
  void wake() override;
  bool must_yield() const override;
  bool is_slice_over() const override;
  MemoryAccount& memory() const override { return *presence[in_job]->memory; }
  Result<Vproc*> fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                      bool signals_deferred) override;
  void exec(std::unique_ptr<Pproc> replacement) override;
  void note_exec() override { pv.has_execed = true; }
  void exit(Status status) override;
  void add_usage(const Usage& usage) override;
  void set_user(const UserIds& user) override;
  Result<std::optional<Waited>> wait(const WaitFor& what) override;
  Disposition disposition(int signal) const override;
  void set_disposition(int signal, Disposition disposition) override;
  SignalMask blocked() const override { return pv.blocked; }
  void set_blocked(SignalMask mask) override;
  void set_child_flags(bool no_stop_signals, bool no_zombies) override;
  bool has_signal() const override;
  std::optional<SignalInfo> take_signal() override;
  SignalMask pending() const override { return signals ? signals->mask() : 0; }
  std::optional<SignalInfo> take_signal_in(SignalMask wanted) override;
  void set_parent_death_signal(int signal) override;
  void add_notice(const Notice& notice) override;
  void raise(const SignalInfo& info) override;
  void kill(Scope target, int signal, std::optional<std::uint64_t> value) override;
  void kill_each(std::vector<std::uint32_t> pids, int signal) override;
  void setpgid(std::uint32_t pid, std::uint32_t pgid) override;
  void setsid() override;
  void migrate(std::uint32_t pid, NodeId to) override;
  void inspect(std::uint32_t pid) override;
  void ask_if_orphaned() override;
  void ask_for_ppid() override;
  void note(TieNews news) override;
  void seek(const Sought& sought) override;
  std::optional<CallResult> take_result() override;

  User& user() const { return *presence[in_job]->user; }
  bool must_wait_to_be_saved() const;  // See User::has_many_images_under_way.
  Charge charge_for_image(std::size_t size);
  PvprocExtras& extras();
  bool is_tenant() const { return more && more->tenancy; }
  ChildTable& child_table();
  bool has_children() const { return children && !children->entries().empty(); }
  bool is_orphan() const { return pv.parent.pid == init_pid && pv.pid != leader_of(pv.job); }
  Kin as_parent() const { return {pv.pid, pv.pgid, pv.sid, pv.kin_version}; }
  // These keep state on this node that does not travel, and are soon over.
  bool is_pinned() const;
  bool has_ties() const { return more && more->ties.needs_care(); }
  bool is_in(Scope scope) const;
  UserIds user_ids() const { return more && more->user ? *more->user : UserIds::of(job().uid); }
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
  void add_debt(Debt more) { debt = std::max(debt, more); }

  Core& core;
  Pvproc pv;
  std::shared_ptr<const Job> shared_job;
  std::unique_ptr<PvprocExtras> more;
  std::unique_ptr<PendingSignals> signals;
  std::unique_ptr<ChildTable> children;

  // Its group, session and job here, and its place in each one's list of residents.
  enum Circle : std::uint8_t { in_group, in_session, in_job };
  std::array<Presence*, 3> presence{};
  std::array<std::uint32_t, 3> slot{};
  std::uint32_t sibling_slot = 0;  // Its place among its parent's children here.

  Debt debt = 0;
  Residency residency = Residency::settled;
  std::optional<Status> dying;   // Set by the first cause of death.
  bool has_had_sigkill = false;  // Whatever came first.
  bool pproc_stopped = false;    // What the pproc was last told.
  bool finished = false;         // Its pproc has. It stays until its kin know.
  std::uint8_t group_roles = 0;
  bool changing_group = false;  // It does not move meanwhile.
  bool asking_to_stop = false;  // It does not run until we know whether its group is orphaned.
  bool awaits_review = false;   // It was stopped as it entered its group, which may be orphaned.
  bool held_back = false;       // A job's leader, which does not run here until Kernel::let_go,
  bool held_here = false;       // and does not move until that or Kernel::let_move.

  // Last, so that they are destroyed while the rest can still answer them.
  std::unique_ptr<Pproc> pproc, next_pproc;
};

}  // namespace vproc
