#include "cli/cluster/etcd_member.h"

#include <fmt/core.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>
#include <thread>

namespace vproc::cli {
namespace {

namespace http = boost::beast::http;
using Json = nlohmann::json;

std::optional<Json> call(Server member, const std::string& verb, const Json& body) {
  boost::asio::io_context loop;
  boost::asio::local::stream_protocol::socket socket(loop);
  http::request<http::string_body> request(http::verb::post, "/v3/cluster/member/" + verb, 11, body.dump());
  request.set(http::field::host, "etcd");
  request.prepare_payload();
  boost::system::error_code error;
  socket.connect(member.socket_name(), error);
  if (!error) http::write(socket, request, error);
  if (error) return std::nullopt;

  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  bool answered = false;
  http::async_read(socket, buffer, response, [&](auto failed, std::size_t) { answered = !failed; });
  loop.run_for(3s);
  Json answer = Json::parse(response.body(), nullptr, false);
  return answered && response.result() == http::status::ok && answer.is_object() ? std::optional(answer)
                                                                                 : std::nullopt;
}

// One step, chosen afresh from the list of members, since an unanswered call may have taken effect.
bool is_replaced(Server helper, const Json& peer_url) {
  const auto list = call(helper, "list", Json::object());
  if (!list) return false;
  for (const Json& member : list->value("members", Json::array())) {
    if (member.value("peerURLs", Json()) != Json::array({peer_url})) continue;
    if (!member.contains("name")) return true;  // It has never run.
    call(helper, "remove", {{"ID", member.value("ID", "")}});
    return false;
  }
  call(helper, "add", {{"peerURLs", Json::array({peer_url})}});
  return false;
}

}  // namespace

Outcome<> wipe_etcd_member(const Folder& folder, Server member) {
  std::error_code ignored;
  std::filesystem::current_path(folder.secret(""), ignored);  // A socket's path must be short.
  Json config = Json::parse(net::read_file(member.config_name()).value_or(""), nullptr, false);
  if (!config.is_object() || !config.value("listen-peer-urls", "").starts_with("unix:"))
    return net::failure("only a local cluster's etcd members can be wiped; use etcdctl on a farm");

  const Instant deadline = net::now() + 30s;
  for (int attempt = 0; net::now() < deadline; ++attempt) {
    const Server helper{Server::Kind::etcd, static_cast<std::uint16_t>(attempt % Server::etcd_members + 1)};
    if (helper != member && is_replaced(helper, config["listen-peer-urls"])) {
      std::filesystem::remove_all(config.value("data-dir", ""), ignored);
      config["initial-cluster-state"] = "existing";
      return net::write_file(folder.secret(member.config_name()), config.dump(2), 0600);
    }
    std::this_thread::sleep_for(100ms);
  }
  return net::failure(fmt::format("{} was not wiped: that needs both other members running", member.name()));
}

}  // namespace vproc::cli
