#include "native/process/news_table.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "base/invariant.h"
#include "native/trace/filter.h"

namespace vproc::native {
namespace {

using enum NewsRule::Role;
using Table = std::array<NewsRule, 512>;  // By the call's number.

Table make_table() {
  Table table;
  const auto add = [&table](const NewsRule& rule, std::initializer_list<int> calls) {
    for (const int call : calls) {
      INVARIANT(table.at(call).role == unlisted, "system call {} has two rules", call);
      table.at(call) = rule;
    }
  };
  // clang-format off
  add({.role = uses, .takes_from = 0}, {SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2,
      SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_lseek, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_ioctl,
      SYS_fcntl, SYS_fsync, SYS_fdatasync, SYS_sync_file_range});
  add({.role = uses, .takes_from = 4}, {SYS_mmap});
  add({.role = uses, .gives_to = 0}, {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2,
      SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_shutdown, SYS_ftruncate, SYS_fallocate, SYS_fchmod,
      SYS_fchown, SYS_fsetxattr, SYS_fremovexattr, SYS_utimensat});
  add({.role = uses, .gives_to = 0, .takes_from = 0}, {SYS_vmsplice});
  add({.role = uses, .gives_to = 0, .takes_from = 1}, {SYS_sendfile});
  add({.role = uses, .gives_to = 1, .takes_from = 0}, {SYS_tee});
  add({.role = uses, .gives_to = 2, .takes_from = 0}, {SYS_splice, SYS_copy_file_range});
  // Their descriptors are in the program's memory.
  add({any}, {SYS_io_submit, SYS_io_uring_enter});
  add({locks}, {SYS_flock});
  add({.role = closes, .argument = 0}, {SYS_close});
  add({.role = closes, .argument = 1}, {SYS_dup2, SYS_dup3});
  add({closes_any}, {SYS_close_range, SYS_exit_group, SYS_execve, SYS_execveat});
  add({.role = signals, .argument = 1}, {SYS_kill, SYS_rt_sigqueueinfo});
  add({.role = signals, .argument = 2}, {SYS_tgkill, SYS_rt_tgsigqueueinfo});
  add({tells}, {SYS_tkill, SYS_pidfd_send_signal});
  add({learns}, {SYS_wait4, SYS_waitid, SYS_getppid, SYS_getpgid, SYS_getsid, SYS_pidfd_open, SYS_poll,
      SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2,
      SYS_rt_sigtimedwait, SYS_restart_syscall});
  // A child begins on this machine. The process itself sees to a move, an exit and a signal that arrives.
  add({none}, {SYS_clone, SYS_clone3, SYS_fork, SYS_vfork, SYS_exit, SYS_pause, SYS_rt_sigsuspend,
      SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_sigaltstack,
      SYS_signalfd, SYS_signalfd4});
  // Paths are refreshed as they are walked, and the file server changes names before it answers.
  add({none}, {SYS_open, SYS_openat, SYS_openat2, SYS_creat, SYS_stat, SYS_lstat, SYS_access, SYS_faccessat,
      SYS_faccessat2, SYS_truncate, SYS_getdents, SYS_getdents64, SYS_getcwd, SYS_chdir, SYS_fchdir,
      SYS_rename, SYS_renameat, SYS_renameat2, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_link, SYS_linkat,
      SYS_unlink, SYS_unlinkat, SYS_symlink, SYS_symlinkat, SYS_readlink, SYS_readlinkat, SYS_chmod,
      SYS_fchmodat, SYS_chown, SYS_lchown, SYS_fchownat, SYS_utime, SYS_utimes, SYS_futimesat, SYS_mknod,
      SYS_mknodat, SYS_statfs, SYS_fstatfs, SYS_setxattr, SYS_lsetxattr, SYS_getxattr, SYS_lgetxattr,
      SYS_fgetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr, SYS_removexattr, SYS_lremovexattr,
      SYS_name_to_handle_at, SYS_open_by_handle_at, SYS_readahead, SYS_fadvise64, SYS_sync, SYS_syncfs,
      SYS_msync});
  // Sockets, whose order is not kept, and things that only one machine's processes share.
  add({none}, {SYS_socket, SYS_socketpair, SYS_connect, SYS_accept, SYS_accept4, SYS_bind, SYS_listen,
      SYS_getsockname, SYS_getpeername, SYS_setsockopt, SYS_getsockopt, SYS_pipe, SYS_pipe2, SYS_dup,
      SYS_eventfd, SYS_eventfd2, SYS_futex, SYS_futex_waitv, SYS_epoll_create, SYS_epoll_create1,
      SYS_epoll_ctl, SYS_shmget, SYS_shmat, SYS_shmctl, SYS_semget, SYS_semop, SYS_semctl, SYS_shmdt,
      SYS_msgget, SYS_msgsnd, SYS_msgrcv, SYS_msgctl, SYS_semtimedop, SYS_mq_open, SYS_mq_unlink,
      SYS_mq_timedsend, SYS_mq_timedreceive, SYS_mq_notify, SYS_mq_getsetattr, SYS_inotify_init,
      SYS_inotify_add_watch, SYS_inotify_rm_watch, SYS_inotify_init1, SYS_fanotify_init, SYS_fanotify_mark,
      SYS_memfd_create, SYS_memfd_secret});
  // Memory, clocks, identity, settings and the machine itself.
  add({none}, {SYS_mprotect, SYS_munmap, SYS_brk, SYS_sched_yield, SYS_mremap, SYS_mincore, SYS_madvise,
      SYS_nanosleep, SYS_getitimer, SYS_alarm, SYS_setitimer, SYS_getpid, SYS_uname, SYS_umask,
      SYS_gettimeofday, SYS_getrlimit, SYS_getrusage, SYS_sysinfo, SYS_times, SYS_ptrace, SYS_getuid,
      SYS_syslog, SYS_getgid, SYS_setuid, SYS_setgid, SYS_geteuid, SYS_getegid, SYS_setpgid, SYS_getpgrp,
      SYS_setsid, SYS_setreuid, SYS_setregid, SYS_getgroups, SYS_setgroups, SYS_setresuid, SYS_getresuid,
      SYS_setresgid, SYS_getresgid, SYS_setfsuid, SYS_setfsgid, SYS_capget, SYS_capset, SYS_uselib,
      SYS_personality, SYS_ustat, SYS_sysfs, SYS_getpriority, SYS_setpriority, SYS_sched_setparam,
      SYS_sched_getparam, SYS_sched_setscheduler, SYS_sched_getscheduler, SYS_sched_get_priority_max,
      SYS_sched_get_priority_min, SYS_sched_rr_get_interval, SYS_mlock, SYS_munlock, SYS_mlockall,
      SYS_munlockall, SYS_vhangup, SYS_modify_ldt, SYS_pivot_root, SYS__sysctl, SYS_prctl, SYS_arch_prctl,
      SYS_adjtimex, SYS_setrlimit, SYS_chroot, SYS_acct, SYS_settimeofday, SYS_mount, SYS_umount2, SYS_swapon,
      SYS_swapoff, SYS_reboot, SYS_sethostname, SYS_setdomainname, SYS_iopl, SYS_ioperm, SYS_create_module,
      SYS_init_module, SYS_delete_module, SYS_get_kernel_syms, SYS_query_module, SYS_quotactl, SYS_nfsservctl,
      SYS_getpmsg, SYS_putpmsg, SYS_afs_syscall, SYS_tuxcall, SYS_security, SYS_gettid, SYS_time,
      SYS_sched_setaffinity, SYS_sched_getaffinity, SYS_set_thread_area, SYS_io_setup, SYS_io_destroy,
      SYS_io_getevents, SYS_io_cancel, SYS_get_thread_area, SYS_lookup_dcookie, SYS_epoll_ctl_old,
      SYS_epoll_wait_old, SYS_remap_file_pages, SYS_set_tid_address, SYS_timer_create, SYS_timer_settime,
      SYS_timer_gettime, SYS_timer_getoverrun, SYS_timer_delete, SYS_clock_settime, SYS_clock_gettime,
      SYS_clock_getres, SYS_clock_nanosleep, SYS_vserver, SYS_mbind, SYS_set_mempolicy, SYS_get_mempolicy,
      SYS_kexec_load, SYS_add_key, SYS_request_key, SYS_keyctl, SYS_ioprio_set, SYS_ioprio_get,
      SYS_migrate_pages, SYS_unshare, SYS_set_robust_list, SYS_get_robust_list, SYS_move_pages,
      SYS_timerfd_create, SYS_timerfd_settime, SYS_timerfd_gettime, SYS_perf_event_open, SYS_prlimit64,
      SYS_clock_adjtime, SYS_setns, SYS_getcpu, SYS_process_vm_readv, SYS_process_vm_writev, SYS_kcmp,
      SYS_finit_module, SYS_sched_setattr, SYS_sched_getattr, SYS_seccomp, SYS_getrandom, SYS_kexec_file_load,
      SYS_bpf, SYS_userfaultfd, SYS_membarrier, SYS_mlock2, SYS_pkey_mprotect, SYS_pkey_alloc, SYS_pkey_free,
      SYS_io_pgetevents, SYS_rseq, SYS_io_uring_setup, SYS_io_uring_register, SYS_open_tree, SYS_move_mount,
      SYS_fsopen, SYS_fsconfig, SYS_fsmount, SYS_fspick, SYS_pidfd_getfd, SYS_process_madvise,
      SYS_mount_setattr, SYS_quotactl_fd, SYS_landlock_create_ruleset, SYS_landlock_add_rule,
      SYS_landlock_restrict_self, SYS_process_mrelease, SYS_set_mempolicy_home_node});
  // clang-format on
  return table;
}

}  // namespace

NewsRule news_rule(long call, int second_argument) {
  static const Table table = make_table();
  if (call == SYS_fcntl && std::ranges::count(record_lock_commands, second_argument) != 0) return {locks};
  return call >= 0 && call < std::ssize(table) ? table.at(call) : NewsRule{};
}

Carrier carrier_of(Description::Kind kind, std::uint32_t type) {
  if (kind == Description::Kind::pipe) return Carrier::channel;
  if (type == S_IFREG || type == S_IFDIR) return Carrier::far_file;
  if (kind == Description::Kind::client || kind == Description::Kind::null) return Carrier::outlet;
  return type == S_IFCHR || type == S_IFBLK ? Carrier::outlet : Carrier::channel;
}

}  // namespace vproc::native
