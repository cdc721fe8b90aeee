// The frames that a client and a daemon exchange. docs/internals/client-protocol.md describes them in full.
//
// A request is a plain struct with a `static constexpr std::string_view name`, a `Reply` type and, if its
// answer comes in pieces, an `Item` type. A call gets any number of items, then one reply or one failure.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/wire.h"

namespace vproc::client {

// Rises when an existing message changes. A new request needs no new version.
inline constexpr std::uint32_t protocol_version = 11;

// A request may say that it and its answers are `unchanged_since` a version. Clients that old are then served
// it.
template <class Request>
constexpr std::uint32_t oldest_version_of() {
  if constexpr (requires { Request::unchanged_since; }) return Request::unchanged_since;
  return protocol_version;
}

inline constexpr std::size_t longest_request = 8 << 20;  // Bytes. Answers may be longer.
// In all of a request's lists. An item of one byte may take a hundred on the node. Linux gives no program so
// many arguments.
inline constexpr std::size_t most_items_in_request = 3 << 18;

// Chosen by the client, and unique among its unanswered calls.
using CallId = std::uint64_t;
inline constexpr CallId no_call = 0;  // A notice: the daemon answers only if it ends the connection.
// Its items are fresh passports, which a node sends unasked to a client that it has given one.
inline constexpr CallId passport_call = ~CallId{1};
// Its item is a ticket for the job that the client is about to be given, if it has one for other nodes.
inline constexpr CallId job_ticket_call = ~CallId{2};

struct RequestFrame {
  std::uint32_t version = protocol_version;  // First in every version, so that a mismatch can be explained.
  CallId call = no_call;
  std::string_view name;
  std::string_view body;
};

struct AnswerFrame {
  enum class Kind : std::uint8_t { item, reply, failure };
  CallId call = no_call;
  Kind kind = Kind::reply;
  std::string_view body;
};

struct Failure {
  Error error = Error::invalid;
  std::string message;  // A sentence for the user.
};

template <class T>
using Answer = tl::expected<T, Failure>;

inline tl::unexpected<Failure> failure(Error error, std::string message = {}) {
  if (message.empty()) message = describe(error);
  return tl::unexpected(Failure{error, std::move(message)});
}

struct Done {};

template <class Request>
concept Streamed = requires {
  typename Request::Item;
};

template <class Request>
std::string request_frame(CallId call, const Request& request) {
  const std::string body = encode(request);
  return encode(RequestFrame{.call = call, .name = Request::name, .body = body});
}

template <class Body>
std::string answer_frame(CallId call, AnswerFrame::Kind kind, const Body& value) {
  const std::string body = encode(value);
  return encode(AnswerFrame{call, kind, body});
}

// Shows that the node is running and holds its lease.
struct Ping {
  static constexpr std::string_view name = "ping";
  static constexpr std::uint32_t unchanged_since = 3;
  using Reply = Done;
};

}  // namespace vproc::client
