// Finds out which need has filled a named file in /dev/shm, for a node that has no cgroup to tell it. A file
// is charged only to a program that found it empty and could write to it in no other way than by its
// descriptor, and only until another opens it for writing. So nobody pays for a cache that others fill.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "native/calls/calls.h"
#include "native/process/process.h"

namespace vproc::native::calls {
namespace {

constexpr std::string_view folder = "/dev/shm/";
constexpr std::size_t most_filled =
    1024;  // Of one program, since each is looked at whenever that is measured.

bool is_tenants_write(const Syscall& call, int flags) {
  return call.process.traits.given_files && (flags & O_ACCMODE) != O_RDONLY;
}

}  // namespace

bool may_fill_memory(const Syscall& call, int path_index, int flags) {
  return is_tenants_write(call, flags) && !call.was_asked() &&
         string_at(call, call.arg(path_index)).starts_with(folder);
}

void note_filling(const Syscall& call, int flags) {
  if (!is_tenants_write(call, flags) || !call.is_answered() || call.result() < 0) return;
  const std::string entry = fmt::format("fd/{}", call.result());
  std::string path = procfs::read_link(call.tracee.tid(), entry);
  struct stat file {};
  if (!path.starts_with(folder) || stat(procfs::path(call.tracee.tid(), entry).c_str(), &file) != 0) return;
  FilledFiles& own = call.process.filled_files;
  for (const auto& [self, other] : call.process.services().processes) {
    if (&other->filled_files != &own) other->filled_files.erase(file.st_ino);
  }
  if ((flags & (O_ACCMODE | O_APPEND | O_NONBLOCK)) != O_WRONLY || file.st_size != 0) return;
  if (own.size() >= most_filled) return;
  own[file.st_ino] = std::move(path);
  if (own.size() == most_filled)
    std::erase_if(own, [](const auto& filled) { return !is_still_named(filled.first, filled.second); });
}

// A program that was not forked from its parent may be under another need.
void bequeath_filled_files(Process& ended) {
  const bool was_forked_here = ended.self().key() % 2 != 0;  // See bridge::Key.
  if (ended.filled_files.empty() || !was_forked_here) return;
  for (const auto& [self, other] : ended.services().processes) {
    if (self->pid() == ended.self().ppid() && other->filled_files.size() < most_filled)
      other->filled_files.merge(ended.filled_files);
  }
}

}  // namespace vproc::native::calls
