// The intakes of this node: streams/intake.h says what one is.
#pragma once

#include <set>

#include "streams/holder/loans.h"
#include "streams/intake.h"

namespace vproc::streams {

class Intakes {
 public:
  Intakes(Timers& timers, Holdings& holdings, Queues& queues, Loans& loans)
      : timers_(timers), holdings_(holdings), queues_(queues), loans_(loans) {}
  ~Intakes();

  // Null if the stream is no pipe's read end, or is in use just now.
  std::shared_ptr<Intake> begin(JobId job, const Stream& stream, Intake::Reach reach, Intake::Hooks hooks);
  std::size_t size() const { return all_.size(); }

 private:
  class One;
  Timers& timers_;
  Holdings& holdings_;
  Queues& queues_;
  Loans& loans_;
  std::set<std::shared_ptr<One>> all_;
};

}  // namespace vproc::streams
