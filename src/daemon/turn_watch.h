// Watches a node's turns. It logs what holds one up, and sees to it that a node is either answering or dead.
#pragma once

#include <functional>
#include <string_view>

#include "node/node.h"

namespace vproc {

class TurnWatch {
 public:
  // A node that has spent this long in turns without ending one, and so without sending a byte, is deaf. A
  // busy node ends many turns a second, and one that has no lease takes none.
  static constexpr Duration deafness = 20s;
  static constexpr Duration silence = 10s;  // Long enough for a verdict.

  explicit TurnWatch(std::function<void(std::string_view)> log) : log_(std::move(log)) {}

  // Gives a new incarnation its clock. This object must outlive the node.
  void watch(Node& node, std::function<Instant()> clock);

  // Around each call of Node::turn, and whenever the node asks if its spell has ended.
  void begin_turn(Instant now);
  void note_progress(Instant now);
  void end_turn(Instant now);

  // While true, the daemon sends no heartbeat: a deaf node is to be declared dead, and then starts afresh.
  bool must_be_silent(Instant now) const { return now < silent_until_; }

 private:
  std::function<void(std::string_view)> log_;
  Instant turn_began_{}, last_progress_{}, silent_until_{};
  Duration unanswered_{};
  bool has_answered_ = false;  // In this call of Node::turn.
  bool has_blamed_ = false;    // A job, since the last progress.
};

}  // namespace vproc
