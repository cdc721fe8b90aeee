// What a job writes after its client has gone is appended to a file, as under `nohup`. One node stands in for
// the client, so that a line which two nodes send is written once.
#pragma once

#include <absl/container/btree_map.h>

#include "link/post.h"
#include "streams/protocol.h"
#include "vproc/notice.h"

namespace vproc::streams {

// It is answered as ToClient is.
struct ToSpareOutput {
  static constexpr std::string_view name = "ToSpareOutput";
  JobId id;
  std::optional<Job> job;  // Unless the sender has none of its processes left.
  std::string path;
  std::string_view request;
};

NodeId stand_in_for_client(const Roster& roster, JobId job);

class SpareOutputs {
 public:
  using Notify = std::function<void(JobId, const Notice&)>;
  SpareOutputs(Timers& timers, Post& post, FileSystem& files, Notify notify);
  ~SpareOutputs();

  std::size_t size() const { return outputs_.size(); }

 private:
  class Output;
  void sweep();

  Post& post_;
  FileSystem& files_;
  Notify notify_;
  absl::btree_map<JobId, std::unique_ptr<Output>> outputs_;
  Timer ready_timer_, sweep_timer_;
};

}  // namespace vproc::streams
