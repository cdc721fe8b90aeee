#include "files/checkpoints.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "files/operations.h"
#include "files/tmpdir.h"
#include "os/own_folder.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using Step = local::Checkpoint::Step;

// Beside the folder, where the command does not see it.
std::string mark_of_failure(const fs::path& folder) { return folder.native() + ".failed"; }

OrErrno<void> remove_whole(const fs::path& path) {
  struct stat found {};
  if (unlink(path.c_str()) == 0 || lstat(path.c_str(), &found) != 0) return {};
  return Tend::of(local::Remove{.path = path, .inode = found.st_ino}).perform().map([](const auto&) {});
}

OrErrno<std::set<std::string>> fresh_names_in(const fs::path& folder, SharedPaths* shared) {
  return fresh_status(shared, AT_FDCWD, folder).and_then([&](const auto&) {
    return names_in(AT_FDCWD, folder);
  });
}

// Whatever is beside the folder is of other inputs, and no stamp ever comes back.
OrErrno<local::Checkpoint::Found> open_folder(const local::Checkpoint& request, SharedPaths* shared) {
  const fs::path folder = request.path, parent = folder.parent_path();
  OrErrno<void> made;
  if (request.place == local::Checkpoint::Place::receipts) made = provide_own_folder(parent.parent_path());
  const auto beside = made.and_then([&] { return provide_own_folder(parent); }).and_then([&] {
    return fresh_names_in(parent, shared);
  });
  if (!beside) return tl::unexpected(beside.error());
  for (const std::string& name : *beside) {
    if (name != folder.filename() || request.step == Step::open_empty)
      std::ignore = remove_whole(parent / name);
  }
  const auto work = provide_own_folder(folder).and_then([&] { return fresh_names_in(folder, shared); });
  if (!work) return tl::unexpected(work.error());
  return local::Checkpoint::Found{.holds_work = !work->empty() && request.step == Step::open,
                                  .follows_failure = beside->contains(mark_of_failure(folder.filename()))};
}

// It loses its name first, so that a crash leaves no part of it to be resumed.
OrErrno<void> remove_folder(const fs::path& folder) {
  const fs::path parent = folder.parent_path();
  return os::open_own_folder(parent).and_then([&](const os::Fd& own) {
    renameat(own.get(), folder.filename().c_str(), own.get(), "gone");
    return remove_whole(parent);
  });
}

OrErrno<void> note_failure(const fs::path& folder) {
  return os::open_own_folder(folder.parent_path()).and_then([&](const os::Fd& own) -> OrErrno<void> {
    const os::Fd mark(openat(own.get(), mark_of_failure(folder.filename()).c_str(),
                             O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!mark) return tl::unexpected(errno);
    return {};
  });
}

}  // namespace

OrErrno<local::Reply> tend_checkpoint(const local::Checkpoint& request, SharedPaths* shared) {
  std::ignore = fresh_status(shared, AT_FDCWD, request.path);  // Another machine may have made or removed it.
  const auto nothing = [] { return local::Reply{}; };
  if (request.step == Step::remove) return remove_folder(request.path).map(nothing);
  if (request.step == Step::note_failure) return note_failure(request.path).map(nothing);
  return open_folder(request, shared).map([](const auto& found) {
    return local::Reply{.digest = encode(found)};
  });
}

}  // namespace vproc::files
