// Puts this node's questions to all the coordinators, and says when their replies amount to an answer.
//
// A majority may have been replaced without knowing it yet, but then the last one knows. So only all of them
// together can say that a job is not listed, or that a list is complete.
#pragma once

#include "jobs/ledger/in_steps.h"
#include "jobs/ledger/protocol.h"

namespace vproc::ledger {

class QuerySender {
 public:
  // A question about one job gets one record.
  using Done = std::function<void(Result<JobPage>)>;

  explicit QuerySender(Context& context);

  Ledger::Token ask(Question question, std::optional<Duration> patience, Done done,
                    Urgency urgency = Urgency::prompt);
  void ask_again();
  void cancel(Ledger::Token token);
  std::size_t size() const { return open_.size() + waiters_.size(); }

 private:
  struct Inquiry {
    Question question{};
    Done done;
    Urgency urgency = Urgency::prompt;
    Seats answered, denied;
    Seats heard_more;  // As they last said.
    std::map<JobId, JobRecord> records;
    std::optional<JobId> next;  // Every reply is complete up to here.
    std::optional<Timer> patience;
  };
  // All who wait here for the same end share one inquiry, so that they cost a coordinator one reply.
  using Subject = std::pair<Question::Kind, JobId>;
  struct Wait {
    Ledger::Token inquiry{};
    std::set<Ledger::Token> waiters;
  };
  struct Waiter {
    Subject subject;
    Urgency urgency;
    Done done;
  };

  Ledger::Token inquire(Question question, std::optional<Duration> patience, Done done, Urgency urgency);
  void send_soon(Ledger::Token token, Inquiry& inquiry);
  void send(Inquiry& inquiry);
  void join(Ledger::Token waiter, Subject subject);
  void end_wait(Subject subject, const Result<JobPage>& answer);
  bool is_settled(const Inquiry& inquiry) const;
  void on_reply(NodeId from, const Reply& reply);
  void finish(Ledger::Token token, Result<JobPage> answer);

  Context& context_;
  std::map<Ledger::Token, Inquiry> open_;
  std::map<Subject, Wait> waits_;
  std::map<Ledger::Token, Waiter> waiters_;
  InSteps<Ledger::Token> unsent_;  // Lazy questions that this term has yet to hear.
  std::uint64_t last_token_ = 0;
};

}  // namespace vproc::ledger
