// Hands a file to the only node that holds it, when a frame there is to write it. Its writes then need no
// round trip, and a real program gets the kernel's own descriptor. Any doubt leaves the file where it is,
// which costs only time.
#pragma once

#include "streams/holder/holdings.h"
#include "streams/home/handover.h"

namespace vproc::streams {

class SoleHolders {
 public:
  SoleHolders(Roster& roster, Timers& timers, Post& post, Homes& homes, Holdings& holdings,
              Handover& handover);

  // It asks for a regular file that is written much, but ever more seldom.
  void note_far_write(Holding& file, bool is_by_frame);
  // For a program that is about to start. True while the file may yet come, and then call it again. One that
  // is no frame gets only a log: it has taken along any other file that it alone had open.
  bool fetch(Holding& file, bool is_for_frame);
  std::size_t size() const { return awaited_.size(); }

 private:
  enum class Reason : std::uint8_t { writes, start };
  struct Want;
  struct Kept;
  struct Wish {
    StreamId file;
    Incarnation asker;
    Reason reason = Reason::writes;
    auto operator<=>(const Wish&) const = default;
  };
  struct Awaited {
    Instant until;
    bool is_under_way = false;  // Nothing that the asker has left here can be in its way any more.
  };

  void on(Incarnation from, const Want& want);
  void review(const Wish& wish);
  void review_all();
  void begin(const Wish& wish);
  void decline(const Wish& wish);
  std::shared_ptr<Home> home_if_ready(const Wish& wish) const;
  void look_for_watchers(const Wish& wish);
  void look_for_programs(const Wish& wish);
  void hand_over(const Wish& wish);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Homes& homes_;
  Handover& handover_;
  absl::btree_map<Wish, Awaited> awaited_;
  Timer timer_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
