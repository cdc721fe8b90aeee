#include "likeness/farms_mounts.h"

#include <gtest/gtest.h>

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

TEST(FarmsMounts, AnIdleAutomounterIsKnownThoughItIsNotReported) {
  const std::vector<mounts::Mount> all{
      {.path = "/", .type = "ext4"}, {.path = "/shows", .type = "nfs4"}, {.path = "/home", .type = "autofs"}};
  EXPECT_FALSE(shared_mount_points(all, {}, ties::Places::of_farm()).contains("/home"));
  EXPECT_TRUE(is_automounters_folder(all, "/home"));
  EXPECT_FALSE(is_automounters_folder(all, "/shows"));
}

}  // namespace
}  // namespace vproc::likeness
