#include "jobs/need_folders.h"

#include <fmt/core.h>

#include "base/callbacks.h"

namespace vproc {

NeedFolders::NeedFolders(Kernel& kernel, room::Room& room, FileSystem& files, std::string root,
                         std::uint64_t seed)
    : kernel_(kernel), files_(files), root_(std::move(root)), names_(seed) {
  add_listener(room.hooks().released, [this](HoldId id) {
    if (!folders_.contains(id)) return;
    folders_.at(id).is_released = true;
    remove_if_released(id);
  });
}

std::optional<OrErrno<std::string>> NeedFolders::provide(Vproc& tenant) {
  if (Kernel::tenancy_of(tenant) == nullptr) return tl::unexpected(EINVAL);
  Tenancy tenancy = *Kernel::tenancy_of(tenant);
  tenancy.has_local_tmp = true;
  Kernel::set_tenancy(tenant, tenancy);
  const auto [entry, is_new] = folders_.try_emplace(tenancy.hold);
  Folder& folder = entry->second;
  if (is_new) {
    folder = {.job = tenant.job(),
              .name = {fmt::format("{}/vp-{:016x}", root_, names_()),
                       fmt::format("{}/.vp-{:016x}", root_, names_())},
              .let_job_end = kernel_.expect_notice(tenant.job().id)};
    files_.tend(folder.job, folder.name,
                lifetime_.guard(std::bind_front(&NeedFolders::on_made, this, tenancy.hold)));
  }
  if (folder.made) return folder.made->map([&](const local::Reply&) { return folder.name.path; });
  if (std::ranges::count(folder.waiters, tenant.pid()) == 0) folder.waiters.push_back(tenant.pid());
  return std::nullopt;
}

void NeedFolders::on_made(HoldId id, OrErrno<local::Reply> reply) {
  Folder& folder = folders_.at(id);
  folder.made = std::move(reply);
  for (const Pid pid : std::exchange(folder.waiters, {})) {
    if (Vproc* waiter = kernel_.find(pid)) waiter->wake();
  }
  remove_if_released(id);
}

void NeedFolders::remove_if_released(HoldId id) {
  if (!folders_.at(id).is_released || !folders_.at(id).made) return;
  const Folder folder = std::move(folders_.extract(id).mapped());
  local::Remove removal{.path = folder.name.path, .marker = folder.name.marker};
  if (*folder.made) removal.inode = (*folder.made)->inode;
  files_.tend(folder.job, std::move(removal),
              lifetime_.guard([folder](const auto&) { folder.let_job_end(); }));
}

}  // namespace vproc
