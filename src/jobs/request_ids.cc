#include "jobs/request_ids.h"

#include <sha2.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace vproc {

// A client chooses part of the name. With a hash that can be inverted it could take the ID of a signal that
// is yet to be sent to another user's job, which would then be dropped as a repeat.
std::uint64_t caller_named(std::string_view name) {
  SHA2_CTX context;
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256Init(&context);
  SHA256Update(&context, reinterpret_cast<const std::uint8_t*>(name.data()), name.size());
  SHA256Final(hash.data(), &context);
  return boost::endian::load_little_u64(hash.data()) | std::uint64_t{1} << 63;
}

}  // namespace vproc
