#include "daemon/auto_number.h"

#include <fmt/core.h>

#include <boost/asio/ip/udp.hpp>

#include "membership/number_claim.h"
#include "os/machine.h"

namespace vproc {
namespace {

using boost::asio::ip::udp;

net::Outcome<udp::endpoint> source_towards(const std::string& url) {
  if (url.starts_with("unix:")) return udp::endpoint(boost::asio::ip::address_v4::loopback(), 0);
  std::string_view server = url;
  server.remove_prefix(std::min(server.find("//"), server.size()));
  server.remove_prefix(std::min(server.find_first_not_of('/'), server.size()));
  const auto target = net::Address::resolve(server.substr(0, server.find('/')));
  if (!target) return net::failure(target.error());
  const net::Fd socket(::socket(target->data()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  udp::endpoint source;
  auto size = static_cast<socklen_t>(source.capacity());
  if (!socket || ::connect(socket.get(), target->data(), target->size()) != 0 ||
      ::getsockname(socket.get(), source.data(), &size) != 0)
    return net::system_failure(url);
  return source;
}

}  // namespace

// A member on this machine may be reached by loopback, where no other machine could call us.
net::Outcome<net::Address> address_that_reaches(const std::vector<std::string>& endpoints,
                                                std::uint16_t port) {
  std::optional<udp::endpoint> chosen;
  std::string trouble;
  for (const std::string& url : endpoints) {
    const auto source = source_towards(url);
    if (!source) trouble = source.error();
    if (source) chosen = *source;
    if (source && !source->address().is_loopback()) break;
  }
  if (!chosen || (chosen->address().is_loopback() && !trouble.empty()))
    return net::failure("this machine has no way to etcd: " + trouble);
  const std::string host = chosen->address().to_string();
  return net::Address::resolve(
      fmt::format("{}:{}", chosen->address().is_v6() ? '[' + host + ']' : host, port));
}

net::Outcome<> claim_number(Config& config) {
  boost::asio::io_context loop{1};
  const auto stays = boost::asio::make_work_guard(loop);
  Timers timers;
  timers.set_now(net::now());
  const auto log = [](std::string_view line) { fmt::print(stderr, "vpd: {}\n", line); };
  EtcdOptions etcd = config.etcd;
  etcd.log = log;
  etcd.deliver = [&](const std::function<void()>& answer) {
    timers.set_now(net::now());
    answer();
  };
  const auto store = open_etcd_store(loop, std::move(etcd));
  if (!store) return net::failure(store.error());
  const Member joiner{
      .machine = config.machine, .address = config.address.text(), .capacity = {.host = os::host_identity()}};
  const NumberClaim claim({joiner, config.lowest_node, std::random_device()()}, timers, **store, log,
                          [&](NodeId node, ViewNumber view) {
                            config.node = node;
                            config.claimed_in = view;
                          });
  while (config.node == no_node) {
    loop.run_one_until(timers.next_deadline().value_or(net::now() + 1h));
    timers.set_now(net::now());
    timers.fire_due();
  }
  return {};
}

}  // namespace vproc
