#include "native/trace/path_calls.h"

#include <sys/inotify.h>
#include <sys/syscall.h>

#include <algorithm>

#include "ties/places.h"

namespace vproc::native {
namespace {

using files::Route;
using Aim = Route::Aim;

// Newer than Debian 12's headers.
constexpr long fchmodat2 = 452, setxattrat = 463, getxattrat = 464, listxattrat = 465, removexattrat = 466;

constexpr PathArgument looks{.path = 0}, looks_at_link{.path = 0, .follows_last = false};
constexpr PathArgument opens{.path = 0, .aim = Aim::open}, runs{.path = 0, .aim = Aim::run};

constexpr PathArgument names(int path = 0) { return {.path = path, .aim = Aim::name, .follows_last = false}; }

// With a folder's descriptor in the path's place, and the path after it.
constexpr PathArgument at(PathArgument plain, int flags = no_argument) {
  plain.folder = plain.path++;
  plain.flags = flags;
  plain.reversing_flag = plain.follows_last ? AT_SYMLINK_NOFOLLOW : AT_SYMLINK_FOLLOW;
  return plain;
}

constexpr auto all = std::to_array<PathCall>({
    {SYS_newfstatat, {at(looks, 3)}},
    {SYS_openat, {at(opens)}},
    {SYS_statx, {at(looks, 2)}},
    {SYS_stat, {looks}},
    {SYS_lstat, {looks_at_link}},
    {SYS_open, {opens}},
    {SYS_creat, {opens}},
    {SYS_openat2, {at(opens)}},
    {SYS_chdir, {opens}},
    {SYS_execve, {runs}},
    {SYS_execveat, {at(runs, 4)}},
    {SYS_access, {looks}},
    {SYS_faccessat, {at(looks)}},
    {SYS_faccessat2, {at(looks, 3)}},
    {SYS_readlink, {names()}},
    {SYS_readlinkat, {at(names())}},
    {SYS_statfs, {looks}},
    {SYS_chroot, {opens}},
    {SYS_name_to_handle_at, {at(looks_at_link, 4)}},
    {SYS_inotify_add_watch, {PathArgument{.path = 1, .flags = 2, .reversing_flag = IN_DONT_FOLLOW}}},

    {SYS_mkdir, {names()}},
    {SYS_mkdirat, {at(names())}},
    {SYS_mknod, {names()}},
    {SYS_mknodat, {at(names())}},
    {SYS_symlink, {names(1)}},
    {SYS_symlinkat, {at(names(1))}},
    {SYS_link, {looks_at_link, names(1)}},
    {SYS_linkat, {at(looks_at_link, 4), at(names(2))}},
    {SYS_rename, {names(), names(1)}},
    {SYS_renameat, {at(names()), at(names(2))}},
    {SYS_renameat2, {at(names()), at(names(2))}},
    {SYS_unlink, {names()}},
    {SYS_unlinkat, {at(names())}},
    {SYS_rmdir, {names()}},
    {SYS_bind, {names(1)}},  // These two have it inside an address.
    {SYS_connect, {PathArgument{.path = 1}}},

    {SYS_truncate, {looks}},
    {SYS_chmod, {looks}},
    {SYS_fchmodat, {at(looks)}},
    {fchmodat2, {at(looks, 3)}},
    {SYS_chown, {looks}},
    {SYS_lchown, {looks_at_link}},
    {SYS_fchownat, {at(looks, 4)}},
    {SYS_utime, {looks}},
    {SYS_utimes, {looks}},
    {SYS_futimesat, {at(looks)}},
    {SYS_utimensat, {at(looks, 3)}},
    {SYS_getxattr, {looks}},
    {SYS_setxattr, {looks}},
    {SYS_listxattr, {looks}},
    {SYS_removexattr, {looks}},
    {SYS_lgetxattr, {looks_at_link}},
    {SYS_lsetxattr, {looks_at_link}},
    {SYS_llistxattr, {looks_at_link}},
    {SYS_lremovexattr, {looks_at_link}},
    {getxattrat, {at(looks, 2)}},
    {setxattrat, {at(looks, 2)}},
    {listxattrat, {at(looks, 2)}},
    {removexattrat, {at(looks, 2)}},
});

}  // namespace

std::span<const PathCall> path_calls() { return all; }

const PathCall* find_path_call(long number) {
  const auto* found = std::ranges::find(all, number, &PathCall::number);
  return found == all.end() ? nullptr : found;
}

std::optional<open_how> opening_in(const Registers& call) {
  switch (call.call()) {
    case SYS_creat: return open_how{.flags = O_WRONLY | O_CREAT | O_TRUNC};
    case SYS_open: return open_how{.flags = call.arg(1)};
    case SYS_openat: return open_how{.flags = call.arg(2)};
    default: return std::nullopt;
  }
}

Route route_in(const Registers& call, pid_t tid, const PathArgument& given, std::string path,
               const std::optional<open_how>& how) {
  const bool is_reversed = given.flags != no_argument && (call.arg(given.flags) & given.reversing_flag) != 0;
  Route route{.path = std::move(path),
              .aim = given.aim,
              .follows_last = given.follows_last != is_reversed,
              .thread = tid,
              .folder = given.folder == no_argument ? AT_FDCWD : call.int_arg(given.folder)};
  if (!how) return route;
  route.follows_last = (how->flags & O_NOFOLLOW) == 0 && (~how->flags & (O_CREAT | O_EXCL)) != 0;
  route.is_folder_root = (how->resolve & RESOLVE_IN_ROOT) != 0;
  if ((how->flags & O_PATH) != 0) route.aim = Aim::look;
  return route;
}

likeness::FileUse::Kind kind_of_use(const Registers& call, const Route& route,
                                    const std::optional<open_how>& how) {
  using Kind = likeness::FileUse::Kind;
  if (how && ties::may_change_file(static_cast<int>(how->flags))) return Kind::change;
  if (how && (how->flags & (O_DIRECTORY | O_PATH)) == O_DIRECTORY) return Kind::list;
  const bool reads_link = call.call() == SYS_readlink || call.call() == SYS_readlinkat;
  return route.aim == Aim::name && !reads_link ? Kind::change : Kind::read;
}

}  // namespace vproc::native
