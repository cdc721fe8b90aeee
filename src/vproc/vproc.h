// A process as its host sees it: the calls of Unix, with their cluster meaning. No call blocks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/memory_account.h"
#include "vproc/notice.h"
#include "vproc/pproc.h"
#include "vproc/ties.h"
#include "vproc/types.h"

namespace vproc {

class Vproc {
 public:
  virtual Pid pid() const = 0;
  virtual Pid ppid() const = 0;
  // After a node failure `ppid` may be out of date for a while. Then `ask_for_ppid` has the truth.
  virtual bool is_sure_of_ppid() const = 0;
  virtual Pgid pgid() const = 0;
  virtual Sid sid() const = 0;
  virtual const Job& job() const = 0;
  // The whole ID, if the caller, its parent or a child is in that group or led it. Otherwise it stays bare.
  virtual Pgid kin_group(std::uint32_t number) const = 0;
  virtual NodeId node() const = 0;

  // Asks for Pproc::run, or for whichever of its methods last said "not yet".
  virtual void wake() = 0;
  // It has been killed or stopped, perhaps by its own `raise`, and must do nothing more in this slice.
  virtual bool must_yield() const = 0;
  // This slice has lasted long enough, by the clock. The host should wake the process and return.
  virtual bool is_slice_over() const = 0;
  // The account of its job on this node, to which the host charges what it keeps beyond a few KiB.
  virtual MemoryAccount& memory() const = 0;

  // The child inherits dispositions and the mask; `child` is bound before this returns, and runs later.
  // `interrupted` while a signal is pending that the caller could take now, so that no fork escapes a
  // group signal. A host that is inside a handler, or defers it, passes `signals_deferred`.
  // `unavailable` on a node that has only just joined: try again, at the latest when next run.
  virtual Result<Vproc*> fork(std::unique_ptr<Pproc> child, const ForkOptions& options,
                              bool signals_deferred = false) = 0;
  // Resets caught signals. A `replacement` takes this pproc's place as soon as its method has returned.
  virtual void exec(std::unique_ptr<Pproc> replacement = nullptr) = 0;
  // Instead, for a host that resets the signals itself. After either, its parent's setpgid is `refused`.
  virtual void note_exec() = 0;
  virtual void note_signal(int signal, SignalNews news) = 0;
  // The first cause of death wins. The pproc is not run again, only finished.
  virtual void exit(Status status) = 0;
  virtual void add_usage(const Usage& usage) = 0;     // Also while finishing.
  virtual void add_notice(const Notice& notice) = 0;  // For its job's user.
  // For the right to signal, and to be signalled. Children inherit it. Only root's jobs can change their
  // user.
  virtual void set_user(const UserIds& user) = 0;
  // Empty if there is such a child but it has nothing to report yet.
  virtual Result<std::optional<Waited>> wait(const WaitFor& what) = 0;

  virtual Disposition disposition(int signal) const = 0;
  virtual void set_disposition(int signal, Disposition disposition) = 0;
  virtual SignalMask blocked() const = 0;
  virtual void set_blocked(SignalMask mask) = 0;
  // SA_NOCLDSTOP and SA_NOCLDWAIT. Ignoring SIGCHLD discards zombies too.
  virtual void set_child_flags(bool no_stop_signals, bool no_zombies) = 0;
  // The core takes default actions itself. These give the host the caught, unblocked signals, in order.
  virtual bool has_signal() const = 0;
  virtual std::optional<SignalInfo> take_signal() = 0;
  // For sigpending and sigwait: whatever the mask and the dispositions.
  virtual SignalMask pending() const = 0;
  virtual std::size_t pending_count() const = 0;
  virtual std::optional<SignalInfo> take_signal_in(SignalMask wanted) = 0;
  // PR_SET_PDEATHSIG: what the process gets when its parent ends, wherever either runs. 0 is none.
  virtual void set_parent_death_signal(int signal) = 0;
  // A signal that arises here, such as SIGPIPE or SIGALRM.
  virtual void raise(const SignalInfo& info) = 0;

  // What the process depends on of its machine's own. Only for a cluster that may have several machines.
  virtual void note(TieNews news) = 0;

  // Calls that may need other nodes. Start one at a time, then ask `take_result` at once and on each
  // run until it has the answer. The answer travels with the process if it moves before taking it.
  virtual void kill(Scope target, int signal, std::optional<std::uint64_t> value = {},
                    SignalForm form = {}) = 0;
  // Signals different processes side by side, so that many cost one round trip.
  virtual void kill_each(std::vector<std::uint32_t> pids, int signal) = 0;
  virtual void setpgid(std::uint32_t pid, std::uint32_t pgid) = 0;  // 0 as in Unix.
  virtual void setsid() = 0;
  virtual void migrate(std::uint32_t pid, NodeId to) = 0;  // 0 is the caller.
  virtual void inspect(std::uint32_t pid) = 0;             // getpgid and getsid of another process.
  virtual void inspect_group(std::uint32_t pgid) = 0;      // Its session.
  // PR_SET_CHILD_SUBREAPER: the orphans among its descendants become its children, and not init's.
  virtual void set_subreaper(bool is_subreaper) = 0;
  virtual void ask_if_orphaned() = 0;  // About the caller's group.
  virtual void ask_for_ppid() = 0;
  // Has the parent learn of an exec, which resets the exit signal. The caller must not move meanwhile.
  virtual void report_exec() = 0;
  virtual void seek(const Sought& sought) = 0;  // The caller must not move before it has the result.
  struct CallResult {
    std::optional<Error> error;
    std::string reason;                       // migrate
    std::uint32_t pgid = 0, sid = 0;          // inspect
    bool is_zombie = false;                   // inspect
    std::uint32_t ppid = 0;                   // ask_for_ppid
    bool orphaned = false;                    // ask_if_orphaned
    std::map<std::uint32_t, Error> failures;  // kill_each, by PID
  };
  virtual std::optional<CallResult> take_result() = 0;

 protected:
  ~Vproc() = default;
};

}  // namespace vproc
