// Asks each node of a job what it has left of it, to tell a user what the job is waiting for.
//
// It is advice, and promises far less than a listing: one round, to each node directly, which waits for no
// move, report or view. So only a node that is itself silent fails to answer.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "vproc/process/presences.h"

namespace vproc {

class RollCalls {
 public:
  RollCalls(Roster& roster, Timers& timers, Post& post, const Tracker& tracker, const Presences& presences);

  void take(JobId job, Duration patience, std::function<void(Roll)> done);
  std::size_t size() const { return open_.size(); }

 private:
  struct Ask;
  struct Answer;
  struct Open {
    JobId job;
    std::function<void(Roll)> done;
    NodeSet awaited;
    Roll roll;
    std::unique_ptr<Timer> deadline;
  };

  Answer answer(const Ask& ask) const;
  void on(NodeId from, const Answer& answer);
  void finish(std::uint64_t token);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const Tracker& tracker_;
  const Presences& presences_;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc
