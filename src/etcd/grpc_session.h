// The client's end of unary gRPC calls, one at a time, over HTTP/2. Bytes go in and come out: it does no I/O.
#pragma once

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

class GrpcSession {
 public:
  GrpcSession(std::string scheme, std::string authority);
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;

  bool takes_calls() const;  // Not once the server has said that it is going away.
  void call(const Request& request);
  std::optional<Outcome> take_outcome();

  std::string take_output();
  // After an error the session is of no more use.
  tl::expected<void, std::string> receive(std::string_view bytes);

 private:
  struct Callbacks;
  struct Exchange {
    std::int32_t stream = 0;
    std::string request;
    std::size_t sent = 0;
    std::string answer;
    std::string status, complaint;  // From the trailers.
  };

  std::string scheme_, authority_;
  Exchange exchange_;
  std::optional<Outcome> outcome_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace vproc::etcd
