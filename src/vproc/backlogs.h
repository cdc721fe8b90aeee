// What the core must know of calls that have returned before taking effect. docs/internals/write-behind.md
// has the rules.
//
// Each job has one *backlog* on each node: a queue of such calls, in order. A process's *debt* is the place
// in it of the last one that can have influenced that process. The layer that owns descriptors keeps the
// backlogs, and the core sees to it that nothing which a process causes gets ahead of its debt.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace vproc {

using Debt = std::uint64_t;  // Means something on one node only. 0 is none.

class Backlogs {
 public:
  enum class Standing : std::uint8_t {
    safe,     // The backlog has taken effect up to there.
    pending,  // It will have in a round trip, or after a verdict.
    stalled,  // The job's client is silent, and may stay so.
  };
  virtual Standing standing(JobId job, Debt debt) const = 0;
  // Whether a stalled backlog has not even reached a gateway, so that later output could overtake it.
  virtual bool is_stranded(JobId job) const = 0;
  // What must be safe before an image that has just been made of one of the job's processes may leave: the
  // count of what this node has read, and not yet told, from streams that are in images.
  virtual Debt debt_of_images(JobId job) const = 0;
  // For a debt that is not safe. Calls `changed` once, later, when it has become safe or has stalled.
  virtual void await(JobId job, Debt debt, std::function<void()> changed) = 0;

  // Whether the exit of `child` may take its debt to another node: only if that is a little output, all of it
  // from ended processes whose statuses go to `parent`.
  virtual bool can_carry(JobId job, Debt debt, Pid child, Pid parent) const = 0;
  virtual void bequeath(JobId job, Pid child,
                        Pid parent) = 0;  // The parent answers for its output from now on.
  // The backlog up to `debt`, for `adopt` on another node. This node keeps it too, and homes drop
  // repeats. With no debt it is empty, unless this node knows that the client's output has closed.
  virtual std::string copy(JobId job, Debt debt) = 0;
  virtual Debt adopt(JobId job, std::string_view copy, Pid owner) = 0;
  // A process has moved with a copy of a debt that is not safe.
  virtual void note_move(JobId job, Debt debt, Incarnation destination) = 0;
  virtual void note_arrival(JobId job, Debt debt) = 0;  // The same, at the destination.

 protected:
  ~Backlogs() = default;
};

}  // namespace vproc
