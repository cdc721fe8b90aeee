// A coordinator's answers to submissions and questions, for one term.
#pragma once

#include "base/lifetime.h"
#include "jobs/ledger/record_table.h"

namespace vproc::ledger {

class RecordServer {
 public:
  RecordServer(Context& context, const RecordTable& record_table)
      : context_(context), record_table_(record_table) {}

  void on(NodeId from, const Submit& submit);  // Once it has been merged into the table.
  void on(NodeId from, const Question& question);
  void on(NodeId from, const Withdraw& withdraw);
  // Sends every acknowledgement and reply that is due for that job.
  void respond(JobId job);

  // The table has all that the coordinators of earlier terms had.
  void on_rebuilt();
  void on_loss(const ViewChange& change);

  std::size_t size() const { return askers_.size() + receipts_.size(); }

 private:
  struct Receipt {
    Incarnation node;
    std::uint64_t submission;
  };
  struct Asker {
    Question question;
    bool denied = false;
    bool was_told_of_more = false;
  };
  struct Key {
    std::uint32_t number = 0;  // Of the job.
    NodeId node{};
    Ledger::Token token{};
    auto operator<=>(const Key&) const = default;
  };

  bool knows_every_job() const { return is_rebuilt_ && bequests_.empty(); }
  void note_bequests();
  void answer_deferred();
  void acknowledge(const Receipt& receipt);
  bool answer(Key key, Asker& asker);
  bool answer_from(const RecordTable::Entry& entry, NodeId node, Asker& asker);

  Context& context_;
  const RecordTable& record_table_;
  bool is_rebuilt_ = false;
  // Jobs whose start was heard of, but not stored, when a node died. A client that has lost the answer to its
  // start looks for the job in a list, and must not be told too soon that it has not begun.
  std::set<JobId> bequests_;
  std::multimap<JobId, Receipt> receipts_;
  std::map<Key, Asker> askers_;
  std::set<Key> deferred_;  // Until we know every job.
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
