#include "likeness/sighting.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>

namespace vproc::likeness {
namespace {

using Kind = FileUse::Kind;

// The machine has `found` of the path, on a disk of its own.
Sighting seen(std::string_view path, std::string found, std::uint32_t type, std::uint64_t digest = 0) {
  static std::uint64_t places = 0;
  const auto names = [](std::string_view text) { return std::ranges::count(text, '/'); };
  Sighting sighting{.length = static_cast<std::uint32_t>(found.size()),
                    .names_left = static_cast<std::uint32_t>(names(path) - names(found)),
                    .type = type,
                    .place = ++places};
  sighting.inodes.assign(names(found) + 1, places);
  sighting.last = {.path = std::move(found), .digest = digest};
  return sighting;
}

TEST(Sighting, AMissingMountCountsEvenForACache) {
  const FileUse use{"/shows/cache/1.abc", Kind::change};
  Sighting mount = seen(use.path, "/shows", S_IFDIR);
  mount.last.is_served = true;
  Sighting here = seen(use.path, "/shows/cache", S_IFDIR);
  EXPECT_EQ(difference(use, here, mount), "lacks the mount /shows");
  here.inodes[1] = mount.inodes[1];  // It is the server.
  EXPECT_FALSE(difference(use, here, mount));
}

TEST(Sighting, OnlyWhatAMachineHadBeforeTheJobCanBeLacking) {
  const FileUse use{"/opt/render.py"};
  const Sighting without = seen(use.path, "/opt", S_IFDIR);
  Sighting with = seen(use.path, use.path, S_IFREG, 1);
  EXPECT_EQ(difference(use, without, with), "lacks /opt/render.py");
  EXPECT_EQ(difference(use, with, without), "has /opt/render.py");
  EXPECT_FALSE(difference({use.path, Kind::change}, without, with));
  with.last.is_recent = true;
  EXPECT_FALSE(difference(use, without, with));
  EXPECT_FALSE(difference(use, with, without));
}

TEST(Sighting, AnUpgradeOfTheModelBindsAJobThatIsUnderWay) {
  const FileUse use{"/opt/render.py"};
  Sighting here = seen(use.path, use.path, S_IFREG, 1), model = seen(use.path, use.path, S_IFREG, 2);
  model.last.is_recent = true;
  EXPECT_EQ(difference(use, here, model), "has another /opt/render.py");
  here.last.is_recent = true;
  EXPECT_FALSE(difference(use, here, model));
}

TEST(Sighting, TheDistributionsFoldersMayListOtherPackages) {
  for (const std::string folder : {"/usr/lib/python3", "/opt/plugins"}) {
    EXPECT_EQ(
        difference({folder, Kind::list}, seen(folder, folder, S_IFDIR, 1), seen(folder, folder, S_IFDIR, 2))
            .has_value(),
        folder == "/opt/plugins");
  }
}

}  // namespace
}  // namespace vproc::likeness
