// A farm that is upgraded as a whole keeps what its store says.
#include "membership/stored_charter.h"

#include <gtest/gtest.h>

namespace vproc::membership {
namespace {

// What a cluster of two nodes that spoke protocol 4 had stored after `vp count lic 7`.
constexpr std::string_view previous_record =
    "04c4fa8fe5bedbd6c8270403020102010101808cee891a00000104236c6963013702010101000102766d113132372e392e38302e"
    "39393a32313030310280b0aef0fb01000198bdf796b5eae7846e808cee891a0001000001020202000102766d113132372e392e38"
    "302e39393a32313030320280b0aef0fb0100018487fb97f18d8eaa64808cee891a0001000002";

TEST(StoredCharter, ThatOfThePreviousReleaseIsRead) {
  std::string bytes;
  for (std::size_t at = 0; at < previous_record.size(); at += 2)
    bytes += static_cast<char>(std::stoi(std::string(previous_record.substr(at, 2)), nullptr, 16));
  const std::optional<Charter> charter = decode_stored_charter(bytes);
  ASSERT_TRUE(charter && charter->is_well_formed());
  const View view = charter.value_or(Charter{}).view();
  EXPECT_EQ(view.members.size(), 2U);
  EXPECT_EQ(view.settings.at("#lic"), "7");
}

}  // namespace
}  // namespace vproc::membership
