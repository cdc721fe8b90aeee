#include "client/standby.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <thread>

#include "net/socket.h"

namespace vproc::client {
namespace {

constexpr Duration redial_delay = 5s;

void hold(net::Channel& channel, int lifeline) {
  std::array<pollfd, 2> waits{{{lifeline, POLLIN}, {channel.fd(), POLLIN}}};
  while (waits[0].revents == 0 && channel.receive([](std::string_view) {}))
    ::poll(waits.data(), waits.size(), -1);
}

void stand_by(net::Dialer dialer, NodeId own_node, const std::string& frame, const net::Fd& lifeline) {
  for (pollfd end{lifeline.get(), POLLIN}; end.revents == 0; ::poll(&end, 1, redial_delay / 1ms)) {
    const auto dialed = dialer.connect({.avoid = {own_node}, .yield_to = lifeline.get()});
    if (!dialed || dialed->node == own_node) continue;
    net::make_patient(dialed->channel->fd());
    dialed->channel->send(frame);
    hold(*dialed->channel, lifeline.get());
  }
}

}  // namespace

Standby::Standby(net::Dialer dialer, NodeId own_node, std::string frame) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return;
  lifeline_ = net::Fd(ends[1]);
  try {
    std::thread(stand_by, std::move(dialer), own_node, std::move(frame), net::Fd(ends[0])).detach();
  } catch (const std::system_error&) {
    lifeline_ = net::Fd();  // A user who may have no more threads can still run a job.
  }
}

}  // namespace vproc::client
