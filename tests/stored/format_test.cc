#include "stored/format.h"

#include <gtest/gtest.h>

#include <map>

namespace vproc::stored {
namespace {

struct Before {
  std::string name;
  int dropped = 0;
  bool is_on = true;
  bool operator==(const Before&) const = default;
};
struct After {
  std::uint32_t added = 42;
  bool is_on = true;
  std::string name;
  std::map<std::string, std::vector<std::string>> table;
  Box<Before> inner;
  std::optional<std::chrono::seconds> time;
  bool operator==(const After&) const = default;
};

}  // namespace

template <>
constexpr auto fields<Before> =
    std::tuple{Field{1, &Before::name}, Field{2, &Before::dropped}, Field{3, &Before::is_on}};
template <>
constexpr auto fields<After> = std::tuple{
    Field{1, &After::name},  Field{3, &After::is_on}, Field{4, &After::added},
    Field{5, &After::table}, Field{6, &After::inner}, Field{7, &After::time},
};

namespace {

After full() {
  return {0, false, "shot", {{"", {"", "a"}}, {"b", {}}}, Before{"", -1}, std::chrono::seconds(0)};
}

TEST(StoredFormat, ZerosAndEmptyValuesAreKept) { EXPECT_EQ(read<After>(write(full())), full()); }

TEST(StoredFormat, MembersMayBeAddedRemovedAndReordered) {
  EXPECT_EQ(read<After>(write(Before{"shot", -5, false})),
            (After{.added = 42, .is_on = false, .name = "shot"}));
  EXPECT_EQ(read<Before>(write(full())), (Before{"shot", 0, false}));
}

TEST(StoredFormat, WhatIsCutShortCannotBeRead) {
  const std::string bytes = write(full());
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(read<After>(bytes.substr(0, size))) << size;
}

TEST(StoredFormat, AFieldOfTheWrongKindOrRangeCannotBeRead) {
  using namespace std::string_literals;
  EXPECT_TRUE(read<Before>("\x80\x00\x0a\x02\x18\x01"s));
  EXPECT_FALSE(read<Before>("\x80\x00\x0a\x02\x18\x02"s));
  EXPECT_FALSE(read<Before>("\x80\x00\x0a\x02\x08\x01"s));
}

}  // namespace
}  // namespace vproc::stored
