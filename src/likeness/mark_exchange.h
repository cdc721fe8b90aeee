// Fetches marks for this node's agents from their jobs' models, and gives them out as a model. Each user has
// an Inventory here, which outlasts their jobs. It only says what to look at: every mark that a job is given
// was checked by that job's own agent or a later look, at most a second before.
#pragma once

#include <deque>

#include "likeness/comparer.h"
#include "likeness/inventory.h"

namespace vproc::likeness {

class MarkExchange {
 public:
  using Done = std::function<void(const Marks&)>;

  MarkExchange(const Roster& roster, Timers& timers, Post& post, Comparer& comparer, TakeStock take_stock);

  // `done` is given the item's mark among others. That is `no_mark` if nobody answers, so it is soon called.
  void fetch(const Vproc& process, const MarksWanted& wanted, Done done);

 private:
  struct Ask {
    static constexpr std::string_view name = "AskMarks";
    std::uint64_t id = 0;
    Job job;
    MarksWanted wanted;
  };
  struct Told;
  struct Fetch {
    JobId job;
    Incarnation source;
    NodeId ancestors = no_node;
    bool is_from_model = false, is_from_juror = false;
    Instant began{};
    ItemKey item{};
    std::vector<Done> sharers;

    void finish(const Marks& marks) const;
  };
  // One stocktaking is under way at a time, so that a shot's machines share it.
  struct Queue {
    Instant first_asked_at, last_asked_at;
    std::deque<std::pair<Incarnation, Ask>> asks;
    bool is_busy = false;  // With that, or with the model's log.
  };
  struct Kept {
    Inventory inventory;
    Instant used_at;
  };

  void fetch_from(NodeId source, const Vproc& process, const MarksWanted& wanted, Done done);
  void fetch_from_jury(const Vproc& process, const MarksWanted& wanted, Done done);
  void on(Incarnation from, const Told& told);
  void on(Incarnation from, const Ask& ask);
  bool stands_in(const Ask& ask) const;
  void serve(JobId job);
  void answer_first(Queue& queue, Instant since);
  Inventory& inventory_of(Uid user);
  void review();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Comparer& comparer_;
  TakeStock take_stock_;
  std::map<std::uint64_t, Fetch> fetches_;
  std::uint64_t last_id_ = 0;
  std::map<JobId, Queue> queues_;
  std::map<Uid, Kept> inventories_;
  Timer review_timer_{timers_, [this] { review(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::likeness
