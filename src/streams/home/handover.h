// Moves the homes of streams: a pipe's to its reader, so that no other node's death can lose its bytes, and
// all of them off a node that is being drained.
//
// The old home stops serving, sends the record, and tells the holders only once the new home has it. The
// new home tells nobody while the old one lives, so the old one may carry on if the new one refuses or dies.
// Invariant: a stream is offered and adopted in one settled view, and the next does not settle until the old
// home knows the outcome. So Recovery never meets a home that is half moved.
#pragma once

#include "base/lifetime.h"
#include "streams/home/homes.h"

namespace vproc::streams {

class Handover {
 public:
  using MemoryOf = std::function<MemoryAccount&(Uid)>;
  Handover(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes, FileSystem& files,
           MemoryOf memory_of);

  void evacuate(const std::function<NodeId()>& choose, const absl::btree_set<End>& held_by_backlogs = {});
  // For a file that no real program here has. False if it cannot be offered just now. Otherwise `done` is
  // called when it has left or been refused.
  bool send_file(const std::shared_ptr<Home>& home, NodeId to, std::function<void()> done);
  std::vector<std::string> homes_here() const;

 private:
  struct Adopt;
  struct Adopted;
  struct Departed;
  using Offers = absl::btree_map<StreamId, Incarnation>;

  bool can_move(const Home& home) const;
  bool may_have_real_user(const Home& home, const absl::btree_set<JobId>& jobs_with_programs) const;
  const Member* suitable(NodeId node) const;
  const Member* suitable_holder(const Home& home, Direction side) const;
  void follow_readers();
  bool has_warned_readers(const std::shared_ptr<Home>& pipe, const Member& to);
  static bool may_close_unseen(const std::shared_ptr<Home>& home);
  void offer(const std::shared_ptr<Home>& home, const Member& to);
  void send_offer(Home& home, const OrErrno<FilePlace>& place);
  void adopt(Incarnation from, Adopt offer);
  void conclude(Incarnation to, const Adopted& outcome);
  void report_if_concluded();
  void on_view_change();

  Roster& roster_;
  Post& post_;
  Homes& homes_;
  FileSystem& files_;
  MemoryOf memory_of_;
  absl::btree_set<StreamId> strays_;  // Pipes that may have readers only on other nodes.
  Timer stray_timer_;
  Offers sent_;       // Ours, whose outcome we have not heard.
  Offers reopening_;  // Other nodes' files.
  Barrier::Done on_all_concluded_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
