#include "keeper/written_files.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "files/anchor.h"
#include "likeness/sighting.h"
#include "os/quiet_thread.h"

namespace vproc::keeper {
namespace {

namespace procfs = native::procfs;
using Clock = std::chrono::steady_clock;

constexpr std::size_t most_names_bytes = 100 << 10;  // So that they fit in a report.
constexpr Duration shortest_review_period = 5ms, longest_review_period = 100ms;
constexpr int rest_after_review = 20;  // Times its length.

// Appends and mapped pages from two machines overwrite each other. A file that is being made cannot be
// another's yet, and a cache is written so on any farm. Those are watched only if they are mapped.
bool is_at_risk(int flags, const std::string& path) {
  const bool is_in_place = (flags & O_ACCMODE) == O_RDWR && (flags & O_EXCL) == 0;
  return (flags & O_APPEND) != 0 || (is_in_place && !likeness::is_machines_own(path));
}

std::string link_to(int fd) { return fmt::format("fd/{}", fd); }

// A container may have the file's mount, or a folder of it, at another path than the machine has.
std::string path_on_machine(pid_t thread, const os::Fd& file, const std::string& path) {
  const auto thing = files::glance(file.get());
  const auto its = os::read_mounts(files::in_proc(thread, "mountinfo")), ours = os::read_mounts();
  if (!thing || !its || !ours) return path;
  const auto mount = std::ranges::find(*its, thing->stx_mnt_id, &mounts::Mount::id);
  const mounts::Mount* same = mounts::mount_holding(path, *ours);
  if (mount == its->end() ||
      (same != nullptr && same->device == mount->device && same->root == mount->root) ||
      !mounts::is_at_or_below(path, mount->path))
    return path;
  const std::string inside = ties::normal_path(mount->root + '/' + path.substr(mount->path.size()));
  for (const mounts::Mount& own : *ours) {
    if (own.device == mount->device && mounts::is_at_or_below(inside, own.root))
      return ties::normal_path(own.path + '/' + inside.substr(own.root.size()));
  }
  return path;
}

}  // namespace

bool WrittenFiles::is_served(pid_t thread, int fd, const std::string& path) {
  const OrErrno<mounts::Verdict> verdict = shared_.verdict_behind(thread, fd);
  if (!verdict && procfs::inode_behind(thread, fd))
    keeper_.give_up(fmt::format("tell which mount has {}", path), verdict.error());
  return verdict && verdict->coherence != mounts::Coherence::local &&
         !shared_.mounts().declared().is_unchanging(path);
}

// The flags are the kernel's, and not what the frame's memory says by now. The kernel keeps no O_EXCL.
bool WrittenFiles::note(pid_t thread, int fd, Use use, Haste haste) {
  const std::optional<procfs::Inode> inode = procfs::inode_behind(thread, fd);
  if (!inode || inode->type != S_IFREG) return true;
  const std::string path = procfs::read_link(thread, link_to(fd));
  if (!is_served(thread, fd, path)) return true;
  const int flags = procfs::flags_of(thread, fd) | (use == Use::made ? O_EXCL : 0);
  const bool maps = use == Use::mapped;
  if ((flags & O_ACCMODE) == O_RDONLY || (maps && places_.is_untied(path))) return true;
  const bool claims = !maps && is_at_risk(flags, path);

  std::unique_lock lock(mutex_);
  std::shared_ptr<File>& entry = files_[*inode];
  if (entry == nullptr) entry = std::make_shared<File>();
  const std::shared_ptr<File> file = entry;
  ++file->uses;
  file->last_seen = {thread, fd};
  last_use_at_ = Clock::now();
  review_at_ = std::min(review_at_, last_use_at_ + shortest_review_period);
  const auto is_news = [&] {
    return (claims && !file->is_claimed) || (maps && !file->is_mapped) ||
           ((flags & O_APPEND) != 0 && !file->name.is_log);
  };
  if (file->is_held && file->is_granted && !is_news()) return true;
  if (haste == Haste::at_once) return false;
  lock.unlock();

  const std::scoped_lock in_use(file->in_use);
  const bool is_first = !file->held;
  if (is_first) hold(*file, thread, fd, path);
  lock.lock();
  if (!is_news() && !(is_first && (file->is_claimed || file->is_mapped))) return true;
  file->is_claimed |= claims;
  file->is_mapped |= maps;
  file->name.is_log |= (flags & O_APPEND) != 0;
  file->is_granted = false;
  tell_keeper();
  lock.unlock();
  // If it is refused, the frame has been killed.
  keeper_.ask({.use = Question::Use::write_shared});
  struct statx fresh {};  // Another machine may have appended meanwhile.
  statx(file->held.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &fresh);
  lock.lock();
  file->is_granted = true;
  return true;
}

void WrittenFiles::hold(File& file, pid_t thread, int fd, const std::string& path) {
  file.held = os::Fd(open(procfs::path(thread, link_to(fd)).c_str(), O_PATH));
  if (!file.held && errno == ENOENT) return;  // The thread has been killed.
  const auto thing = file.held ? files::glance(file.held.get()) : tl::unexpected(errno);
  if (!thing) keeper_.give_up(fmt::format("watch {}", path), thing.error());
  // The kernel keeps the error of an earlier run's discarded writes for the next to sync the file.
  std::ignore = files::send_pages(file.held.get());
  const std::string outside = path_on_machine(thread, file.held, path);
  const LogName name = files::name_log(outside, thing->stx_ino, files::identity_of_file(file.held.get()));
  const std::scoped_lock lock(mutex_);
  file.name = {name.inode, name.mount, name.birth, outside, file.name.is_log};
  file.is_held = true;
}

bool WrittenFiles::let_go(procfs::Inode inode, Haste haste) {
  std::unique_lock lock(mutex_);
  const auto found = files_.find(inode);
  if (found == files_.end()) return true;
  if (haste == Haste::at_once) return false;
  const std::shared_ptr<File> file = found->second;
  lock.unlock();
  const std::scoped_lock in_use(file->in_use);
  if (const auto thing = files::glance(file->held.get()); thing && thing->stx_nlink > 1) flush(*file);
  file->held = os::Fd();
  lock.lock();
  file->is_held = false;
  return true;
}

Instant WrittenFiles::next_review() {
  const std::scoped_lock lock(mutex_);
  return files_.empty() ? Instant::max() : review_at_;
}

// Descriptors come first, since a file may be mapped and then closed. A process's first thread may have
// ended.
void WrittenFiles::drop_those_in_use(Table& files, std::span<const pid_t> threads) {
  for (const pid_t thread : threads) {
    const std::vector<int> descriptors = procfs::numbers_in(thread, "fd");
    for (const int fd : descriptors) {
      const auto found = files.find(procfs::inode_behind(thread, fd).value_or(procfs::Inode{}));
      if (found == files.end() || (procfs::flags_of(thread, fd) & O_ACCMODE) == O_RDONLY) continue;
      files.extract(found).mapped()->last_seen = {thread, fd};
    }
    if (std::ranges::any_of(files, [](const auto& entry) { return entry.second->is_mapped; })) {
      for (const procfs::Mapping& mapping : procfs::brief_mappings(thread)) {
        if (!mapping.shared) continue;
        std::erase_if(files, [&](const auto& entry) {
          return entry.second->is_mapped && entry.first.number == mapping.inode;
        });
      }
    }
    if (!descriptors.empty()) return;
  }
}

// A trap at each close would double a frame's stops. It looks twice, since a copy of a descriptor that began
// before the review may move it past one look.
void WrittenFiles::review(const Processes& processes) {
  const Instant began = Clock::now();
  const std::scoped_lock lock(mutex_);
  Table closed = files_;
  std::erase_if(closed, [](const auto& entry) {
    const auto [thread, fd] = entry.second->last_seen;
    return entry.second->is_being_flushed || (procfs::inode_behind(thread, fd) == entry.first &&
                                              (procfs::flags_of(thread, fd) & O_ACCMODE) != O_RDONLY);
  });
  for (int look = 0; look < 2; ++look) {
    for (const auto& [process, threads] : processes) {
      if (!closed.empty()) drop_those_in_use(closed, threads);
    }
  }
  for (const auto& entry : closed) {
    entry.second->is_being_flushed =
        os::start_quiet_thread([this, entry, uses = entry.second->uses] { release(entry, uses); });
  }
  const Instant now = Clock::now();
  review_at_ = now + std::max<Duration>(rest_after_review * (now - began),
                                        std::clamp<Duration>(now - last_use_at_, shortest_review_period,
                                                             longest_review_period));
}

void WrittenFiles::release(const Table::value_type& closed, std::uint64_t uses) {
  File& file = *closed.second;
  const std::scoped_lock in_use(file.in_use);
  flush(file);
  const os::Fd held = [&] {
    const std::scoped_lock lock(mutex_);
    file.is_being_flushed = false;
    if (file.uses != uses) return os::Fd();
    files_.erase(closed.first);
    if (file.is_claimed || file.is_mapped) tell_keeper();
    return std::move(file.held);
  }();
}

void WrittenFiles::flush(File& file) {
  const OrErrno<void> sent = file.held ? files::send_pages(file.held.get()) : OrErrno<void>();
  if (sent) return;
  keeper_.give_up(
      fmt::format("send what it wrote to {}", procfs::read_link(procfs::self, link_to(file.held.get()))),
      sent.error());
}

void WrittenFiles::flush_all() {
  std::unique_lock lock(mutex_);
  const Table files = files_;
  lock.unlock();
  for (const auto& [inode, file] : files) {
    const std::scoped_lock in_use(file->in_use);
    flush(*file);
  }
}

void WrittenFiles::tell_keeper() {
  SharedFiles names;
  for (const auto& [inode, file] : files_) {
    if (file->is_claimed) names.claimed.push_back(file->name);
    if (file->is_mapped) names.mapped.push_back(file->name);
  }
  if (stored::write(Report{.shared_files = names.claimed, .mapped_files = names.mapped}).size() >
      most_names_bytes)
    keeper_.give_up("keep so many shared files for it", EMFILE);
  keeper_.tell(names);
}

}  // namespace vproc::keeper
