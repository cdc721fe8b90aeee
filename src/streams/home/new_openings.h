// Opens a file anew at its home, for a process that names it as /dev/fd/N on a machine where its path does
// not lead to it.
#pragma once

#include "streams/holder/descriptions.h"

namespace vproc::streams {

class NewOpenings {
 public:
  // Sets Homes::open_anew, whose answer is an encoded Reference.
  NewOpenings(Timers& timers, FileSystem& files, Homes& homes, Descriptions& descriptions);
  void take(const Stream& stream);  // A process of this node's has it now.

 private:
  // This node holds it until the caller's does. A caller that takes too long finds it lost.
  struct Offer {
    Stream stream;
    Instant until;
  };

  void open(const Job& job, const OpenFileStatus& old, int flags, const std::function<void(Answer)>& give);
  void offer(OpenFile file, int flags, const std::function<void(Answer)>& give);
  void review();

  Timers& timers_;
  FileSystem& files_;
  Descriptions& descriptions_;
  std::vector<Offer> offers_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::streams
