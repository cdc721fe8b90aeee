// A *survivor* is a running need of an earlier attempt of the job, beside which this attempt has begun
// (jobs/reruns.h). A need that names one of its outputs waits until it has ended.
//
// Invariant: no need begins in an attempt that has a successor, so survivors only ever become fewer. An old
// listing of them can therefore hold a need up for too long, but never let it go too soon.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "base/lifetime.h"
#include "room/need.h"
#include "streams/folder.h"
#include "vproc/kernel.h"

namespace vproc::frames {

// For Undertaking::outputs. Empty if there are too many, and the need then counts as having no -o.
std::vector<std::uint64_t> digests_of_outputs(const WorkingFolder& folder, const room::NeedFiles& files);

// What the processes of some attempts may still write.
struct Remains {
  absl::flat_hash_set<std::uint64_t> outputs;
  bool has_unknown_effect = false;  // One of them is under no need that has -o.
  std::size_t processes = 0;

  // Whether a file of the need is one of the outputs, is above one, or is inside one.
  bool bear_on(const WorkingFolder& folder, const room::NeedFiles& files) const;
};
// Gives nothing if a node has been silent for too long.
void list_remains(Kernel& kernel, const std::vector<JobId>& attempts,
                  const std::function<void(std::optional<Remains>)>& done);

class Survivors {
 public:
  Survivors(Timers& timers, Kernel& kernel) : timers_(timers), kernel_(kernel) {}

  // If so, the need is woken when it is worth asking again.
  bool hold_up(const Vproc& need, const WorkingFolder& folder, const room::NeedFiles& files);

 private:
  struct Watch {
    Watch(Survivors& owner, const Job& job);

    std::vector<JobId> attempts;
    std::optional<Remains> remains;  // By the last listing.
    std::set<Pid> waiting;
    bool is_listing = false;
    Timer timer;
  };

  void review(JobId job);
  void on_listed(Watch& watch, std::optional<Remains> remains);

  Timers& timers_;
  Kernel& kernel_;
  std::map<JobId, Watch> watches_;  // Of the jobs that have processes here.
  Lifetime lifetime_;
};

}  // namespace vproc::frames
