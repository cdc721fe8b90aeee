// A keeper of one release must go on talking to the daemons of all later ones. These bytes are the first
// release's.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "frames/kept_notes.h"
#include "keeper/protocol.h"

namespace vproc::keeper {
namespace {

template <class Message>
void expect_same(const Message& message, std::string_view hex) {
  const auto recorded = stored::read<Message>(absl::HexStringToBytes(std::string(hex)));
  EXPECT_TRUE(recorded && encode(*recorded) == encode(message))
      << "it is now written as " << absl::BytesToHexString(stored::write(message));
}

TEST(KeepersMessages, ReadAsTheyWereFirstWritten) {
  expect_same(Order{1,
                    2s,
                    3s,
                    true,
                    /*is_to_be_killed=*/false,
                    true,
                    4,
                    5,
                    true,
                    true,
                    {{SIGINT, Signal::Reach::all, true}}},
              "80000a2208011080d0acf30e1880f882ad162001280130043805400148015206080210021801");
  const Booking booking{{1, 2}, Uid{3}, "show", {4, 5}, {6, 7}, 8, 9, {{"nuke", 1}}, {{"gpu", {"0", "1"}}},
                        true};
  expect_same(Report{booking,
                     {{1, 2, 3, "/log"}},
                     4,
                     5s,
                     {6, 7, 8},
                     Output{9, 2, "line"},
                     Question{10, Question::Use::refused, "why"},
                     End{256, "trouble"},
                     11,
                     12},
              "80000a80010a370a040801100210031a0473686f772204080410052a04080610073008380942080a046e756b651001"
              "4a0b0a036770751201301201315001120c08011002180322042f6c6f6718042080c8afa0252a06080610071808320a"
              "080910041a046c696e653a09080a10021a03776879420c088004120774726f75626c654816500c");
}

TEST(KeepersMessages, SayWhoMayInheritAFrameAsTheyFirstDid) {
  expect_same(Booking{.jobs_attempt = 1, .receipts = "/receipts", .patience = 2s},
              "80000a2f0a040800100010001a002204080010002a0408001000300038005000580162092f72656365697074736880"
              "d0acf30e");
}

TEST(KeptNotes, ReadAsTheyWereFirstWritten) {
  const frames::KeptNote note{1,   {2, 3},   "command", {4, 5},    NodeId{6},  "render6",
                              7ms, "inputs", "/shot",   {"1.exr"}, {"before"}, "/tmpdir"};
  const auto recorded = frames::KeptNote::parse(absl::HexStringToBytes(
      "80000a4b08011204080210031a07636f6d6d616e642204080410052806320772656e64657236380e4206696e707574734a052f"
      "73686f745205312e6578725a066265666f726562072f746d70646972"));
  EXPECT_TRUE(recorded && encode(*recorded) == encode(note))
      << "it is now written as " << absl::BytesToHexString(note.bytes());
}

}  // namespace
}  // namespace vproc::keeper
