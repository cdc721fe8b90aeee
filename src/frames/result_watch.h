// The job's own stdout is never cut back for a need, since its writers cannot be told apart. Among needs that
// run side by side it is a log. But if it is the job's result (see ClientLayout), and has grown under an
// attempt that ran alone and is tried again, the job must not give 0.
#pragma once

#include "streams/streams.h"

namespace vproc::frames {

// Its calls may be made twice, so it can be dropped, and begun again, at any time.
class ResultWatch {
 public:
  using Mark = std::optional<std::uint64_t>;  // The file's size, if it is watched.

  // Each is called until it gives true. `self` is woken meanwhile.
  bool mark(Streams& streams, Vproc& self, const Descriptors& descriptors, Mark& mark);
  bool check(Streams& streams, Vproc& self, const Descriptors& descriptors, Mark& mark);

 private:
  std::optional<OpenFileStatus> describe(Streams& streams, Vproc& self, const Descriptors& descriptors);

  Io io_;
};

}  // namespace vproc::frames
