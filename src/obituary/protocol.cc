#include "obituary/protocol.h"

#include <fmt/format.h>
#include <unistd.h>

#include <span>

#include "net/greeting.h"
#include "net/socket.h"

namespace vproc::obituary {
namespace {

std::string name_for(const net::Credentials& credentials) {
  const net::Key key = credentials.lasting_name(fmt::format("watcher {}", net::wire_version));
  return fmt::format("watcher-{}-{:02x}", ::geteuid(), fmt::join(std::span(key).first(8), ""));
}

}  // namespace

os::Fd connect_to_watcher(const net::Credentials& credentials) {
  return net::connect_local(name_for(credentials), Uid{::geteuid()}, SOCK_SEQPACKET);
}

os::Fd listen_as_watcher(const net::Credentials& credentials) {
  return net::listen_local(name_for(credentials), SOCK_SEQPACKET);
}

}  // namespace vproc::obituary
