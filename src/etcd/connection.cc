#include "etcd/connection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/un.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <regex>

namespace vproc::etcd {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Protocol = asio::generic::stream_protocol;

constexpr std::size_t max_answer = 256 << 20;

class HttpConnection final : public Connection, public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(asio::io_context& io, Endpoint endpoint, std::shared_ptr<asio::ssl::context> tls)
      : endpoint_(std::move(endpoint)), tls_context_(std::move(tls)), resolver_(io), socket_(io) {}

  void post(const Request& request, std::function<void(Outcome)> done) override {
    done_ = std::move(done);
    request_ = {http::verb::post, request.path, 11, request.body};
    request_.set(http::field::host, endpoint_.kind == Endpoint::Kind::unix_socket ? "etcd" : endpoint_.host);
    request_.prepare_payload();
    socket_.is_open() ? send() : resolve();
  }

  void close() override {
    done_ = nullptr;
    resolver_.cancel();
    error_code ignored;
    socket_.close(ignored);
  }

 private:
  // A completion handler that goes on to `step`, unless the operation failed or was abandoned.
  template <class Step>
  auto then(Step step) {
    return [self = shared_from_this(), step](error_code error, const auto&... results) {
      if (!self->done_) return;
      error ? self->finish(tl::unexpected(error.message())) : step(results...);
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
                          endpoint_.kind == Endpoint::Kind::https ? shake_hands() : send();
                        }));
  }

  void shake_hands() {
    tls_.emplace(socket_, *tls_context_);
    tls_->set_verify_callback(asio::ssl::host_name_verification(endpoint_.host));
    tls_->async_handshake(asio::ssl::stream_base::client, then([this] { send(); }));
  }

  void send() { tls_ ? exchange(*tls_) : exchange(socket_); }

  template <class Stream>
  void exchange(Stream& stream) {
    answer_.emplace().body_limit(max_answer);
    http::async_write(stream, request_, then([this, &stream](std::size_t) {
                        http::async_read(stream, buffer_, *answer_,
                                         then([this](std::size_t) { conclude(); }));
                      }));
  }

  void conclude() {
    auto answer = answer_->release();
    if (answer.result() == http::status::ok) return finish(std::move(answer.body()));
    finish(tl::unexpected(std::to_string(answer.result_int()) + " " + answer.body().substr(0, 200)));
  }

  void finish(Outcome outcome) { std::exchange(done_, nullptr)(std::move(outcome)); }

  Endpoint endpoint_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  asio::ip::tcp::resolver resolver_;
  Protocol::socket socket_;
  std::optional<asio::ssl::stream<Protocol::socket&>> tls_;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> answer_;
  std::function<void(Outcome)> done_;
};

}  // namespace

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
  ca.empty() ? tls->set_default_verify_paths(error) : tls->load_verify_file(ca, error);
  if (error) return complaint(ca);
  if (certificate.empty()) return tls;
  if (tls->use_certificate_chain_file(certificate, error)) return complaint(certificate);
  if (tls->use_private_key_file(key, asio::ssl::context::pem, error)) return complaint(key);
  return tls;
}

std::shared_ptr<Connection> Connection::make(asio::io_context& io, Endpoint endpoint,
                                             std::shared_ptr<asio::ssl::context> tls) {
  return std::make_shared<HttpConnection>(io, std::move(endpoint), std::move(tls));
}

}  // namespace vproc::etcd
