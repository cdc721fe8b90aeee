#include "files/walk_memo.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <utility>

namespace vproc::files {
namespace {

constexpr Duration memos_life =
    50ms;  // Programs outside the job may change a folder's way, and begin no epoch.

std::uint64_t device_of(const struct statx& thing) {
  return makedev(thing.stx_dev_major, thing.stx_dev_minor);
}

// Its path must lead this process to it as well.
bool is_plain(const Reached& folder) {
  if (folder.type != S_IFDIR || !folder.is_prompt || folder.has_passed_proc ||
      !folder.path.starts_with('/') || mounts::is_kernels(folder.path))
    return false;
  const auto ours = glance(AT_FDCWD, folder.path.c_str());
  return ours && device_of(*ours) == folder.device && ours->stx_ino == folder.inode;
}

// Empty if the name leads elsewhere.
std::optional<Reached> step(Reached reached, std::string_view name, bool follows) {
  if (reached.path == "/") reached.path.clear();
  reached.path.append("/").append(name);
  struct statx thing {};
  const bool is_found =
      statx(AT_FDCWD, reached.path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
            STATX_BASIC_STATS, &thing) == 0;
  if (!is_found && errno != ENOENT) return std::nullopt;
  const bool is_mounted =
      (thing.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || device_of(thing) != reached.device;
  if (is_found && (is_mounted || (follows && S_ISLNK(thing.stx_mode)))) return std::nullopt;
  reached.status = is_found ? OrErrno<struct statx>(thing) : tl::unexpected(ENOENT);
  reached.type = thing.stx_mode & std::uint32_t{S_IFMT};
  reached.inode = thing.stx_ino;
  reached.size = thing.stx_size;
  reached.own_way.replace(reached.own_way.size() - 1, 1, name);
  reached.own_steps.back() = reached.path;
  return reached;
}

}  // namespace

OrErrno<Reached> WalkMemo::walk(SharedPaths& shared, const Route& route) {
  const std::size_t length = route.path.rfind('/') + 1;
  const std::string_view name = std::string_view(route.path).substr(length);
  const bool is_simple = !name.empty() && name != "." && name != ".." && route.aim <= Route::Aim::open &&
                         !route.is_folder_root && !shared.has_other_views;
  const Reached* folder = is_simple ? folder_of(shared, route, length) : nullptr;
  std::optional<Reached> reached = folder != nullptr ? step(*folder, name, route.follows_last) : std::nullopt;
  if (!reached || shared.tmpdir().is_awaited_by(reached->path)) return walk_at_once(shared, route);
  return std::move(*reached);
}

const Reached* WalkMemo::folder_of(SharedPaths& shared, const Route& route, std::size_t length) {
  const Instant now = std::chrono::steady_clock::now();
  const std::pair present(shared.epoch(), shared.changes_of_shape.load());
  if (std::exchange(made_in_, present) != present || now >= good_until_) {
    folders_.clear();
    good_until_ = now + memos_life;
  }
  Key key{0, route.thread, route.path.substr(0, length)};
  if (!route.path.starts_with('/')) {
    const auto start = glance(AT_FDCWD, in_proc(route.thread, route.link_to_folder()).c_str());
    if (!start) return nullptr;
    std::get<0>(key) = start->stx_mnt_id;
    std::get<1>(key) = start->stx_ino;
  }
  const auto [known, is_new] = folders_.try_emplace(std::move(key));
  if (is_new) {
    Route to_folder = route;
    to_folder.path.replace(length, std::string::npos, ".");
    to_folder.aim = Route::Aim::open;
    if (auto folder = walk_at_once(shared, to_folder); folder && is_plain(*folder))
      known->second = std::move(*folder);
  }
  return known->second ? &*known->second : nullptr;
}

}  // namespace vproc::files
