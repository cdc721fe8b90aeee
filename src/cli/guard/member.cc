#include "cli/guard/member.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "etcd/connection.h"
#include "etcd/messages.h"

namespace vproc::guard {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// etcd passes over a key that it does not know.
constexpr const char* token_key = "initial-cluster-token";
constexpr const char* cluster_key = "vproc-cluster-id";

Outcome<Json> read_settings(const fs::path& config) {
  return net::read_file(config).and_then([&](const std::string& text) -> Outcome<Json> {
    Json settings = Json::parse(text, nullptr, false);
    for (const char* key : {"name", "data-dir", "listen-peer-urls", "initial-cluster"}) {
      if (!settings.is_object() || !settings[key].is_string())
        return net::failure(fmt::format("{} is not a JSON object with \"{}\"", config.native(), key));
    }
    for (const char* key : {token_key, cluster_key}) {
      if (settings.contains(key) && !settings[key].is_string())
        return net::failure(fmt::format("\"{}\" in {} must be a string", key, config.native()));
    }
    return settings;
  });
}

}  // namespace

Outcome<Member> Member::load(const fs::path& config) {
  const auto settings = read_settings(config);
  if (!settings) return net::failure(settings.error());
  Member member{.config = absolute(config),
                .name = settings->value("name", ""),
                .peer_url = settings->value("listen-peer-urls", ""),
                .initial_cluster = settings->value("initial-cluster", ""),
                .token = settings->value(token_key, "")};
  const std::string id = settings->value(cluster_key, "");
  std::from_chars(id.data(), id.data() + id.size(), member.restored_cluster, 16);
  if (::chdir(member.config.parent_path().c_str()) != 0) return net::system_failure(config.native());
  const auto credentials = net::Credentials::load(fs::current_path() / "credentials");
  if (!credentials) return net::failure(credentials.error());
  member.cluster = credentials->fingerprint();
  member.keys = credentials->accepted_keys("roll call");
  member.data = (fs::current_path() / settings->value("data-dir", "") / "").parent_path();
  std::vector<std::string> all;
  for (const std::string& item : boost::split(all, member.initial_cluster, [](char c) { return c == ','; })) {
    if (!item.starts_with(member.name + "=")) member.others.push_back(item.substr(item.find('=') + 1));
  }
  if (!member.others.empty() && member.others.size() != 2)
    return net::failure(fmt::format("{} must name one member or three", config.native()));
  return member;
}

bool Member::is_joining() const { return ::access(joining_config().c_str(), F_OK) == 0; }

Outcome<> Member::check_has_others() const {
  if (others.empty()) return net::failure(fmt::format("{} has the only copy of the data", name));
  return {};
}

Outcome<> Member::begin_joining() const {
  if (auto checked = check_has_others(); !checked) return checked;
  ::mkdir(data.c_str(), 0700);
  ::unlink(order_to_found().c_str());
  return read_settings(config).and_then([&](Json settings) {
    settings["initial-cluster-state"] = "existing";
    return net::write_file(joining_config(), settings.dump(2), 0600);
  });
}

Outcome<> Member::remove_data() const {
  std::error_code error;
  remove_all(data / "member", error);
  if (error) return net::failure(data.native() + ": " + error.message());
  return {};
}

void Member::end_joining() const { ::unlink(joining_config().c_str()); }

bool Member::has_order_to_found() const { return ::access(order_to_found().c_str(), F_OK) == 0; }

void Member::drop_order_if_founded() const {
  if (has_order_to_found() && !etcd::read_log_end(data).is_unused()) ::unlink(order_to_found().c_str());
}

Outcome<> Member::name_cluster(const std::string& new_token, std::uint64_t cluster_id) const {
  return read_settings(config).and_then([&](Json settings) {
    settings[token_key] = new_token;
    settings.erase(cluster_key);
    if (cluster_id != 0) settings[cluster_key] = fmt::format("{:x}", cluster_id);
    return net::write_file(config, settings.dump(2), 0600);
  });
}

bool Member::has_caught_up() const {
  return call(peer_url, etcd::range_request("", {"nothing"})).has_value();
}

std::string client_url_beside(const std::string& peer_url) {
  const std::size_t digits = peer_url.rfind(':') + 1;
  int port = 0;
  std::from_chars(peer_url.data() + digits, peer_url.data() + peer_url.size(), port);
  return peer_url.substr(0, digits) + std::to_string(port - 1);
}

std::shared_ptr<boost::asio::ssl::context> load_members_credentials() {
  return etcd::load_credentials("etcd.crt", "etcd.crt", "etcd.key").value_or(nullptr);
}

std::optional<std::string> call(const std::string& peer_url, const etcd::Request& request) {
  const auto endpoint = etcd::Endpoint::parse(client_url_beside(peer_url));
  if (!endpoint) return std::nullopt;
  const auto tls = load_members_credentials();
  if (!tls && endpoint->kind == etcd::Endpoint::Kind::https) return std::nullopt;
  boost::asio::io_context loop;
  std::optional<std::string> answer;
  etcd::Connection connection(loop, *endpoint, tls);
  connection.call(request, [&](const etcd::Outcome& body) {
    if (body) answer = *body;
    loop.stop();
  });
  loop.run_for(3s);
  return answer;
}

}  // namespace vproc::guard
