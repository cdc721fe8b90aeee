// A move's source keeps a frozen copy of the process, and so its ends, until the move has landed. A process
// that exits soon after must not be reported while that copy still reads a pipe or holds a lock. So after
// such a move the destination asks the source to say when the homes know of its closes, and exits wait for
// that. After a move that was given up, it is the destination that has a copy, and the source that asks.
//
// The source may itself be waiting so for an earlier node. It does only for what came before the process was
// sent, so no two nodes wait for each other.
#pragma once

#include <list>

#include "streams/holder/holdings.h"

namespace vproc::streams {

class LeftCopies {
 public:
  // Sets Holdings::on_arrival.
  LeftCopies(Roster& roster, Timers& timers, Post& post, const StreamHooks& hooks, Holdings& holdings,
             Backlogs& backlogs);

  std::function<void()> on_landing(Incarnation source, JobId job);                 // KernelHooks::landing.
  KernelHooks::OnAbort on_saving(JobId job, const std::function<void()>& action);  // KernelHooks::saving.
  void note_saved(const Reference& reference) { has_saved_awaited_end_ |= reference.is_close_awaited(); }
  std::size_t size() const { return questions_.size(); }

 private:
  struct AwaitLetGo;
  struct Question {
    RequestName name;
    JobId job;
    Token sent_at = 0;
    Debt debt = 0;            // That its closes may be waiting for.
    Token closed_before = 0;  // Unless 0, the copies have closed their ends, with tokens before this one.
  };

  std::shared_ptr<void> note_arrival(const Reference& reference);
  void review(const std::shared_ptr<Question>& question);
  void review_all();

  Roster& roster_;
  Post& post_;
  const StreamHooks& hooks_;
  Holdings& holdings_;
  Backlogs& backlogs_;
  // The latest Reference::sent among the images that have been restored, and have not begun to land.
  absl::btree_map<std::pair<Incarnation, JobId>, std::weak_ptr<Token>> arrivals_;
  std::list<std::shared_ptr<Question>> questions_;
  bool has_saved_awaited_end_ = false;
  Duration pause_{};
  Timer timer_;
};

}  // namespace vproc::streams
