// Ends or parks attempts that are to be queued again: to make room, or because somebody asks. The `need` that
// would queue the next attempt is asked first, since an attempt whose streams cannot be put back must be left
// to run.
#pragma once

#include <functional>
#include <map>

#include "room/leases.h"
#include "room/parker.h"

namespace vproc::room {

class Evictions {
 public:
  using Done = std::function<void(std::optional<MoveResult>)>;  // As for RoomKeeper::requeue.

  Evictions(Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases, Parker& parker,
            ParkingLot& lot);

  // The lease of a hold's outermost need, or null if it has not begun or has only strays.
  const Lease* lease_of(HoldId id) const;
  // Begins to evict the need, if it allows that, so that it is gone by `latest`. Nothing may come of it, so
  // it is to be called again every so often.
  void evict(HoldId id, Instant latest);
  bool is_leaving(HoldId id) const;  // Its room is about to come free.
  bool would_park(HoldId id) const;
  bool is_parking(HoldId id) const { return parker_.is_parking(id); }
  void requeue(Vproc& process, Done done);
  void ask_if_may_go_on(const Vproc& attempt) { ask(attempt, Purpose::going_on); }
  void tell_of_freeze(const Vproc& attempt) { ask(attempt, Purpose::frozen); }
  // An evicted attempt's exit waits likewise, since whoever gets its room may write its outputs. As
  // RoomKeeper::awaits_remains.
  bool awaits_stamps(const Vproc& tenant, Status status, std::function<void()> then);
  // Gives `news` to the `need --retry` of an attempt that is about to begin. It is repeated until it gives
  // true, and the attempt is woken meanwhile.
  bool tell_of_beginning(const Vproc& attempt, std::string news);

  // For `need --retry`, which is woken when it is asked. The first three ask whether its attempt could be run
  // again, and `going_on` whether its files are as they were when it was parked. The rest only wait until it
  // has taken note.
  enum class Purpose : std::uint8_t { eviction, requeue, parking, going_on, frozen, beginning, ended };
  std::optional<Purpose> question_for(Pid retrier) const;
  const std::string& news_for(Pid retrier) const { return questions_.at(retrier).second.news; }
  NodeId asker_of(Pid retrier) const { return questions_.at(retrier).first.node; }
  void answer(Pid retrier, bool could);

  std::size_t size() const {
    return questions_.size() + requeues_.size() + beginnings_.size() + exits_.size();
  }

  std::function<void(HoldId)> on_refused = [](HoldId) {};  // The need that was to be evicted must run on.

 private:
  struct Question {
    static constexpr std::string_view name = "CouldAttemptBeRepeated";
    Pid attempt, retrier;
    Purpose purpose = Purpose::eviction;
    Duration latest{};  // For an eviction, on the asker's clock.
    std::string news;
  };
  struct Reply;
  struct Exit {
    Instant until;
    std::function<void()> then;  // Null once it may be reported.
  };

  void ask(const Vproc& attempt, Purpose purpose, Instant latest = {}, std::string news = {});
  void review_beginnings();
  void let_exit(Pid attempt);
  void review_exits();
  void on(const Reply& reply);
  void end(const Vproc& attempt, Duration most_grace);
  void answer_requeues(Pid attempt, const std::optional<MoveResult>& result);

  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  const Holds& holds_;
  Leases& leases_;
  Parker& parker_;
  ParkingLot& lot_;
  std::map<Pid, std::pair<Incarnation, Question>> questions_;
  std::multimap<Pid, Done> requeues_;  // By attempt.
  std::map<Pid, Instant> beginnings_;  // By attempt: until when it waits to be heard.
  std::map<Pid, Exit> exits_;          // By attempt.
  Timer sweep_timer_, requeue_timer_, beginning_timer_;
  Timer exit_timer_{timers_, [this] { review_exits(); }};
};

}  // namespace vproc::room
