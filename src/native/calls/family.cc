// fork, clone and the wait family.
#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/wait.h>

#include "base/invariant.h"
#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

class Counted {
 public:
  explicit Counted(int& count) : count_(++count) {}
  Counted(const Counted&) = delete;
  ~Counted() { --count_; }

 private:
  int& count_;
};

// The real child exists, but has not run. If the core will not have it, it is killed unseen.
long adopt_child(Syscall& call, const clone_args& asked, const Thread::Birth& birth, Watched watched,
                 Pid& whole) {
  const std::uint64_t flags = asked.flags;
  auto child = call.process.make_child(flags);
  Process& process = *child;
  process.traits.watched = std::move(watched);
  const pid_t tid = call.tracee.last_stop().child;
  const bool deferred = !call.process.signals().is_due(call.thread);
  const bool is_sibling = (flags & CLONE_PARENT) != 0;
  // A vfork's child is about to execute a program, which resets its signal.
  const std::uint8_t signal = (flags & CLONE_VFORK) != 0 ? SIGCHLD : (flags & CSIGNAL) | asked.exit_signal;
  if (signal != SIGCHLD && !is_sibling) process.accounts.known_as = Accounts::KnownAs::clone;
  if (call.process.traits.is_in_pid_namespace) call.process.set_child_handling(call.process.traits.children);
  const Result<Vproc*> forked = call.process.self().fork_sharing(
      std::move(child), {.as_sibling = is_sibling, .exit_signal = signal, .thread = call.thread.id}, deferred,
      call.thread.fork_signals.for_child(call.tracee, (flags & CLONE_VFORK) != 0));
  if (!forked) {
    call.process.services().tracer().dismiss(tid);
    if (forked.error() == Error::refused) {
      call.process.complain("cannot use CLONE_PARENT while its parent runs on another node");
      return -EINVAL;
    }
    return forked.error() == Error::interrupted || forked.error() == Error::unavailable ? restart_always
                                                                                        : -EAGAIN;
  }
  whole = (*forked)->pid();
  if (call.process.open_files.mapped().has_any(MappedFiles::Use::writing))
    call.self.note(SharedMappings{whole});
  call.process.services().file_comparisons.note_fork(call.self.key(), process.self().key());
  const auto inner_ids = process.traits.may_have_namespace ? procfs::inner_ids(tid) : std::vector<pid_t>();
  process.traits.is_in_pid_namespace = !inner_ids.empty();
  process.add_thread(inner_ids.empty() ? whole.number : inner_ids.back(), tid).birth = birth;
  if (!call.process.traits.is_in_pid_namespace) return whole.number;
  const std::size_t depth = procfs::inner_ids(call.tracee.tid()).size();
  return depth != 0 && depth <= inner_ids.size() ? inner_ids[depth - 1] : -EAGAIN;  // Either has been killed.
}

// The real ID where it can be, so that /proc/self/task/ID works until the process moves.
long adopt_thread(Syscall& call, const Thread::Birth& birth) {
  const pid_t tid = call.tracee.last_stop().child;
  const auto inner_ids =
      call.process.traits.is_in_pid_namespace ? procfs::inner_ids(tid) : std::vector<pid_t>();
  std::uint32_t id = inner_ids.empty() ? tid : inner_ids.back();
  while (id <= init_pid.number || is_cluster_pid(id) || call.process.find_thread(id) != nullptr)
    id = (id + 1) % lowest_pid;
  call.process.add_thread(id, tid).birth = birth;
  return id;
}

void add_time(timeval& time, std::uint64_t microseconds) {
  microseconds += time.tv_usec;
  time.tv_sec += static_cast<time_t>(microseconds / 1'000'000);
  time.tv_usec = static_cast<suseconds_t>(microseconds % 1'000'000);
}

rusage plus(rusage used, const Usage& more) {
  add_time(used.ru_utime, more.user_us);
  add_time(used.ru_stime, more.system_us);
  used.ru_maxrss = std::max(used.ru_maxrss, static_cast<long>(more.max_rss_kib));
  const std::array counts{&used.ru_minflt,  &used.ru_majflt, &used.ru_inblock,
                          &used.ru_oublock, &used.ru_nvcsw,  &used.ru_nivcsw};
  for (std::size_t i = 0; i < counts.size(); ++i)
    *counts.at(i) = static_cast<long>(*counts.at(i) + more.counts.at(i));
  return used;
}

// A write after `wait` has given a pipe's last reader must bring SIGPIPE. But the real process of a child
// that became a shell may not have died yet. And the daemon's answer overtakes its order to close our own
// end, which the event loop obeys before it calls a token's function. The close may then queue behind sweeps.
Task await_closes(Syscall& call) {
  constexpr Duration look_interval = 100us;
  Services& services = call.process.services();
  for (const Instant collected = services.timers.now();
       services.pipes_in_doubt.has_leaver_with_pipe(collected);) {
    call.process.wake_within(look_interval + (services.timers.now() - collected) / 4);
    co_await call.changed();
  }
  co_await call.await([&services](std::function<void()> done) {
    services.make_token(
        [&services, done = std::move(done)] { services.circles.after(files::Sweep::refresh, {}, done); });
  });
}

// The first living thread has the children that were adopted, and those of threads that have ended.
void narrow_to_own_children(const Syscall& call, WaitFor& what) {
  const auto& threads = call.process.threads();
  const bool has_leader = !call.process.accounts.has_first_thread_left &&
                          procfs::status(threads.front()->tracee.tid()).state != 'Z';
  const auto living = std::span(threads).subspan(has_leader ? 0 : 1);
  if (living.empty() || living.front().get() != &call.thread) {
    what.only_thread = call.thread.id;
    return;
  }
  for (const auto& other : living.subspan(1)) what.skipped_threads.push_back(other->id);
  std::ranges::sort(what.skipped_threads);
}

// Leaves `child` empty after an error, which it answers, or if there is nothing to report yet.
Task await_child(Syscall& call, WaitFor what, int options, std::optional<Waited>& child) {
  if (call.process.accounts.job_control == JobControl::handing_over && (options & WNOHANG) == 0) {
    co_await finish_handing_over(call, Pgid{});
    co_return call.restart();
  }
  what.continued = (options & WCONTINUED) != 0;
  what.stopped = (options & WSTOPPED) != 0;
  what.skips_clones = (options & (__WALL | __WCLONE)) == 0;
  what.only_clones = (options & (__WALL | __WCLONE)) == __WCLONE;
  what.must_be_sure = (options & WNOHANG) != 0;
  if ((options & __WNOTHREAD) != 0) narrow_to_own_children(call, what);
  Result<std::optional<Waited>> found;
  const auto is_unsure = [&] { return !found && found.error() == Error::unavailable; };
  const auto must_wait = [&] { return what.must_be_sure ? is_unsure() : found && !*found; };
  // The handler of a signal that also killed the children should find them unreaped, as make's expects.
  const auto has_other_signal = [&] {
    const int sent = call.process.signals().state().sent;
    return sent != 0 && sent != SIGCHLD;
  };
  if (call.thread.progress.has_waited && !what.must_be_sure) {
    call.process.signals().deliver();
    if (has_other_signal()) co_return call.answer(restart_if_asked);
  }
  for (found = call.self.wait(what); must_wait() && !call.was_interrupted(); found = call.self.wait(what)) {
    if (call.was_asked()) co_return call.restart_trapped();
    call.doze();
    co_await call.changed();
    if (has_other_signal()) break;
  }
  if (is_unsure()) co_return call.restart();
  if (!found) co_return call.fail(errno_for(found.error()));
  child = *found;
  JobControl& control = call.process.accounts.job_control;
  if (child && child->status.kind == Status::Kind::stopped)
    control = std::max(control, JobControl::has_seen_stop);
  call.answer(child || (options & WNOHANG) != 0 ? 0 : restart_if_asked);
  // After a move the call looks for a status before SIGCHLD can interrupt it.
  if (call.result() == restart_if_asked && call.process.is_freezing()) call.thread.wants_trap = true;
  if (!child || !child->status.is_final()) co_return;
  call.process.services().pid_files.on_ended(child->pid);
  call.process.services().inflow.close(call.self.key());  // The next read is to find all that it has left.
  if (!what.peek) {
    call.process.accounts.children.add(child->usage);
    call.process.seats.vacate(child->pid);
    end_make_if_shell_was_lost(call, *child);
  }
  co_await await_closes(call);
}

WaitFor group_or_own(const Syscall& call, std::uint32_t group) {
  return {WaitFor::Kind::group, group != 0 ? group : call.self.pgid().number};
}

// What any of the four calls asks for, as clone3 would be told.
OrErrno<clone_args> clone_arguments(const Syscall& call) {
  constexpr std::uint64_t borrowing = CLONE_VM | CLONE_VFORK;
  if (call.number() == SYS_clone)
    return clone_args{.flags = static_cast<std::uint32_t>(call.arg(0)),
                      .pidfd = call.arg(2),
                      .child_tid = call.arg(3),
                      .parent_tid = call.arg(2)};
  if (call.number() != SYS_clone3)
    return clone_args{.flags = SIGCHLD | (call.number() == SYS_vfork ? borrowing : 0)};
  if (call.arg(1) < CLONE_ARGS_SIZE_VER0) return tl::unexpected(EINVAL);
  if (call.arg(1) > page_size) return tl::unexpected(E2BIG);
  clone_args asked{};
  std::string bytes(call.arg(1), '\0');
  if (!call.tracee.read(call.arg(0), bytes)) return tl::unexpected(EFAULT);
  if (bytes.find_first_not_of('\0', sizeof asked) != bytes.npos) return tl::unexpected(E2BIG);
  bytes.copy(reinterpret_cast<char*>(&asked), sizeof asked);
  return asked;
}

// All real processes have one real parent, but for those in a PID namespace of the job's making, and none may
// slip out of the agent's sight.
void rewrite_clone(Syscall& call, clone_args asked) {
  const std::uint64_t flags = asked.flags;
  asked.flags &= ~std::uint64_t{CLONE_UNTRACED};
  if (!call.process.traits.is_in_pid_namespace) {
    if ((asked.flags & CLONE_THREAD) == 0) asked.flags |= CLONE_PARENT;
    asked.flags &= ~std::uint64_t{CLONE_PIDFD};
    asked.exit_signal = 0;
  }
  if (call.number() != SYS_clone3) {
    if (call.number() != SYS_clone) call.rewritten.set_arg(1, 0);
    call.rewritten.set_call(SYS_clone);
    call.rewritten.set_arg(0, asked.flags);
  } else if (asked.flags != flags) {
    call.rewritten.set_arg(0, call.stash(asked));
    call.rewritten.set_arg(1, sizeof asked);
  }
}

// The child cannot be taken back, so one that the caller would never hear of is killed.
Task give_pid_file(Syscall& call, Pid child, Address where) {
  long fd = 0;
  co_await add_pid_file(call, child, fd);
  if (fd >= 0 && call.tracee.store(where, static_cast<int>(fd))) co_return;
  co_await call.ask([&] { call.self.kill(Scope::of(child), SIGKILL); });
  call.answer(fd < 0 ? fd : -EFAULT);
}

constexpr std::uint64_t new_namespaces = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC |
                                         CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET | CLONE_NEWTIME;
constexpr int which_threads = __WALL | __WCLONE | __WNOTHREAD;

}  // namespace

Task set_word_to_clear(Syscall& call) {
  call.rewrite(RemoteCall::to(SYS_set_tid_address, *std::exchange(call.thread.word_to_clear, std::nullopt)));
  co_await call.run();
  call.restart();
}

Task clone(Syscall& call) {
  const OrErrno<clone_args> asked = clone_arguments(call);
  if (!asked) co_return call.fail(asked.error());
  const std::uint64_t flags = asked->flags;
  const bool is_thread = (flags & CLONE_THREAD) != 0;
  if (asked->set_tid_size != 0 || (flags & CLONE_INTO_CGROUP) != 0)
    co_return call.refuse(ENOSYS, "cannot choose a child's PID or cgroup with clone3");
  const bool is_one_place_for_two = (flags & CLONE_PARENT_SETTID) != 0 && asked->pidfd == asked->parent_tid;
  if ((flags & CLONE_PIDFD) != 0 && (is_thread || is_one_place_for_two)) co_return call.fail(EINVAL);
  if (asked->exit_signal > max_signal) co_return call.fail(EINVAL);
  // No fork passes a signal that the thread could take, or the child would escape its group's signal.
  if (!is_thread && call.process.signals().is_due(call.thread)) co_return co_await give_way_to_signal(call);
  if ((flags & (CLONE_VM | CLONE_VFORK)) == CLONE_VM && call.thread.word_to_clear)
    co_return co_await set_word_to_clear(call);
  if ((flags & CLONE_VFORK) != 0) note_spawn(call);
  call.process.traits.may_have_namespace |= (flags & new_namespaces) != 0;
  // Another thread may add a filter too late for the child. Nor would one reach a process that shares our
  // table.
  const Watched watched = call.process.traits.watched;
  if (call.process.may_hold_proxy() && !is_thread && (flags & CLONE_FILES) != 0)
    co_await watch_first(call, every_descriptor());
  if (call.is_answered()) co_return;
  rewrite_clone(call, *asked);
  const Counted cloning(call.process.clones_under_way);
  forget_own_id(call);
  if ((flags & (CLONE_VM | CLONE_VFORK)) == CLONE_VM) call.tracee.watch_exit(true);  // For robust mutexes.

  long id = 0;
  Pid child;
  {
    const Tracer::Birth expected(call.process.services().tracer());
    const Counted forking(call.process.signals().forks_under_way);
    co_await call.run();
    if (!call.has_cloned() && !is_restart(call.result())) call.thread.fork_signals.clear();
    if (!call.has_cloned()) co_return;
    INVARIANT(call.process.traits.own_answers.knows == OwnAnswers::Knows::nothing,
              "a child has been given a page that knows its parent's PID");
    const Thread::Birth birth{call.arg(0), call.arg(1),
                              (flags & CLONE_CHILD_SETTID) != 0 ? asked->child_tid : 0};
    id = is_thread ? adopt_thread(call, birth) : adopt_child(call, *asked, birth, watched, child);
  }
  // The kernel has stored a real ID itself, and our store would wait for another thread to make it.
  const bool is_real_id = id == call.tracee.last_stop().child && !call.process.traits.is_in_pid_namespace;
  if (id > 0 && !is_real_id && (flags & CLONE_PARENT_SETTID) != 0)
    call.tracee.store(asked->parent_tid, static_cast<pid_t>(id));
  co_await call.run();  // After vfork, until the child has executed a program.
  call.answer(id);
  if (id != restart_always) call.thread.fork_signals.clear();
  if (id > 0 && (flags & CLONE_PIDFD) != 0 && !call.process.traits.is_in_pid_namespace)
    co_await give_pid_file(call, child, asked->pidfd);
}

Task wait4(Syscall& call) {
  const std::int64_t pid = call.int_arg(0);
  const int options = call.int_arg(2);
  if ((options & ~(WNOHANG | WUNTRACED | WCONTINUED | which_threads)) != 0) co_return call.fail(EINVAL);
  if (pid == std::numeric_limits<pid_t>::min()) co_return call.fail(ESRCH);  // No group has its negation.
  WaitFor what;
  if (pid > 0) what = {WaitFor::Kind::child, static_cast<std::uint32_t>(pid)};
  if (pid == 0 || pid < -1) what = group_or_own(call, -pid);
  std::optional<Waited> child;
  co_await await_child(call, what, options, child);
  if (!child) co_return;
  const bool stored = (call.arg(1) == 0 || call.tracee.store(call.arg(1), child->status.wait_status())) &&
                      (call.arg(3) == 0 || call.tracee.store(call.arg(3), plus({}, child->usage)));
  call.answer(stored ? long{child->pid.number} : -EFAULT);
}

Task waitid(Syscall& call) {
  const int kind = call.int_arg(0), id = call.int_arg(1), options = call.int_arg(3);
  constexpr int events = WEXITED | WSTOPPED | WCONTINUED;
  if ((options & events) == 0 || (options & ~(events | WNOHANG | WNOWAIT | which_threads)) != 0 ||
      (kind != P_ALL && !(kind == P_PID && id > 0) && !((kind == P_PGID || kind == P_PIDFD) && id >= 0))) {
    co_return call.fail(EINVAL);
  }
  WaitFor what;
  if (kind == P_PID) what = {WaitFor::Kind::child, static_cast<std::uint32_t>(id)};
  if (kind == P_PGID) what = group_or_own(call, id);
  int may_not_wait = 0;
  if (kind == P_PIDFD) {
    const PidFile* file = call.process.services().pid_files.behind(call.tracee.tid(), id);
    if (file == nullptr) co_return call.fail(EBADF);
    what = {WaitFor::Kind::child, file->pid.number};
    const std::string info = procfs::read(call.tracee.tid(), fmt::format("fdinfo/{}", id));
    if ((procfs::field(info, "flags:", 8) & O_NONBLOCK) != 0) may_not_wait = WNOHANG & ~options;
  }
  what.exited = (options & WEXITED) != 0;
  what.peek = (options & WNOWAIT) != 0;
  std::optional<Waited> child;
  co_await await_child(call, what, options | may_not_wait, child);
  if (call.result() == 0 && !child && may_not_wait != 0) call.fail(EAGAIN);
  if (call.result() != 0) co_return;
  siginfo_t info{};
  if (child) {
    info.si_signo = SIGCHLD;
    info.si_pid = static_cast<pid_t>(child->pid.number);
    info.si_uid = static_cast<uid_t>(child->user);
    std::tie(info.si_code, info.si_status) = describe_child(child->status);
    if (call.arg(4) != 0) call.tracee.store(call.arg(4), plus({}, child->usage));
  }
  if (call.arg(2) != 0) call.answer_with(call.arg(2), info);
}

Task prctl(Syscall& call) {
  switch (call.int_arg(0)) {
    case PR_SET_PDEATHSIG:
      if (call.arg(1) > max_signal) co_return call.fail(EINVAL);
      call.process.accounts.parent_death_signal = call.int_arg(1);
      call.self.set_parent_death_signal(call.int_arg(1));
      co_return call.answer(0);
    case PR_GET_PDEATHSIG: co_return call.answer_with(call.arg(1), call.process.accounts.parent_death_signal);
    case PR_SET_CHILD_SUBREAPER: {
      Vproc::CallResult result;
      call.process.accounts.is_subreaper = call.arg(1) != 0;
      co_await call.ask([&] { call.self.set_subreaper(call.arg(1) != 0); }, &result);
      if (result.error) call.process.accounts.is_subreaper = false;
      co_return;
    }
    case PR_GET_CHILD_SUBREAPER:
      co_return call.answer_with(call.arg(1), call.process.accounts.is_subreaper ? 1 : 0);
    case PR_GET_TID_ADDRESS:
      if (call.thread.word_to_clear) call.answer_with(call.arg(1), *call.thread.word_to_clear);
      co_return;
    case PR_SET_DUMPABLE:  // Only root could still see the process's memory and descriptors.
      if (geteuid() == 0)
        co_return co_await pin(call, PinScope::program, "it has closed its memory to other processes");
      co_return call.refuse(EPERM,
                            "cannot close its memory to its user's other processes (PR_SET_DUMPABLE): only a "
                            "job of root's can, so keep secrets outside the job");
    default: co_await add_own_filter(call);
  }
}

Task change_credentials(Syscall& call, Task change) {
  const auto acting_ids = [&] {
    const std::string status = procfs::read(call.tracee.tid(), "status");
    std::string ids;
    for (const std::string_view line : procfs::split(status, '\n')) {
      if (!line.starts_with("Uid:") && !line.starts_with("Gid:")) continue;
      const auto words = procfs::split(line, '\t');  // The real, effective, saved and file-system IDs.
      ids += fmt::format("{} {} ", words.at(2), words.at(4));
    }
    return ids;
  };
  int& signal = call.process.accounts.parent_death_signal;
  const std::string before = signal != 0 ? acting_ids() : "";
  co_await change;
  if (signal == 0 || acting_ids() == before) co_return;
  signal = 0;
  call.self.set_parent_death_signal(0);
  call.self.confirm_handling();
}

Task ptrace(Syscall& call) {
  call.refuse(EPERM, "cannot use ptrace: debuggers and strace do not work inside a job");
  co_return;
}

Task getrusage(Syscall& call) {
  const Accounts& accounts = call.process.accounts;
  if (call.int_arg(0) == RUSAGE_CHILDREN)
    co_return call.answer_with(call.arg(1), plus({}, accounts.children));
  const Usage& before = call.int_arg(0) == RUSAGE_THREAD ? call.thread.before_moves : accounts.before_moves;
  co_await call.run();
  const auto used = call.tracee.load<rusage>(call.arg(1));
  if (call.result() == 0 && used) call.tracee.store(call.arg(1), plus(*used, before));
}

Task times(Syscall& call) {
  co_await call.run();
  auto used = call.tracee.load<tms>(call.arg(0));
  if (!used) co_return;
  const auto ticks = [](std::uint64_t microseconds) {
    return static_cast<clock_t>(microseconds * sysconf(_SC_CLK_TCK) / 1'000'000);
  };
  const Accounts& accounts = call.process.accounts;
  used->tms_utime += ticks(accounts.before_moves.user_us);
  used->tms_stime += ticks(accounts.before_moves.system_us);
  used->tms_cutime = ticks(accounts.children.user_us);
  used->tms_cstime = ticks(accounts.children.system_us);
  call.tracee.store(call.arg(0), *used);
}

}  // namespace vproc::native::calls
