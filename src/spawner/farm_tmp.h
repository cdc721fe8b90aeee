// Mounts the farm's /tmp and /var/tmp, once for each daemon: docs/machines.md.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <tl/expected.hpp>

#include "mounts/folder_sighting.h"
#include "mounts/verdict.h"
#include "os/fd.h"

namespace vproc::spawner {

struct FarmTmp {
  os::Fd space;  // A mount namespace that has them, from which each agent copies them.
  bool is_remounted =
      false;  // The machine's own mount of the scratch folder has caches, and theirs has none.
  mounts::FolderSighting scratch;  // As the machine had it. A copy of it would have its marker too.
  std::pair<std::uint64_t, std::uint64_t> identity;  // Its device and inode, in `space`.
};

// An error is a sentence that says why. With no `scratch` they are empty and read-only. The caller's own
// mounts do not change. It gives up on a file server that stays silent.
tl::expected<FarmTmp, std::string> mount_farm_tmp(const std::string& scratch,
                                                  const mounts::Declarations& declared);

// From now on, on a thread, makes either folder, or the marker, again if it is removed, as by a cleaner of
// old files.
void keep_farm_tmp(std::shared_ptr<const FarmTmp> made, std::string scratch,
                   std::function<void(const std::string&)> log);

// Tries again and again, on a thread. The result becomes ready once `mount_farm_tmp` would succeed.
// `on_failure` is called on that thread, with the time at which the attempt began.
std::future<void> await_farm_tmp(const std::string& scratch, const mounts::Declarations& declared,
                                 std::function<void(std::chrono::steady_clock::time_point)> on_failure);

}  // namespace vproc::spawner
