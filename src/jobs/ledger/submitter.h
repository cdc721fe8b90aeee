// Sends this node's news of jobs to the coordinators, and keeps it until they all have filed it.
#pragma once

#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class Submitter {
 public:
  explicit Submitter(Context& context);

  // The job's ID stays reserved here until the coordinators have reserved it.
  void submit(JobRecord record, std::function<void()> on_safe = nullptr);
  // `on_held` is called once every coordinator of one term knows that the store has it.
  void submit_to_all(JobRecord record, std::function<void()> on_held);
  // Those of failed nodes that one turn brings about a job go as one, since a failed rack brings thousands.
  void submit_notice(JobId job, const Notice& notice, std::function<void()> on_safe = nullptr);
  void hand_on(JobRecord record) { add({std::move(record)}); }  // Another node's news.
  void resubmit();                                              // In a new term.
  // Calls `done`, perhaps at once, when every notice that has been submitted so far is safe.
  void await_notices(std::function<void()> done);
  bool has_status_of(JobId job) const;  // That is not yet filed.
  std::size_t size() const { return pending_.size(); }

 private:
  struct Pending {
    JobRecord record;
    ViewNumber made_in = 0;
    std::function<void()> on_safe, on_held;
    Seats heard, held, filed;
    bool is_safe = false;
  };
  void on_heard(NodeId from, std::uint64_t submission, bool is_stored);
  void on_filed(NodeId from, std::uint64_t submission);
  void add(Pending pending);
  void send(std::uint64_t submission, const Pending& pending);
  void send_gathered();

  Context& context_;
  std::map<std::uint64_t, Pending> pending_;
  std::uint64_t last_submission_ = 0;
  std::map<JobId, std::uint64_t> gathered_;  // Pending, and not yet sent.
  Timer gathering_timer_{context_.timers, [this] { send_gathered(); }};
};

}  // namespace vproc::ledger
