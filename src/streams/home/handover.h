// Moves the homes of streams off a node that is being drained.
//
// The old home stops serving, sends the record, and tells the holders only once the new home has it. The
// new home tells nobody while the old one lives, so the old one may carry on if the new one refuses or dies.
#pragma once

#include "base/lifetime.h"
#include "streams/home/homes.h"

namespace vproc::streams {

class Handover {
 public:
  Handover(Roster& roster, Post& post, Homes& homes, FileSystem& files);

  void evacuate(const std::function<NodeId()>& choose, const absl::btree_set<JobId>& keep_files_of = {});
  std::vector<std::string> homes_here() const;

 private:
  struct Adopt;
  struct Adopted;

  const Member* destination(const Home& home, const std::function<NodeId()>& choose) const;
  void offer(const std::shared_ptr<Home>& home, Incarnation to);
  void adopt(Incarnation from, Adopt offer);
  void reopen(const Job& job, const FilePlace& place, FileCallback<std::shared_ptr<File>> done);
  void conclude(Incarnation to, const Adopted& outcome);
  void on_view_change();

  Roster& roster_;
  Post& post_;
  Homes& homes_;
  FileSystem& files_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
