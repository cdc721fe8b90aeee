// A cluster has one secret, which only its daemons can read. Every key is derived from it by name: the key
// that nodes share for TLS, the key for heartbeats, and a key for each ticket.
//
// While the secret is being changed, a second one is accepted too. A change has three steps: the new secret
// is accepted, then it is used, and then the old one is dropped. Nodes that are one step apart understand
// each other.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <string>

#include "net/socket.h"

namespace vproc::net {

using Key = std::array<std::uint8_t, 32>;
using SecretId = std::uint32_t;  // Tells secrets apart, and gives nothing away.

// HMAC-SHA256.
class Signer {
 public:
  explicit Signer(const Key& key);
  Key sign(std::string_view bytes) const;

 private:
  std::shared_ptr<EVP_MAC_CTX> context_;
};

// What a node vouches for about a user that it has met on a Unix socket.
struct TicketClaims {
  Identity identity;
  std::int64_t expires = 0;  // Seconds since 1970.
  std::uint32_t stamp = 0;   // Of the user's latest revocation, when it was issued.
  SecretId secret = 0;
};

// The key is derived from a hash of the claims, so it opens a TLS connection under those claims and no
// others. It never crosses the network.
struct Ticket {
  TicketClaims claims;
  Key key{};
};

// What a node vouches for about a client that it has given a job. It never lapses, but is good only for
// seeing that job to its end, and only while the job's record names that client.
struct JobClaims {
  Identity identity;
  JobId job;
  std::uint64_t client = 0;
  SecretId secret = 0;
};
struct JobTicket {
  JobClaims claims;
  Key key{};
};

inline constexpr std::string_view heartbeat_key_name = "heartbeat";
// The names of the keys for TLS end with the ID of their secret.
std::string key_name_of(const TicketClaims& claims);
std::string key_name_of(const JobClaims& claims);

class Credentials {
 public:
  static constexpr auto ticket_life = std::chrono::days(7);
  enum class Stage : std::uint8_t { settled, accepts_next, accepts_former };

  // Never replaces a file that exists.
  static Outcome<> create(const std::filesystem::path& path);
  // Refuses a file that other users can read.
  static Outcome<Credentials> load(const std::filesystem::path& path);
  explicit Credentials(const Key& secret);
  Outcome<> save(const std::filesystem::path& path) const;

  Stage stage() const { return stage_; }
  // The next step of a change of the secret.
  Credentials advanced() const;
  // Differs between the steps, and is no secret.
  std::uint64_t checksum() const;

  Key key(std::string_view name) const { return secrets_.front().signer.sign(name); }
  // That key, and then what it is under the other secret, if there is one.
  std::vector<Key> accepted_keys(std::string_view name) const;
  bool accepts(SecretId secret) const;

  std::string node_key_name() const;
  bool is_node_key_name(std::string_view name) const;
  // Empty unless the name ends with the ID of a secret that is accepted.
  std::optional<Key> tls_key(std::string_view name) const;

  // These stay the same when the secret changes, so they must open nothing to whoever had an old one. The
  // first is for names that nobody can guess, and for the history's seal. The others differ between clusters.
  Key lasting_name(std::string_view name) const { return Signer(names_).sign(name); }
  std::uint64_t fingerprint() const;
  std::string name_of_cluster() const;

  Ticket issue(Identity identity, std::uint32_t stamp) const;
  JobTicket issue_for_job(Identity identity, JobId job, std::uint64_t client) const;

 private:
  struct Secret {
    explicit Secret(const Key& key);
    Key bytes;
    Signer signer;
    SecretId id;
  };

  std::vector<Secret> secrets_;  // The one in use comes first.
  Stage stage_ = Stage::settled;
  Key names_;
};

bool has_expired(const TicketClaims& claims);

}  // namespace vproc::net
