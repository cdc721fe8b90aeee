// A cluster has one secret, which only its daemons can read. Every key is derived from it by name: the key
// that nodes share for TLS, the key for heartbeats, and a key for each ticket.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string>

#include "net/socket.h"

namespace vproc::net {

using Key = std::array<std::uint8_t, 32>;

// HMAC-SHA256.
class Signer {
 public:
  explicit Signer(const Key& key);
  Key sign(std::string_view bytes) const;

 private:
  std::shared_ptr<EVP_MAC_CTX> context_;
};

// What a node vouches for about a user that it has met on a Unix socket.
struct Claims {
  Identity identity;
  std::int64_t expires = 0;  // Seconds since 1970.
};

// The key is derived from a hash of the claims, so it opens a TLS connection under those claims and no
// others. It never crosses the network.
struct Ticket {
  Claims claims;
  Key key{};
};

inline constexpr std::string_view node_key_name = "node";
inline constexpr std::string_view heartbeat_key_name = "heartbeat";
std::string key_name_of(const Claims& claims);

class Credentials {
 public:
  static constexpr auto ticket_life = std::chrono::days(7);

  // Never replaces a file that exists.
  static Outcome<> create(const std::filesystem::path& path);
  // Refuses a file that other users can read.
  static Outcome<Credentials> load(const std::filesystem::path& path);
  explicit Credentials(const Key& secret) : signer_(secret) {}

  Key key(std::string_view name) const { return signer_.sign(name); }
  // Differs between clusters, and is no secret.
  std::uint64_t fingerprint() const;
  Ticket issue(Identity identity) const;

 private:
  Signer signer_;
};

bool has_expired(const Claims& claims);

}  // namespace vproc::net
