#include "native/trace/filter.h"

#include <asm/termbits.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/sockios.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include <array>
#include <map>
#include <span>

#include "native/trace/light_calls.h"
#include "native/trace/path_calls.h"
#include "native/trace/pins.h"
#include "native/trace/rules.h"

#include "native/trace/name_calls.h"

namespace vproc::native {
namespace {

// The upper half of an `int` argument's register holds anything.
constexpr scmp_arg_cmp int_is(unsigned arg, std::uint32_t value) {
  return {arg, SCMP_CMP_MASKED_EQ, 0xffffffff, value};
}
constexpr scmp_arg_cmp is_set(unsigned arg) { return {arg, SCMP_CMP_NE, 0, 0}; }
constexpr scmp_arg_cmp always{0, SCMP_CMP_MASKED_EQ, 0, 0};
constexpr scmp_arg_cmp has_no_pass{5, SCMP_CMP_NE, free_pass, 0};

void trap_processes(Rules& rules) {
  rules.ask(identity_questions);
  rules.trap({SYS_getppid,       SYS_getpgrp,       SYS_getpgid,
              SYS_setpgid,       SYS_getsid,        SYS_setsid,
              SYS_fork,          SYS_vfork,         SYS_clone,
              SYS_waitid,        SYS_times,         SYS_kill,
              SYS_tkill,         SYS_tgkill,        SYS_rt_sigtimedwait,
              SYS_getpriority,   SYS_ioprio_get,    SYS_ioprio_set,
              SYS_nanosleep,     SYS_alarm,         SYS_timer_create,
              SYS_timer_settime, SYS_timer_gettime, SYS_timer_delete,
              SYS_getitimer,     SYS_ptrace,        SYS_timer_getoverrun});
  rules.trap({SYS_mount, SYS_move_mount, SYS_umount2, SYS_unshare, SYS_setns});
  rules.ask(std::array{SYS_set_tid_address}, {has_no_pass});
  rules.ask(std::array{SYS_rt_sigreturn, SYS_exit});
  rules.ask(std::array{SYS_wait4}, {{2, SCMP_CMP_MASKED_EQ, WNOHANG, WNOHANG}});
  rules.trap({SYS_wait4}, {{2, SCMP_CMP_MASKED_EQ, WNOHANG, 0}});
  rules.trap({SYS_getrusage, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_setpriority, SYS_setitimer},
             {has_no_pass});
  rules.trap({SYS_sched_setparam, SYS_sched_getparam, SYS_sched_setscheduler, SYS_sched_getscheduler,
              SYS_sched_rr_get_interval, SYS_sched_setaffinity, SYS_sched_getaffinity, SYS_sched_setattr,
              SYS_sched_getattr, SYS_prlimit64, SYS_get_robust_list, SYS_migrate_pages, SYS_move_pages,
              SYS_process_vm_readv, SYS_process_vm_writev},
             {is_set(0)});
  rules.trap({SYS_clone3, SYS_pidfd_open, SYS_pidfd_send_signal, SYS_pidfd_getfd});
  rules.trap({SYS_splice, SYS_tee});  // They would take a pidfd for the pipe that it is.
  rules.trap({SYS_capget, SYS_capset});
  rules.trap({SYS_perf_event_open}, {is_set(1)});
  rules.trap({SYS_clock_gettime, SYS_clock_getres}, {{0, SCMP_CMP_GE, fixed_clocks, 0}});
  rules.trap({SYS_clock_nanosleep}, {int_is(1, 0)});  // Not until a given time.
  rules.ask(std::array{SYS_rt_sigaction}, {is_set(1), has_no_pass});
  rules.trap({SYS_signalfd, SYS_signalfd4});
  for (const int command : {F_SETOWN, F_SETOWN_EX, F_GETOWN, F_GETOWN_EX, F_SETSIG, F_NOTIFY}) {
    rules.trap({SYS_fcntl}, {int_is(1, command)});
  }
  for (const int request : {TIOCGPGRP, TIOCSPGRP, TIOCGSID, TIOCSCTTY, FIOSETOWN, SIOCSPGRP}) {
    rules.trap({SYS_ioctl}, {int_is(1, request)});
  }
  rules.trap({SYS_ioctl}, {int_is(1, TIOCSPTLCK)});  // Whoever makes a pseudo-terminal must unlock it.
  rules.trap({SYS_getsockopt}, {int_is(1, SOL_SOCKET), int_is(2, SO_PEERCRED)});
  rules.trap({SYS_semctl}, {int_is(2, GETPID)});
  for (const int command : {IPC_STAT, SHM_STAT, SHM_STAT_ANY}) rules.trap({SYS_shmctl}, {int_is(1, command)});
  for (const int command : {IPC_STAT, MSG_STAT, MSG_STAT_ANY}) rules.trap({SYS_msgctl}, {int_is(1, command)});
  rules.trap({SYS_sendmsg, SYS_recvmsg, SYS_sendmmsg, SYS_recvmmsg},
             {has_no_pass});  // For the PIDs in credentials.
  for (const int option : {PR_SET_PDEATHSIG, PR_GET_PDEATHSIG, PR_SET_CHILD_SUBREAPER, PR_GET_CHILD_SUBREAPER,
                           PR_GET_TID_ADDRESS})
    rules.trap({SYS_prctl}, {int_is(0, option)});
  rules.trap({SYS_seccomp}, {has_no_pass});
  rules.trap({SYS_prctl}, {int_is(0, PR_SET_SECCOMP)});
  // Libraries fall back on older calls when these are missing.
  rules.deny(ENOSYS, {SYS_kcmp, SYS_io_uring_setup});
  if (geteuid() == 0) {
    rules.trap({SYS_setuid, SYS_setreuid, SYS_setresuid, SYS_setfsuid, SYS_setgid, SYS_setregid,
                SYS_setresgid, SYS_setfsgid});
  }
  rules.trap({SYS_prctl}, {int_is(0, PR_SET_DUMPABLE), int_is(1, 0)});
}

void trap_pins(Rules& rules) {
  for (const PinningCall& pin : pins::calls) {
    if (pin.mask == 0) {
      rules.trap({pin.call});
    } else {
      rules.trap({pin.call}, {{0, SCMP_CMP_MASKED_EQ, pin.mask, pin.value}});
    }
  }
  rules.trap({SYS_semop, SYS_semtimedop});  // For SEM_UNDO.
  rules.trap({SYS_eventfd2}, {{1, SCMP_CMP_MASKED_EQ, EFD_SEMAPHORE, EFD_SEMAPHORE}});
  rules.trap({SYS_pkey_alloc, SYS_pkey_free});
  rules.trap({SYS_pipe2}, {{1, SCMP_CMP_MASKED_EQ, O_DIRECT, O_DIRECT}});
  rules.trap({SYS_set_mempolicy, SYS_sched_setscheduler, SYS_sched_setattr}, {has_no_pass});
}

// For the mutexes that name their owner, and the locks that a file's home must know of.
void trap_locks(Rules& rules) {
  rules.trap({SYS_flock});
  for (const int command : record_lock_commands) rules.trap({SYS_fcntl}, {int_is(1, command)});
  for (const unsigned operation : {FUTEX_LOCK_PI, FUTEX_LOCK_PI2, FUTEX_TRYLOCK_PI, FUTEX_UNLOCK_PI,
                                   FUTEX_WAIT_REQUEUE_PI, FUTEX_CMP_REQUEUE_PI}) {
    rules.trap({SYS_futex}, {{1, SCMP_CMP_MASKED_EQ, static_cast<std::uint32_t>(FUTEX_CMD_MASK), operation}});
  }
  // A wait for a robust mutex is never private, and its word has the bit for waiters.
  for (const unsigned operation : {FUTEX_WAIT, FUTEX_WAIT_BITSET}) {
    rules.trap({SYS_futex}, {{1, SCMP_CMP_MASKED_EQ, ~std::uint32_t{FUTEX_CLOCK_REALTIME}, operation},
                             {2, SCMP_CMP_MASKED_EQ, FUTEX_WAITERS, FUTEX_WAITERS}});
  }
  constexpr scmp_arg_cmp is_shared{3, SCMP_CMP_MASKED_EQ, MAP_SHARED, MAP_SHARED};
  rules.trap({SYS_mmap}, {{2, SCMP_CMP_MASKED_EQ, PROT_WRITE, PROT_WRITE}, is_shared});
  rules.trap({SYS_mmap}, {int_is(2, PROT_NONE), is_shared});  // It is about to be made writable.
  rules.trap({SYS_shmat, SYS_execve, SYS_execveat}, {has_no_pass});
}

// Whatever gives a mapping a quality that only /proc/PID/smaps shows, which is too slow to read in a freeze.
void trap_advice(Rules& rules) {
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP, MADV_WIPEONFORK})
    rules.trap({SYS_madvise}, {int_is(2, advice), has_no_pass});
  rules.trap({SYS_mmap}, {{3, SCMP_CMP_MASKED_EQ, MAP_TYPE, map_droppable}});
}

void trap_closes(Rules& rules, const Watched& watched) {
  if (watched.is_all) return rules.trap({SYS_close, SYS_close_range, SYS_dup2, SYS_dup3}, {has_no_pass});
  std::set<int> numbers = watched.reads;
  numbers.insert(watched.writes.begin(), watched.writes.end());
  rules.trap({SYS_close_range}, {has_no_pass});
  for (const int fd : numbers) {
    rules.trap({SYS_close}, {int_is(0, fd), has_no_pass});
    rules.trap({SYS_dup2, SYS_dup3}, {int_is(1, fd), has_no_pass});
  }
}

void trap_watched(Rules& rules, const Watched& watched) {
  const auto trap_reads = [&](std::initializer_list<scmp_arg_cmp> only_if) {
    rules.ask(std::array{SYS_read, SYS_readv, SYS_lseek}, only_if);
    rules.trap({SYS_pread64, SYS_preadv, SYS_preadv2}, only_if);
  };
  const auto trap_writes = [&](std::initializer_list<scmp_arg_cmp> only_if) {
    rules.ask(std::array{SYS_write, SYS_writev, SYS_lseek}, only_if);
    rules.trap({SYS_pwrite64, SYS_pwritev, SYS_pwritev2}, only_if);
  };
  if (watched.is_all) {
    trap_reads({});
    return trap_writes({});
  }
  std::set<int> numbers = watched.reads;
  numbers.insert(watched.writes.begin(), watched.writes.end());
  for (const int fd : numbers) {
    if (watched.reads.contains(fd)) trap_reads({int_is(0, fd)});
    if (watched.writes.contains(fd)) trap_writes({int_is(0, fd)});
    rules.trap({SYS_dup, SYS_dup2, SYS_dup3}, {int_is(0, fd), has_no_pass});
    for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC})
      rules.trap({SYS_fcntl}, {int_is(0, fd), int_is(1, command)});
  }
}

// One that brings a signal mask is trapped, since a signal that it is to block would withdraw a question.
void see_poll(Rules& rules, int call, scmp_arg_cmp only_if) {
  if (call == SYS_ppoll) rules.trap({call}, {only_if, is_set(3)});
  if (call == SYS_epoll_pwait || call == SYS_epoll_pwait2) rules.trap({call}, {only_if, is_set(4)});
  if (call == SYS_pselect6) rules.trap({call}, {only_if, is_set(5)});
  rules.ask(std::array{call}, {only_if});
}

void trap_streams(Rules& rules) {
  rules.trap({SYS_sendfile, SYS_splice, SYS_tee, SYS_vmsplice});
  for (const int call : polling_questions) see_poll(rules, call, always);
  rules.trap({SYS_io_submit}, {has_no_pass});
  for (const int request : {FIONREAD, FIOASYNC, FIONBIO}) rules.trap({SYS_ioctl}, {int_is(1, request)});
  for (const int command : {F_GETFL, F_SETFL, F_SETPIPE_SZ}) rules.trap({SYS_fcntl}, {int_is(1, command)});
}

void trap_altering(Rules& rules) {
  for (const int call : altering_calls) {
    if (call != SYS_utimensat) rules.trap({call}, {has_no_pass});
  }
  rules.trap({SYS_utimensat}, {{1, SCMP_CMP_NE, 0, 0}, has_no_pass});
}

// Not ld.so's.
void trap_mappings_of_data(Rules& rules) {
  rules.trap({SYS_mmap}, {{3, SCMP_CMP_MASKED_EQ, MAP_ANONYMOUS | MAP_DENYWRITE, 0}});
}

void trap_opens_for_writing(Rules& rules) {
  for (const unsigned access : {O_WRONLY, O_RDWR}) {
    rules.trap({SYS_open}, {{1, SCMP_CMP_MASKED_EQ, O_ACCMODE, access}});
    rules.trap({SYS_openat}, {{2, SCMP_CMP_MASKED_EQ, O_ACCMODE, access}});
  }
}

void trap_status_of_descriptors(Rules& rules, const Watched& watched) {
  constexpr scmp_arg_cmp stat_has_no_path{3, SCMP_CMP_MASKED_EQ, AT_EMPTY_PATH, AT_EMPTY_PATH},
      statx_has_no_path{2, SCMP_CMP_MASKED_EQ, AT_EMPTY_PATH, AT_EMPTY_PATH};
  if (watched.is_all) {
    rules.trap({SYS_fstat});
    rules.trap({SYS_newfstatat}, {stat_has_no_path});
    return rules.trap({SYS_statx}, {statx_has_no_path});
  }
  std::set<int> numbers = watched.reads;
  numbers.insert(watched.writes.begin(), watched.writes.end());
  numbers.insert(AT_FDCWD);  // The flag may come with a path all the same.
  for (const int fd : numbers) {
    rules.trap({SYS_fstat}, {int_is(0, fd)});
    rules.trap({SYS_newfstatat}, {int_is(0, fd), stat_has_no_path});
    rules.trap({SYS_statx}, {int_is(0, fd), statx_has_no_path});
  }
}

void trap_distant(Rules& rules, const DistantKinds& held, bool watches_status) {
  if (held == DistantKinds{}) return;
  if (!watches_status) trap_status_of_descriptors(rules, {.is_all = true});
  if (held.readable_file && !watches_status)
    rules.trap({SYS_stat, SYS_newfstatat, SYS_statx, SYS_open, SYS_openat});  // For the sake of /dev/stdin.
  if (held.readable_file) trap_mappings_of_data(rules);
  if (held.writable_file) rules.trap({SYS_ftruncate});
  if (held.writable_file && !held.readable_file)
    trap_opens_for_writing(rules);  // For the sake of /dev/stdout.
  if (held.readable_file || held.writable_file) {
    rules.trap({SYS_fsync, SYS_fdatasync, SYS_sync_file_range, SYS_fadvise64, SYS_readahead, SYS_fstatfs,
                SYS_copy_file_range});
    for (const int command : {F_GETFL, F_SETFL}) rules.trap({SYS_fcntl}, {int_is(1, command)});
    for (const int call : file_changing_calls) rules.trap({call});
    rules.trap({SYS_utimensat}, {{1, SCMP_CMP_EQ, 0, 0}});  // futimens
    trap_altering(rules);
    rules.trap({SYS_creat, SYS_openat2});
  }
  if (held.socket) {
    for (const int call : socket_calls) rules.trap({call}, {has_no_pass});
    rules.trap({SYS_getsockname, SYS_getpeername, SYS_getsockopt});
  }
}

void trap_status(Rules& rules) {
  for (const int call : status_calls) rules.trap({call});
}

void trap_terminal(Rules& rules) {
  rules.trap({SYS_open, SYS_openat});
  for (const int request : {TCGETS, TCSETS, TCSETSW, TCSETSF, TCFLSH, TIOCGWINSZ, TIOCSWINSZ}) {
    rules.trap({SYS_ioctl}, {int_is(1, request)});
  }
  for (const std::uint32_t request : {TCGETS2, TCSETS2, TCSETSW2, TCSETSF2})
    rules.trap({SYS_ioctl}, {int_is(1, request)});
}

void trap_making(Rules& rules) {
  for (const int call : making_calls) rules.trap({call});
  rules.trap({SYS_fcntl}, {int_is(1, F_SETFL), {2, SCMP_CMP_MASKED_EQ, O_APPEND, O_APPEND}});
  rules.trap({SYS_pwritev2}, {{5, SCMP_CMP_MASKED_EQ, RWF_APPEND, RWF_APPEND}});
}

void trap_status_of_paths(Rules& rules) {
  rules.trap({SYS_newfstatat}, {{3, SCMP_CMP_MASKED_EQ, AT_EMPTY_PATH, 0}});
  rules.trap({SYS_statx}, {{2, SCMP_CMP_MASKED_EQ, AT_EMPTY_PATH, 0}});
}

void trap_looks(Rules& rules) {
  rules.trap({SYS_stat, SYS_lstat, SYS_access, SYS_faccessat, SYS_faccessat2, SYS_open, SYS_openat,
              SYS_readlink, SYS_readlinkat, SYS_chdir},
             {has_no_pass});
  trap_status_of_paths(rules);
}

// Three of them also stand for fstat and futimens.
void trap_paths(Rules& rules) {
  for (const PathCall& call : path_calls()) {
    if (call.number != SYS_newfstatat && call.number != SYS_statx && call.number != SYS_utimensat)
      rules.trap({static_cast<int>(call.number)}, {has_no_pass});
  }
  rules.trap({SYS_getcwd});
  trap_mappings_of_data(rules);
  rules.trap({SYS_utimensat}, {is_set(1), has_no_pass});
  trap_status_of_paths(rules);
}

std::vector<sock_filter> compile(const Traps& traps) {
  const TrapLevel level = traps.level;
  Rules rules(traps.has_listener);
  if (traps.is_bare) {
    rules.trap({SYS_getpgrp});
    return rules.compile();
  }
  if (traps.is_for_looks) {
    trap_paths(rules);
    return rules.compile();
  }
  if (level >= TrapLevel::streams) trap_streams(rules);
  trap_watched(rules, traps.watched);
  if (traps.watches_status) trap_closes(rules, traps.watched);
  if (traps.watches_status) trap_status_of_descriptors(rules, traps.watched);
  trap_distant(rules, traps.distant, traps.watches_status);
  if (traps.devices) trap_status(rules);
  if (traps.opens_for_reading && !traps.making)
    rules.trap({SYS_open, SYS_openat, SYS_openat2}, {has_no_pass});
  if (traps.is_added) return rules.compile();
  trap_processes(rules);
  if (traps.asks_locks) rules.ask(std::array{SYS_fcntl}, {int_is(1, F_SETLK)});
  trap_locks(rules);
  trap_advice(rules);
  trap_pins(rules);
  if (traps.distant.writable_file && !traps.watches_status) trap_status(rules);
  for (const int clock : {CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID}) {
    if (traps.cpu_clocks) rules.trap({SYS_clock_gettime}, {int_is(0, clock)});
  }
  see_poll(rules, SYS_poll, is_set(2));  // For its timeout.
  for (const int call : timed_waits) {
    if (call != SYS_semtimedop) see_poll(rules, call, is_set(timeout_argument));  // That is always trapped.
  }
  if (traps.fifos && !traps.making) rules.trap({SYS_mknod, SYS_mknodat});
  if (traps.fifos && !traps.making) rules.trap({SYS_open, SYS_openat, SYS_openat2}, {has_no_pass});
  if (traps.opens_for_writing && !traps.making) trap_opens_for_writing(rules);
  if (traps.distant.folder) {
    for (const int call : folder_calls) rules.trap({call});
  }
  if (traps.dropped_pages) rules.trap({SYS_madvise}, {int_is(2, MADV_DONTNEED), has_no_pass});
  if (level >= TrapLevel::terminal) trap_terminal(rules);
  if (traps.making) trap_making(rules);
  if (traps.making || traps.distant.folder) trap_paths(rules);
  if (traps.closes)
    rules.trap({SYS_close, SYS_close_range, SYS_dup2, SYS_dup3, SYS_exit_group}, {has_no_pass});
  if (traps.looks && !traps.making) trap_looks(rules);
  return rules.compile();
}

}  // namespace

// This is no sandbox, so the program is spared the mitigation that would slow it down.
unsigned filter_flags(bool has_listener) {
  constexpr unsigned listening = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  return SECCOMP_FILTER_FLAG_SPEC_ALLOW | (has_listener ? listening : 0);
}

const std::vector<sock_filter>& filter_for(const Traps& traps) {
  static std::map<Traps, std::vector<sock_filter>> filters;
  auto& filter = filters[traps];
  if (filter.empty()) filter = lighten(compile(traps), traps);
  return filter;
}

}  // namespace vproc::native
