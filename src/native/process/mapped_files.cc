#include "native/process/mapped_files.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <set>

#include "files/walk.h"
#include "native/trace/mounts.h"
#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

// By its name alone, since a walk could wait for the server.
bool is_surely_fresh(const std::string& path, const std::vector<Mount>& all,
                     const mounts::Declarations& declared) {
  if (declared.is_unchanging(path)) return true;
  const Mount* mount = mounts::mount_holding(path, all);
  if (mount == nullptr) return false;
  const mounts::Verdict verdict = mounts::judge(*mount, declared);
  return verdict.coherence == mounts::Coherence::exact && !verdict.keeps_pages;
}

// NFS drops a changed file's pages, the mapped ones too, when somebody next reads it, unless the machine
// has it open for writing.
OrErrno<void> renew_pages(files::SharedPaths& shared, const std::string& path) {
  const RealFd opened = RealFd::open(path, O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (!opened && is_no_answer(errno)) return tl::unexpected(errno);
  char byte = 0;
  std::ignore = read(opened.get(), &byte, 1);
  return shared.drop_stale_pages(opened.get());
}

OrErrno<void> send_pages_by_name(const std::string& path, std::uint64_t inode) {
  const RealFd file = RealFd::open(path, O_PATH);
  if (!file) return tl::unexpected(errno);
  return files::glance(file.get()).and_then([&](const struct statx& found) {
    return found.stx_ino == inode ? files::send_pages(file.get()) : tl::unexpected(ESTALE);
  });
}

// Through a folder above `path` that is still there.
OrErrno<void> sync_file_system(std::filesystem::path path, std::uint64_t device) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    const RealFd folder = RealFd::open(path.string(), O_RDONLY | O_DIRECTORY);
    if (!folder) continue;
    const auto found = files::glance(folder.get());
    if (!found || makedev(found->stx_dev_major, found->stx_dev_minor) != device) continue;
    return syncfs(folder.get()) == 0 ? OrErrno<void>() : tl::unexpected(errno);
  }
  return tl::unexpected(ENOENT);
}

bool has_lost_name(const OrErrno<void>& sent) {
  return !sent && (sent.error() == ENOENT || sent.error() == ENOTDIR || sent.error() == ESTALE);
}

}  // namespace

// With few descriptors to spare, the file is left to be found by its name.
void MappedFiles::hold(std::uint64_t inode, const std::string& link, Use use) {
  const auto thing = files::glance(AT_FDCWD, link.c_str());
  if (!thing || thing->stx_ino != inode) return;
  const std::uint64_t device = makedev(thing->stx_dev_major, thing->stx_dev_minor);
  Held held{.device = device, .file = std::make_shared<RealFd>(RealFd::open(link, O_PATH)), .use = use};
  if (!*held.file || !held.file->leaves_plenty(2)) held.file = nullptr;
  if (held.file == nullptr && use == Use::reading) return;
  std::error_code is_no_link;
  held.path = std::filesystem::read_symlink(link, is_no_link);
  if (is_no_link) held.path = link;
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = by_inode_.equal_range(inode); entry != end; ++entry) {
    if (entry->second.device != device) continue;
    entry->second.was_unmapped = false;
    entry->second.use = std::max(entry->second.use, use);
    return;
  }
  by_inode_.emplace(inode, std::move(held));
}

void MappedFiles::release(std::uint64_t device, std::uint64_t inode) {
  const auto is_still_owed = [device](const Held& held) {
    if (held.device != device) return true;
    if (held.use == Use::reading || held.file == nullptr) return false;
    const auto file = files::glance(held.file->get());
    return file && file->stx_nlink > 1;
  };
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = by_inode_.equal_range(inode); entry != end;)
    entry = is_still_owed(entry->second) ? std::next(entry) : by_inode_.erase(entry);
}

void MappedFiles::inherit(MappedFiles& parents) {
  const std::scoped_lock lock(mutex_, parents.mutex_);
  by_inode_ = parents.by_inode_;
}

void MappedFiles::release_unwritten() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(by_inode_, [](const auto& entry) { return entry.second.use == Use::reading; });
}

bool MappedFiles::has_any(Use least) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(by_inode_, [least](const auto& entry) { return entry.second.use >= least; });
}

bool MappedFiles::empty() {
  const std::scoped_lock lock(mutex_);
  return by_inode_.empty();
}

bool MappedFiles::has(std::uint64_t inode) {
  const std::scoped_lock lock(mutex_);
  return by_inode_.contains(inode);
}

std::vector<LetGoOfFile> MappedFiles::take_released() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(released_, {});
}

// A descriptor finds a file wherever it has been moved.
void MappedFiles::note_released(const Table& files) {
  for (const auto& [inode, held] : files) {
    struct statx last {};
    if (held.file == nullptr ||
        statx(held.file->get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME | STATX_NLINK, &last) !=
            0 ||
        last.stx_nlink == 0)
      continue;
    const std::scoped_lock lock(mutex_);
    released_.push_back({inode, last.stx_mtime.tv_sec * 1'000'000'000 + last.stx_mtime.tv_nsec});
  }
}

OrErrno<void> MappedFiles::release_unmapped(files::SharedPaths& shared, pid_t thread) {
  std::set<std::uint64_t> mapped;
  for (const procfs::Mapping& mapping : procfs::brief_mappings(thread)) mapped.insert(mapping.inode);
  if (mapped.empty()) return {};
  Table leaving = written();
  std::erase_if(
      leaving, [&](const auto& entry) { return mapped.contains(entry.first) || !entry.second.was_unmapped; });
  const OrErrno<void> flushed = flush(shared, leaving);
  note_released(leaving);
  const std::scoped_lock lock(mutex_);
  for (auto entry = by_inode_.begin(); entry != by_inode_.end();) {
    const bool is_unmapped = !mapped.contains(entry->first);
    const bool was_unmapped = std::exchange(entry->second.was_unmapped, is_unmapped);
    entry = is_unmapped && was_unmapped ? by_inode_.erase(entry) : std::next(entry);
  }
  return flushed;
}

OrErrno<void> MappedFiles::release_all(files::SharedPaths& shared) {
  const OrErrno<void> flushed = flush(shared, written());
  note_released(written());
  const std::scoped_lock lock(mutex_);
  by_inode_.clear();
  return flushed;
}

OrErrno<bool> MappedFiles::flush(files::SharedPaths& shared, pid_t thread) {
  return flush(shared, written(), thread).map([this] { return has_any(Use::writing); });
}

// A file that is not held may have been renamed. Its mapping tells its name. Once that is gone, FUSE has sent
// the pages, and NFS sends them at syncfs.
OrErrno<void> MappedFiles::flush(files::SharedPaths& shared, const Table& files,
                                 std::optional<pid_t> thread) {
  OrErrno<void> outcome;
  std::vector<procfs::Mapping> mappings;
  std::set<std::uint64_t> synced;
  for (const auto& [inode, held] : files) {
    const files::SharedPaths::Wait wait(shared, held.path);
    auto sent =
        held.file != nullptr ? files::send_pages(held.file->get()) : send_pages_by_name(held.path, inode);
    if (has_lost_name(sent) && thread) {
      if (mappings.empty()) mappings = procfs::brief_mappings(*thread);
      const auto mapping = std::ranges::find(mappings, inode, &procfs::Mapping::inode);
      if (mapping != mappings.end()) sent = send_pages_by_name(mapping->name, inode);
    }
    if (has_lost_name(sent))
      sent = synced.insert(held.device).second ? sync_file_system(held.path, held.device) : OrErrno<void>();
    if (!sent) outcome = sent;
  }
  return outcome;
}

MappedFiles::Table MappedFiles::written() {
  const std::scoped_lock lock(mutex_);
  Table files;
  for (const auto& entry : by_inode_) {
    if (entry.second.use != Use::reading) files.insert(entry);
  }
  return files;
}

std::vector<std::shared_ptr<RealFd>> MappedFiles::held_for(std::uint64_t inode) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<RealFd>> files;
  for (auto [entry, end] = by_inode_.equal_range(inode); entry != end; ++entry) {
    if (entry->second.file != nullptr) files.push_back(entry->second.file);
  }
  return files;
}

// Programs and libraries are left out, since nobody can change those in place and live. A program that has
// just arrived holds nothing yet.
OrErrno<bool> MappedFiles::refresh(files::SharedPaths& shared, pid_t thread) {
  std::map<std::pair<std::string, std::uint64_t>, int> protections;
  std::set<std::uint64_t> writable;
  for (const procfs::Mapping& mapping : procfs::brief_mappings(thread)) {
    if (mapping.is_file()) protections[{mapping.name, mapping.inode}] |= mapping.protection;
    if (mapping.shared && (mapping.protection & PROT_WRITE) != 0) writable.insert(mapping.inode);
  }
  const std::vector<Mount> all = mounts_of(thread);
  bool has_any = false;
  for (const auto& [mapped, protection] : protections) {
    const auto& [path, inode] = mapped;
    if ((protection & PROT_EXEC) != 0 || is_surely_fresh(path, all, shared.mounts().declared())) continue;
    const auto held = held_for(inode);
    std::vector<std::string> ways;
    for (const auto& file : held)
      ways.push_back(procfs::path(procfs::self, fmt::format("fd/{}", file->get())));
    if (held.empty() && !mounts::is_removed(path)) {
      const auto file = files::walk(shared, {.path = path, .aim = files::Route::Aim::open, .thread = thread});
      if (!file) return tl::unexpected(file.error());
      if (!file->is_cached || file->type != S_IFREG) continue;
      ways.push_back(procfs::path(thread, "root") + path);
      hold(inode, ways.back(), writable.contains(inode) ? Use::writing : Use::reading);
    }
    for (const std::string& way : ways) {
      has_any = true;
      const files::SharedPaths::Wait wait(shared, path);
      if (const auto read = renew_pages(shared, way); !read) return tl::unexpected(read.error());
    }
  }
  return has_any;
}

}  // namespace vproc::native
