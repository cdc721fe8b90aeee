// Mounts the farm's /tmp and /var/tmp, once for each daemon: docs/machines.md.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <string>
#include <tl/expected.hpp>

#include "link/roster.h"
#include "mounts/verdict.h"
#include "os/fd.h"

namespace vproc::spawner {

struct FarmTmp {
  os::Fd space;  // A mount namespace that has them, from which each agent copies them.
  bool is_remounted =
      false;  // The machine's own mount of the scratch folder has caches, and theirs has none.
  Scratch scratch{Scratch::none};
  // If the scratch folder is on the machine's own disk: its path with no links, and that disk.
  std::string own_folder;
  std::uint64_t own_device = 0;
  // Set by keep_farm_tmp, while a daemon that started now would have another `scratch`.
  std::shared_ptr<std::atomic<bool>> is_outdated = std::make_shared<std::atomic<bool>>();

  // Whether something has since been mounted over that folder. It never waits for a file server.
  bool is_covered() const;
};

// An error is a sentence that says why. With no `scratch` they are empty and read-only. The caller's own
// mounts do not change. It gives up on a file server that stays silent.
tl::expected<FarmTmp, std::string> mount_farm_tmp(const std::string& scratch,
                                                  const mounts::Declarations& declared);

// From now on, on a thread, makes either folder again if it is removed, as by a cleaner of old files.
void keep_farm_tmp(std::shared_ptr<const FarmTmp> made, std::string scratch,
                   std::function<void(const std::string&)> log);

// Tries again and again, on a thread. The result becomes ready once `mount_farm_tmp` would succeed.
std::future<void> await_farm_tmp(const std::string& scratch, const mounts::Declarations& declared);

}  // namespace vproc::spawner
