// What `vp limit --memory` has set for the jobs whose needs ask here. Only the matcher applies a limit, but
// it also decides whether any node could meet a need, and the need's own node judges that.
#pragma once

#include <functional>
#include <map>

#include "base/lifetime.h"
#include "room/need.h"
#include "vproc/kernel.h"

namespace vproc::room {

class MemoryLimits {
 public:
  using Limit = std::optional<std::uint64_t>;

  MemoryLimits(Timers& timers, Kernel& kernel) : timers_(timers), kernel_(kernel) {}

  // As far as is known.
  Limit of(JobId job) const;
  // Whether that has just been read. If not, the process is woken when it has.
  bool is_known(const Vproc& process);
  // The limit is read from time to time, while the job has needs in the queue.
  void watch(JobId job);

  std::function<void(JobId, std::function<void(Result<Limit>)>)> read;  // Without it, no job has a limit.
  std::function<bool(JobId)> has_queued;
  std::function<void(JobId)> on_read;

 private:
  struct Known {
    Limit limit;
    Instant fresh_until{};
    bool is_being_read = false;
    std::set<Pid> askers;
  };

  void refresh(JobId job);
  void review();

  Timers& timers_;
  Kernel& kernel_;
  std::map<JobId, Known> jobs_;
  Timer review_timer_{timers_, [this] { review(); }};
  Lifetime lifetime_;
};

Need under_limit(Need need, MemoryLimits::Limit limit);

}  // namespace vproc::room
