// Each job's backlog on this node: output that has yet to be acknowledged, and counts of lent input that was
// read. An entry's *target* is the end of a pipe or file; a null one is the job's client.
//
// Invariant: entries take effect in order, and stay here until they are acknowledged. So one is sent only
// when all before it that have another target are gone.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "streams/byte_queue.h"
#include "streams/holder/client_routes.h"
#include "streams/holder/holdings.h"

namespace vproc::streams {

class Queues final : public Backlogs, private BacklogKeeper {
 public:
  using Target = std::shared_ptr<Holding>;
  struct Hooks {
    std::function<bool(JobId)> has_processes;  // On this node.
    std::function<void(JobId)> awaited;        // Something is about to wait for the job's backlog.
    std::function<void(JobId, Debt, Incarnation)> moved;
  };
  Queues(Roster& roster, Timers& timers, Post& post, ClientRoutes& routes, Holdings& holdings, Hooks hooks);

  // Whether `size` more bytes may be written behind to the client.
  bool has_credit(JobId job, std::size_t size) const;
  // Whether an entry for `target` would be sent at once. Entries that change target cost a round trip each.
  bool is_only_for(JobId job, const Target& target) const;
  // Each gives the debt of the process that made the call. `channel` matters only to the client.
  Debt add_output(JobId job, Pid writer, const Target& target, Channel channel, WrittenBytes written);
  Debt add_reading(JobId job, Pid reader, const Target& target, std::uint64_t count);
  Debt end_loan(JobId job, const Target& target, std::uint64_t untold);
  void share_loan(JobId job, const Target& target, std::uint64_t untold);    // It is the debt of images.
  Debt give_back(JobId job, const Target& target, std::string_view unread);  // At the end of an intake.
  void share_among_programs(JobId job, Debt debt) { queues_.at(job)->of_programs = debt; }
  absl::btree_set<End> ends_that_no_process_holds() const;  // Only calls in a backlog keep them open.
  Debt debt_of_programs(JobId job) const;  // Of all the job's real programs here. 0 if it is safe.
  // What real programs may still write behind to the client. For a while, the credit that comes with any
  // answer is then remembered.
  std::uint32_t watch_credit(JobId job);
  Debt end_of(JobId job) const;
  // Sends what is new, so that a request made next comes after it.
  void flush(JobId job);
  std::vector<Deferred> calls_on_client(JobId job, Debt debt);  // Like `copy`.

  Standing standing(JobId job, Debt debt) const override;
  bool is_stranded(JobId job) const override;
  Debt debt_of_images(JobId job) const override;
  void await(JobId job, Debt debt, std::function<void()> changed) override;
  bool can_carry(JobId job, Debt debt, Pid child, Pid parent) const override;
  void bequeath(JobId job, Pid child, Pid parent) override;
  std::string copy(JobId job, Debt debt) override;
  Debt adopt(JobId job, std::string_view bytes, Pid owner) override;
  void note_move(JobId job, Debt debt, Incarnation to) override { hooks_.moved(job, debt, to); }
  void note_arrival(JobId job, Debt debt) override;

  std::size_t size() const { return queues_.size(); }

 private:
  struct Flush;
  struct Entry {
    Debt place = 0;
    Pid owner;  // Its writer, or once that has ended, the nearest ancestor that has not.
    Deferred call;
    Target target;
  };
  struct Copy;
  struct Queue {
    std::deque<Entry> entries;
    std::size_t on_streams = 0;              // Entries that have a target.
    std::size_t bytes = 0;                   // Of the others.
    std::size_t carried_bytes = 0;           // Of those. They were written under other nodes' credit.
    Debt sent = 0, sealed = 0, stalled = 0;  // An entry that has been sent or copied must not grow.
    Debt of_programs = 0, of_images = 0;
    bool is_flush_due = false;
    bool is_output_closed = false;  // The client can write no more.
    bool is_stranded = false;
    absl::btree_map<Incarnation, Token> adopted;  // The last of each other node's calls that came here.
    std::uint32_t credit = standing_credit, bulk_credit = 0;
    Instant busy_until{};
    absl::btree_multimap<Debt, std::function<void()>> waiters;
  };

  const Queue* find(JobId job) const;
  Queue& queue_for(JobId job);
  Entry& open_entry(JobId job, Pid owner, const Target& target, std::optional<Channel> channel,
                    std::size_t size = 0);
  Entry& append(JobId job, Queue& queue, Pid owner, Target target, Deferred call);
  static bool is_dammed(const Queue& queue);
  void flush_soon(JobId job, Queue& queue);
  static std::vector<std::function<void()>> take_waiters(Queue& queue, Debt after, Debt up_to);
  void tidy(JobId job);
  void forget_idle();
  void wake_stalled();

  Deliver delivery(JobId job, Debt after, Debt last) override;
  bool has_processes(JobId job) const override { return hooks_.has_processes(job); }
  void on_delivered(JobId job, Debt last) override;
  void on_stalled(JobId job, Debt last, bool is_stranded) override;
  void on_credit(JobId job, const Credit& credit) override;

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  ClientRoutes& routes_;
  Holdings& holdings_;
  Hooks hooks_;
  absl::btree_map<JobId, std::unique_ptr<Queue>> queues_;
  Debt last_place_ = 0;
  Timer idle_timer_, drain_timer_;
};

}  // namespace vproc::streams
