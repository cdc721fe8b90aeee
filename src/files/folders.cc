#include "files/folders.h"

#include <fcntl.h>

#include <filesystem>

#include "files/operations.h"
#include "files/own_umask.h"
#include "files/receipts.h"

namespace vproc::files {
namespace {

OrErrno<void> require_folder(SharedPaths* shared, int start, const std::string& path) {
  return fresh_status(shared, start, path).and_then([](const struct statx& found) -> OrErrno<void> {
    if (!S_ISDIR(found.stx_mode)) return tl::unexpected(ENOTDIR);
    return {};
  });
}

}  // namespace

OrErrno<local::Reply> provide_folder(const local::ProvideFolder& request, SharedPaths* shared) {
  std::optional<Route> route = route_of(Open{request.path, O_RDONLY});
  if (!route) return {};  // It is about processes, as /proc/self/fd is.
  const std::filesystem::path whole = route->path;
  const OrErrno<void> found = require_folder(shared, route->folder, whole);
  if (found || found.error() != ENOENT) return found.map([] { return local::Reply{}; });

  const OwnUmask mask(request.umask);
  const mode_t mode = mask.is_in_force() ? 0777 : 0777 & ~request.umask;
  std::filesystem::path way;
  for (const std::filesystem::path& name : whole) {
    route->path = way /= name;
    route->aim = Route::Aim::name;
    if (const auto reached = shared != nullptr ? walk(*shared, *route) : Reached{}; !reached)
      return tl::unexpected(reached.error());
    // One that is there may give another error than EEXIST, as on a mount that is read-only.
    const int error = mkdirat(route->folder, way.c_str(), mode) == 0 ? 0 : errno;
    if (error != 0 && !require_folder(shared, route->folder, way)) return tl::unexpected(error);
  }
  return {};
}

}  // namespace vproc::files
