// What the parts of membership share: the options, the latest charter, and the way to other nodes.
#pragma once

#include <fmt/core.h>

#include <random>

#include "membership/charter.h"
#include "membership/datagram.h"
#include "membership/store.h"

namespace vproc::membership {

class Context {
 public:
  Context(MembershipOptions given_options, Timers& given_timers, Store& given_store,
          MembershipHooks given_hooks, std::function<void(std::string_view)> receive);

  const MembershipOptions options;
  const MembershipHooks hooks;
  Timers& timers;
  Store& store;
  Charter charter;  // Only the CharterSync changes it.
  // Only the CharterSync changes this too. The store failed it as a coordinator, or kept it waiting, and has
  // not answered since.
  bool lacks_store = false;
  bool is_store_full = false;  // By the answer to this coordinator's latest proof of its mandate.
  ViewNumber settled = 0;      // The latest view that this daemon has seen settle.
  ViewNumber served = 0;       // Its latest incarnation that became ready for work.
  // It repeats a coordinator's finding for a while, so that all of them know of it, new ones too.
  Instant lossy_until = Instant::min();

  void note_lossy() { lossy_until = now() + 10s; }
  bool is_lossy() const { return now() < lossy_until; }
  NodeId here() const { return options.node; }
  Instant now() const { return timers.now(); }
  MembershipTiming timing() const {
    return MembershipTiming::with_lease(charter.number == 0 ? options.lease : charter.lease);
  }
  // Whether a grant that answered what we sent then would last until the next one came.
  bool is_timely(Instant sent) const { return now() - sent <= timing().lease - timing().heartbeat; }
  std::uint64_t random() { return random_(); }
  // From `least` up to `least + spread`, so that nodes do not act in step.
  Duration jittered(Duration least, Duration spread);

  // The bytes of a datagram from this node.
  std::string sealed(Body body) const;
  // A datagram to this node itself is handled later, never inside the call.
  void send(const Peer& to, Body body);
  // To a node on record in the charter.
  void send(NodeId to, Body body);

  template <class... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (hooks.log) hooks.log(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  std::mt19937_64 random_;
  std::vector<std::string> to_self_;
  Timer loop_back_;
};

}  // namespace vproc::membership
