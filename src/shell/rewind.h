// Lets each attempt of `need --retry` find its streams as the first did, or tells that one cannot.
//
// A stream may be shared with processes that go on meanwhile. So it is touched only if a node that has died
// has used it since the last attempt began, and nobody but that attempt has.
#pragma once

#include "streams/streams.h"

namespace vproc::shell {

// How a descriptor stood when an attempt began.
struct StreamMark {
  int fd = 0;
  bool is_known = false;
  std::uint64_t offset = 0;
  std::string use;
  std::uint32_t attempt = 0;  // Its PID.
};

// Its calls may be made twice, so it can be dropped, and begun again, whenever none is in flight.
class Rewind {
 public:
  // Each is called until it gives true, or a value. `self` is woken meanwhile.
  bool mark(Streams& streams, Vproc& self, const Descriptors& descriptors, std::vector<StreamMark>& marks);
  // False if input has been taken that cannot be given again.
  std::optional<bool> put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                               std::vector<StreamMark>& marks);

  bool holds_up() const { return io_.holds_up(); }

 private:
  Io io_;
  bool is_putting_back_ = false;
};

}  // namespace vproc::shell
