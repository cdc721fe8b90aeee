// What /proc says about a real thread. One that has ended reads as empty.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/timers.h"
#include "native/trace/tracee.h"
#include "streams/launcher.h"

namespace vproc::native::procfs {

inline constexpr pid_t self = 0;  // Not getpid(), which is no real PID if we are hosted ourselves.

// For a thread that is stopped, and whose descriptors no other can change. Until it is let go, or the agent's
// turn ends, its links, descriptors, arguments and environment are each read only once.
void note_still(pid_t tid);
void forget_still(pid_t tid);
void forget_all_still();

std::string path(pid_t tid, std::string_view name);
std::string read(pid_t tid, std::string_view name);
std::string read_link(pid_t tid, std::string_view name);
// The names in a folder such as "fd" or "task", in order.
std::vector<int> numbers_in(pid_t tid, std::string_view name);
// The same, but empty if they cannot be listed.
std::optional<std::vector<int>> all_numbers_in(pid_t tid, std::string_view name);
int lowest_free_descriptor(pid_t tid);
bool is_signalfd(pid_t tid, int fd);
// The strings of "cmdline" or "environ".
std::vector<std::string> strings_in(pid_t tid, std::string_view name);
// Leaves out the empty pieces.
std::vector<std::string_view> split(std::string_view text, char separator);
// The number after the first `key` in `text`, or 0.
std::uint64_t field(std::string_view text, std::string_view key, int base = 10);

struct ThreadStatus {
  char state = 'X';  // As ps shows it.
  SignalMask pending_for_thread = 0, pending_for_process = 0, blocked = 0, ignored = 0, caught = 0;
  bool has_memory = false;  // An exit gives that up before it closes any descriptor.
};
bool waits_at_fifo(pid_t tid);  // In an open, for the other end.
std::string status_text(pid_t tid);
ThreadStatus status(pid_t tid);
UserIds user_ids(pid_t tid);
std::vector<pid_t> inner_ids(pid_t tid);  // In each PID namespace below ours, the outermost first.

// From /proc, as prlimit on another user's process needs a capability that root may lack.
std::vector<ResourceLimit> limits(pid_t tid);

// How far its monotonic clock is ahead of the machine's, in a time namespace.
Duration clock_offset(pid_t tid, std::string_view clock = "monotonic");

// Never waits for a file server.
struct Inode {
  std::uint64_t device = 0, number = 0;
  std::uint32_t type = 0;  // The S_IFMT bits.
  auto operator<=>(const Inode&) const = default;
};
int flags_of(pid_t tid, int fd);  // As F_GETFL gives them, or 0.
std::optional<Inode> inode_behind(pid_t tid, int fd);

// Whether its executable is set-user-ID, in a way that would give `user` more rights.
bool program_wants_other_rights(pid_t pid, uid_t user);

struct Mapping {
  Address start = 0, end = 0;
  std::uint64_t offset = 0, inode = 0;
  int protection = 0;
  bool shared = false;
  bool grows_down = false;
  bool is_locked = false, locks_on_fault = false;
  std::vector<int> advice;       // To madvise, of the kinds that are more than hints.
  bool has_own_pages = false;    // Some differ from the file, or from zero.
  bool is_copied_whole = false;  // The original has shared memory here, of which the copy gets its own.
  bool wants_huge_pages = false;
  std::string name;  // A path, a name in brackets, or nothing.

  Address size() const { return end - start; }
  bool is_file() const { return name.starts_with('/'); }
  // The vDSO and its data, which can be moved but not made.
  bool is_kernels() const { return name == "[vdso]" || name.starts_with("[vvar"); }
};
std::vector<Mapping> mappings(pid_t tid);  // It visits every page: 15 ms for each GiB.
// Quick, but it knows of no locks, advice or pages, and takes only "[stack]" to grow.
std::vector<Mapping> brief_mappings(pid_t tid);

std::uint64_t own_memory(pid_t tid);  // The bytes that are no file's, in memory or swapped out.

}  // namespace vproc::native::procfs
