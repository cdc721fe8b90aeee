#include "files/walk_memo.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <utility>

#include "ties/places.h"

namespace vproc::files {
namespace {

constexpr Duration memos_life = 50ms;                        // It bounds the memo's size.
constexpr std::size_t most_steps = 8, longest_folder = 256;  // The second bounds a recursion.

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

bool is_name(std::string_view text) {
  return !text.empty() && text != "." && text != ".." && text.find('/') == text.npos;
}

OrErrno<struct statx> status_of(const std::string& path) {
  struct statx thing {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
            STATX_BASIC_STATS, &thing) != 0)
    return tl::unexpected(errno);
  return thing;
}

bool is_still_way_to(const Reached& end, bool follows) {
  struct statx thing {};
  const int flags = AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC | (follows ? 0 : AT_SYMLINK_NOFOLLOW);
  return statx(AT_FDCWD, end.own_way.c_str(), flags, STATX_INO, &thing) == 0 &&
         device_of(thing) == end.device && thing.stx_ino == end.inode;
}

// False unless the link leads to another name in its folder, as most libraries' do.
bool follow_link(Reached& link) {
  std::error_code gone;
  const std::string target = std::filesystem::read_symlink(link.path, gone);
  if (!is_name(target) || link.own_steps.size() >= most_steps) return false;
  link.path.replace(link.path.rfind('/') + 1, std::string::npos, target);
  link.own_steps.push_back(link.path);
  return true;
}

// From a folder to a name in it. Empty if that leads elsewhere, or if a missing folder has been made.
std::optional<Reached> step(Reached reached, std::string_view name, bool follows) {
  if (reached.path == "/") reached.path.clear();
  reached.path.append("/").append(name);
  reached.own_way.replace(reached.own_way.size() - 1, 1, name);
  if (reached.type != 0) reached.own_steps.back() = reached.path;
  OrErrno<struct statx> thing = status_of(reached.own_steps.back());
  if (reached.type == 0 && thing) return std::nullopt;
  while (thing && follows && S_ISLNK(thing->stx_mode)) {
    if (!follow_link(reached)) return std::nullopt;
    thing = status_of(reached.path);
  }
  if (!thing && thing.error() != ENOENT) return std::nullopt;
  if (thing && ((thing->stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || device_of(*thing) != reached.device))
    return std::nullopt;
  reached.status = thing;
  reached.type = thing ? thing->stx_mode & std::uint32_t{S_IFMT} : 0;
  reached.inode = thing ? thing->stx_ino : 0;
  reached.size = thing ? thing->stx_size : 0;
  return reached;
}

// Gives what a walk to "NAME/." does, if the name is a plain folder's or is missing.
std::optional<Reached> enter(const Reached& above, std::string_view name) {
  std::optional<Reached> folder = step(above, name, /*follows=*/true);
  if (!folder || (folder->type != 0 && folder->type != S_IFDIR) || mounts::is_kernels(folder->path))
    return std::nullopt;
  folder->own_way.append("/.");
  folder->has_more_names = folder->type == 0;
  return folder;
}

std::optional<Reached> walk_to_folder(SharedPaths& shared, Route route, std::size_t length) {
  route.path.replace(length, std::string::npos, ".");
  route.aim = Route::Aim::open;
  OrErrno<Reached> folder = walk_at_once(shared, route);
  return folder && is_plain(*folder) ? std::optional(std::move(*folder)) : std::nullopt;
}

}  // namespace

OrErrno<Reached> WalkMemo::walk(SharedPaths& shared, const Route& route) {
  if (shared.mounts().has_bare_folder()) return walk_at_once(shared, route);
  const std::size_t length = route.path.rfind('/') + 1;
  const std::string_view name = std::string_view(route.path).substr(length);
  if (!is_name(name) || length > longest_folder || route.aim > Route::Aim::open || route.is_folder_root ||
      shared.has_other_views)
    return walk_at_once(shared, route);
  forget_if_stale(shared);
  const std::optional<Start> start = start_of(route);
  const Reached* folder = start ? folder_of(shared, route, *start, length) : nullptr;
  std::optional<Reached> reached = folder != nullptr ? step(*folder, name, route.follows_last) : std::nullopt;
  if (!reached || shared.tmpdir().is_awaited_by(reached->path) ||
      ties::is_in_any(reached->path, shared.covered))
    return walk_at_once(shared, route);
  // Programs outside the job begin no epoch, and the job's own changes are counted before they are made.
  const Reached* found = &*reached;
  for (std::size_t end = length; found != nullptr && found->type == 0;
       end = route.path.rfind('/', end - 2) + 1) {
    found = folder_of(shared, route, *start, end);
    if (end <= 1) break;
  }
  if (found == nullptr || !is_still_way_to(*found, route.follows_last)) return walk_at_once(shared, route);
  return std::move(*reached);
}

void WalkMemo::forget_if_stale(const SharedPaths& shared) {
  const Instant now = std::chrono::steady_clock::now();
  const std::pair present(shared.epoch(), shared.changes_of_shape.load());
  if (std::exchange(made_in_, present) == present && now < good_until_) return;
  folders_.clear();
  roots_.clear();
  good_until_ = now + memos_life;
}

std::optional<WalkMemo::Start> WalkMemo::start_of(const Route& route) {
  const auto behind = [&](std::string_view link) -> std::optional<Start> {
    const auto folder = glance(AT_FDCWD, in_proc(route.thread, link).c_str());
    if (!folder) return std::nullopt;
    return Start(folder->stx_mnt_id, folder->stx_ino);
  };
  if (!route.path.starts_with('/')) return behind(route.link_to_folder());
  std::optional<Start>& root = roots_[route.thread];
  if (!root) root = behind("root");
  return root;
}

const Reached* WalkMemo::folder_of(SharedPaths& shared, const Route& route, Start start, std::size_t length) {
  std::pair key(start, route.path.substr(0, length));
  auto known = folders_.find(key);
  if (known == folders_.end()) {
    const std::string_view way = std::string_view(key.second).substr(0, length - 1);
    const std::size_t name_at = way.rfind('/') + 1;
    std::optional<Reached> folder;
    if (is_name(way.substr(name_at))) {
      const Reached* above = folder_of(shared, route, start, name_at);
      if (above == nullptr) return nullptr;
      folder = enter(*above, way.substr(name_at));
    }
    if (!folder) folder = walk_to_folder(shared, route, length);
    known = folders_.emplace(std::move(key), std::move(folder)).first;
  }
  return known->second ? &*known->second : nullptr;
}

}  // namespace vproc::files
