// Relays between the nodes of a job and its client, on the node that the client talks to. It keeps no
// stream state, so its death loses nothing.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timers.h"
#include "link/post.h"
#include "streams/attachment.h"

namespace vproc::streams {

class Gateway {
 public:
  Gateway(Roster& roster, Timers& timers, Post& post);
  ~Gateway();

  std::unique_ptr<Attachment> attach(JobId job, std::function<void(std::string)> send);
  std::size_t size() const { return clients_.size(); }

 private:
  class Client;
  struct SendFrame;

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  absl::btree_map<JobId, Client*> clients_;
};

}  // namespace vproc::streams
