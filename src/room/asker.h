// The other side of the trade, for measurement: there is no matcher, and a node with free room asks for work.
// Each user's waiting work and past use are known at one node, that user's home. It knows nothing of counted
// things, moves or failures, and is chosen by the view's setting "matching".
#pragma once

#include <random>

#include "room/holds.h"

namespace vproc::room {

class Asker {
 public:
  Asker(Roster& roster, Timers& timers, Post& post, Holds& holds);

  void on_released(const Hold& hold);
  std::function<void(NodeId, bool)> on_kept = [](NodeId, bool) {};

 private:
  struct Row {
    Demand demand;
    NodeId source;
  };
  struct Announce;
  struct Ask;
  struct Offer;
  struct Take;
  struct Returned;
  struct Home {
    Amount held, kept;
    std::map<JobId, Amount> jobs;
    double used = 0;
    Instant updated;
    std::map<JobId, std::pair<NodeId, std::vector<Waiting::Row>>> waiting;
    bool is_announced = false;
  };

  Home& home_of(Uid user);
  double share_of(Amount amount) const;
  void ask();
  void choose();
  void take(const Row& row, bool is_kept);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Holds& holds_;
  std::map<Uid, Home> homes_;
  std::vector<Uid> users_;  // Who has work.
  Uid last_user_{};
  std::minstd_rand random_;
  std::size_t awaited_ = 0;
  int fruitless_ = 0;
  std::vector<std::pair<double, std::vector<Row>>> offers_;
  std::optional<Row> kept_;
  std::uint64_t serial_ = 0;
  Amount farm_;
  Timer again_;
};

}  // namespace vproc::room
