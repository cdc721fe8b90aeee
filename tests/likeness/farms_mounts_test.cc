#include "likeness/farms_mounts.h"

#include <gtest/gtest.h>

#include "likeness/twins.h"

namespace vproc::likeness {
namespace {

TEST(FarmsMounts, OnlyMountsThatJobsMayShareAreReported) {
  const std::vector<mounts::Mount> all{
      {.path = "/", .type = "ext4"},        {.path = "/shows", .type = "nfs4"},
      {.path = "/home", .type = "autofs"},  {.path = "/home/ann", .type = "nfs4"},
      {.path = "/efi", .type = "autofs"},   {.path = "/media/x", .type = "fuse.sshfs"},
      {.path = "/run/x", .type = "nfs4"},   {.path = "/tools", .type = "fuse.cvmfs"},
      {.path = "/covered", .type = "nfs4"}, {.path = "/covered", .type = "tmpfs"}};
  EXPECT_EQ(shared_mount_points(all, {.unchanging = {"/tools"}}, ties::Places::of_farm()),
            (std::set<std::string>{"/home", "/shows", "/tools"}));
}

TEST(Twins, MayDifferOnlyInMountsThatAreNotCompared) {
  const auto with = [](const mounts::Mount& mount, std::string_view kernel = "one") {
    return digest_of_disks({{.device = 1, .root = "/", .path = "/", .type = "ext4"}, mount}, kernel,
                           ties::Places::of_farm());
  };
  const auto disk = [](std::uint64_t device, const char* root, const char* path, const char* type = "ext4") {
    return mounts::Mount{.device = device, .root = root, .path = path, .type = type};
  };
  EXPECT_EQ(with(disk(2, "/", "/tmp")), with(disk(3, "/a", "/etc/hosts")));
  EXPECT_EQ(with(disk(2, "/", "/shows", "nfs4")), with(disk(3, "/", "/shows", "nfs4")));
  EXPECT_NE(with(disk(2, "/", "/opt")), with(disk(2, "/", "/opt"), "another"));
  EXPECT_NE(with(disk(2, "/", "/opt")), with(disk(3, "/", "/opt")));
  EXPECT_NE(with(disk(2, "/old", "/opt")), with(disk(2, "/new", "/opt")));
  EXPECT_NE(with(disk(2, "/", "/var/shows", "nfs4")), with(disk(2, "/", "/var/shows")));
}

}  // namespace
}  // namespace vproc::likeness
