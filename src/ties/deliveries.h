// Has another node tend its machine's things: above all, put a piece of a file, or a folder, link or FIFO
// there.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "link/post.h"
#include "streams/file_system.h"

namespace vproc::ties {

class Deliveries {
 public:
  static constexpr int node_lost = -1;
  using Done = FileCallback<local::Reply>;  // Its error may be node_lost.

  Deliveries(Roster& roster, Post& post, FileSystem& files);

  // A name for Put::draft that no other delivery has.
  std::string new_draft();
  void deliver(NodeId to, const Job& job, local::Request request, Done done);
  // For a file whose last piece will not come.
  void abandon(NodeId to, const std::string& draft);
  std::size_t size() const { return unanswered_.size() + drafts_.size(); }

 private:
  struct Deliver;
  struct Delivered;
  struct Abandon;
  struct Unanswered {
    Incarnation to;
    Done done;
  };
  struct Draft {
    Incarnation from;
    Job job;
    std::string path;
    std::shared_ptr<void> kept_open;
  };

  void on(Incarnation from, Deliver delivery);
  void discard(const std::string& draft);
  void on_view_change();

  Roster& roster_;
  Post& post_;
  FileSystem& files_;
  std::uint64_t last_token_ = 0;
  std::map<std::uint64_t, Unanswered> unanswered_;
  std::map<std::string, Draft> drafts_;  // Here, and waiting for their next piece.
  Lifetime lifetime_;
};

}  // namespace vproc::ties
