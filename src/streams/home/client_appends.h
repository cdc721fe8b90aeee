// A gateway's side of streams/own_appends.h. It gives its clients permits to append by themselves, and
// watches their inodes meanwhile. A client whose file has a keeper sends its appends here. They go through an
// opening of that log which the client's own job makes, with its own rights.
//
// So a client's word about its inode gains it no access, and holds up nobody for longer than one permit.
#pragma once

#include "streams/holder/descriptions.h"
#include "streams/home/logs.h"

namespace vproc::streams {

class ClientAppends {
 public:
  struct Client {
    JobId job;  // None once it has ended.
    std::function<void(const appends::News&)> tell;
    std::function<std::vector<Incarnation>()> askers;  // The nodes that await its answers.
  };
  class Place;                                               // One file of one client.
  using FindJob = std::function<std::optional<Job>(JobId)>;  // If it has processes here.

  ClientAppends(Timers& timers, Post& post, FileSystem& files, Logs& logs, Holdings& holdings,
                Descriptions& descriptions, FindJob find_job);

  // `place` is made if it is null. Destroy it when the client has gone, and before this object.
  void serve(std::shared_ptr<Place>& place, const Client& client, appends::Question question);

 private:
  struct AskJob;
  struct KnownJob;

  Timers& timers_;
  Post& post_;
  FileSystem& files_;
  Logs& logs_;
  Holdings& holdings_;
  Descriptions& descriptions_;
  absl::btree_map<Token, Place*> places_;
  Token last_place_ = 0;
};

}  // namespace vproc::streams
