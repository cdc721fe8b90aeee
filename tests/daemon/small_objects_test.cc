#include "daemon/small_objects.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <span>
#include <thread>

namespace vproc {
namespace {

constexpr std::size_t page = SmallObjects::page_size;

std::vector<void*> fill(SmallObjects& heap, std::size_t size) {
  std::vector<void*> objects;
  while (void* object = heap.allocate(size)) objects.push_back(object);
  return objects;
}

bool is_resident(void* object) {
  unsigned char flags = 0;
  char* const start = static_cast<char*>(object) - reinterpret_cast<std::uintptr_t>(object) % page;
  EXPECT_EQ(mincore(start, page, &flags), 0);
  return (flags & 1) != 0;
}

TEST(SmallObjects, ObjectsKeepTheirBytesAsOthersComeAndGoAndPagesAreTrimmed) {
  SmallObjects heap(1024 * page);
  std::mt19937 random(1);
  std::vector<std::span<char>> live;
  const auto mark_of = [](std::span<char> object) { return static_cast<char>(object.size() % 255 + 1); };
  for (int round = 0; round < 200; ++round) {
    for (std::size_t wanted = random() % 3000; live.size() < wanted;) {
      const std::size_t size = 1 + random() % SmallObjects::largest;
      live.emplace_back(static_cast<char*>(heap.allocate(size)), size);
      ASSERT_TRUE(heap.owns(live.back().data()));
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(live.back().data()) % alignof(std::max_align_t), 0);
      std::ranges::fill(live.back(), mark_of(live.back()));
    }
    std::ranges::shuffle(live, random);
    for (std::size_t kept = random() % 1000; live.size() > kept; live.pop_back()) {
      ASSERT_EQ(std::ranges::count(live.back(), mark_of(live.back())), live.back().size());
      heap.release(live.back().data());
    }
    heap.trim();
  }
}

TEST(SmallObjects, LastingObjectsDoNotPinThePagesOfPassingOnes) {
  SmallObjects heap(1024 * page);
  std::vector<void*> passing;
  for (int i = 0; i < 1000; ++i) {
    heap.allocate(128);
    passing.push_back(heap.allocate(512));
  }
  for (void* object : passing) heap.release(object);
  EXPECT_EQ(std::ranges::count_if(passing, is_resident), 1000);
  heap.trim();
  EXPECT_LE(std::ranges::count_if(passing, is_resident), page / 512);
}

TEST(SmallObjects, WhatAnotherThreadReleasesIsUsedAgainForAnySize) {
  SmallObjects heap(64 * page);
  const std::vector<void*> objects = fill(heap, 64);
  ASSERT_EQ(objects.size(), page);
  const auto release = [&](std::span<void* const> some) {
    for (void* object : some) heap.release_later(object);
  };
  {
    const std::jthread first(release, std::span(objects).first(page / 2));
    const std::jthread second(release, std::span(objects).last(page / 2));
  }
  EXPECT_EQ(fill(heap, 512).size() * 512 + fill(heap, 64).size() * 64, 64 * page);
}

TEST(SmallObjects, StopsTheProcessWhenAnObjectIsReleasedTwice) {
  SmallObjects heap(page);
  const std::vector<void*> objects = fill(heap, 8);
  heap.release(objects[0]);
  heap.release(objects[1]);
  EXPECT_DEATH(heap.release(objects[0]), "freed twice");
}

TEST(SmallObjects, LeavesToMallocWhatIsLargeAndEverythingIfItHasNoAddresses) {
  EXPECT_EQ(SmallObjects(page).allocate(SmallObjects::largest + 1), nullptr);
  SmallObjects refused(std::size_t{1} << 62);
  EXPECT_EQ(refused.allocate(8), nullptr);
  EXPECT_FALSE(refused.owns(nullptr));
}

}  // namespace
}  // namespace vproc
