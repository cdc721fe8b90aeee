#include "daemon/spare_buffers.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace vproc {
namespace {

constexpr std::size_t size = 100'000;

TEST(SpareBuffers, ABlockIsUsedAgainForARequestOfNearlyItsSize) {
  SpareBuffers spares;
  void* const block = std::malloc(size);
  const auto address = reinterpret_cast<std::uintptr_t>(block);
  spares.give(block);
  EXPECT_EQ(spares.take(2 * size), nullptr);
  EXPECT_EQ(spares.take(size / 3), nullptr);
  void* const again = spares.take(size - 1000);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(again), address);
  EXPECT_EQ(spares.take(size - 1000), nullptr);
  std::free(again);
}

TEST(SpareBuffers, LittleIsKeptAndNotForLong) {
  SpareBuffers spares;
  spares.give(std::malloc(100));
  EXPECT_EQ(spares.bytes(), 0U);
  for (int count = 0; count < 200; ++count) spares.give(std::malloc(10 * size));
  EXPECT_LE(spares.bytes(), SpareBuffers::most_bytes);
  spares.sweep();
  EXPECT_GT(spares.bytes(), 0U);
  spares.sweep();
  EXPECT_EQ(spares.bytes(), 0U);
}

}  // namespace
}  // namespace vproc
