#include "ties/places.h"

#include <gtest/gtest.h>

#include <filesystem>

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

TEST(Places, AreFoundInArguments) {
  const auto named_in = [](const Words& arguments) { return Places::usual().named_in(arguments); };
  EXPECT_EQ(named_in({"-o", "//tmp/./a/", "--in=/run/b", "-I/tmp/c"}), (Words{"/tmp/a", "/run/b", "/tmp/c"}));
  EXPECT_EQ(named_in({"cat </tmp/a; open('/tmp/b')", "file:///tmp/c"}),
            (Words{"/tmp/a", "/tmp/b", "/tmp/c"}));
  EXPECT_EQ(named_in({"/tmp/my scene"}), (Words{"/tmp/my scene", "/tmp/my"}));
  EXPECT_EQ(named_in({"", "tmp/a", "/mnt/tmp/a", "./run", "/tmp/../mnt/a", "http://host/tmp/a"}), Words{});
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

// Were the folder taken apart for each argument, this would keep a daemon busy for many minutes.
TEST(Places, MillionsOfArgumentsInADeepFolderYieldAFewPaths) {
  std::string folder;
  while (folder.size() < 4000) folder += "/a";
  Words arguments(2'000'000, "b");
  arguments.insert(arguments.end(), {"/tmp/c", "d/e", "d/f", "/mnt/g"});
  Words wanted(8, folder + "/b");
  wanted.insert(wanted.end(), {folder + "/d/e", "/mnt/g"});
  EXPECT_EQ(Places::usual().seeming_shared_in(arguments, folder), wanted);
}

}  // namespace
}  // namespace vproc::ties
