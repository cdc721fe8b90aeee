#include "daemon/reloader.h"

#include <boost/asio/post.hpp>

namespace vproc {
namespace {

net::Outcome<Reloaded> read_all(const std::filesystem::path& path) {
  const auto config =
      net::read_file(path).and_then([&](const auto& text) { return parse_config(text, path); });
  if (!config) return net::failure(config.error());
  const auto credentials = net::Credentials::load(config->credentials);
  if (!credentials) return net::failure(credentials.error());
  const auto etcd_keys = load_etcd_keys(config->etcd);
  if (!etcd_keys) return net::failure(etcd_keys.error());
  return Reloaded{config->access, *credentials, *etcd_keys};
}

}  // namespace

Reloader::Reloader(boost::asio::io_context& loop, std::filesystem::path config, Apply apply)
    : loop_(loop), config_(std::move(config)), apply_(std::move(apply)), signals_(loop, SIGHUP) {
  await_signal();
}

void Reloader::await_signal() {
  signals_.async_wait([this](boost::system::error_code cancelled, int) {
    if (!cancelled) begin();
  });
}

void Reloader::begin() {
  const auto finish = [this](net::Outcome<Reloaded> outcome) {
    reader_ = {};
    apply_(std::move(outcome));
    await_signal();
  };
  try {
    reader_ = std::jthread(
        [this, finish] { boost::asio::post(loop_, std::bind_front(finish, read_all(config_))); });
  } catch (const std::system_error&) {
    finish(net::failure("the machine has no thread to spare"));
  }
}

}  // namespace vproc
