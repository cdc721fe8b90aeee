#include "cli/watch/http.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/numbers.h"

namespace vproc::cli::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using beast::http::field;
using namespace std::chrono_literals;

std::string percent_decoded(std::string text) {
  for (std::size_t at = text.find('%'); at != std::string::npos; at = text.find('%', at + 1)) {
    if (const auto byte = parse_number<unsigned char>(text.substr(at + 1, 2), 16))
      text.replace(at, 3, 1, static_cast<char>(*byte));
  }
  return text;
}

Request digest(const beast::http::request<beast::http::empty_body>& message) {
  using Halves = std::pair<std::string, std::string>;
  const Halves target = absl::StrSplit(std::string(message.target()), absl::MaxSplits('?', 1));
  Request request{.method = std::string(message.method_string()), .path = target.first};
  for (const absl::string_view pair : absl::StrSplit(target.second, '&', absl::SkipEmpty())) {
    const Halves halves = absl::StrSplit(pair, absl::MaxSplits('=', 1));
    request.query.emplace(halves.first, percent_decoded(halves.second));
  }
  const Halves authorization = absl::StrSplit(std::string(message[field::authorization]), ' ');
  if (authorization.first == "Bearer") request.bearer_token = authorization.second;
  return request;
}

// One request, and its response.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  explicit Exchange(tcp::socket socket) : stream_(std::move(socket)) {}

  void serve(const Handler& handler) {
    stream_.expires_after(10s);
    beast::http::async_read(stream_, buffer_, request_,
                            [self = shared_from_this(), &handler](beast::error_code error, std::size_t) {
                              if (!error)
                                handler(digest(self->request_),
                                        [self](Response response) { self->send(std::move(response)); });
                            });
  }

 private:
  void send(Response response) {
    response_.result(response.status);
    response_.set(field::content_type, response.content_type);
    response_.set(field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set(field::x_frame_options, "DENY");
    response_.set("Referrer-Policy", "no-referrer");
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    stream_.expires_after(30s);
    beast::http::async_write(stream_, response_,
                             [self = shared_from_this()](beast::error_code, std::size_t) {});
  }

  beast::tcp_stream stream_;
  beast::flat_buffer buffer_;
  beast::http::request<beast::http::empty_body> request_;
  beast::http::response<beast::http::string_body> response_;
};

struct Listener : std::enable_shared_from_this<Listener> {
  Listener(asio::io_context& loop, const tcp::endpoint& endpoint, Handler request_handler)
      : acceptor(loop, endpoint), pause(loop), handler(std::move(request_handler)) {}

  void accept() {
    acceptor.async_accept([self = shared_from_this()](beast::error_code error, tcp::socket socket) {
      if (!error) std::make_shared<Exchange>(std::move(socket))->serve(self->handler);
      self->pause.expires_after(error ? 100ms : 0ms);  // Out of descriptors, most likely.
      self->pause.async_wait([self](beast::error_code) { self->accept(); });
    });
  }

  tcp::acceptor acceptor;
  asio::steady_timer pause;
  Handler handler;
};

}  // namespace

std::uint16_t listen(asio::io_context& loop, const std::string& address, std::uint16_t port,
                     Handler handler) {
  try {
    const auto listener = std::make_shared<Listener>(
        loop, tcp::endpoint(asio::ip::make_address(address), port), std::move(handler));
    listener->accept();
    return listener->acceptor.local_endpoint().port();
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on {} port {}: {}", address, port, error.code().message()));
  }
}

}  // namespace vproc::cli::http
