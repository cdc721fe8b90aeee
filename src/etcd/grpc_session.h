// The client's end of unary gRPC calls over HTTP/2. Bytes go in and come out: it does no I/O.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

struct nghttp2_session;

namespace vproc::etcd {

struct Request {
  std::string method;
  std::string body;
};

// The body of a successful answer, or why there was none.
using Outcome = tl::expected<std::string, std::string>;

using StreamId = std::int32_t;

class GrpcSession {
 public:
  GrpcSession(std::string scheme, std::string authority);
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;

  bool takes_calls() const;  // Not once the server has said that it is going away.
  StreamId call(const Request& request);
  void cancel(StreamId stream);
  std::optional<std::pair<StreamId, Outcome>> take_outcome();

  std::string take_output();
  // After an error the session is of no more use.
  tl::expected<void, std::string> receive(std::string_view bytes);

 private:
  struct Callbacks;
  struct Exchange {
    std::string request;
    std::size_t sent = 0;
    std::string answer;
    std::string status, complaint;  // From the trailers.
  };

  std::string scheme_, authority_;
  std::map<StreamId, Exchange> exchanges_;
  std::deque<std::pair<StreamId, Outcome>> outcomes_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace vproc::etcd
