// A farm that is upgraded as a whole keeps its jobs' records.
#include "jobs/ledger/stored_record.h"

#include <gtest/gtest.h>

#include "base/wire.h"

namespace vproc::ledger {
namespace {

JobRecord read_hex(std::string_view hex) {
  std::string bytes;
  for (std::size_t at = 0; at < hex.size(); at += 2)
    bytes += static_cast<char>(std::stoi(std::string(hex.substr(at, 2)), nullptr, 16));
  return decode_stored_record(bytes).value_or(JobRecord{});
}

TEST(StoredRecord, ThatOfThePreviousReleaseIsRead) {
  const JobRecord failed = read_hex(
      "b2f9990381600006657869742037cae0d1a1dd68a01f00010303f1ceb9fca5a6f9be480002766d01000701e2e0d1a1dd68"
      "000000000000000000");
  EXPECT_EQ(failed.command, "exit 7");
  EXPECT_EQ(failed.status, Status::exited(7));
  const JobRecord detached = read_hex(
      "8495bd02812000092f62696e2f74727565cae2d1a1dd68a01f0101000000000001000001b2e4d1a1dd680000132f6d6e74"
      "2f76702d353139363432302e6f7574000473686f7400000000");
  EXPECT_EQ(detached.name, "shot");
  EXPECT_EQ(detached.status, Status::exited(0));
}

// Whoever changes the layout again has to go on reading this one.
TEST(StoredRecord, HasEveryItemOfItsLists) {
  JobRecord record{.id = {5'000'000, 1}};
  record.after = std::vector<Prerequisite>{{{5'000'001, 1}, true}, {{5'000'002, 1}, false}};
  record.told_to_end_by = std::set<std::uint64_t>{7, 8};
  record.unlisted_groups = std::set<std::uint32_t>{100, 200};
  record.programs = ModelsPrograms{{"/bin/a", {.size = 1}}, {"/bin/b", {.size = 2}}};
  EXPECT_EQ(ledger::decode_stored_record(ledger::encode_stored_record(record)), record);
}

TEST(StoredRecord, ThatOfProtocolFiveIsRead) {
  const JobRecord killed = read_hex(
      "f2bda303814000076b696c6c202424aaa0d2a1dd68a01f00010302b4e3f3b4d8f5aef7300002766d0001010f01c2a0d2a1"
      "dd68000000000000000000");
  EXPECT_EQ(killed.command, "kill $$");
  EXPECT_EQ(killed.status, Status::killed(SIGTERM));
}

// Some of these fit protocol 7's layout too, in which the count of frames becomes the length of a text.
TEST(StoredRecord, ThatCanBeReadInBothLayoutsIsReadInItsOwn) {
  using namespace std::string_literals;
  JobRecord record{.grace = {}, .status = Status::exited(0), .ended = std::chrono::years(57)};
  record.client.machine = "desk";
  for (std::uint64_t frames = 0; frames < 30; ++frames) {
    record.progress.ensure().total.begun = frames;
    const std::string previous = std::string(12, '\0') + "\4desk\1\0\0"s + encode(record.ended) +
                                 "\0\0\0\0\0\1"s + encode(frames) + std::string(8, '\0');
    EXPECT_EQ(decode_stored_record(previous), record);
  }
}

}  // namespace
}  // namespace vproc::ledger
