// The memory of an object that several shells may share is charged once, to the job of the first that is
// weighed with it, and for as long as the object lives.
#pragma once

#include <cstdint>

#include "base/memory_account.h"
#include "base/wire.h"

namespace vproc::shell {

// See Scales. It is no part of the object's value: a copy, or a restored image, starts afresh.
struct SharedCharge {
  SharedCharge() = default;
  SharedCharge(const SharedCharge& /*other*/) {}
  SharedCharge& operator=(const SharedCharge&) = delete;

  void write(Writer& /*out*/) const {}
  void read(Reader& /*in*/) {}

  mutable Charge own;
  mutable std::size_t reach = 0;       // With all that it shares in turn. 0 if that is not known.
  mutable std::uint32_t weighing = 0;  // The last that counted it.
};

}  // namespace vproc::shell
