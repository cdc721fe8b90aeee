#include "mounts/verdict.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include "mounts/cache_time.h"

namespace vproc::mounts {
namespace {

using enum Coherence;

const Declarations counted{.counted = {"server:/a"}};

Verdict verdict_on(std::string_view type, std::string_view options, const Declarations& declared = counted,
                   std::string_view path = "/shows/a") {
  const std::string line = fmt::format("36 35 0:52 / {} rw - {} server:/a {}\n", path, type, options);
  return judge(parse_mountinfo(line).at(0), declared);
}

bool is_refused_for(const Verdict& verdict, std::string_view remedy) {
  return verdict.coherence == refused && verdict.objection.find("/shows/a") != std::string::npos &&
         verdict.objection.find(remedy) != std::string::npos;
}

TEST(CacheTime, IsTheLongestOfAnyMountThatIsRefreshed) {
  const auto seconds_with = [](std::string_view options, const Declarations& declared = {}) {
    const std::string lines = fmt::format(
        "36 35 0:52 / /shows rw - nfs4 server:/a {}\n37 35 0:53 / /home rw - nfs4 server:/b "
        "acregmax=2,acdirmax=2\n",
        options);
    return longest_cache_time(parse_mountinfo(lines), declared) / 1s;
  };
  EXPECT_EQ(seconds_with("rw"), 60);
  EXPECT_EQ(seconds_with("acregmax=3,acdirmin=3,acdirmax=3"), 3);
  EXPECT_EQ(seconds_with("acregmax=3"), 60);
  EXPECT_EQ(seconds_with("acdirmax=600"), 600);
  EXPECT_EQ(seconds_with("noac"), 2);
  EXPECT_EQ(seconds_with("rw", {.unchanging = {"/shows"}}), 2);
}

TEST(Mountinfo, GivesEachFieldUnescaped) {
  const auto all = parse_mountinfo(
      "36 35 0:52 /a\\040b /mnt/my\\040shows rw shared:1 master:2 - nfs4 server:/x rw,vers=4.2\n"
      "37 35 8:1 / /disk rw - ext4  rw\n");
  ASSERT_EQ(all.size(), 2U);
  EXPECT_EQ(all[0].id, 36U);
  EXPECT_EQ(all[0].root, "/a b");
  EXPECT_EQ(all[0].path, "/mnt/my shows");
  EXPECT_EQ(all[0].source, "server:/x");
  EXPECT_TRUE(all[0].has_option("vers=4.2"));
  EXPECT_FALSE(all[0].has_option("vers=4"));
  EXPECT_EQ(all[1].device, makedev(8, 1));
  EXPECT_EQ(all[1].type, "ext4");
  EXPECT_TRUE(parse_mountinfo("36 35 0:52 / /mnt rw - nfs4").empty());
}

TEST(RemovedFile, IsKnownByItsMarkOrItsHiddenName) {
  for (const char* path :
       {"/a/b (deleted)", "/a/.nfs00000000000a1b2c0000001f", "/.fuse_hidden0000000200000001"})
    EXPECT_TRUE(is_removed(path)) << path;
  for (const char* path : {"", "/a/.nfs", "/a/.nfs00000000000a1b2c0000001", "/a/.nfs00000000000a1b2c0000001g",
                           "/a/x.nfs00000000000a1b2c0000001f"})
    EXPECT_FALSE(is_removed(path)) << path;
}

TEST(Verdict, AMachinesOwnMountsNeedNothingWhateverIsDeclared) {
  const Declarations all{.refreshable = {"/"}};
  EXPECT_EQ(verdict_on("ext4", "rw", all).coherence, local);
  EXPECT_EQ(verdict_on("autofs", "rw", all).coherence, local);
  EXPECT_EQ(verdict_on("overlay", "rw", all, "/").coherence, local);
  EXPECT_EQ(verdict_on("fuse", "rw", all, "/proc").coherence, local);
}

TEST(Verdict, Nfs4IsRefreshedUnlessItCachesNothing) {
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2,hard,local_lock=none").coherence, refreshable);
  EXPECT_EQ(verdict_on("nfs4", "ro,vers=4.1").coherence, refreshable);
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2,acregmin=0,acregmax=0,acdirmin=0,acdirmax=0").coherence,
            refreshable);
  EXPECT_EQ(verdict_on("nfs4", "rw,sync,vers=4.2,noac").coherence, exact);
  EXPECT_TRUE(verdict_on("nfs4", "rw,sync,vers=4.2,noac").keeps_pages);
  EXPECT_FALSE(verdict_on("nfs4", "rw,vers=4.2", {.exact = {"nfs4"}}).keeps_pages);
  EXPECT_TRUE(is_refused_for(verdict_on("nfs4", "rw,vers=4.2,nocto"), "without nocto"));
}

TEST(Verdict, Nfs4MustCacheNoNamesUnlessItsServerIsSaidToCountChanges) {
  for (const char* options : {"rw,vers=4.2", "rw,vers=4.0,noac", "rw,vers=4.1,lookupcache=pos"}) {
    for (const char* other : {"other:/a", "server:/ab", "server:/a/b", "server2:/", "/home", "fuse"}) {
      const Verdict verdict = verdict_on("nfs4", options, {.counted = {other}});
      EXPECT_TRUE(is_refused_for(verdict, "lookupcache=none")) << options << other;
      EXPECT_TRUE(is_refused_for(verdict, "`vp cluster mark --counts-changes /shows/a`")) << options << other;
    }
  }
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2,lookupcache=none", {}).coherence, refreshable);
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2", {.refreshable = {"nfs4"}}).coherence, refreshable);
  for (const char* entry : {"server:/a", "server:/", "/shows", "nfs4"})
    EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2", {.counted = {entry}}).coherence, refreshable) << entry;
}

TEST(Verdict, NfsThatAnswersFromItsCacheAfterATimeoutIsRefused) {
  EXPECT_TRUE(is_refused_for(verdict_on("nfs4", "rw,vers=4.2,hard,softreval"), "without `softreval`"));
  EXPECT_TRUE(is_refused_for(verdict_on("nfs4", "rw,vers=4.2,softerr,noac"), "with `hard`"));
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2,soft").coherence, refreshable);
}

TEST(Verdict, Nfs3MustCacheNoNamesUnlessItsServersTimesAreVouchedFor) {
  EXPECT_TRUE(is_refused_for(verdict_on("nfs", "rw,vers=3"), "lookupcache=none"));
  EXPECT_TRUE(is_refused_for(verdict_on("nfs", "rw,vers=3,noac,lookupcache=pos"), "lookupcache=none"));
  EXPECT_EQ(verdict_on("nfs", "rw,vers=3,lookupcache=none").coherence, refreshable);
  EXPECT_EQ(verdict_on("nfs", "rw,vers=3", {.refreshable = {"/shows"}}).coherence, refreshable);
  EXPECT_EQ(verdict_on("nfs", "rw,vers=3,nocto", {.refreshable = {"/shows"}}).coherence, refused);
}

TEST(Verdict, SmbNeedsTheServersNumbersWhateverIsDeclared) {
  EXPECT_EQ(verdict_on("cifs", "rw,cache=strict,serverino,nohandlecache,actimeo=0").coherence, exact);
  EXPECT_TRUE(is_refused_for(verdict_on("cifs", "rw,cache=strict,serverino,actimeo=1"), "actimeo=0"));
  EXPECT_TRUE(is_refused_for(verdict_on("cifs", "rw,cache=none", {.exact = {"cifs"}}), "serverino"));
}

TEST(Verdict, AnUnknownTypeIsRefusedUntilItIsDeclared) {
  EXPECT_TRUE(is_refused_for(verdict_on("fuse.sshfs", "rw"), "`exact`"));
  EXPECT_EQ(verdict_on("fuse.sshfs", "rw", {.exact = {"/show", "/shows/a/b", "fus"}}).coherence, refused);
  for (const char* entry : {"/", "/shows", "/shows/a", "fuse", "fuse.sshfs"}) {
    EXPECT_EQ(verdict_on("fuse.sshfs", "rw", {.exact = {entry}}).coherence, exact) << entry;
    EXPECT_EQ(verdict_on("fuse.sshfs", "rw", {.refreshable = {entry}}).coherence, refreshable) << entry;
  }
  EXPECT_EQ(verdict_on("ceph", "rw").coherence, exact);
}

TEST(Verdict, OnlyAnUnknownTypeIsTakenForLocalByItsPlace) {
  const Declarations own{.own = {"/shows"}, .counted = {"server:/a"}};
  EXPECT_EQ(verdict_on("fuse.portal", "rw", own).coherence, local);
  EXPECT_EQ(verdict_on("nfs4", "rw,vers=4.2", own).coherence, refreshable);
}

TEST(Verdict, SaysWhereLooksMustBeSeen) {
  const auto needs = [](std::string type, const Declarations& declared = {}) {
    return needs_screen({.path = "/shows", .type = std::move(type), .options = {"noac"}}, declared);
  };
  for (const char* type : {"ext4", "tmpfs", "ceph"}) EXPECT_FALSE(needs(type)) << type;
  for (const char* type : {"nfs4", "fuse.sshfs", "autofs"}) {
    EXPECT_TRUE(needs(type)) << type;
    EXPECT_FALSE(needs(type, {.unchanging = {"/shows"}})) << type;
    EXPECT_TRUE(needs(type, {.unchanging = {"/shows/tools"}})) << type;
  }
  EXPECT_FALSE(needs("nfs4", {.exact = {"/shows"}}));
}

TEST(Verdict, SaysWhichLocksStayOnTheMachine) {
  const auto local_locks = [](std::string_view type, std::string_view options) {
    const Verdict verdict = verdict_on(type, options);
    return std::pair(verdict.keeps_flocks_local, verdict.keeps_record_locks_local);
  };
  EXPECT_EQ(local_locks("nfs4", "rw,local_lock=none"), std::pair(false, false));
  EXPECT_EQ(local_locks("nfs4", "rw,local_lock=flock"), std::pair(true, false));
  EXPECT_EQ(local_locks("nfs4", "rw,local_lock=posix"), std::pair(false, true));
  EXPECT_EQ(local_locks("nfs", "rw,nolock,local_lock=all"), std::pair(true, true));
  EXPECT_EQ(local_locks("lustre", "rw,localflock"), std::pair(true, true));
  EXPECT_EQ(local_locks("ext4", "rw"), std::pair(false, false));
}

}  // namespace
}  // namespace vproc::mounts
