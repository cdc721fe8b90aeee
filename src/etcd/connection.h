// One HTTP connection to one member of etcd, over TCP, TLS or a Unix socket.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "etcd/gateway.h"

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
  // The body of a successful answer, or why there was none.
  using Outcome = tl::expected<std::string, std::string>;

  // `tls` is needed only for https. The member's certificate must name the endpoint's host.
  static std::shared_ptr<Connection> make(boost::asio::io_context& io, Endpoint endpoint,
                                          std::shared_ptr<boost::asio::ssl::context> tls);
  virtual ~Connection() = default;

  // One at a time, and none after a failure. The first connects.
  virtual void post(const Request& request, std::function<void(Outcome)> done) = 0;
  // Drops the pending `done` uncalled.
  virtual void close() = 0;
};

}  // namespace vproc::etcd
