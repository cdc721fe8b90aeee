// The seccomp filter, which says which calls stop for the agent. The rest run at full speed.
#pragma once

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <set>
#include <vector>

namespace vproc::native {

// A program and its descendants keep the level that it started with. Each level includes those before it.
enum class TrapLevel : std::uint8_t {
  processes,  // Calls that take or give a PID, and those that a move must know about.
  streams,    // Polls and splices: for a program that holds a stream of the cluster.
  terminal,   // Opens, for the sake of /dev/tty.
};

// As the sixth argument of a call that takes fewer, it lets a call that we have injected go by untrapped.
inline constexpr std::uint64_t free_pass = 0x7670'726f'6321'5aa5;

inline constexpr std::array record_lock_commands{F_GETLK,     F_SETLK,     F_SETLKW,
                                                 F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW};

// The ID of any other clock holds a descriptor, or as much of a PID as fits.
inline constexpr std::uint32_t fixed_clocks = 32;

// These would start their timeouts afresh after any stop, so we note when each one ends.
inline constexpr std::array timed_waits{SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_semtimedop};
inline constexpr int timeout_argument = 3;

// The commonest trapped calls. With a listener they are *asked* of the agent, and need no ptrace stop.
inline constexpr std::array identity_questions{SYS_getpid, SYS_gettid};
inline constexpr std::array polling_questions{SYS_poll,       SYS_ppoll,       SYS_select,      SYS_pselect6,
                                              SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2};
inline constexpr std::array stream_questions{SYS_read, SYS_readv, SYS_write, SYS_writev, SYS_lseek};

// They make or look for something that may be the machine's own.
inline constexpr std::array making_calls{SYS_creat,   SYS_openat2,  SYS_mkdir,     SYS_mkdirat, SYS_mknod,
                                         SYS_mknodat, SYS_link,     SYS_linkat,    SYS_symlink, SYS_symlinkat,
                                         SYS_rename,  SYS_renameat, SYS_renameat2, SYS_shmget,  SYS_semget,
                                         SYS_msgget,  SYS_mq_open,  SYS_bind,      SYS_listen,  SYS_connect};

// They tell a program whether a name exists, as opens, newfstatat and statx do too.
inline constexpr std::array looking_calls{SYS_stat,       SYS_lstat,  SYS_access,   SYS_faccessat,
                                          SYS_faccessat2, SYS_unlink, SYS_unlinkat, SYS_rmdir};

inline constexpr std::array status_calls{SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx};

// Only a descriptor that is really a socket can take them.
inline constexpr std::array socket_calls{SYS_recvfrom, SYS_recvmsg,  SYS_recvmmsg,  SYS_sendto,
                                         SYS_sendmmsg, SYS_shutdown, SYS_setsockopt};
// Only a descriptor that is really a file can take them.
inline constexpr std::array file_changing_calls{SYS_fallocate, SYS_fchmod, SYS_fchown, SYS_fsetxattr};
// Only one that is really a folder can take them.
inline constexpr std::array folder_calls{SYS_fchdir, SYS_getdents, SYS_getdents64};

// What a program's proxies stand for, besides pipes and terminals. calls/distant.cc has the calls.
struct DistantKinds {
  bool readable_file = false, writable_file = false, socket = false, folder = false;
  auto operator<=>(const DistantKinds&) const = default;
};

// The descriptors, by number, whose reads or writes are trapped. So is whatever copies one: see
// calls/watching.cc.
struct Watched {
  std::set<int> reads, writes;
  bool is_all = false;
  auto operator<=>(const Watched&) const = default;

  bool empty() const { return !is_all && reads.empty() && writes.empty(); }
};

struct Traps {
  TrapLevel level = TrapLevel::processes;
  bool cpu_clocks = false;     // For a program that has moved, whose real ones have begun again.
  bool devices = false;        // For one that has moved, and knows its file servers by other device numbers.
  bool dropped_pages = false;  // For one that has moved with a removed library.
  bool looks = false;          // Whatever tests or opens a path, for a job that has no /proc of its own.
  bool fifos = false;  // Whatever makes one or opens one to read, for a program that may get a receipt.
  bool has_listener = false;
  bool making = false;         // Those of making_calls and looking_calls, and opens.
  bool lets_looks_by = false;  // All the same: see process/unseen_looks.h.
  bool is_for_looks = false;   // Only paths. It goes above a filter that lets looks by.
  bool closes = false;         // Those of closes_filter.
  bool asks_locks = false;     // F_SETLK, where most locks need nothing of the agent afterwards.
  DistantKinds distant;
  Watched watched;
  // fstat is trapped under those numbers, and not under all for `distant`. So are closes, which may give up a
  // far file's lock.
  bool watches_status = false;
  // For one that holds a proxy which it could open again, as by /dev/stdin, under a number that is not
  // watched.
  bool opens_for_reading = false, opens_for_writing = false;
  bool is_bare =
      false;  // Instead of all that, only the call that ends an Injector's run. Another filter follows.
  bool is_added = false;  // Instead, only what `watched` and `distant` need. It goes above another filter.
  auto operator<=>(const Traps&) const = default;
};

// For the sake of /dev/tty, and of the requests that change a terminal.
inline constexpr std::uint32_t first_terminal_change = 0x5402,
                               last_terminal_change = 0x540b;  // TCSETS, TCFLSH
inline constexpr std::array<sock_filter, 9> opens_filter{{
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_open, 6, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_openat, 5, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
    BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, first_terminal_change, 0, 1),
    BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, last_terminal_change, 0, 1),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE),
}};

// Traps whatever can close a descriptor, and so give up a file's lock.
inline constexpr std::array<sock_filter, 8> closes_filter{{
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 5, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 4, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close_range, 3, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_dup2, 2, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_dup3, 1, 0),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE),
}};

inline constexpr unsigned map_droppable = 8;  // A type of mapping, from Linux 6.11, that comes with advice.

unsigned filter_flags(bool has_listener);  // For the seccomp call.

const std::vector<sock_filter>& filter_for(const Traps& traps);

}  // namespace vproc::native
