// A node that the coordinators' datagrams do not reach may still reach the store, and says there that it
// lives. While most of the members do so, it is the coordinators that are cut off, and they condemn none of
// those. A plea only puts a vote off, so no lease depends on one. In a large farm a sample of the members,
// its speakers, plead for all: see journal/overload.md.
#pragma once

#include "base/lifetime.h"
#include "membership/watch.h"

namespace vproc::membership {

// About so many nodes turn to the store at a time when they miss the coordinators, however large the farm.
constexpr std::size_t most_callers_of_store = 128;

// The node's side.
class Pleader {
 public:
  explicit Pleader(Context& context) : context_(context) {}

  // Call at each heartbeat for as long as the incarnation is cut off.
  void plead();

 private:
  Context& context_;
  ViewNumber counted_in_ = 0;
  std::size_t members_ = 0;
  bool is_writing_ = false;
  Instant next_ = Instant::min();
  Lifetime lifetime_;
};

// A coordinator's side.
class Pleas {
 public:
  Pleas(Context& context, Watch& watch) : context_(context), watch_(watch) {}

  // Call at each tick, after the Watch.
  void advance();

 private:
  void weigh(Store::Entries pleas);

  Context& context_;
  Watch& watch_;
  std::optional<Store::Entries> last_;  // Only a plea that differs from the last look's shows life.
  std::map<NodeId, Instant> pleaded_;
  bool is_looking_ = false;
  Instant next_ = Instant::min();
  Lifetime lifetime_;
};

}  // namespace vproc::membership
