// A coordinator's part in the ledger, for one view: it takes submissions and answers questions.
#pragma once

#include "jobs/ledger/archive.h"

namespace vproc::ledger {

class RecordServer {
 public:
  RecordServer(Context& context, RecordTable& record_table, std::size_t rank);

  // Calls `done` once the record table holds all that the store does, with the IDs reserved.
  void recover(std::function<void()> done);
  bool is_loaded() const { return archive_.is_loaded(); }
  void note_expiry(JobId job) { archive_.note_expiry(job); }
  // Sends every acknowledgement and reply that is due.
  void respond();

  void on(NodeId from, const Submit& submit);
  void on(NodeId from, const Stored& stored);
  void on(NodeId from, const Question& question);
  void on(NodeId from, const Withdraw& withdraw) { askers_.erase({from, withdraw.token}); }

  std::size_t size() const { return askers_.size() + receipts_.size(); }

 private:
  struct Receipt {
    NodeId node;
    std::uint64_t submission;
    JobId job;
  };
  struct Asker {
    Question question;
    bool denied = false;
    bool was_told_of_more = false;
  };

  void answer_askers();
  bool acknowledge(const Receipt& receipt);
  bool answer(NodeId node, Asker& asker);
  bool answer_from(const RecordTable::Entry& entry, NodeId node, Asker& asker);

  Context& context_;
  RecordTable& record_table_;
  Archive archive_;
  std::function<void()> recovered_;
  std::vector<Receipt> receipts_;
  std::map<std::pair<NodeId, Ledger::Token>, Asker> askers_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
