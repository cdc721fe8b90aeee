#include "native/calls/calls.h"

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "files/operations.h"
#include "native/process/process.h"
#include "native/trace/light_calls.h"
#include "native/trace/name_calls.h"
#include "native/trace/path_calls.h"

namespace vproc::native::calls {
namespace {

constexpr int ioprio_who_process = 1;  // <linux/ioprio.h> is not valid C++.

Task let_run() { co_return; }

Task note_semaphore(Syscall& call) {
  call.process.traits.hints.semaphore = true;
  co_return;
}

Task note_packets(Syscall& call) {
  call.process.traits.hints.packets = true;
  co_return;
}

Task note_namespace(Syscall& call) {
  call.process.traits.may_have_namespace = true;
  co_return;
}

Task note_advice(Syscall& call) {
  call.process.traits.hints.advice = true;
  co_return;
}

}  // namespace

Task put_off(Syscall& call) {
  call.restart();
  co_return;
}

namespace {

Task status_or_look(Syscall& call) {
  if (std::ranges::count(status_calls, call.number()) != 0 && call.number() != SYS_lstat)
    co_return co_await status(call);
  co_await look(call);
}

// Nothing watches a stream for a program that makes no call. A regular file never brings the signal.
bool asks_stream_for_sigio(const Syscall& call) {
  const bool asks = call.number() == SYS_fcntl
                        ? call.int_arg(1) == F_SETFL && (call.int_arg(2) & O_ASYNC) != 0
                        : call.int_arg(1) == FIOASYNC && call.tracee.load<int>(call.arg(2)).value_or(0) != 0;
  const auto proxy =
      asks ? call.process.services().proxies.behind(call.tracee.tid(), call.int_arg(0)) : nullptr;
  return proxy != nullptr && RemoteStreams::type_of(proxy->stream()) != S_IFREG;
}

Task refuse_sigio(Syscall& call) {
  call.refuse(EINVAL,
              "cannot have SIGIO from the job's own streams or another node's pipe: use poll, or put `cat |` "
              "in front of it");
  co_return;
}

// For F_SETFL or FIONBIO on a description that has a mode of its own.
Task set_own_mode(Syscall& call) {
  if (call.number() == SYS_ioctl || (call.int_arg(2) & O_NONBLOCK) != 0)
    co_await retire_if_pump(call, call.int_arg(0));
  if (call.number() == SYS_fcntl) co_await status_flags(call);
}

Task dispatch(Syscall& call) {
  if (writes_to_pipe_in_doubt(call.process, call.tracee.tid(), call.entry)) return await_end_of_doubt(call);
  if (is_resumed_in_kernel(call)) return resume_in_kernel(call);
  if (is_namespaces_own(call)) return leave_to_namespace(call);
  if (call.number() == SYS_creat || call.number() == SYS_openat2)
    return open_and_watch(call, make(call), call.number() == SYS_creat ? 0 : 1);
  if (std::ranges::count(making_calls, call.number()) != 0) return make(call);
  if (call.number() == SYS_recvmsg || call.number() == SYS_recvmmsg) return receive_message(call);
  if (call.number() == SYS_sendmsg || call.number() == SYS_sendmmsg) return send_message(call);
  if (is_look(call) && std::ranges::count(altering_calls, call.number()) != 0) return alter_by_name(call);
  if (call.number() == SYS_readlink || call.number() == SYS_readlinkat) return read_link(call);
  if (is_look(call)) return status_or_look(call);
  if (std::ranges::count(socket_calls, call.number()) != 0) return use_socket(call);
  if (std::ranges::count(file_changing_calls, call.number()) != 0) return change_file(call);
  for (const PinningCall& known : pins::calls) {
    if (known.matches(call.number(), call.arg(0))) return pin(call, known.scope, known.why);
  }
  if (call.number() == SYS_semop || call.number() == SYS_semtimedop) note_semaphore_undo(call);
  switch (call.number()) {
    case SYS_fork:
    case SYS_vfork:
    case SYS_clone:
    case SYS_clone3: return clone(call);
    case SYS_pidfd_open: return pidfd_open(call);
    case SYS_pidfd_getfd: return pidfd_getfd(call);
    case SYS_pidfd_send_signal: return pidfd_send_signal(call);
    case SYS_exit: return exit_thread(call);
    case SYS_wait4: return wait4(call);
    case SYS_waitid: return waitid(call);
    case SYS_getrusage: return getrusage(call);
    case SYS_times: return times(call);
    case SYS_prctl: return prctl(call);
    case SYS_ptrace: return ptrace(call);
    case SYS_mount:
    case SYS_move_mount:
    case SYS_umount2: return change_mounts(call);
    case SYS_unshare:
    case SYS_setns: return note_namespace(call);

    case SYS_getpid:
    case SYS_getppid:
    case SYS_gettid:
    case SYS_getpgrp: return own_id(call);
    case SYS_set_tid_address: return set_tid_address(call);
    case SYS_getpgid:
    case SYS_getsid: return group_or_session_of(call);
    case SYS_semctl: return semaphores_last_pid(call);
    case SYS_shmctl:
    case SYS_msgctl: return status_of_ipc(call);
    case SYS_setpgid: return setpgid(call);
    case SYS_setsid: return setsid(call);
    case SYS_setuid:
    case SYS_setreuid:
    case SYS_setresuid: return change_credentials(call, set_user(call));
    case SYS_setfsuid:
    case SYS_setgid:
    case SYS_setregid:
    case SYS_setresgid:
    case SYS_setfsgid: return change_credentials(call, call.run());
    case SYS_perf_event_open: return with_pid(call, 1);
    case SYS_getpriority:
    case SYS_setpriority: return with_kind_and_pid(call, PRIO_PROCESS);
    case SYS_ioprio_get:
    case SYS_ioprio_set: return with_kind_and_pid(call, ioprio_who_process);
    case SYS_capget: return with_capability_header(call);
    case SYS_capset: return set_capabilities(call);
    case SYS_clock_gettime:
    case SYS_clock_getres: return with_cpu_clock(call);
    case SYS_fcntl:
      if (asks_stream_for_sigio(call)) return refuse_sigio(call);
      if (call.int_arg(1) == F_DUPFD || call.int_arg(1) == F_DUPFD_CLOEXEC) return duplicate(call);
      if (call.int_arg(1) == F_SETPIPE_SZ) return resize_pipe(call);
      if (is_about_shared_mode(call)) return blocking_mode(call);
      if (call.int_arg(1) == F_GETFL) return status_flags(call);
      if (call.int_arg(1) == F_SETFL) return set_own_mode(call);
      return is_record_lock(call) ? lock_record(call) : owner_of_file(call);

    case SYS_futex: return futex(call);
    case SYS_pipe2: return note_packets(call);
    case SYS_set_mempolicy: return set_memory_policy(call);
    case SYS_sched_setscheduler:
    case SYS_sched_setattr: return set_scheduling_class(call);
    case SYS_eventfd2: return note_semaphore(call);
    case SYS_madvise: return call.int_arg(2) == MADV_DONTNEED ? drop_pages(call) : note_advice(call);
    case SYS_mmap: return (call.int_arg(3) & MAP_TYPE) == map_droppable ? note_advice(call) : map(call);
    case SYS_shmat: return share_memory(call);
    case SYS_execve:
    case SYS_execveat: return exec(call);

    case SYS_kill:
    case SYS_rt_sigqueueinfo: return kill(call);
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_tgsigqueueinfo: return kill_thread(call);
    case SYS_rt_sigaction: return sigaction(call);
    case SYS_signalfd:
    case SYS_signalfd4: return signalfd(call);
    case SYS_rt_sigreturn: return sigreturn(call);
    case SYS_rt_sigtimedwait: return sigtimedwait(call);

    case SYS_alarm:
    case SYS_setitimer:
    case SYS_timer_settime: return set_timer(call);
    case SYS_getitimer:
    case SYS_timer_gettime: return get_timer(call);
    case SYS_timer_getoverrun: return get_overruns(call);
    case SYS_timer_delete: return delete_timer(call);
    case SYS_pkey_alloc:
    case SYS_pkey_free: return protection_key(call);
    case SYS_fchdir:
    case SYS_getcwd:
    case SYS_getdents:
    case SYS_getdents64:
    case SYS_exit_group:
    case SYS_semop: return let_run();
    case SYS_semtimedop: return semtimedop(call);
    case SYS_rt_sigsuspend: return let_run();  // It was wound back.
    case SYS_timer_create: return create_timer(call);
    case SYS_nanosleep:
    case SYS_clock_nanosleep: return sleep(call);
    case SYS_poll:
    case SYS_ppoll:
    case SYS_select:
    case SYS_pselect6:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2: return poll(call);

    case SYS_read:
    case SYS_readv:
    case SYS_preadv2: return read(call);
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2: return write(call);
    case SYS_pread64:
    case SYS_preadv: return read_at(call);
    case SYS_pwrite64:
    case SYS_pwritev: return write_at(call);
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx: return status(call);
    case SYS_ftruncate:
    case SYS_fsync:
    case SYS_sync_file_range:
    case SYS_fdatasync: return truncate_or_sync(call);
    case SYS_readahead:
    case SYS_fadvise64: return advise(call);
    case SYS_fstatfs: return file_system_status(call);
    case SYS_utimensat: return change_file(call);
    case SYS_lseek: return lseek(call);
    case SYS_flock: return flock(call);
    case SYS_io_submit: return io_submit(call);
    case SYS_vmsplice: return vmsplice(call);
    case SYS_copy_file_range:
    case SYS_sendfile:
    case SYS_tee:
    case SYS_splice: return splice(call);

    case SYS_close:
    case SYS_close_range: return let_run();
    case SYS_dup:
    case SYS_dup2:
    case SYS_dup3: return duplicate(call);
    case SYS_seccomp: return add_own_filter(call);

    case SYS_getsockname:
    case SYS_getpeername: return socket_name(call);
    case SYS_getsockopt: return socket_option(call);

    case SYS_ioctl:
      if (asks_stream_for_sigio(call)) return refuse_sigio(call);
      if (call.int_arg(1) == FIONBIO)
        return is_about_shared_mode(call) ? blocking_mode(call) : set_own_mode(call);
      return call.int_arg(1) == FIONREAD ? count_input(call) : ioctl(call);
    case SYS_open: return open_and_watch(call, open(call, 0), 0);
    case SYS_openat: return open_and_watch(call, open(call, 1), 1);

    default:  // What only the screen wants; and sched_setaffinity, prlimit64 and their kin.
      return find_path_call(call.number()) != nullptr ? let_run() : with_pid(call, 0);
  }
}

// The program is about to be told that a process of its job does not exist.
void note_look_in_machines_proc(const Syscall& call) {
  const agent::Agent& agent = call.process.services().agent;
  const PathCall* known =
      agent.is_fenced() && agent.proc_root() < 0 ? find_path_call(call.number()) : nullptr;
  if (known == nullptr) return;
  const PathArgument& given = known->paths().front();
  std::string path = string_at(call, call.arg(given.path));
  if (path.empty()) return;
  if (!path.starts_with('/')) {
    const int folder = given.folder == no_argument ? AT_FDCWD : call.int_arg(given.folder);
    const std::string link = folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
    path = fmt::format("{}/{}", procfs::read_link(call.tracee.tid(), link), path);
  }
  path = ties::normal_path(path);
  const bool lists = given.aim == files::Route::Aim::open && call.number() != SYS_chdir && path == "/proc" &&
                     !call.process.traits.is_in_pid_namespace;
  if (!lists && !files::names_cluster_pid(path)) return;
  call.self.add_notice(
      {"a program looked for one of the job's processes in /proc, which is the machine's own on this "
       "cluster: start the cluster as root, or use `kill -0`"});
}

Task dispatch_with_devices(Syscall& call) {
  const bool shows_device = std::ranges::count(status_calls, call.number()) != 0;
  if (shows_device && shows_other_devices(call)) return with_known_device(call, dispatch(call));
  return dispatch(call);
}

Task dispatch_and_release_streams(Syscall& call) {
  co_await dispatch_with_devices(call);
  co_await release_streams(call);
}

Task screen_and_dispatch(Syscall& call) {
  if (call.process.services().shared_paths()) return screen(call, dispatch_with_devices);
  return call.process.locked_streams.empty() ? dispatch_with_devices(call)
                                             : dispatch_and_release_streams(call);
}

Task handle_beside_far_folder(Syscall& call) {
  if (call.was_asked() && is_light_call(call.entry)) co_return call.restart_trapped();
  co_await visit_far_folders(call);
  if (!call.is_answered()) co_await screen_and_dispatch(call);
}

Task choose_handler(Syscall& call) {
  return call.process.services().proxies.has_folders() ? handle_beside_far_folder(call)
                                                       : screen_and_dispatch(call);
}

// The filter has yet to see this call, and would ask about it again.
Task handle_and_run(Syscall& call) {
  co_await choose_handler(call);
  if (!call.is_answered() && !call.is_running() && !call.was_interrupted()) co_await call.run();
}

}  // namespace

Task handle(Syscall& call) {
  if (opens_submitted_script(call)) return open_submitted_script(call);
  note_look_in_machines_proc(call);
  constexpr std::array changes_of_rights{SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_capset};
  if (std::ranges::count(changes_of_rights, call.number()) != 0)
    call.process.services().regulars->dismiss(call.tracee.tid());
  const bool is_at_entry = call.tracee.last_stop().kind == Stop::Kind::call_boundary;
  const bool tries_lock = call.number() == SYS_fcntl && call.int_arg(1) == F_SETLK;
  if (tries_lock && call.was_asked()) return lock_at_once(call);
  return is_at_entry && (tries_lock || is_light_call(call.entry)) ? handle_and_run(call)
                                                                  : choose_handler(call);
}

}  // namespace vproc::native::calls
