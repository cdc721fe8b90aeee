// Turns what a listing's wave has found into its answer: each process once, with its true parent.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/waves/findings.h"
#include "vproc/waves/wave.h"

namespace vproc {

class Listings {
 public:
  Listings(Courier& courier, Parents& parents);

  // Gives null once the listing has been given up. `done` is then not called.
  using Found = std::function<ListFindings*()>;
  // Puts the rows in order, and asks after what node failure has left in doubt. `done` may run at once.
  void complete(const Wave& wave, bool has_seen_loss, const Found& found, std::function<void()> done);

 private:
  // What each process that was asked after has said of itself, if it is still a member.
  using Fresh = absl::btree_map<Pid, std::optional<ProcessRow>>;

  void ask_after(Pid pid, Scope scope, const std::shared_ptr<Fresh>& fresh, std::function<void()> done);

  Courier& courier_;
  Parents& parents_;
};

}  // namespace vproc
