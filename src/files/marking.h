// Finds the marks of what is on this machine's own disks: see likeness/marks.h. It enters no file server.
#pragma once

#include <vector>

#include "base/errnos.h"
#include "files/walk.h"
#include "likeness/inventory.h"

namespace vproc::files {

// These two are for a step of a path that has just been walked, and so has no link on its way.
likeness::Mark mark_of(const likeness::Item& item, const Reached& walked);
bool has_changed_since(const std::string& path, std::int64_t time_ns);

struct TakeStock {
  likeness::Stocktaking order;
  OrErrno<std::vector<likeness::Line>> perform() const;
};

}  // namespace vproc::files
