#include "annals/seal.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <stdexcept>
#include <vector>

namespace vproc::annals {
namespace {

using Digest = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;
using Signature = std::array<std::uint8_t, 64>;

constexpr std::string_view plain_end = "}\n", opening = R"(,"seal":")", closing = "\"}\n";
constexpr std::size_t digits = 2 * sizeof(Signature), seal_size = opening.size() + digits + closing.size();

void require(bool has_succeeded) {
  if (!has_succeeded) throw std::runtime_error("OpenSSL cannot use Ed25519 and SHA-256");
}

std::shared_ptr<EVP_PKEY> own(EVP_PKEY* key) {
  require(key != nullptr);
  return {key, EVP_PKEY_free};
}

std::shared_ptr<EVP_PKEY> signing_key(const SealKey& secret) {
  return own(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret.data(), secret.size()));
}

std::shared_ptr<EVP_MD_CTX> new_context() {
  std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  require(context != nullptr);
  return context;
}

std::vector<std::uint8_t> statement(const Digest& digest, std::string_view subject) {
  std::vector<std::uint8_t> bytes(digest.begin(), digest.end());
  std::ranges::copy(subject, std::back_inserter(bytes));
  return bytes;
}

bool is_seal(std::string_view text) { return text.starts_with(opening) && text.ends_with(closing); }

// Where each begins.
std::vector<std::size_t> seals_in(std::string_view text) {
  std::vector<std::size_t> seals;
  for (std::size_t end = text.find('\n', seal_size); end != std::string_view::npos;
       end = text.find('\n', end + 1)) {
    if (is_seal(text.substr(end + 1 - seal_size, seal_size))) seals.push_back(end + 1 - seal_size);
  }
  return seals;
}

bool holds(std::string_view text, std::size_t seal, const SealKey& public_key, std::string_view subject) {
  const std::string_view hex = text.substr(seal + opening.size(), digits);
  if (hex.find_first_not_of("0123456789abcdef") != std::string_view::npos) return false;
  Signature signature{};
  boost::algorithm::unhex(hex, signature.begin());
  Digest digest{};
  require(EVP_Digest(text.data(), seal, digest.data(), nullptr, EVP_sha256(), nullptr) == 1);
  const auto key =
      own(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, public_key.data(), public_key.size()));
  const auto context = new_context();
  require(EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  const std::vector<std::uint8_t> said = statement(digest, subject);
  return EVP_DigestVerify(context.get(), signature.data(), signature.size(), said.data(), said.size()) == 1;
}

}  // namespace

SealKey public_key_of(const SealKey& secret) {
  SealKey key{};
  std::size_t size = key.size();
  require(EVP_PKEY_get_raw_public_key(signing_key(secret).get(), key.data(), &size) == 1);
  return key;
}

Sealer::Sealer(const SealKey& secret, std::string subject)
    : key_(signing_key(secret)), hash_(new_context()), subject_(std::move(subject)) {
  require(EVP_DigestInit(hash_.get(), EVP_sha256()) == 1);
}

void Sealer::take(std::string_view text) {
  require(EVP_DigestUpdate(hash_.get(), text.data(), text.size()) == 1);
  size_ += text.size();
}

std::string Sealer::seal(std::string lines) {
  if (lines.empty()) return lines;
  lines.resize(lines.size() - plain_end.size());
  take(lines);
  Digest digest{};
  const auto so_far = new_context(), signing = new_context();
  require(EVP_MD_CTX_copy(so_far.get(), hash_.get()) == 1 &&
          EVP_DigestFinal(so_far.get(), digest.data(), nullptr) == 1);

  const std::vector<std::uint8_t> said = statement(digest, subject_);
  Signature signature{};
  std::size_t size = signature.size();
  require(EVP_DigestSignInit(signing.get(), nullptr, nullptr, nullptr, key_.get()) == 1 &&
          EVP_DigestSign(signing.get(), signature.data(), &size, said.data(), said.size()) == 1);
  std::string seal(opening);
  boost::algorithm::hex_lower(signature, std::back_inserter(seal));
  take(seal += closing);
  lines += seal;
  return lines;
}

// A seal covers those before it, so the ones that hold come first.
Inspection inspect(std::string_view text, const SealKey& public_key, const std::string& subject) {
  const std::vector<std::size_t> seals = seals_in(text);
  const auto is_true = [&](std::size_t seal) { return holds(text, seal, public_key, subject); };
  const auto first_false =
      seals.empty() || is_true(seals.back()) ? seals.end() : std::ranges::partition_point(seals, is_true);
  return {first_false == seals.begin() ? 0 : *std::prev(first_false) + seal_size, first_false != seals.end()};
}

}  // namespace vproc::annals
