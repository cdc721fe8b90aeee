// Sends this node's news of jobs to the coordinators, and keeps it until they all have filed it.
#pragma once

#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class Submitter {
 public:
  explicit Submitter(Context& context);

  // The job's ID stays reserved here until the coordinators have reserved it.
  void submit(JobRecord record, std::function<void()> on_safe = nullptr);
  void resubmit();
  // Calls `done` once all that was submitted before now is filed, unless the view changes first.
  // One at a time: the barrier asks before a view settles, and flushes ask after.
  void await_filing(std::function<void()> done);
  bool has_status_of(JobId job) const;  // That is not yet filed.
  std::size_t size() const { return pending_.size(); }

 private:
  struct Pending {
    JobRecord record;
    std::function<void()> on_safe;
    NodeSet heard, held, filed;
  };
  void on_heard(NodeId from, std::uint64_t submission, bool is_stored);
  void on_filed(NodeId from, std::uint64_t submission);
  void check_filing();

  Context& context_;
  std::map<std::uint64_t, Pending> pending_;
  std::uint64_t last_submission_ = 0;
  std::uint64_t awaited_ = 0;
  std::function<void()> on_filed_;
};

}  // namespace vproc::ledger
