#include "daemon/reloader.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <csignal>
#include <utility>

namespace vproc {
namespace {

// Set by the signal's handler, since the loop may serve a later client before it turns to the signal.
std::atomic<bool> is_asked_for{false};
sighandler_t tell_loop = nullptr;

void on_signal(int signal) {
  is_asked_for = true;
  tell_loop(signal);
}

void mask_signal(int how) {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, SIGHUP);
  pthread_sigmask(how, &only, nullptr);
}

net::Outcome<Reloaded> read_all(const std::filesystem::path& path,
                                const std::set<AccessRules::Name>& present) {
  // A new name that is unknown is more likely a mistake.
  const auto is_present = [&](const AccessRules::Name& name) { return present.contains(name); };
  const auto config = net::read_file(path).and_then(
      [&](const auto& text) { return parse_config(text, path, nullptr, is_present); });
  if (!config) return net::failure(config.error());
  const auto credentials = net::Credentials::load(config->credentials);
  if (!credentials) return net::failure(credentials.error());
  const auto etcd_keys = load_etcd_keys(config->etcd);
  if (!etcd_keys) return net::failure(etcd_keys.error());
  return Reloaded{config->access, *credentials, *etcd_keys};
}

}  // namespace

void Reloader::hold_signal() { mask_signal(SIG_BLOCK); }

Reloader::Reloader(boost::asio::io_context& loop, const Config& config, Apply apply)
    : loop_(loop), config_(config), apply_(std::move(apply)), signals_(loop, SIGHUP) {
  struct sigaction action {};
  sigaction(SIGHUP, nullptr, &action);
  tell_loop = std::exchange(action.sa_handler, on_signal);
  sigaction(SIGHUP, &action, nullptr);
  await_signal();
  mask_signal(SIG_UNBLOCK);
}

bool Reloader::is_under_way() const { return is_asked_for || reader_.joinable(); }

void Reloader::await_signal() {
  signals_.async_wait([this](boost::system::error_code cancelled, int) {
    if (!cancelled) begin();
  });
}

void Reloader::begin() {
  is_asked_for = false;
  const auto finish = [this](net::Outcome<Reloaded> outcome) {
    reader_ = {};
    apply_(std::move(outcome));
    await_signal();
  };
  try {
    reader_ = std::jthread([this, finish, present = config_.access.named] {
      boost::asio::post(loop_, std::bind_front(finish, read_all(config_.file, present)));
    });
  } catch (const std::system_error&) {
    finish(net::failure("the machine has no thread to spare"));
  }
}

}  // namespace vproc
