// The network half of a daemon, on real sockets, for tests.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include "base/wire.h"
#include "net/gate.h"
#include "net/peers.h"

namespace vproc::net {

// On a loopback address of this process's own, so that test programs can run side by side.
inline std::string address_of(NodeId node) {
  return fmt::format("127.{}.{}.{}:{}", 128 + (::getpid() >> 16), (::getpid() >> 8) & 255, ::getpid() & 255,
                     23000 + number_of(node));
}

struct Loop {
  // False if it is still untrue after a long time.
  bool run_until(const std::function<bool()>& condition) {
    for (const Instant end = now() + 20s; !condition() && now() < end; timers.fire_due()) {
      context.run_one_for(2ms);
      timers.set_now(now());
    }
    return condition();
  }

  Loop() { timers.set_now(now()); }
  boost::asio::io_context context;
  Timers timers;
  Poller poller{context, timers};
};

struct Station {
  Station(Loop& loop, NodeId self, const Credentials& secret, bool local, const PeerOptions& options = {})
      : credentials(secret),
        peers(loop.poller, self, credentials,
              {.route =
                   [this, local](NodeId node) {
                     return PeerRoute{dialing = address_of(node), local};
                   },
               .packet = [this](std::string_view packet) { packets.emplace_back(packet); },
               .lost = [this](NodeId) { ++losses; },
               .refused = [](NodeId, std::string_view) {}},
              options),
        gate(loop.poller, Listeners::open(*Address::parse(address_of(self))).value(), self, credentials,
             {.node = std::bind_front(&Peers::adopt, &peers),
              .client =
                  [this, self](const auto& connection, const ProvenClient& client) {
                    clients.push_back(client.identity);
                    connection->send(encode(Reception(Welcome{self})));
                  },
              .turned_away = [this](std::string_view why) { turned_away = why; }}) {}

  void send(NodeId to, std::string_view packet) {
    peers.send(to, packet);
    peers.flush();
  }

  Credentials credentials;
  std::string dialing, turned_away;
  std::vector<std::string> packets;
  std::vector<Identity> clients;
  int losses = 0;
  Peers peers;
  Gate gate;
};

}  // namespace vproc::net
