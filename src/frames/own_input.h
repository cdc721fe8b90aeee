// A file on the stdin of a `need --retry` is opened anew, so that each attempt can read it from the same
// place while the script goes on with its own offset. That offset is never moved back.
#pragma once

#include "streams/streams.h"

namespace vproc::frames {

struct InputMark {
  bool is_examined = false;
  Stream scripts;           // Its opening, for as long as the need has another.
  std::uint64_t start = 0;  // Its offset as the need began.
};

// Each call is repeated until it gives true, or a value, and `self` is woken meanwhile. This can be dropped,
// and begun again, unless it holds up.
class OwnInput {
 public:
  // Before the first attempt. A stdin that cannot be opened anew stays, and is an input like any other.
  bool open(Streams& streams, Vproc& self, Descriptors& descriptors, InputMark& mark);
  // Before a later one. False if it cannot be done.
  std::optional<bool> rewind(Streams& streams, Vproc& self, const Descriptors& descriptors,
                             const InputMark& mark);
  // After the last, it moves the script past what was read. False if the script has read on too.
  std::optional<bool> hand_back(Streams& streams, Vproc& self, const Descriptors& descriptors,
                                InputMark& mark);

  bool holds_up() const { return io_.holds_up() || step_ == Step::passing_on; }

 private:
  enum class Step : std::uint8_t {
    idle,
    finding_start,
    describing,
    opening,
    seeking,
    finding_end,
    finding_script,
    passing_on
  };
  void go_to(Step step, Io io);

  Io io_;
  Step step_ = Step::idle;
  Stream own_;
  std::uint64_t end_ = 0;
};

}  // namespace vproc::frames
