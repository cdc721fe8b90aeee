// Puts on an attempt's record that it has come to a layer which `vp resume --redo` has named. One that never
// does, as when make finds its targets up to date, must not give 0: see JobRecord::conclude.
#pragma once

#include <deque>
#include <map>

#include "base/lifetime.h"
#include "jobs/ledger.h"

namespace vproc {

class MetRedos {
 public:
  MetRedos(Kernel& kernel, Ledger& ledger) : kernel_(kernel), ledger_(ledger) {}

  // False until it is stored, and `need` is woken then.
  bool note(const Vproc& need, std::string_view layer);

 private:
  using Key = std::pair<JobId, std::string>;

  Kernel& kernel_;
  Ledger& ledger_;
  std::map<Key, std::set<Pid>> waiting_;
  std::deque<Key> stored_;  // The latest.
  Lifetime lifetime_;
};

}  // namespace vproc
