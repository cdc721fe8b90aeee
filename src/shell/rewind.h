// Lets each attempt of `need --retry` find its streams as the first did, or tells that one cannot.
//
// A stream may be shared with processes that go on meanwhile. So it is touched only if nobody but the last
// attempt has used it. One that was lost with the only node that it ran on can have done only what a dead
// node did. One that moved may have done anything, and what it did through the kernel, at the stream's home,
// was not even counted.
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
  bool has_attempt_moved = false;
  bool was_attempt_lost = false;  // With its node.
};

// A pipe whose two ends are both held is a job server's or a semaphore's.
bool holds_write_end(const Descriptors& descriptors, const Stream& pipe);

// Its calls may be made twice, so it can be dropped, and begun again, whenever none is in flight.
class Rewind {
 public:
  // Each is called until it gives true, or a value. `self` is woken meanwhile.
  bool mark(Streams& streams, Vproc& self, const Descriptors& descriptors, std::vector<StreamMark>& marks);
  // False if input has been taken that cannot be given again.
  std::optional<bool> put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                               std::vector<StreamMark>& marks);
  // The same answer for an attempt that still runs, were it to end now. It changes nothing.
  std::optional<bool> could_put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                     const std::vector<StreamMark>& marks);
  // For an attempt that is about to begin here, so that all that its real programs do is counted.
  static void keep_count(const Streams& streams, const Descriptors& descriptors);

  bool is_checking() const { return checked_.has_value(); }
  bool holds_up() const { return io_.holds_up(); }

 private:
  bool begin_putting_back(const Streams& streams, const Stream& stream, const StreamMark& mark,
                          const IoResult& now);
  bool take_answer(const Streams& streams, const Descriptors& descriptors, const StreamMark& mark,
                   const IoResult& result);

  enum class Step : std::uint8_t { looking, putting_back, describing_stdout, describing_stderr };

  Io io_;
  Step step_ = Step::looking;
  FileStatus stdout_;
  std::optional<std::size_t> checked_;  // How many marks `could_put_back` has got through.
};

}  // namespace vproc::shell
