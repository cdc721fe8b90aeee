// Whatever answers in etcd's place cannot crash us, and only a whole answer counts.
#include <gtest/gtest.h>

#include <random>

#include "etcd/messages.h"

namespace vproc::etcd {
namespace {

using namespace std::string_literals;

enum class Frame : char { data = 0, headers = 1, reset = 3, settings = 4, go_away = 7 };
constexpr char end_of_stream = 1, end_of_headers = 4;

std::string frame(Frame type, char flags, char stream, const std::string& payload) {
  return std::string{0, 0,     static_cast<char>(payload.size()), static_cast<char>(type), flags, 0, 0,
                     0, stream} +
         payload;
}

std::string trailers(char status) {
  return frame(Frame::headers, end_of_stream | end_of_headers, 1, "\0\x0bgrpc-status\x01"s + status);
}

// A TxnResponse: a header with term 7, and "succeeded".
const std::string success = "\x0a\x02\x20\x07\x10\x01";
const std::string opening =
    frame(Frame::settings, 0, 0, "") + frame(Frame::headers, end_of_headers, 1, "\x88");
const std::string message = frame(Frame::data, 0, 1, "\0\0\0\0\x06"s + success);

std::optional<std::string> answer_in(const std::string& bytes) {
  GrpcSession session("http", "etcd");
  session.call(transaction_request("/", {}));
  session.take_output();
  for (const char byte : bytes) {
    if (!session.receive({&byte, 1})) break;
    session.take_output();
  }
  const auto outcome = session.take_outcome();
  return outcome && outcome->second ? std::optional(*outcome->second) : std::nullopt;
}

TEST(BadAnswers, OnlyAWholeMessageWithGoodTrailersIsAnAnswer) {
  ASSERT_EQ(answer_in(opening + message + trailers('0')), success);
  EXPECT_TRUE(parse_transaction(success).value().made);
  EXPECT_FALSE(answer_in(opening + message));
  EXPECT_FALSE(answer_in(opening + message + trailers('2')));
  EXPECT_FALSE(answer_in(opening + message + frame(Frame::reset, 0, 1, "\0\0\0\0"s)));
  EXPECT_FALSE(answer_in(opening + trailers('0')));
  EXPECT_FALSE(answer_in(opening + message + message + trailers('0')));
  // Without its last field, a commit that was made would read as refused.
  EXPECT_FALSE(
      answer_in(opening + frame(Frame::data, 0, 1, "\0\0\0\0\x06"s + success.substr(0, 4)) + trailers('0')));
  EXPECT_FALSE(answer_in("HTTP/1.1 400 Bad Request\r\n\r\n"));
  EXPECT_FALSE(parse_transaction(""));
}

TEST(BadAnswers, AMemberThatIsGoingAwayGetsNoMoreCalls) {
  GrpcSession session("http", "etcd");
  EXPECT_TRUE(session.takes_calls());
  std::ignore =
      session.receive(frame(Frame::settings, 0, 0, "") + frame(Frame::go_away, 0, 0, std::string(8, 0)));
  EXPECT_FALSE(session.takes_calls());
}

TEST(BadAnswers, DamageAnywhereIsSurvived) {
  std::minstd_rand random(1);
  const auto damaged = [&](std::string bytes) {
    for (auto count = 1 + random() % 3; count > 0; --count)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    return bytes;
  };
  const std::string page = "\x0a\x02\x18\x09\x12\x07\x0a\x02/k\x2a\x01v\x18\x01";
  ASSERT_EQ(parse_range("/", page).value().entries, (Store::Entries{{"k", "v"}}));
  for (int run = 0; run < 50'000; ++run) {
    EXPECT_NO_THROW(answer_in(damaged(opening + message + trailers('0'))));
    EXPECT_NO_THROW(parse_range("/", damaged(page)));
    EXPECT_NO_THROW(parse_transaction(damaged(success)));
    EXPECT_NO_THROW(parse_leadership(damaged(success)));
  }
}

}  // namespace
}  // namespace vproc::etcd
