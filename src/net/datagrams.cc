#include "net/datagrams.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <sys/epoll.h>

#include <algorithm>

#include "base/wire.h"
#include "net/greeting.h"

namespace vproc::net {
namespace {

// A datagram is the version, the payload, and then a tag over both.
constexpr std::size_t tag_size = 16;

}  // namespace

Datagrams::Datagrams(Poller& poller, Fd socket, const Credentials& credentials, DatagramHooks hooks)
    : poller_(poller), socket_(std::move(socket)), hooks_(std::move(hooks)) {
  rekey(credentials);
  poller_.watch(socket_.get(), EPOLLIN, *this);
}

Datagrams::~Datagrams() { poller_.forget(socket_.get()); }

void Datagrams::rekey(const Credentials& credentials) {
  signers_.clear();
  for (const Key& key : credentials.accepted_keys(heartbeat_key_name)) signers_.emplace_back(key);
}

void Datagrams::send(const std::string& address, std::string_view payload) {
  const auto [entry, fresh] = parsed_.try_emplace(address);
  if (fresh) entry->second = Address::parse(address);
  if (!entry->second) return;
  const std::string datagram = sign(payload);
  ::sendto(socket_.get(), datagram.data(), datagram.size(), 0, entry->second->data(), entry->second->size());
}

std::string Datagrams::sign(std::string_view payload) {
  std::string datagram = encode(wire_version).append(payload);
  datagram.append(reinterpret_cast<const char*>(signers_.front().sign(datagram).data()), tag_size);
  return datagram;
}

void Datagrams::receive() {
  constexpr std::size_t batch = 16, least = 256;
  // A coordinator gets 8,000 heartbeats a second, however long its turns are. But a flood must not hold up
  // its own.
  const Instant limit = now() + 20ms;
  std::array<std::array<char, longest_payload + 64>, batch> buffers;
  std::array<iovec, batch> vectors;
  std::array<mmsghdr, batch> messages;
  for (std::size_t i = 0; i < batch; ++i) {
    vectors[i] = {buffers[i].data(), buffers[i].size()};
    messages[i] = {.msg_hdr = {.msg_iov = &vectors[i], .msg_iovlen = 1}};
  }
  for (std::size_t total = 0; total < least || now() < limit; total += batch) {
    const auto count =
        static_cast<std::size_t>(std::max(::recvmmsg(socket_.get(), messages.data(), batch, 0, nullptr), 0));
    poller_.timers().set_now(now());  // After the read: no heartbeat may seem to arrive before it was sent.
    for (std::size_t i = 0; i < count; ++i) open({buffers[i].data(), messages[i].msg_len});
    if (count < batch) return;
  }
}

void Datagrams::open(std::string_view datagram) {
  const std::string_view body = datagram.substr(0, datagram.size() - tag_size);
  const auto has_signed = [&](const Signer& signer) {
    return CRYPTO_memcmp(signer.sign(body).data(), body.end(), tag_size) == 0;
  };
  if (datagram.size() <= tag_size || std::ranges::none_of(signers_, has_signed))
    return hooks_.rejected("it was not signed with this cluster's credentials");
  Reader in(body);
  if (const auto version = in.take<std::uint32_t>(); version != wire_version) {
    return hooks_.rejected(fmt::format(
        "it is of protocol version {}, not {}; install the same vproc everywhere", version, wire_version));
  }
  hooks_.received(in.rest());
}

}  // namespace vproc::net
