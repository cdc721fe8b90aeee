#include "likeness/footing.h"

#include <gtest/gtest.h>

namespace vproc::likeness {
namespace {

const Stamp served_folder{.path = "/projects", .is_served = true, .inode = 70};
const Stamp wrapper{.path = "/opt/render", .size = 40, .modified_ns = 1, .digest = 11};
const Stamp python{.path = "/usr/bin/python3", .size = 6 << 20, .modified_ns = 1};

Stamp changed(Stamp stamp, auto Stamp::*field, auto value) {
  stamp.*field = value;
  return stamp;
}

TEST(Footing, AMountPointIsNotItsMount) {
  const Stamp mount_point{.path = "/projects", .inode = 9};
  EXPECT_EQ(difference({mount_point}, {served_folder}), "lacks the folder /projects");
  EXPECT_TRUE(difference({changed(mount_point, &Stamp::size, 1)}, {served_folder}));
  EXPECT_TRUE(difference({}, {served_folder}));
}

TEST(Footing, EitherMachineMayBeTheFileServer) {
  const Stamp exported{.path = "/projects", .inode = 70, .size = 1};
  EXPECT_FALSE(difference({exported}, {served_folder}));
  EXPECT_FALSE(difference({served_folder}, {exported}));
  EXPECT_TRUE(difference({Stamp{.path = "/projects", .inode = 70}}, {exported}));
}

TEST(Footing, ASmallProgramIsKnownByItsBytesAndALargeOneByItsTime) {
  const Footing model{served_folder, {wrapper, python}};
  EXPECT_FALSE(difference({served_folder, {changed(wrapper, &Stamp::modified_ns, 2), python}}, model));
  EXPECT_EQ(difference({served_folder, {changed(wrapper, &Stamp::digest, 12), python}}, model),
            "has another /opt/render");
  EXPECT_EQ(difference({served_folder, {wrapper, changed(python, &Stamp::modified_ns, 2)}}, model),
            "has another /usr/bin/python3");
  EXPECT_EQ(difference({served_folder, {wrapper}}, model), "lacks /usr/bin/python3");
}

TEST(Footing, WhatTheModelLacksIsADifferenceUnlessItLacksTheTagsToo) {
  const Footing with{served_folder, {wrapper}}, without{served_folder};
  EXPECT_EQ(difference(with, without), "has /opt/render");
  Question question{.command = "render"};
  EXPECT_FALSE(is_matter_of_tags(question, with, without));
  question.tags = {"gpu"};
  EXPECT_TRUE(is_matter_of_tags(question, with, without));
  EXPECT_FALSE(is_matter_of_tags(question, without, with));
}

TEST(Footing, WhatEachMachineHasForItselfBindsNobody) {
  EXPECT_FALSE(difference({}, {}));
  const Stamp own = changed(changed(wrapper, &Stamp::size, 41), &Stamp::is_own, true);
  EXPECT_FALSE(difference({served_folder, {own}}, {served_folder, {wrapper}}));
}

}  // namespace
}  // namespace vproc::likeness
