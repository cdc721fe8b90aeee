#include "etcd/connection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/un.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <regex>

#include "net/socket.h"

namespace vproc::etcd {

namespace asio = boost::asio;
using boost::system::error_code;
using Protocol = asio::generic::stream_protocol;

class Connection::Line : public std::enable_shared_from_this<Line> {
 public:
  Line(asio::io_context& io, Endpoint endpoint, std::shared_ptr<asio::ssl::context> tls)
      : endpoint_(std::move(endpoint)),
        tls_context_(std::move(tls)),
        resolver_(io),
        socket_(io),
        session_(endpoint_.kind == Endpoint::Kind::https ? "https" : "http",
                 endpoint_.kind == Endpoint::Kind::unix_socket ? "etcd" : endpoint_.host) {}

  bool takes_calls() const { return !closed_ && session_.takes_calls(); }

  // It asks the kernel, since a daemon that is short of CPU may not have heard yet.
  bool is_connecting() const {
    error_code error;
    socket_.remote_endpoint(error);
    return error == asio::error::not_connected;
  }

  bool is_blocked() {
    const net::Progress progress = net::progress_of(socket_.native_handle());
    return progress.is_connecting || progress.is_resending;
  }

  Duration silence() const { return awaited_since_ ? net::now() - *awaited_since_ : Duration(); }

  StreamId call(const Request& request, std::function<void(Outcome)> done) {
    const StreamId stream = session_.call(request);
    pending_[stream] = std::move(done);
    if (!awaited_since_) awaited_since_ = net::now();
    if (!std::exchange(has_begun_, true)) resolve();
    write();
    return stream;
  }

  void cancel(StreamId stream) {
    if (pending_.erase(stream) == 0 || closed_) return;
    session_.cancel(stream);
    write();
  }

  void close() {
    closed_ = true;
    resolver_.cancel();
    error_code ignored;
    socket_.close(ignored);
  }

  void abandon() {
    pending_.clear();
    close();
  }

 private:
  // A completion handler that goes on to `step`, unless the operation failed or was abandoned.
  template <class Step>
  auto then(Step step) {
    return [self = shared_from_this(), step](error_code error, const auto&... results) {
      if (self->closed_) return;
      if (error) {
        self->fail(error.message());
      } else {
        step(results...);
      }
    };
  }

  void resolve() {
    if (endpoint_.kind == Endpoint::Kind::unix_socket) {
      return connect({asio::local::stream_protocol::endpoint(endpoint_.host)});
    }
    // Looking up a name starts a thread, which an address does not need.
    error_code is_name;
    const auto address = asio::ip::make_address(endpoint_.host, is_name);
    if (!is_name) {
      return connect(
          {asio::ip::tcp::endpoint(address, static_cast<std::uint16_t>(std::stoi(endpoint_.port)))});
    }
    resolver_.async_resolve(endpoint_.host, endpoint_.port, then([this](const auto& found) {
                              std::vector<Protocol::endpoint> addresses;
                              for (const auto& entry : found) addresses.emplace_back(entry.endpoint());
                              connect(addresses);
                            }));
  }

  void connect(const std::vector<Protocol::endpoint>& addresses) {
    asio::async_connect(socket_, addresses, then([this](const auto&) {
                          ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
                          error_code not_tcp;
                          socket_.set_option(asio::ip::tcp::no_delay(true), not_tcp);
                          if (endpoint_.kind == Endpoint::Kind::https) {
                            shake_hands();
                          } else {
                            converse();
                          }
                        }));
  }

  void shake_hands() {
    tls_.emplace(socket_, *tls_context_);
    tls_->set_verify_callback(asio::ssl::host_name_verification(endpoint_.host));
    static constexpr std::array<unsigned char, 3> only_http2{2, 'h', '2'};
    SSL_set_alpn_protos(tls_->native_handle(), only_http2.data(), only_http2.size());
    tls_->async_handshake(asio::ssl::stream_base::client, then([this] { converse(); }));
  }

  void converse() {
    is_conversing_ = true;
    write();
    read();
  }

  void write() {
    if (!is_conversing_ || !output_.empty()) return;
    output_ = session_.take_output();
    if (output_.empty()) return;
    const auto written = then([this](std::size_t) {
      std::string().swap(output_);
      write();
      report();
    });
    if (tls_) {
      asio::async_write(*tls_, asio::buffer(output_), written);
    } else {
      asio::async_write(socket_, asio::buffer(output_), written);
    }
  }

  void read() {
    const auto heard = then([this](std::size_t size) {
      const auto understood = session_.receive({input_.data(), size});
      if (!understood) return fail(understood.error());
      write();
      read();
      report();
      awaited_since_ = pending_.empty() ? std::nullopt : std::optional(net::now());
    });
    if (tls_) {
      tls_->async_read_some(asio::buffer(input_), heard);
    } else {
      socket_.async_read_some(asio::buffer(input_), heard);
    }
  }

  void report() {
    while (auto outcome = session_.take_outcome()) {
      if (const auto call = pending_.extract(outcome->first)) call.mapped()(std::move(outcome->second));
    }
  }

  // A whole answer counts, even if the member's last words follow it.
  void fail(const std::string& why) {
    close();
    report();
    while (!pending_.empty()) pending_.extract(pending_.begin()).mapped()(tl::unexpected(why));
  }

  Endpoint endpoint_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  asio::ip::tcp::resolver resolver_;
  Protocol::socket socket_;
  std::optional<asio::ssl::stream<Protocol::socket&>> tls_;
  GrpcSession session_;
  std::array<char, 8192> input_{};
  std::string output_;  // Empty unless a write is under way.
  std::map<StreamId, std::function<void(Outcome)>> pending_;
  std::optional<Instant> awaited_since_;
  bool has_begun_ = false, is_conversing_ = false, closed_ = false;
};

Connection::Connection(asio::io_context& io, Endpoint endpoint, std::shared_ptr<asio::ssl::context> tls)
    : line_(std::make_shared<Line>(io, std::move(endpoint), std::move(tls))) {}

Connection::~Connection() { line_->abandon(); }

bool Connection::takes_calls() const { return line_->takes_calls(); }

bool Connection::is_connecting() const { return line_->is_connecting(); }

bool Connection::is_blocked() const { return line_->is_blocked(); }

Duration Connection::silence() const { return line_->silence(); }

StreamId Connection::call(const Request& request, std::function<void(Outcome)> done) {
  return line_->call(request, std::move(done));
}

void Connection::cancel(StreamId stream) { line_->cancel(stream); }

std::optional<Endpoint> Endpoint::parse(const std::string& url) {
  std::smatch parts;
  if (std::regex_match(url, parts, std::regex("unix:(?://)?(.+)"))) {
    if (parts.str(1).size() >= sizeof(sockaddr_un::sun_path)) return std::nullopt;
    return Endpoint{Kind::unix_socket, parts[1], "", url};
  }
  const std::regex web(R"((https?)://(?:\[([0-9a-fA-F:.]+)\]|([-\w.]+))(?::(\d{1,5}))?/?)");
  if (!std::regex_match(url, parts, web) || (parts[4].matched && std::stoi(parts[4]) > 65535)) {
    return std::nullopt;
  }
  return Endpoint{parts[1] == "https" ? Kind::https : Kind::http, parts.str(2) + parts.str(3),
                  parts[4].matched ? parts.str(4) : "2379", url};
}

tl::expected<std::shared_ptr<asio::ssl::context>, std::string> load_credentials(
    const std::string& ca, const std::string& certificate, const std::string& key) {
  auto tls = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  tls->set_verify_mode(asio::ssl::verify_peer);
  error_code error;
  const auto complaint = [&](const std::string& file) {
    return tl::unexpected(fmt::format("cannot use '{}' for etcd: {}", file, error.message()));
  };
  if (ca.empty()) {
    tls->set_default_verify_paths(error);
  } else {
    tls->load_verify_file(ca, error);
  }
  if (error) return complaint(ca);
  if (certificate.empty()) return tls;
  if (tls->use_certificate_chain_file(certificate, error)) return complaint(certificate);
  if (tls->use_private_key_file(key, asio::ssl::context::pem, error)) return complaint(key);
  return tls;
}

}  // namespace vproc::etcd
