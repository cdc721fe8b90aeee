// Asks all the nodes of this machine which of an ended process's things some other process depends on,
// whatever its job.
#pragma once

#include <map>
#include <set>

#include "vproc/kernel.h"

namespace vproc::ties {

class Dependents {
 public:
  static constexpr std::size_t most_steps = 1 << 18;  // Of things compared, for one question on one node.

  struct Findings {
    bool is_whole =
        true;  // Otherwise a node was silent or had too much to compare, and anything may be in use.
    std::set<std::string> used;   // Paths.
    std::optional<Pid> survivor;  // A living process of the same job that depends on one of them.
  };

  Dependents(Roster& roster, Timers& timers, Post& post, Kernel& kernel);

  // With `is_done`, the process has no more to do with them. Another of its job that has written one is
  // then counted as its maker, so that the last to end removes it.
  void find(JobId job, Pid process, Things things, bool is_done, std::function<void(Findings)> done);
  std::size_t size() const { return questions_.size(); }

 private:
  struct Ask;
  struct Tell;
  struct Question {
    std::size_t awaited = 0;
    Findings findings;
    std::function<void(Findings)> done;
    Instant deadline;
  };

  Findings look(const Ask& ask);
  void on(const Tell& tell);
  void give_up_on_silent_nodes();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  std::uint64_t last_token_ = 0;
  std::map<std::uint64_t, Question> questions_;
  Timer patience_;
};

}  // namespace vproc::ties
