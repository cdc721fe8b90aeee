// The host of managed processes: POSIX shells, and the `sleep` and `need` that they start. It does no I/O of
// its own. docs/shell.md describes the language and the design.
#pragma once

#include <memory>

#include "base/timers.h"
#include "room/room.h"
#include "shell/briefing.h"
#include "streams/launcher.h"
#include "streams/streams.h"
#include "vproc/pproc.h"

namespace vproc {

namespace shell {
struct Services;
}
namespace frames {
class Survivors;
}
namespace likeness {
class Likeness;
}
namespace ties {
class Locality;
}

struct ShellOptions {
  std::uint32_t slice = 2000;        // About this many instructions, before another process gets its turn.
  std::uint32_t max_depth = 20'000;  // Of calls, loops and redirections, one inside another.
  std::size_t max_process_bytes = std::size_t{256} << 20;
  std::size_t max_job_bytes = std::size_t{2} << 30;  // On this node.
  // A larger child starts beside its parent, where it shares what it has inherited. It can still move.
  std::size_t max_placed_bytes = std::size_t{64} << 20;
  ties::Locality* locality = nullptr;  // Null if there is only one machine.
  const Roster* roster = nullptr;      // For machines' names. Null if there is no cluster.
  // Where there is no cluster: kill(2), which gives an errno or 0, and the parent of the first shell.
  int (*kill_outside)(int target, int signal) = nullptr;
  std::uint32_t outside_parent = init_pid.number;
  std::function<void(Pid, const std::string& folder)> entered;  // Likewise. Called at each `cd`.
  // Likewise. Asked before each command: whether a signal from outside is on its way, and must act first.
  std::function<bool(Pid)> is_signal_coming;
  Duration (*processor_time)() = nullptr;  // Of the thread that runs the shells. Without it they use none.
  // On this node and at once, by its user's limits. Without it, any job can.
  std::function<bool(const Job&)> can_run_programs;
  KeptLauncher* keepers = nullptr;  // Without it, `need --keep` runs its command as any other need does.
  likeness::Likeness* likeness = nullptr;  // Without it, all machines are taken to be alike.
  std::function<std::optional<OrErrno<std::string>>(Vproc&)> local_tmp;  // NeedFolders::provide
  std::function<std::optional<bool>(Vproc&, std::string_view, std::string_view)>
      may_begin;                                                  // Prerequisites::poll
  std::function<bool(const Vproc&, std::string_view)> note_redo;  // MetRedos::note
  frames::Survivors* survivors = nullptr;  // Without it, no job may overlap its attempts.
  std::function<bool(const WorkingFolder&, const room::NeedFiles&)>
      may_be_written_late;  // KilledWrites::may_spoil
  // For tests: before every step, each process is replaced by a copy restored from its image.
  // That shows any state that a move would lose. It is off because it only adds work; neither that cost nor a
  // gain was measured. Turn it on, in `vsh` by VSH_RESTORE_EVERY_STEP=1, to test a change to the shell's
  // state (journal/shell-steps.md, journal/shell-conformance.md).
  bool restore_every_step = false;
};

// Add it to the Kernel as HostKind::shell. Its pprocs may be destroyed after it, but not run.
class ShellHost final : public Host {
 public:
  // Without a `launcher`, real programs cannot be started.
  ShellHost(Timers& timers, Streams& streams, room::Room& room, Launcher* launcher,
            const ShellOptions& options = {});
  ~ShellHost() override;

  // A shell as execve would start `sh`, for Kernel::start_job. `program.path` is not used, and
  // `program.arguments` is its whole command line; it reports a bad one itself, on descriptor 2:
  //   {"vsh", "--", "shot.sh", "7"}   {"vsh", "-c", "echo $1", "vsh", "hi"}   {"vsh"}   {"vsh", "-i"}
  // To run a command from PATH, real or managed: {"vsh", "-c", "exec \"$@\"", "vsh", "render", "-f", "3"}.
  std::unique_ptr<Pproc> start(Program program);
  std::unique_ptr<Pproc> start_briefed(Program program, Briefing briefing);

  std::unique_ptr<Pproc> restore(Reader& image, NodeId from) override;

 private:
  std::unique_ptr<shell::Services> services_;
};

}  // namespace vproc
