#include "keeper/file_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/only_at_home.h"
#include "base/refused_mount.h"
#include "files/anchor.h"
#include "keeper/comparisons.h"
#include "keeper/written_files.h"
#include "native/calls/calls.h"
#include "native/trace/path_calls.h"

namespace vproc::keeper {
namespace {

namespace procfs = native::procfs;
using files::Reached;
using native::Registers;
using Kind = likeness::FileUse::Kind;
using Use = WrittenFiles::Use;

constexpr std::size_t versions_known = 1 << 14;  // Of the files whose stale pages have been dropped.

std::optional<open_how> opening_of(pid_t thread, const Registers& call) {
  if (call.call() != SYS_openat2) return native::opening_in(call);
  open_how how{};
  native::read_memory(thread, call.arg(2), {reinterpret_cast<char*>(&how), sizeof how});
  return how;
}

bool removes_name(const Registers& call) {
  constexpr std::array calls{SYS_unlink, SYS_unlinkat, SYS_rename, SYS_renameat};
  return std::ranges::count(calls, call.call()) != 0 ||
         (call.call() == SYS_renameat2 && call.int_arg(4) == 0);
}

bool makes_name(const Registers& call) {
  constexpr std::array calls{SYS_mkdir, SYS_mkdirat, SYS_mknod,  SYS_mknodat,  SYS_symlink,  SYS_symlinkat,
                             SYS_link,  SYS_linkat,  SYS_rename, SYS_renameat, SYS_renameat2};
  return std::ranges::count(calls, call.call()) != 0;
}

// As df does with every mount, and `ls -l` with every name in a folder.
bool only_describes(const Registers& call) {
  constexpr std::array calls{SYS_stat,     SYS_lstat,     SYS_newfstatat, SYS_statx,     SYS_statfs,
                             SYS_getxattr, SYS_lgetxattr, SYS_listxattr,  SYS_llistxattr};
  return std::ranges::count(calls, call.call()) != 0;
}

class FileWatch {
 public:
  FileWatch(const Start& start, os::Fd keeper)
      : rules_(*start.files),
        keeper_(std::move(keeper)),
        shared_(rules_.mounts, /*tmpdir=*/"", versions_,
                [this](std::string objection) { refuse(std::move(objection)); }),
        comparisons_(keeper_, rules_, start.setting.job),
        written_(keeper_, shared_, rules_.places),
        tracer_({.rule = std::bind_front(&FileWatch::rule, this),
                 .on_signal_from_outside = std::bind_front(&FileWatch::on_signal, this),
                 .on_killed = std::bind_front(&FileWatch::on_killed, this),
                 .next_review = std::bind_front(&WrittenFiles::next_review, &written_),
                 .review = std::bind_front(&WrittenFiles::review, &written_)}) {
    shared_.covered = start.setting.covered;
  }

  // Other threads may still be waiting for a file server, so nothing is destroyed.
  [[noreturn]] void serve(pid_t command, const os::Fd& socket) {
    if (!tracer_.seize(command)) keeper_.give_up("trace it, which takes a daemon that is root", errno);
    os::send_parcel(socket.get(), {"go"});
    tracer_.run();
    written_.flush_all();
    _exit(0);
  }

 private:
  std::optional<Ruling> rule(pid_t thread, const Registers& call, Haste haste) {
    if (const native::PathCall* known = native::find_path_call(call.call()))
      return rule_on_paths(thread, call, *known, haste);
    const int fd = call.int_arg(0), command = call.int_arg(1);
    switch (call.call()) {
      case SYS_mmap:
        if ((call.arg(3) & (MAP_SHARED | MAP_ANONYMOUS)) != MAP_SHARED) return Ruling();
        return written_.note(thread, call.int_arg(4), Use::mapped, haste) ? std::optional(Ruling())
                                                                          : std::nullopt;
      case SYS_kill:
      case SYS_tkill:
      case SYS_pidfd_send_signal:
      case SYS_prctl: may_have_killed_ |= command == SIGKILL; return Ruling();
      case SYS_tgkill: may_have_killed_ |= call.int_arg(2) == SIGKILL; return Ruling();
      case SYS_flock: return (command & LOCK_UN) != 0 ? Ruling() : after_lock(thread, fd);
      case SYS_fcntl:
        if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) return Ruling();
        if (command != F_SETFL) return after_lock(thread, fd);
        return Ruling{
            .after = [=, this](long, Haste now) { return written_.note(thread, fd, Use::opened, now); }};
      default: return Ruling();
    }
  }

  std::optional<Ruling> rule_on_paths(pid_t thread, const Registers& call, const native::PathCall& known,
                                      Haste haste) {
    const std::optional<open_how> how = opening_of(thread, call);
    Reached last;
    for (const native::PathArgument& given : known.paths()) {
      std::string path =
          native::calls::string_read_by(std::bind_front(native::read_memory, thread), call.arg(given.path));
      if (path.empty() && given.aim != files::Route::Aim::run) continue;
      files::Route route = native::route_in(call, thread, given, std::move(path), how);
      route.may_see_cover = only_describes(call);
      const std::optional<int> error = check(route, native::kind_of_use(call, route, how), last, haste);
      if (!error) return std::nullopt;
      if (*error != 0) return Ruling{*error};
    }
    if (removes_name(call) && !written_.let_go({last.device, last.inode, last.type}, haste))
      return std::nullopt;
    if (makes_name(call) && rules_.places.ties_maker(last.path)) {
      return Ruling{.after = [this, path = last.path](long result, Haste now) {
        return result != 0 || tell_of_made(path, now);
      }};
    }
    // Another thread may change the flags of openat2 until the kernel has read them.
    if (!how || !(call.call() == SYS_openat2 || ties::may_change_file(static_cast<int>(how->flags)) ||
                  (last.is_cached && last.type == S_IFREG)))
      return Ruling();
    return Ruling{.after = [this, thread, flags = static_cast<int>(how->flags), last](long fd, Haste now) {
      return fd < 0 || on_opened(thread, static_cast<int>(fd), flags, last, now);
    }};
  }

  // Gives the error with which the call is to fail, or 0.
  std::optional<int> check(const files::Route& route, Kind kind, Reached& reached, Haste haste) {
    OrErrno<Reached> found =
        haste == Haste::at_once ? files::walk_at_once(shared_, route) : files::walk(shared_, route);
    if (!found && haste == Haste::at_once) return std::nullopt;
    if (!found && found.error() == only_at_home)
      keeper_.ask({.use = Question::Use::needs_home, .text = route.path});
    if (!found)
      return found.error() == only_at_home || found.error() == refused_mount ? EPERM : found.error();
    reached = std::move(*found);
    return rules_.is_compared ? comparisons_.compare(route, reached, kind, haste) : 0;
  }

  bool on_opened(pid_t thread, int fd, int flags, const Reached& reached, Haste haste) {
    if (reached.is_cached && !drop_stale_pages(thread, fd, haste)) return false;
    if (rules_.places.ties_opener(reached.path, flags, reached.type == 0 ? S_IFREG : reached.type) &&
        !tell_of_made(reached.path, haste))
      return false;
    return written_.note(thread, fd, (flags & O_EXCL) != 0 ? Use::made : Use::opened, haste);
  }

  // The opening itself has fetched the attributes that tell whether this is needed.
  bool drop_stale_pages(pid_t thread, int fd, Haste haste) {
    const std::string link = procfs::path(thread, fmt::format("fd/{}", fd));
    if (!shared_.may_have_stale_pages(AT_FDCWD, link.c_str())) return true;
    if (haste == Haste::at_once) return false;
    const os::Fd file(open(link.c_str(), O_PATH));
    must_have_refreshed(shared_.drop_stale_pages(file.get()));
    return true;
  }

  // Another machine may have changed any file under a shared file's lock.
  Ruling after_lock(pid_t thread, int fd) {
    const OrErrno<mounts::Verdict> verdict = shared_.verdict_behind(thread, fd);
    if (!verdict || verdict->coherence == mounts::Coherence::local) return {};
    return {.after = [this, thread](long result, Haste haste) {
      if (result != 0) return true;
      if (haste == Haste::at_once) return false;
      shared_.begin_epoch();
      for (const int open_fd : procfs::numbers_in(thread, "fd")) {
        const os::Fd file(open(procfs::path(thread, fmt::format("fd/{}", open_fd)).c_str(), O_PATH));
        must_have_refreshed(shared_.refresh_open_file(file.get()));
      }
      return true;
    }};
  }

  void on_signal(pid_t thread, int signal, bool is_from_job) {
    shared_.begin_epoch();
    if (!is_from_job && default_action(signal) == DefaultAction::terminate &&
        (procfs::status(thread).ignored & bit_of(signal)) == 0)
      keeper_.tell(SignalFromMachine{static_cast<std::uint8_t>(signal)});
  }

  // Nothing shows who has sent SIGKILL, which may be the kernel, for want of memory.
  void on_killed() const {
    if (!may_have_killed_) keeper_.tell(SignalFromMachine{SIGKILL});
  }

  void must_have_refreshed(const OrErrno<void>& outcome) const {
    if (!outcome) keeper_.give_up("refresh a file that it has open", outcome.error());
  }

  bool tell_of_made(const std::string& path, Haste haste) {
    if (haste == Haste::may_wait) keeper_.ask({.use = Question::Use::made, .text = path});
    return haste == Haste::may_wait;
  }

  void refuse(std::string why) { keeper_.ask({.use = Question::Use::refused, .text = std::move(why)}); }

  const FileRules& rules_;
  KeeperLine keeper_;
  std::array<std::atomic<std::uint64_t>, versions_known> versions_{};
  files::SharedPaths shared_;
  Comparisons comparisons_;
  WrittenFiles written_;
  Tracer tracer_;
  bool may_have_killed_ = false;  // The frame has sent SIGKILL, or has asked for it at a parent's death.
};

// A file server may give root's rights to nobody. But only root may look at the descriptors of a process that
// has forbidden core dumps.
bool act_for(const Job& job) {
  syscall(SYS_setgroups, job.groups.size(), job.groups.data());
  setfsgid(job.gid);
  setfsuid(static_cast<uid_t>(job.uid));
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  sets[0].effective |= sets[0].permitted & CAP_TO_MASK(CAP_DAC_READ_SEARCH);
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

}  // namespace

bool be_watched(const os::Fd& watch) {
  const os::Fd view(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC)),
      self(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  return os::send_parcel(watch.get(), "here", std::array{view.get(), self.get()}) &&
         !os::receive_parcel(watch.get()).bytes.empty();
}

void watch_files(const Start& start, os::Fd keeper, os::Fd command) {
  os::close_all_but({keeper.get(), command.get()});
  die_with_keeper(keeper);
  prctl(PR_SET_NAME, "vpd-frame-files");
  const os::Parcel greeting = os::receive_parcel(command.get());
  if (greeting.descriptors.size() != 2) _exit(0);
  const auto pid = static_cast<pid_t>(procfs::field(
      procfs::read(procfs::self, fmt::format("fdinfo/{}", greeting.descriptors[1].get())), "Pid:"));
  // We go on in a copy of its mounts that has the machine's /proc, since the frame's does not show us.
  if (setns(greeting.descriptors[0].get(), CLONE_NEWNS) != 0 || unshare(CLONE_NEWNS) != 0 ||
      umount2("/proc", MNT_DETACH) != 0 || !act_for(start.setting.job))
    give_up(keeper, "watch its files", errno);
  die_with_keeper(keeper);
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
  files::know_markers(start.files->mounts.markers);
  FileWatch(start, std::move(keeper)).serve(pid, command);
}

}  // namespace vproc::keeper
