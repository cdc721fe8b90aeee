#include "keeper/file_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/fanotify.h>
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <set>
#include <sstream>

#include "base/errnos.h"
#include "files/anchor.h"
#include "keeper/frame.h"
#include "likeness/sighting.h"
#include "os/mountinfo.h"
#include "spawner/nfs_mounts.h"
#include "spawner/proc_text.h"

namespace vproc::keeper {
namespace {

using mounts::Coherence;

// A mount that has stalled is marked when it answers again, and keeps no frame from starting.
constexpr Duration patience_with_mounts = 2s;

constexpr std::size_t most_claims_bytes = 100 << 10;  // So that they fit in a report.

// Appends and mapped pages from two machines overwrite each other. A file that is being made cannot be
// another's yet, and a cache is written so on any farm.
bool is_at_risk(int flags, const std::string& path) {
  const bool is_in_place = (flags & O_ACCMODE) == O_RDWR && (flags & O_EXCL) == 0;
  return (flags & O_APPEND) != 0 || (is_in_place && !likeness::is_machines_own(path));
}

struct statx status_of(const os::Fd& file, int how = AT_STATX_DONT_SYNC) {
  struct statx found {};
  statx(file.get(), "", AT_EMPTY_PATH | how, STATX_TYPE | STATX_INO | STATX_SIZE | STATX_MNT_ID, &found);
  return found;
}

// Empty if they cannot be told, as for io_uring. The thread may not have gone to sleep yet.
std::optional<int> flags_of_open(pid_t thread) {
  const std::string file = fmt::format("/proc/{}/syscall", thread);
  std::string call;
  while ((call = spawner::text_of(file)).starts_with("running")) sched_yield();
  long number = -1;
  std::array<unsigned long, 3> arguments{};
  std::istringstream(call) >> number >> std::hex >> arguments[0] >> arguments[1] >> arguments[2];
  switch (number) {
    case SYS_open: return arguments[1];
    case SYS_openat: return arguments[2];
    case SYS_creat: return O_WRONLY | O_CREAT | O_TRUNC;
    case SYS_execve:
    case SYS_execveat: return O_RDONLY;
    case SYS_openat2: {
      std::uint64_t flags = 0;  // The first member of its open_how.
      const iovec here{&flags, sizeof flags}, there{std::bit_cast<void*>(arguments[2]), sizeof flags};
      if (process_vm_readv(thread, &here, 1, &there, 1, 0) == sizeof flags) return flags;
      return std::nullopt;
    }
    default: return std::nullopt;
  }
}

// An opening that cannot be told is taken for the worst that the frame's user could do.
int worst_flags_on(const os::Fd& file) {
  return faccessat(file.get(), "", W_OK, AT_EMPTY_PATH | AT_EACCESS) == 0 ? O_RDWR | O_APPEND : O_RDONLY;
}

std::string path_of(const os::Fd& file) {
  std::error_code ignored;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), ignored);
}

class FileWatch {
 public:
  // `root` and `mountinfo` are the frame's.
  FileWatch(const FileRules& rules, os::Fd keeper, os::Fd group, os::Fd root, os::Fd mountinfo)
      : rules_(rules),
        keeper_(std::move(keeper)),
        group_(std::move(group)),
        root_(std::move(root)),
        mountinfo_(std::move(mountinfo)) {}

  void mark_mounts() {
    const OrErrno<os::Mounts> all = os::read_mounts(mountinfo_);
    if (!all) give_up(keeper_, "list its mounts", all.error());
    std::vector<std::future<int>> marks;
    const auto before = std::exchange(verdicts_, {});
    for (const mounts::Mount& mount : *all) {
      const mounts::Verdict& verdict = verdicts_[mount.id] = mounts::judge(mount, rules_.mounts);
      const std::uint64_t events = events_on(mount, verdict);
      if (events == 0 || before.contains(mount.id) || mounts::mount_holding(mount.path, *all) != &mount)
        continue;
      marks.push_back(spawner::on_thread([this, events, path = "." + mount.path] {
        return fanotify_mark(group_.get(), FAN_MARK_ADD | FAN_MARK_MOUNT, events, root_.get(),
                             path.c_str()) == 0
                   ? 0
                   : errno;
      }));
    }
    // Any other error means that the frame's user cannot reach that mount either.
    const auto limit = std::chrono::steady_clock::now() + patience_with_mounts;
    for (std::future<int>& mark : marks) {
      const int error = mark.wait_until(limit) == std::future_status::ready ? mark.get() : 0;
      if (error == ENOSPC || error == ENOMEM || error == EINVAL) give_up(keeper_, "watch its files", error);
    }
  }

  void serve() {
    for (bool is_over = false; !is_over;) {
      std::array<pollfd, 3> watched{
          {{keeper_.get(), POLLIN}, {mountinfo_.get(), POLLPRI}, {group_.get(), POLLIN}}};
      poll(watched.data(), watched.size(), -1);
      is_over = watched[0].revents != 0;
      if (watched[1].revents != 0 && !is_over) mark_mounts();
      while (take_event()) {
      }
    }
  }

 private:
  struct Written {
    int openings = 0;
    std::optional<SharedFile> claim;
  };

  // A folder's opening waits for the events before it. Their files are then closed again, so that NFS leaves
  // no hidden names in a folder that is being removed.
  std::uint64_t events_on(const mounts::Mount& mount, const mounts::Verdict& verdict) const {
    if (mount.type == "autofs" || mounts::is_kernels(mount.path)) return 0;
    if (verdict.coherence == Coherence::local)
      return rules_.places && likeness::is_compared(mount.path, *rules_.places) ? FAN_OPEN_PERM | FAN_ONDIR
                                                                                : 0;
    return rules_.mounts.is_unchanging(mount.path) ? 0 : FAN_OPEN_PERM | FAN_CLOSE_WRITE | FAN_ONDIR;
  }

  // The kernel drops an event whose file cannot be opened, as when it has been removed.
  bool take_event() {
    fanotify_event_metadata event{};
    if (read(group_.get(), &event, sizeof event) != sizeof event) return errno != EAGAIN;
    if ((event.mask & FAN_OPEN_PERM) == 0) {
      on_closed(os::Fd(event.fd));
      return true;
    }
    const bool is_allowed = may_open(os::Fd(event.fd), event.pid);
    const fanotify_response answer{event.fd, is_allowed ? FAN_ALLOW : std::uint32_t{FAN_DENY}};
    std::ignore = write(group_.get(), &answer, sizeof answer);
    return true;
  }

  // The kernel may merge two such events, and the file then stays claimed until the frame ends.
  void on_closed(const os::Fd& file) {
    const struct statx found = status_of(file);
    if (S_ISREG(found.stx_mode) && fdatasync(file.get()) != 0 && errno != ESTALE)
      give_up(keeper_, fmt::format("send what it wrote to {}", path_of(file)), errno);
    const auto written = written_.find({found.stx_mnt_id, found.stx_ino});
    if (written == written_.end() || --written->second.openings > 0) return;
    if (written_.extract(written).mapped().claim) tell_claims();
  }

  bool may_open(const os::Fd& file, pid_t thread) {
    const struct statx found = status_of(file);
    const auto verdict = verdicts_.find(found.stx_mnt_id);
    if (verdict == verdicts_.end()) return true;
    if (verdict->second.coherence == Coherence::local) return may_open_own(file, found.stx_mode, thread);
    if (!S_ISREG(found.stx_mode)) return true;
    const std::string path = path_of(file);
    if (verdict->second.coherence == Coherence::refused)
      return rules_.mounts.is_unchanging(path) || ask(Question::Use::refused, verdict->second.objection);
    const std::optional<int> seen = flags_of_open(thread);
    const int flags = seen ? *seen : worst_flags_on(file);
    if ((flags & O_ACCMODE) == O_RDONLY) return true;
    Written& written = written_[{found.stx_mnt_id, found.stx_ino}];
    // The kernel keeps the error of an earlier run's discarded writes for the next to sync the file.
    if (++written.openings == 1) fdatasync(file.get());
    if (written.claim || !is_at_risk(flags, path)) return true;
    const LogName name = files::name_log(path, found.stx_ino, files::identity_of_file(file.get()));
    written.claim = {name.inode, name.mount, name.birth, path, (flags & O_APPEND) != 0};
    tell_claims();
    const bool is_ours = ask(Question::Use::write_shared, "");
    status_of(file, AT_STATX_FORCE_SYNC);  // Another machine may have appended meanwhile.
    return is_ours;
  }

  // Nothing shows a look for a name that is missing. So the names are compared in each folder that the frame
  // lists, and in those above what it opens, but for such as /opt, which hold unrelated things.
  bool may_open_own(const os::Fd& file, std::uint16_t mode, pid_t thread) {
    fanotify_mark(group_.get(), FAN_MARK_ADD | FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY,
                  FAN_OPEN_PERM | (S_ISDIR(mode) ? FAN_ONDIR : 0), file.get(), nullptr);
    const std::string path = path_of(file);
    if (!likeness::is_compared(path, *rules_.places)) return true;
    if (S_ISDIR(mode) && !has_models_names(path)) return false;
    if (S_ISREG(mode) && ties::may_change_file(flags_of_open(thread).value_or(O_RDONLY))) return true;
    if (S_ISREG(mode) && !ask(Question::Use::read_own, path)) return false;
    for (auto folder = ties::folder_of(path); !ties::folder_of(folder).empty();
         folder = ties::folder_of(folder)) {
      if (!has_models_names(std::string(folder))) return false;
    }
    return true;
  }

  bool has_models_names(const std::string& folder) {
    return !likeness::is_listing_compared(folder) || !listed_.insert(folder).second ||
           ask(Question::Use::list_own, folder);
  }

  void tell_claims() {
    std::vector<SharedFile> claims;
    for (const auto& [file, written] : written_) {
      if (written.claim) claims.push_back(*written.claim);
    }
    if (stored::write(Report{.shared_files = claims}).size() > most_claims_bytes)
      give_up(keeper_, "keep so many shared files for it", EMFILE);
    tell(keeper_, claims);
  }

  bool ask(Question::Use use, std::string text) {
    tell(keeper_, Question{++questions_, use, std::move(text)});
    return decode<bool>(os::receive_parcel(keeper_.get()).bytes).value_or(false);
  }

  const FileRules& rules_;
  os::Fd keeper_, group_, root_, mountinfo_;
  std::map<std::uint64_t, mounts::Verdict> verdicts_;                   // By mount.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Written> written_;  // By mount and inode.
  std::set<std::string> listed_;
  std::uint64_t questions_ = 0;
};

}  // namespace

// Each event opens its file again, and a server may give root's rights to nobody.
void watch_files(const Start& start, os::Fd keeper, os::Fd init) {
  os::close_all_but({keeper.get(), init.get()});
  die_with_keeper(keeper);
  prctl(PR_SET_NAME, "vpd-frame-files");
  const os::Fd self(open("/proc/self", O_PATH));
  os::Fd group(fanotify_init(
      FAN_CLASS_CONTENT | FAN_NONBLOCK | FAN_UNLIMITED_QUEUE | FAN_UNLIMITED_MARKS | FAN_REPORT_TID,
      O_RDONLY | O_NONBLOCK));
  if (!group) give_up(keeper, "watch its files, which takes a daemon that is root", errno);
  const os::Parcel view = os::receive_parcel(init.get());
  if (view.descriptors.empty()) _exit(0);
  if (setns(view.descriptors.front().get(), CLONE_NEWNS) != 0) give_up(keeper, "watch its files", errno);
  // We go on in a copy that has the machine's /proc, since the frame's does not show us.
  os::Fd root(open("/", O_PATH)), mountinfo(openat(self.get(), "mountinfo", O_RDONLY));
  if (unshare(CLONE_NEWNS) != 0 || umount2("/proc", MNT_DETACH) != 0)
    give_up(keeper, "watch its files", errno);
  files::know_markers(start.files->mounts.markers);
  const Job& job = start.setting.job;
  syscall(SYS_setgroups, job.groups.size(), job.groups.data());
  setfsgid(job.gid);
  setfsuid(static_cast<uid_t>(job.uid));
  die_with_keeper(keeper);
  FileWatch watch(*start.files, std::move(keeper), std::move(group), std::move(root), std::move(mountinfo));
  watch.mark_mounts();
  os::send_parcel(init.get(), {"go"});
  watch.serve();
  _exit(0);
}

}  // namespace vproc::keeper
