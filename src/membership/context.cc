#include "membership/context.h"

namespace vproc::membership {

Context::Context(MembershipOptions given_options, Timers& given_timers, Store& given_store,
                 MembershipHooks given_hooks, std::function<void(std::string_view)> receive)
    : options(std::move(given_options)),
      hooks(std::move(given_hooks)),
      timers(given_timers),
      store(given_store),
      random_(options.seed),
      loop_back_(timers, [this, receive = std::move(receive)] {
        for (const std::string& datagram : std::exchange(to_self_, {})) receive(datagram);
      }) {}

Duration Context::jittered(Duration least, Duration spread) {
  return least + Duration(random() % static_cast<std::uint64_t>(spread.count()));
}

std::string Context::sealed(Body body) const {
  constexpr std::size_t usual_size = 160;
  std::string bytes;
  bytes.reserve(usual_size);
  Writer out(bytes);
  out(Datagram{charter.cluster, charter.number, {here(), options.address}, std::move(body)});
  return bytes;
}

void Context::send(const Peer& to, Body body) {
  std::string datagram = sealed(std::move(body));
  if (to.address == options.address) {
    to_self_.push_back(std::move(datagram));
    loop_back_.set_within(0s);
  } else {
    hooks.send(to.node, to.address, datagram);
  }
}

void Context::send(NodeId to, Body body) {
  send(Peer{to, charter.nodes.at(to).member.address}, std::move(body));
}

}  // namespace vproc::membership
