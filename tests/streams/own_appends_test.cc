#include "streams/own_appends.h"

#include <gtest/gtest.h>

namespace vproc::streams {
namespace {

class UnreachableLog : public ClientDevices {
  OrErrno<std::string> read(Channel, std::size_t, Until) override { return ""; }
  OrErrno<bool> probe(Channel) override { return true; }
  OrErrno<std::size_t> write(Channel, std::string_view data) override { return data.size(); }
  bool appends(Channel, std::uint32_t) const override { return true; }
  std::optional<Answer> perform(const ClientRequest&) override { return Answer{.error = ETIMEDOUT}; }
};

TEST(OwnAppends, FileThatCannotBeDescribedIsNotTakenForOneWithNoKeeper) {
  UnreachableLog devices;
  const OwnAppends::Way way = OwnAppends().route(devices, {.data = "line\n"}, [](const auto&) {});
  ASSERT_TRUE(std::holds_alternative<appends::Appended>(way));
  EXPECT_EQ(std::get<appends::Appended>(way).error, ETIMEDOUT);
}

}  // namespace
}  // namespace vproc::streams
