// Turns what a listing's wave has found into its answer: each process once, with its true parent.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "vproc/reports/parents.h"
#include "vproc/routing/courier.h"
#include "vproc/waves/chores.h"
#include "vproc/waves/row_tally.h"
#include "vproc/waves/wave.h"

namespace vproc {

class Listings {
 public:
  Listings(Timers& timers, Courier& courier, Parents& parents);

  // Gives null once the listing has been given up. `done` is then not called.
  using Found = std::function<RowTally*()>;
  // Asks after what node failure has left in doubt. A census has no need to. `done` may run at once.
  void clear_doubts(Scope scope, bool has_seen_loss, const Found& found, std::function<void()> done);
  // Takes the `first` steps, puts the rows in order and frees the rest, in as many turns as that needs.
  void put_in_order(const std::shared_ptr<RowTally>& tally, Chores::Steps first,
                    std::function<void(std::vector<ProcessRow>)> done);

 private:
  // What each process that was asked after has said of itself, if it is still a member.
  using Fresh = absl::btree_map<Pid, std::optional<ProcessRow>>;

  void ask_after(Pid pid, Scope scope, const std::shared_ptr<Fresh>& fresh, std::function<void()> done);

  Courier& courier_;
  Parents& parents_;
  Chores chores_;
};

}  // namespace vproc
