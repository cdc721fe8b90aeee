#include "native/process/open_files.h"

#include <sys/mman.h>

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {
namespace {

using Use = MappedFiles::Use;

constexpr int most_listings = 4;
constexpr Duration mappings_period = 1s;

std::string link_to(pid_t tid, int fd) { return procfs::path(tid, fmt::format("fd/{}", fd)); }

// A descriptor's link in /proc has the rights with which it was opened.
bool needs(Sweep sweep, files::SharedPaths& shared, pid_t tid, int fd) {
  const std::string link = link_to(tid, fd);
  const auto file = files::glance(AT_FDCWD, link.c_str());
  if (!file || !shared.is_cached(*file, tid, fd).value_or(true)) return false;
  struct stat opening {};
  return sweep == Sweep::refresh || (lstat(link.c_str(), &opening) == 0 && (opening.st_mode & S_IWUSR) != 0);
}

// The process runs on, and may be giving a file another number. So we list until nothing new turns up.
OrErrno<std::set<int>> descriptors_for(Sweep sweep, files::SharedPaths& shared, pid_t tid) {
  std::set<int> found;
  for (int listing = 0; listing < most_listings; ++listing) {
    const auto numbers = procfs::all_numbers_in(tid, "fd");
    if (!numbers && is_no_answer(errno)) return tl::unexpected(errno);
    const std::size_t before = found.size();
    for (const int fd : numbers.value_or(std::vector<int>())) {
      if (!found.contains(fd) && needs(sweep, shared, tid, fd)) found.insert(fd);
    }
    if (listing > 0 && found.size() == before) break;
  }
  return found;
}

// Only the descriptors of a process's first thread can be borrowed.
OrErrno<void> refresh_file(files::SharedPaths& shared, pid_t tid, int fd) {
  RealFd copy = needs(Sweep::flush, shared, tid, fd) ? RealFd::borrow(tid, fd) : RealFd();
  if (!copy) copy = RealFd::open(link_to(tid, fd), O_PATH);
  if (!copy && is_no_answer(errno)) return tl::unexpected(errno);
  return shared.refresh_open_file(copy.get());
}

void leave_out_mapped(std::set<std::uint64_t>& inodes, pid_t tid) {
  const std::vector<procfs::Mapping> mappings = procfs::brief_mappings(tid);
  if (mappings.empty()) inodes.clear();
  for (const procfs::Mapping& mapping : mappings) {
    if (mapping.shared) inodes.erase(mapping.inode);
  }
}

// Gives whether the process had any such file. A thread that has ended shows no descriptors.
OrErrno<bool> sweep_files(Sweep sweep, files::SharedPaths& shared, MappedFiles& mapped,
                          const std::vector<pid_t>& tids) {
  if (tids.empty()) return mapped.release_all(shared).map([] { return false; });
  for (const pid_t tid : tids) {
    const auto found = descriptors_for(sweep, shared, tid);
    if (!found) return tl::unexpected(found.error());
    OrErrno<bool> outcome = sweep == Sweep::refresh ? mapped.refresh(shared, tid) : mapped.flush(shared, tid);
    if (outcome && !found->empty()) outcome = true;
    for (const int fd : *found) {
      const files::SharedPaths::Wait wait(shared, procfs::read_link(tid, fmt::format("fd/{}", fd)));
      const auto done = sweep == Sweep::flush ? flush_file(tid, fd) : refresh_file(shared, tid, fd);
      if (!done) outcome = tl::unexpected(done.error());
    }
    if ((!outcome && sweep == Sweep::flush) || !procfs::read_link(tid, "exe").empty()) return outcome;
  }
  return true;
}

}  // namespace

// A network file system flushes a file at each close, and may give its error to that close alone. NFS also
// does so before it tells a file's time.
OrErrno<void> flush_file(pid_t pid, int fd) {
  RealFd copy = RealFd::borrow(pid, fd);
  if (struct statx file{}; !copy)
    statx(AT_FDCWD, link_to(pid, fd).c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &file);
  if (copy && close(copy.release()) != 0 && errno != EINTR) return tl::unexpected(errno);
  return {};
}

void OpenFiles::note_start() {
  const auto shared = process_.services().shared_paths();
  if (shared == nullptr) return;
  const bool has_seen = look_at_descriptors(process_, [&](pid_t tid, int fd) {
    if (needs(Sweep::refresh, *shared, tid, fd)) note_opening(needs(Sweep::flush, *shared, tid, fd));
  });
  if (!has_seen) note_opening(true);
  process_.services().circles.join_by_pipes(process_);
  catch_up();
  note_opening(/*is_for_writing=*/false);  // It may have arrived with files mapped.
}

void OpenFiles::tell_of_failed_refresh(int error) {
  process_.self().add_notice(
      {fmt::format("a program's open files could not be refreshed: {}", describe_errno(error))});
}

bool OpenFiles::is_served(pid_t tid, int fd) const {
  const auto shared = process_.services().shared_paths();
  if (shared == nullptr) return false;
  const auto verdict = shared->verdict_behind(tid, fd);
  return !verdict || verdict->coherence != mounts::Coherence::local;
}

// No flush is due for such a file any more, and only a flush takes the process off its lists.
void OpenFiles::tell_of_released() {
  bool is_listed = false;
  for (const LetGoOfFile& file : mapped_->take_released()) {
    process_.self().note(file);
    is_listed |= process_.shared_ranges.listed.contains(file.inode);
  }
  if (is_listed && process_.is_running()) flush_and_wake();
}

void OpenFiles::tell_of_unmapped(const std::set<std::uint64_t>& inodes) {
  if (inodes.empty()) return;
  auto& listed = process_.shared_ranges.listed;
  std::set<std::string> names;
  for (const std::uint64_t inode : inodes) {
    if (auto file = listed.extract(inode)) names.merge(file.mapped());
  }
  // A path may have passed to a file that is still mapped.
  for (const auto& [inode, kept] : listed) {
    for (const std::string& name : kept) names.erase(name);
  }
  for (const std::string& name : names) process_.self().note(Unmapped{name});
}

// Another file may get both its path and its inode.
void OpenFiles::note_removal(std::uint64_t device, std::uint64_t inode) {
  const bool was_held = mapped_->has(inode);
  mapped_->release(device, inode);
  if (was_held && !mapped_->has(inode)) tell_of_unmapped({inode});
}

bool OpenFiles::are_mappings_calm() const {
  return !process_.lineage.shares_state && process_.shared_ranges.calls.use_count() == 1;
}

void OpenFiles::note_mapping(pid_t tid, int fd, int flags) {
  const std::string link = link_to(tid, fd);
  const auto file = files::glance(AT_FDCWD, link.c_str());
  if (!file || !S_ISREG(file->stx_mode) || file->stx_nlink == 0) return;
  const auto verdict = process_.services().shared_paths()->verdict_behind(tid, fd);
  // Whatever its protection is now, mprotect may make it writable.
  const bool may_write = (flags & MAP_SHARED) != 0 && (procfs::flags_of(tid, fd) & O_ACCMODE) == O_RDWR;
  if (!verdict || verdict->coherence == mounts::Coherence::local || !(verdict->keeps_pages || may_write))
    return;
  mapped_->hold(file->stx_ino, link, may_write ? Use::writing : Use::reading);
  if (may_write) note_opening(/*is_for_writing=*/true);
  watch_mappings();
}

// No munmap is trapped.
void OpenFiles::watch_mappings() {
  if (mapped_->empty()) return;
  if (!mappings_timer_) mappings_timer_.emplace(process_.services().timers, [this] { look_at_mappings(); });
  mappings_timer_->set_within(mappings_period);
}

void OpenFiles::look_at_mappings() {
  if (process_.is_running() && mapped_.use_count() == 1) {
    const auto look = [mapped = mapped_, shared = process_.services().shared_paths(),
                       pid = process_.real_pid()] { return mapped->release_unmapped(*shared, pid); };
    const auto end = [&channel = process_.services().agent.channel(), tell = lifetime_.guard([this] {
      tell_of_released();
    })](const OrErrno<void>& flushed) mutable {
      if (!flushed) channel.send(files::BytesRefused{flushed.error()});
      tell();
    };
    process_.services().agent.workers().run(std::hash<const void*>()(this), look, end);
  }
  watch_mappings();
}

void OpenFiles::note_fork(const OpenFiles& parents) {
  mapped_->inherit(*parents.mapped_);
  watch_mappings();
  for (std::size_t i = 0; i < duties_.size(); ++i)
    duties_.at(i).may_have_files = parents.duties_.at(i).may_have_files;
}

// Only a write that is trapped can wait for a flush.
void OpenFiles::note_opening(bool is_for_writing) {
  if (process_.services().shared_paths() == nullptr) return;
  lacked_.clear();
  for (const Sweep sweep : {Sweep::refresh, Sweep::flush}) {
    if (sweep == Sweep::flush && !is_for_writing) return;
    duty(sweep).may_have_files = true;
    ++duty(sweep).openings;
  }
  process_.services().outflow.forget_pipes_allowances();
}

bool OpenFiles::is_due(Sweep sweep) const {
  const Duty& own = duties_.at(static_cast<int>(sweep));
  if (sweep == Sweep::flush && mapped_->has_any(Use::writing)) return true;
  if (!own.may_have_files || !process_.is_running()) return false;
  return sweep == Sweep::flush || !own.served.empty() ||
         refreshed_in_ != process_.services().shared_paths()->epoch();
}

// One look can miss a descriptor that is getting another number.
bool OpenFiles::may_have(std::uint64_t inode) {
  if (lacked_.contains(inode)) return false;
  bool is_found = false;
  const auto look = [&](pid_t tid, int fd) {
    const auto file = procfs::inode_behind(tid, fd);
    is_found |= file && file->type == S_IFREG && file->number == inode;
  };
  for (int round = 0; round < 2; ++round) {
    if (!look_at_descriptors(process_, look) || is_found) return true;
  }
  if (mapped_->has(inode)) return true;
  if (!std::ranges::any_of(process_.threads(), &Thread::may_be_opening)) lacked_.insert(inode);
  return false;
}

void OpenFiles::request(Sweep sweep, std::shared_ptr<void> token) {
  duty(sweep).waiting.push_back(std::move(token));
  if (duty(sweep).served.empty()) begin(sweep);
}

void OpenFiles::begin(Sweep sweep) {
  Services& services = process_.services();
  Duty& own = duty(sweep);
  own.served = std::exchange(own.waiting, {});
  if (sweep == Sweep::refresh) refreshed_in_ = services.shared_paths()->epoch();
  std::vector<pid_t> tids;
  for (const auto& thread : process_.threads()) tids.push_back(thread->tracee.tid());
  const bool is_opening = std::ranges::any_of(process_.threads(), &Thread::may_be_opening);
  // No munmap is trapped. Whoever hears from the process next may map its files on another machine.
  const SharedRanges& ranges = process_.shared_ranges;
  const auto unmapped = std::make_shared<std::set<std::uint64_t>>();
  if (sweep == Sweep::flush && !tids.empty() && are_mappings_calm()) {
    for (const auto& [inode, names] : ranges.listed) unmapped->insert(inode);
  }
  const auto end = [this, sweep, &own, is_opening, openings = own.openings, unmapped,
                    changes = ranges.changes](const OrErrno<bool>& had_files) {
    if (had_files && process_.shared_ranges.changes == changes) tell_of_unmapped(*unmapped);
    if (!had_files && sweep == Sweep::refresh) tell_of_failed_refresh(had_files.error());
    watch_mappings();
    tell_of_released();
    if (!had_files.value_or(true) && !is_opening && own.openings == openings) own.may_have_files = false;
    own.served.clear();
    if (!own.waiting.empty()) begin(sweep);
  };
  services.agent.workers().run(
      std::hash<const void*>()(this),
      [sweep, shared = services.shared_paths(), mapped = mapped_, tids, unmapped] {
        if (!unmapped->empty()) leave_out_mapped(*unmapped, tids.front());
        return sweep_files(sweep, *shared, *mapped, tids);
      },
      [sweep, &channel = services.agent.channel(),
       end = lifetime_.guard(end)](const OrErrno<bool>& had_files) mutable {
        if (!had_files && sweep == Sweep::flush) channel.send(files::BytesRefused{had_files.error()});
        end(had_files);
      });
}

void OpenFiles::abandon() {
  mapped_->release_unwritten();
  duty(Sweep::refresh) = {};
  if (!mapped_->has_any(Use::writing)) duty(Sweep::flush) = {};
  stay();
}

std::weak_ptr<void> OpenFiles::flush_and_wake() {
  Services& services = process_.services();
  const auto token = services.make_token([&services, key = process_.self().key()] { services.wake(key); });
  request(Sweep::flush, token);
  return token;
}

bool OpenFiles::flush_after_end() {
  if (!ending_ && mapped_->has_any(Use::writing)) ending_ = flush_and_wake();
  return !ending_ || ending_->expired();
}

void OpenFiles::catch_up() { catching_up_ = process_.services().circles.sweep_for(process_, Sweep::refresh); }

bool OpenFiles::flush_to_leave() {
  if (!leaving_) leaving_ = process_.services().circles.sweep_for(process_, Sweep::flush);
  if (!leaving_->expired()) return false;
  stay();
  return true;
}

}  // namespace vproc::native
