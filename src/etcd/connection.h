// One gRPC connection to one member of etcd, over TCP, TLS or a Unix socket.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "base/timers.h"
#include "etcd/grpc_session.h"

namespace boost::asio::ssl {
class context;
}

namespace vproc::etcd {

struct Endpoint {
  enum class Kind : std::uint8_t { http, https, unix_socket };
  Kind kind = Kind::http;
  std::string host;  // Or the socket's path.
  std::string port;
  std::string url;

  static std::optional<Endpoint> parse(const std::string& url);
};

// From PEM files. With no `ca` the system's are trusted, and with no `certificate` none is shown.
tl::expected<std::shared_ptr<boost::asio::ssl::context>, std::string> load_credentials(
    const std::string& ca, const std::string& certificate, const std::string& key);

class Connection {
 public:
  // `tls` is needed only for https. The member's certificate must name the endpoint's host.
  Connection(boost::asio::io_context& io, Endpoint endpoint, std::shared_ptr<boost::asio::ssl::context> tls);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();  // Drops each pending `done` uncalled.

  // It listens between calls too, and so knows when the member has closed it.
  bool takes_calls() const;
  // Whether the member's machine has yet to accept the connection.
  bool is_connecting() const;
  // Whether the kernel is trying in vain to get our bytes to that machine.
  bool is_blocked() const;
  // Since the member last sent anything, if a call has been made since or is still open. Otherwise 0.
  Duration silence() const;
  // Any number at a time. The first connects.
  StreamId call(const Request& request, std::function<void(Outcome)> done);
  void cancel(StreamId stream);  // Its `done` is dropped. It may have ended already.

 private:
  class Line;
  std::shared_ptr<Line> line_;  // Shared with the operations that are under way.
};

}  // namespace vproc::etcd
