#include "files/own_mounts.h"

#include <atomic>
#include <mutex>

namespace vproc::files {
namespace {

struct KeptMounts {
  std::mutex mutex;  // Guards all below.
  os::MountChanges changes;
  std::shared_ptr<const os::Mounts> all;
};
std::atomic<KeptMounts*> kept_mounts = nullptr;  // Never freed, since a thread may outlast main.

OrErrno<std::shared_ptr<const os::Mounts>> read_shared_mounts() {
  return os::read_mounts().map(
      [](os::Mounts all) { return std::make_shared<const os::Mounts>(std::move(all)); });
}

}  // namespace

void keep_own_mounts() {
  if (kept_mounts == nullptr) kept_mounts = new KeptMounts;
}

OrErrno<std::shared_ptr<const os::Mounts>> own_mounts() {
  KeptMounts* kept = kept_mounts;
  if (kept == nullptr) return read_shared_mounts();
  const std::scoped_lock lock(kept->mutex);
  if (!kept->changes.take() && kept->all != nullptr) return kept->all;
  auto all = read_shared_mounts();
  kept->all = all.value_or(nullptr);
  return all;
}

}  // namespace vproc::files
