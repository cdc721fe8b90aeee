#include "ties/places.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace vproc::ties
