#include "net/credentials.h"

#include <fmt/core.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <sstream>

#include "base/invariant.h"
#include "base/wire.h"

namespace vproc::net {
namespace {

const std::uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

std::string hex_of(const Key& key) {
  std::string text;
  boost::algorithm::hex_lower(key, std::back_inserter(text));
  return text;
}

std::optional<Key> parse_key(std::string_view text) {
  Key key{};
  if (text.size() != 2 * key.size() || text.find_first_not_of("0123456789abcdef") != std::string::npos)
    return std::nullopt;
  boost::algorithm::unhex(text, key.begin());
  return key;
}

Key random_key() {
  Key key{};
  const int made = RAND_priv_bytes(key.data(), key.size());
  INVARIANT(made == 1, "OpenSSL has no source of random numbers");
  return key;
}

std::string with_secret(std::string_view name, SecretId secret) {
  return fmt::format("{}@{:08x}", name, secret);
}

template <class Claims>
std::string name_by_hash(std::string_view kind, const Claims& claims) {
  const std::string bytes = encode(claims);
  Key hash{};
  SHA256(bytes_of(bytes), bytes.size(), hash.data());
  return with_secret(fmt::format("{}:{}", kind, hex_of(hash)), claims.secret);
}

std::int64_t seconds_since_1970(Duration from_now) {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now() + from_now);
}

}  // namespace

Signer::Signer(const Key& key) {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                               EVP_MAC_free);
  INVARIANT(hmac != nullptr, "OpenSSL has no HMAC");
  context_.reset(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_end()};
  const int keyed = EVP_MAC_init(context_.get(), key.data(), key.size(), parameters.data());
  INVARIANT(keyed == 1, "OpenSSL has no SHA-256");
}

Key Signer::sign(std::string_view bytes) const {
  Key signature{};
  const bool signed_them = EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
                           EVP_MAC_update(context_.get(), bytes_of(bytes), bytes.size()) == 1 &&
                           EVP_MAC_final(context_.get(), signature.data(), nullptr, signature.size()) == 1;
  INVARIANT(signed_them, "HMAC failed");
  return signature;
}

std::string key_name_of(const TicketClaims& claims) { return name_by_hash("ticket", claims); }
std::string key_name_of(const JobClaims& claims) { return name_by_hash("job", claims); }

bool has_expired(const TicketClaims& claims) { return claims.expires < seconds_since_1970(0s); }

Outcome<> Credentials::create(const std::filesystem::path& path) {
  if (std::error_code ignored; exists(path, ignored))
    return failure(fmt::format("{} exists; remove it first if no cluster uses it", path.native()));
  return write_file(path, hex_of(random_key()) + "\n", 0600);
}

Credentials::Secret::Secret(const Key& key)
    : bytes(key), signer(key), id(boost::endian::load_little_u32(signer.sign("id").data())) {}

Credentials::Credentials(const Key& secret) : secrets_{Secret(secret)}, names_(key("names")) {}

// The file has the secret in use, and once that has been changed, lines that begin "names", "next" or
// "former".
Outcome<Credentials> Credentials::load(const std::filesystem::path& path) {
  auto text = read_file(path);
  if (!text) return failure(text.error() + " (`vp cluster credentials FILE` makes one)");
  if (struct stat status{}; ::stat(path.c_str(), &status) != 0 || (status.st_mode & 077) != 0)
    return failure(fmt::format("other users can use {0}; run `chmod 600 {0}`", path.native()));
  const auto damaged = failure(fmt::format("{} was not made by `vp cluster credentials`", path.native()));
  std::istringstream words(*text);
  const auto take_key = [&words] {
    std::string word;
    words >> word;
    return parse_key(word);
  };
  const std::optional<Key> secret = take_key();
  if (!secret) return damaged;
  Credentials credentials(*secret);
  for (std::string label; words >> label;) {
    const std::optional<Key> key = take_key();
    if (key && label == "names") {
      credentials.names_ = *key;
    } else if (key && (label == "next" || label == "former") && credentials.stage_ == Stage::settled) {
      credentials.secrets_.emplace_back(*key);
      credentials.stage_ = label == "next" ? Stage::accepts_next : Stage::accepts_former;
    } else {
      return damaged;
    }
  }
  return credentials;
}

Outcome<> Credentials::save(const std::filesystem::path& path) const {
  std::string text = fmt::format("{}\nnames {}\n", hex_of(secrets_.front().bytes), hex_of(names_));
  if (stage_ != Stage::settled)
    text += fmt::format("{} {}\n", stage_ == Stage::accepts_next ? "next" : "former",
                        hex_of(secrets_.back().bytes));
  return write_file(path, text, 0600);
}

Credentials Credentials::advanced() const {
  Credentials next = *this;
  switch (stage_) {
    case Stage::settled:
      next.secrets_.emplace_back(random_key());
      next.stage_ = Stage::accepts_next;
      break;
    case Stage::accepts_next:
      std::ranges::reverse(next.secrets_);
      next.stage_ = Stage::accepts_former;
      break;
    case Stage::accepts_former:
      next.secrets_.pop_back();
      next.stage_ = Stage::settled;
      break;
  }
  return next;
}

std::uint64_t Credentials::checksum() const {
  return std::uint64_t{secrets_.front().id} << 32 | secrets_.back().id;
}

std::vector<Key> Credentials::accepted_keys(std::string_view name) const {
  std::vector<Key> keys;
  keys.reserve(secrets_.size());
  for (const Secret& secret : secrets_) keys.push_back(secret.signer.sign(name));
  return keys;
}

bool Credentials::accepts(SecretId secret) const {
  return std::ranges::count(secrets_, secret, &Secret::id) != 0;
}

std::string Credentials::node_key_name() const { return with_secret("node", secrets_.front().id); }

bool Credentials::is_node_key_name(std::string_view name) const {
  return std::ranges::any_of(secrets_,
                             [&](const Secret& secret) { return name == with_secret("node", secret.id); });
}

std::optional<Key> Credentials::tls_key(std::string_view name) const {
  for (const Secret& secret : secrets_) {
    if (name.ends_with(with_secret("", secret.id))) return secret.signer.sign(name);
  }
  return std::nullopt;
}

std::string Credentials::name_of_cluster() const { return fmt::format("{:016x}", fingerprint()); }

std::uint64_t Credentials::fingerprint() const {
  return boost::endian::load_little_u64(lasting_name("fingerprint").data());
}

Ticket Credentials::issue(Identity identity, std::uint32_t stamp) const {
  const TicketClaims claims{std::move(identity), seconds_since_1970(ticket_life), stamp, secrets_.front().id};
  return {claims, key(key_name_of(claims))};
}

JobTicket Credentials::issue_for_job(Identity identity, JobId job, std::uint64_t client) const {
  const JobClaims claims{std::move(identity), job, client, secrets_.front().id};
  return {claims, key(key_name_of(claims))};
}

}  // namespace vproc::net
