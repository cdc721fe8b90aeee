// Which jobs are waiting for their client, or for a file system and which path. It is advice, for `vp jobs`.
//
// A node whose calls have stalled says so to a coordinator about once a second, and says nothing otherwise.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "link/post.h"

namespace vproc {

class Stalls {
 public:
  static constexpr Duration period = 1s;
  struct Stall {
    NodeId node{};
    std::string path;  // Empty if the job waits for its client, which is at that node.
    bool is_for_client() const { return path.empty(); }
    std::string describe() const;
  };
  using Table = std::map<JobId, Stall>;

  Stalls(Roster& roster, Timers& timers, Post& post);

  // Call it once a period, for as long as the job waits on this node.
  void report(JobId job, std::string_view path);
  void report_client(JobId job) { report(job, {}); }
  // The table is empty if no coordinator answers in time.
  void list(Duration patience, std::function<void(const Table&)> done);

 private:
  struct Report;
  struct Ask;
  struct Reply;
  void age();
  void answer(const Table& table);

  Roster& roster_;
  Post& post_;
  Table recent_, older_;  // At the collector.
  Timer aging_;
  std::vector<std::function<void(const Table&)>> waiting_;
  Timer patience_;
};

}  // namespace vproc
