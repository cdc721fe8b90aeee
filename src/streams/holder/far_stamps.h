// Has another node take stamps, of files on a mount that this machine may lack.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "link/post.h"
#include "streams/file_system.h"

namespace vproc::streams {

class FarStamps {
 public:
  FarStamps(const Roster& roster, Timers& timers, Post& post, FileSystem& files);

  // Gives Reply::digest, or EIO for any failure. The node may act after we have given up, so the request
  // must change nothing.
  void take(NodeId node, const Job& job, local::StampRun request, FileCallback<std::string> done);

 private:
  struct Ask;
  struct Told;
  struct Inquiry {
    Instant until;
    FileCallback<std::string> done;
  };

  void give_up_overdue();

  const Roster& roster_;
  const Timers& timers_;
  Post& post_;
  std::map<std::uint64_t, Inquiry> inquiries_;  // The oldest first.
  std::uint64_t last_id_ = 0;
  Timer patience_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::streams
