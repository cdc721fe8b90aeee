// After each view change, tells every node when recovery is complete everywhere.
//
// A view is *settled* once every member has installed it and every participant on every member has said
// that it is done. Until then a table rebuilt from other nodes' reports proves no absence, and what a dead
// node held must still count as held: it may have been passing it on.
//
// No view settles while nodes keep failing. Whatever must go on meanwhile awaits a muster instead.
#pragma once

#include <functional>
#include <vector>

#include "link/musters.h"
#include "link/post.h"

namespace vproc {

class Barrier {
 public:
  Barrier(Roster& roster, Timers& timers, Post& post);

  using Done = std::function<void()>;
  // `recover` is called in each new view, after all the Roster's listeners. It calls `done` once what it
  // has told other nodes so far is acknowledged. A `done` from an earlier view does nothing.
  void add_participant(std::function<void(Done done)> recover);
  // A participant that also holds back this node's answers to musters, so it must not await one. For those,
  // a late `done` still counts for its own view.
  void add_prerequisite(std::function<void(Done done)> recover);
  void on_settled(std::function<void()> listener);

  Musters& musters() { return musters_; }

  bool is_settled() const { return settled_ != 0 && settled_ == roster_.view().number; }
  // The nodes that this one is still waiting for.
  std::vector<NodeId> awaited() const;
  // This node's neighbours in the view's tree, whose root is the first member and has no parent.
  std::vector<NodeId> children() const;
  NodeId parent() const;

 private:
  struct Begin;
  struct Recovered;
  struct Settled;
  struct Participant {
    std::function<void(Done)> recover;
    bool is_prerequisite;
  };

  void begin();
  void advance();
  void settle();

  Roster& roster_;
  Post& post_;
  Musters musters_;
  std::vector<Participant> participants_;
  std::vector<std::function<void()>> listeners_;
  std::size_t busy_ = 0;  // Participants here that are not done.
  NodeSet recovered_;     // Children in the tree whose whole subtree is.
  bool begun_ = false;
  ViewNumber settled_ = 0;
};

}  // namespace vproc
