#include "likeness/stored_facts.h"

#include <gtest/gtest.h>

namespace vproc::likeness {
namespace {

const ModelsFacts some_facts{
    .marks = {{Item{"/opt/a", Facet::bytes}.key(), 7}},
    .links = {{"/opt/current", "v2"}},
    .files = {{{"/opt/b"}, {.inodes = {2, 3}, .last = {.path = "/opt/b", .digest = 9}}}},
    .programs = {{.path = "/bin/c", .size = 4}},
    .commands = {{5, {{.path = "/bin/c"}, {.path = "/bin/sh"}}}}};

TEST(StoredFacts, ComeBackWhole) {
  const std::vector<ModelsFacts> read = decode_entries(encode_entry(some_facts) + encode_entry({}));
  ASSERT_EQ(read.size(), 2);
  EXPECT_EQ(encode(read[0]), encode(some_facts));
}

TEST(StoredFacts, EndAtAnEntryThatACrashHasCutOrLeftBlank) {
  const std::string entry = encode_entry(some_facts);
  for (std::size_t kept = 0; kept < entry.size(); ++kept) {
    const std::string cut = entry + entry.substr(0, kept);
    EXPECT_EQ(decode_entries(cut).size(), 1) << kept;
    if (entry.find_first_not_of('\0', kept) == std::string::npos) continue;
    EXPECT_EQ(decode_entries(cut + std::string(entry.size(), '\0')).size(), 1) << kept;
  }
}

}  // namespace
}  // namespace vproc::likeness
