// Asks the matcher what jobs' queued needs are waiting for. It is advice, for `vp jobs` and `vp status`.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "room/room.h"

namespace vproc {

class QueueWaits {
 public:
  using Reasons = std::map<JobId, std::string>;

  QueueWaits(Roster& roster, Timers& timers, Post& post, room::Room& room);

  // `done` gets null if the matcher does not answer soon. With no jobs, it is called at once.
  void ask(std::vector<JobId> jobs, std::function<void(const Reasons*)> done);

 private:
  struct Ask;
  struct Reply;
  struct Asker {
    std::function<void(const Reasons*)> done;
    std::optional<Timer> patience;
  };

  void answer(std::uint64_t token, const Reasons* reasons);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  std::map<std::uint64_t, Asker> askers_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc
