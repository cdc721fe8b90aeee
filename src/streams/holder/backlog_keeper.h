// What those who carry a backlog to a home need of the one who keeps it.
#pragma once

#include "streams/protocol.h"
#include "vproc/backlogs.h"

namespace vproc::streams {

class BacklogKeeper {
 public:
  virtual Deliver delivery(JobId job, Debt after, Debt last) = 0;
  virtual bool has_processes(JobId job) const = 0;  // On this node.
  virtual void on_delivered(JobId job, Debt last) = 0;
  virtual void on_stalled(JobId job, Debt last, bool is_stranded) = 0;
  virtual void on_credit(JobId job, const Credit& credit) = 0;  // The client's.

 protected:
  ~BacklogKeeper() = default;
};

}  // namespace vproc::streams
