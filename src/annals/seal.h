// A file server that squashes root gives the history's files to `nobody`, so their owner shows nothing. Hence
// the last line of each write ends with a field "seal": an Ed25519 signature of the file's subject, and of
// the SHA-256 of all that comes before. A reader checks one signature for a file, and needs no secret.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "history/book.h"

namespace vproc::annals {

using history::SealKey;

SealKey public_key_of(const SealKey& secret);

// Follows one file from its start.
class Sealer {
 public:
  Sealer(const SealKey& secret, std::string subject);

  // Gives what to append for these lines, each of which is a JSON object.
  std::string seal(std::string lines);
  std::uint64_t size() const { return size_; }  // Of all that it has given.

 private:
  void take(std::string_view text);

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<EVP_MD_CTX> hash_;
  std::string subject_;
  std::uint64_t size_ = 0;
};

struct Inspection {
  std::size_t sound = 0;        // The length of the part that is as it was sealed.
  bool has_false_seal = false;  // Otherwise the rest may be a write that is under way.
};
Inspection inspect(std::string_view text, const SealKey& public_key, const std::string& subject);

}  // namespace vproc::annals
