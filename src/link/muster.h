// While one node after another fails no view settles, but a muster ends. It is over when each member of the
// view in which it began has recovered by itself, in that view or a later one, or has died.
#pragma once

#include <functional>
#include <set>

#include "link/post.h"

namespace vproc {

class Muster {
 public:
  // Each node's Barrier answers.
  struct Call {
    static constexpr std::string_view name = "MusterCall";
  };
  struct Answer {
    static constexpr std::string_view name = "MusterAnswer";
    bool has_recovered;
  };

  Muster(const Roster& roster, Timers& timers, Post& post);

  void begin(std::function<void()> done);
  bool is_under_way() const { return done_ != nullptr; }

 private:
  void review();

  const Roster& roster_;
  Post& post_;
  std::set<Incarnation> absent_;
  std::set<Incarnation> to_call_;
  std::function<void()> done_;
  Timer timer_;
};

}  // namespace vproc
