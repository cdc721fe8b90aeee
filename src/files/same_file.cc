#include "files/same_file.h"

#include <fcntl.h>

#include "files/operations.h"

namespace vproc::files {

std::optional<SameFile> find_same_file(SharedPaths* shared, const OpenFileStatus& wanted) {
  if (!wanted.path.starts_with('/')) return std::nullopt;
  auto place = std::make_unique<Descriptor>(open(wanted.path.c_str(), O_PATH | O_CLOEXEC));
  const OrErrno<OpenFileStatus> found = describe(*place);
  if (found && wanted.is_same_file(*found)) return SameFile{std::move(place), found->file.device};
  // This machine may have cached an older meaning of the path.
  return shared != nullptr && walk(*shared, {wanted.path}) ? find_same_file(nullptr, wanted) : std::nullopt;
}

}  // namespace vproc::files
