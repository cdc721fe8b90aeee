#include "net/credentials.h"

#include <fmt/core.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/endian/conversion.hpp>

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

std::string key_name_of(const Claims& claims) {
  const std::string bytes = encode(claims);
  Key hash{};
  SHA256(bytes_of(bytes), bytes.size(), hash.data());
  return "ticket:" + hex_of(hash);
}

bool has_expired(const Claims& claims) { return claims.expires < seconds_since_1970(0s); }

Outcome<> Credentials::create(const std::filesystem::path& path) {
  if (std::error_code ignored; exists(path, ignored))
    return failure(fmt::format("{} exists; remove it first if no cluster uses it", path.native()));
  Key secret{};
  if (RAND_priv_bytes(secret.data(), secret.size()) != 1) return failure("no source of random numbers");
  return write_file(path, hex_of(secret) + "\n", 0600);
}

Outcome<Credentials> Credentials::load(const std::filesystem::path& path) {
  auto text = read_file(path);
  if (!text) return failure(text.error() + " (`vp cluster credentials FILE` makes one)");
  if (struct stat status{}; ::stat(path.c_str(), &status) != 0 || (status.st_mode & 077) != 0)
    return failure(fmt::format("other users can use {0}; run `chmod 600 {0}`", path.native()));
  boost::algorithm::trim(*text);
  Key secret{};
  if (text->size() != 2 * secret.size() || text->find_first_not_of("0123456789abcdef") != std::string::npos)
    return failure(fmt::format("{} was not made by `vp cluster credentials`", path.native()));
  boost::algorithm::unhex(*text, secret.begin());
  return Credentials(secret);
}

std::uint64_t Credentials::fingerprint() const {
  return boost::endian::load_little_u64(key("fingerprint").data());
}

Ticket Credentials::issue(Identity identity) const {
  const Claims claims{std::move(identity), seconds_since_1970(ticket_life)};
  return {claims, key(key_name_of(claims))};
}

}  // namespace vproc::net
