#include "vproc/calls/system_calls.h"

namespace vproc {

class SystemCalls::Caller final : public Resident {
 public:
  Caller(SystemCalls& parts, const Pvproc& record, std::shared_ptr<const Job> job)
      : Resident(record, std::move(job)), parts_(parts) {}

  // The pprocs go first, while their calls can still be answered.
  ~Caller() override {
    next_pproc.reset();
    pproc.reset();
  }

  bool is_sure_of_ppid() const override {
    return !awaits_adoption && !parts_.parents_.is_in_doubt(pv.parent.pid);
  }

  Pgid kin_group(std::uint32_t number) const override {
    for (const Pgid group : {pv.pgid, group_led_by(pv.pid), pv.parent.pgid}) {
      if (group.number == number) return group;
    }
    if (!children) return {number};
    if (const ChildTable::Entry* leader = parts_.child_tables_.entry_of(*this, number))
      return group_led_by(leader->child.pid);
    for (const auto& entry : children->entries()) {
      if (entry.child.pgid.number == number) return entry.child.pgid;
    }
    return {number};
  }

  NodeId node() const override { return parts_.roster_.here(); }

  void wake() override { parts_.scheduler_.wake(*this); }

  bool is_slice_over() const override { return parts_.scheduler_.is_slice_over(); }

  Result<Vproc*> fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                      bool signals_deferred) override {
    if (must_yield() || (!signals_deferred && unblocked_pending() != 0)) return fail(Error::interrupted);
    return parts_.forks_.fork(*this, std::move(child), options);
  }

  void exec(std::unique_ptr<Pproc> replacement) override {
    // Pending signals outlast an exec, so this avoids set_disposition, which would discard a pending SIGCHLD.
    if ((pv.caught & pending()) != 0) wake();
    pv.caught = 0;
    set_child_flags(false, false);
    note_exec();
    if (!replacement) return;
    next_pproc = std::move(replacement);
    wake();
  }

  void exit(Status status) override { parts_.exits_.begin(*this, status); }

  Result<std::optional<Waited>> wait(const WaitFor& what) override {
    Result<std::optional<Waited>> found = parts_.children_.wait(*this, what);
    if (!found && parts_.strays_.may_come_to(*this)) return Children::not_yet(what);
    return found;
  }

  void set_disposition(int signal, Disposition disposition) override {
    parts_.signals_.set_disposition(*this, signal, disposition);
  }

  void set_blocked(SignalMask mask) override { parts_.signals_.set_blocked(*this, mask); }

  void set_subreaper(bool is_subreaper) override {
    PvprocExtras& own = ensure_extras();
    const Finisher done = parts_.calls_.finisher(*this);
    if (is_subreaper && !own.has_been_subreaper && own.subreapers.size() >= PvprocExtras::most_subreapers) {
      add_notice(Parents::too_many_subreapers(false));
      return done({Error::limit_reached});
    }
    const bool was_one = std::exchange(own.is_subreaper, is_subreaper);
    if (!is_subreaper) own.deposits.clear();
    if (!is_subreaper || was_one || state.has_died() || !state.is_resident()) return done({});
    if (!children) own.no_strays_in = parts_.roster_.view().number;
    if (std::exchange(own.has_been_subreaper, true)) return done({});
    ++awaited_kin;
    parts_.parents_.tell_of_subreaper(*this, pv.pid, [this, done] {
      --awaited_kin;
      wake();
      done({});
    });
  }

  void add_notice(const Notice& notice) override { parts_.job_notices_.add_for(*this, notice); }

  void raise(const SignalInfo& info) override { parts_.signals_.raise(*this, info); }

  void kill(Scope target, int signal, std::optional<std::uint64_t> value, SignalForm form) override {
    if (signal != 0 && !is_signal(signal)) return parts_.calls_.finish(*this, {Error::invalid});
    SignalInfo info = signal_to_send(signal);
    info.value = value;
    info.form = form;
    // A real program can name its job only as kill(-1).
    info.spares_sender = target.kind == Scope::Kind::job && pproc->kind() == HostKind::native;
    parts_.calls_.start(
        *this, {Call::Signal{{.target = target, .info = info, .begun_in = parts_.roster_.view().number}}});
  }

  void kill_each(std::vector<std::uint32_t> pids, int signal) override {
    if (signal != 0 && !is_signal(signal)) return parts_.calls_.finish(*this, {Error::invalid});
    Call::SignalEach kill{.info = signal_to_send(signal)};
    for (const std::uint32_t pid : pids) kill.pids.push_back({pid});
    parts_.calls_.start(*this, {std::move(kill)});
  }

  void setpgid(std::uint32_t pid, std::uint32_t pgid) override {
    if (pid == 0 || pid == pv.pid.number) {
      return parts_.groups_.setpgid(*this, pgid, parts_.calls_.finisher(*this));
    }
    const ChildTable::Entry* entry = parts_.child_tables_.entry_of(*this, pid);
    if (entry == nullptr) return parts_.calls_.finish(*this, {Error::no_such_process});
    parts_.calls_.start(*this, {Call::SetGroup{entry->child.pid, pgid}});
  }

  void setsid() override { parts_.groups_.setsid(*this, parts_.calls_.finisher(*this)); }

  void migrate(std::uint32_t pid, NodeId to) override {
    parts_.calls_.start(*this, {Call::Migrate{pid == 0 ? pv.pid : Pid{pid}, to}});
  }

  void inspect(std::uint32_t pid) override {
    parts_.calls_.start(*this, {Call::Inspect{pid == 0 ? pv.pid : Pid{pid}}});
  }

  void inspect_group(std::uint32_t pgid) override {
    parts_.calls_.start(*this, {Call::InspectGroup{{pgid}}});
  }

  void ask_if_orphaned() override { parts_.calls_.start(*this, {Call::AskIfOrphaned{}}); }

  void ask_for_ppid() override { parts_.calls_.start(*this, {Call::AskForPpid{}}); }

  void report_exec() override {
    const Finisher done = parts_.calls_.finisher(*this);
    if (state.has_died() || !state.is_resident()) return done({});
    parts_.parents_.report(*this, [done] { done({}); });
  }

  void note(TieNews news) override {
    if (parts_.hooks_.ties != nullptr) parts_.hooks_.ties->note(*this, std::move(news));
  }

  void seek(const Sought& sought) override {
    const Finisher done = parts_.calls_.finisher(*this);
    const auto found = [done](std::optional<Error> error) { done({error}); };
    if (parts_.hooks_.ties != nullptr) return parts_.hooks_.ties->seek(*this, sought, found);
    if (sought.stream == 0 || !parts_.hooks_.seek_stream_lock) return done({});
    parts_.hooks_.seek_stream_lock(*this, sought, found);
  }

 private:
  SystemCalls& parts_;
};

SystemCalls::SystemCalls(const Roster& roster, const KernelHooks& hooks, Scheduler& scheduler,
                         const ChildTables& child_tables, JobNotices& job_notices, Parents& parents,
                         Exits& exits, Signals& signals, Children& children, Groups& groups, Strays& strays,
                         Forks& forks, Calls& calls)
    : roster_(roster),
      hooks_(hooks),
      scheduler_(scheduler),
      child_tables_(child_tables),
      job_notices_(job_notices),
      parents_(parents),
      exits_(exits),
      signals_(signals),
      children_(children),
      groups_(groups),
      strays_(strays),
      forks_(forks),
      calls_(calls) {}

std::unique_ptr<Resident> SystemCalls::make_resident(const Pvproc& record, std::shared_ptr<const Job> job) {
  return std::make_unique<Caller>(*this, record, std::move(job));
}

}  // namespace vproc
