#include "native/process/mapped_files.h"

#include <sys/mman.h>
#include <sys/sysmacros.h>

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

// NFS drops a changed file's pages, the mapped ones too, when somebody next reads it.
OrErrno<void> read_a_byte(const std::string& path) {
  const RealFd opened = RealFd::open(path, O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (!opened && is_no_answer(errno)) return tl::unexpected(errno);
  char byte = 0;
  std::ignore = read(opened.get(), &byte, 1);
  return {};
}

}  // namespace

// With few descriptors to spare, the file is left to be found by its name.
void MappedFiles::hold(std::uint64_t inode, const std::string& link) {
  auto file = std::make_shared<RealFd>(RealFd::open(link, O_PATH));
  const auto thing = files::glance(file->get());
  if (!thing || thing->stx_ino != inode || !file->leaves_plenty(2)) return;
  const std::uint64_t device = makedev(thing->stx_dev_major, thing->stx_dev_minor);
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = by_inode_.equal_range(inode); entry != end; ++entry) {
    if (entry->second.device != device) continue;
    entry->second.was_unmapped = false;
    return;
  }
  by_inode_.emplace(inode, Held{device, std::move(file)});
}

void MappedFiles::release(std::uint64_t inode) {
  const std::scoped_lock lock(mutex_);
  by_inode_.erase(inode);
}

void MappedFiles::inherit(MappedFiles& parents) {
  const std::scoped_lock lock(mutex_, parents.mutex_);
  by_inode_ = parents.by_inode_;
}

void MappedFiles::clear() {
  const std::scoped_lock lock(mutex_);
  by_inode_.clear();
}

bool MappedFiles::empty() {
  const std::scoped_lock lock(mutex_);
  return by_inode_.empty();
}

bool MappedFiles::has(std::uint64_t inode) {
  const std::scoped_lock lock(mutex_);
  return by_inode_.contains(inode);
}

void MappedFiles::release_unmapped(pid_t thread) {
  std::set<std::uint64_t> mapped;
  for (const procfs::Mapping& mapping : procfs::brief_mappings(thread)) mapped.insert(mapping.inode);
  if (mapped.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (auto entry = by_inode_.begin(); entry != by_inode_.end();) {
    const bool is_unmapped = !mapped.contains(entry->first);
    const bool was_unmapped = std::exchange(entry->second.was_unmapped, is_unmapped);
    entry = is_unmapped && was_unmapped ? by_inode_.erase(entry) : std::next(entry);
  }
}

std::vector<std::shared_ptr<RealFd>> MappedFiles::held_for(std::uint64_t inode) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<RealFd>> files;
  for (auto [entry, end] = by_inode_.equal_range(inode); entry != end; ++entry)
    files.push_back(entry->second.file);
  return files;
}

// Programs and libraries are left out, since nobody can change those in place and live. A program that has
// just arrived holds nothing yet.
OrErrno<bool> MappedFiles::refresh(files::SharedPaths& shared, pid_t thread) {
  std::map<std::pair<std::string, std::uint64_t>, int> protections;
  for (const procfs::Mapping& mapping : procfs::brief_mappings(thread)) {
    if (mapping.is_file()) protections[{mapping.name, mapping.inode}] |= mapping.protection;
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
      hold(inode, ways.back());
    }
    for (const std::string& way : ways) {
      has_any = true;
      const files::SharedPaths::Wait wait(shared, path);
      if (const auto read = read_a_byte(way); !read) return tl::unexpected(read.error());
    }
  }
  return has_any;
}

}  // namespace vproc::native
