#include "ties/places.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <span>

namespace vproc::ties {
namespace {

using Words = std::vector<std::string>;

TEST(Places, GoByWholeNames) {
  Places places = Places::usual();
  places.scratch = "/var/tmp/shared";
  for (const char* path : {"/tmp", "/tmp/a", "/dev/shm/sem.a", "/var/tmp/shared2", "/tmp/pulsed"})
    EXPECT_TRUE(places.ties(path)) << path;
  for (const char* path :
       {"/", "/tmpfs/a", "/mnt/tmp", "/var/tmp/shared/vp-1/a", "/tmp/hsperfdata_ann/7", "/run/user/7/pulse"})
    EXPECT_FALSE(places.ties(path)) << path;
}

TEST(Places, OfAFarmTieTheirMakersOnlyOutsideRun) {
  Places places = Places::of_farm();
  places.local.emplace_back("/ssd");
  for (const char* path : {"/ssd/a", "/dev/shm/a"}) EXPECT_TRUE(places.ties_maker(path)) << path;
  for (const char* path : {"/tmp/a", "/var/tmp/a", "/run/a"}) EXPECT_FALSE(places.ties_maker(path)) << path;
  EXPECT_TRUE(places.ties("/run/a"));
}

TEST(Places, AbsolutePathsAreMadeNormalAsTheStandardLibraryDoesIt) {
  const Words names{"", ".", "..", "a", "..."};
  Words paths{""};
  for (std::size_t next = 0; paths.size() < 4000; ++next) {
    for (const std::string& name : names) paths.push_back(paths[next] + "/" + name);
  }
  for (const std::string& path : std::span(paths).subspan(1)) {
    std::string wanted = std::filesystem::path(path).lexically_normal();
    while (wanted.size() > 1 && wanted.ends_with('/')) wanted.pop_back();
    ASSERT_EQ(normal_path(path), wanted) << path;
  }
}

}  // namespace
}  // namespace vproc::ties
