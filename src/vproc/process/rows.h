// How a process appears in a listing.
#pragma once

#include "link/roster.h"
#include "vproc/kernel.h"
#include "vproc/process/resident.h"

namespace vproc {

class Rows {
 public:
  Rows(const Roster& roster, const KernelHooks& hooks);

  ProcessRow of(const Resident& process) const;
  ProcessRow of(const Resident& parent, const Child& zombie) const;

 private:
  const Roster& roster_;
  const KernelHooks& hooks_;
};

}  // namespace vproc
