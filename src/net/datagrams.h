// Authenticated datagrams, for heartbeats and views. They have a socket of their own, so they never queue
// behind a peer's packets. They are signed but not secret; membership makes a replayed one harmless.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "net/credentials.h"
#include "net/poller.h"

namespace vproc::net {

struct DatagramHooks {
  std::function<void(std::string_view payload)> received;
  std::function<void(std::string_view why)> rejected;
};

class Datagrams final : private Poller::Watcher {
 public:
  static constexpr std::size_t longest_payload = 1400;

  Datagrams(Poller& poller, Fd socket, const Credentials& credentials, DatagramHooks hooks);
  ~Datagrams();

  void rekey(const Credentials& credentials);
  void send(const std::string& address, std::string_view payload);
  // The bytes that `send` would send.
  std::string sign(std::string_view payload);
  // Takes all that have arrived.
  void receive();

 private:
  void on_ready(std::uint32_t) override { receive(); }
  void open(std::string_view datagram);

  Poller& poller_;
  Fd socket_;
  std::vector<Signer> signers_;  // We sign with the first, and accept any.
  DatagramHooks hooks_;
  absl::flat_hash_map<std::string, std::optional<Address>> parsed_;
};

}  // namespace vproc::net
