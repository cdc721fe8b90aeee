// Lets each attempt of `need --retry` find the files that it can write as the first did, or tells that one
// cannot.
//
// A stdout may be shared with processes that go on meanwhile. So it is cut back only if nobody but the last
// attempt has written to it. One that was lost with the only node that it ran on can have done only what a
// dead node did. One that moved may have done anything, and what it did through the kernel, at the file's
// home, was not even counted.
//
// Any other file that can be written and read is only looked at: it must be as it was.
#pragma once

#include "frames/inherited.h"

namespace vproc::frames {

// How a descriptor stood when an attempt began.
struct StreamMark {
  int fd = 0;
  bool is_known = false;
  std::uint64_t offset = 0;
  std::string use;            // Of stdout, as Io::mark gives it. Of another, its size and last change.
  std::uint32_t attempt = 0;  // Its PID.
  bool has_attempt_moved = false;
  bool was_attempt_lost = false;  // With its node.
};

// Its calls may be made twice, so it can be dropped, and begun again, whenever none is in flight.
class Rewind {
 public:
  // Each is called until it gives true, or a value. `self` is woken meanwhile.
  bool mark(Streams& streams, Vproc& self, const Descriptors& descriptors, std::vector<StreamMark>& marks);
  // False if a file cannot be made as it was.
  std::optional<bool> put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                               std::vector<StreamMark>& marks);
  // The same answer for an attempt that still runs, were it to end now. It changes nothing.
  std::optional<bool> could_put_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                     const std::vector<StreamMark>& marks);
  // For an attempt that is about to begin here, so that all that its real programs write is counted.
  static void keep_count(const Streams& streams, const Descriptors& descriptors);

  bool is_checking() const { return checked_.has_value(); }
  bool holds_up() const { return io_.holds_up(); }

 private:
  std::optional<IoResult> look(Streams& streams, Vproc& self, const Descriptors& descriptors, int fd);
  bool take_answer(const Streams& streams, const Descriptors& descriptors, const StreamMark& mark,
                   const IoResult& result);

  enum class Step : std::uint8_t { looking, putting_back, describing_stdout, describing_stderr };

  Io io_;
  Step step_ = Step::looking;
  std::optional<std::uint64_t> offset_;  // Of the file that is being described for a look.
  FileStatus stdout_;
  std::optional<std::size_t> checked_;  // How many marks `could_put_back` has got through.
};

}  // namespace vproc::frames
