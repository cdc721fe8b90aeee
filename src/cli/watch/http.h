// A small HTTP server on a client's event loop.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace boost::asio {
class io_context;
}

namespace vproc::cli::http {

struct Request {
  std::string method, path;
  std::map<std::string, std::string> query;
  std::string bearer_token;
};

struct Response {
  unsigned status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

using Respond = std::function<void(Response)>;
using Handler = std::function<void(const Request&, Respond)>;

// Serves for as long as the loop runs, and gives the port, which is a free one if `port` is 0.
// Throws if the address cannot be had.
std::uint16_t listen(boost::asio::io_context& loop, const std::string& address, std::uint16_t port,
                     Handler handler);

}  // namespace vproc::cli::http
