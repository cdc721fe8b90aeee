// Ends or parks attempts that are to be queued again: to make room, or because somebody asks. The `need` that
// would queue the next attempt is asked first, since an attempt whose streams cannot be put back must be left
// to run.
#pragma once

#include <functional>
#include <map>

#include "base/lifetime.h"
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
  // It succeeds once the need has taken the order, which may be before its attempt has ended.
  void carry_out(Vproc& process, const NeedOrder& order, Done done);
  void ask_if_may_go_on(const Vproc& attempt) { ask(attempt, Purpose::going_on); }
  void tell_of_freeze(const Vproc& attempt) { ask(attempt, Purpose::frozen); }
  // For the attempt of a kept frame, which is woken when that becomes true.
  bool has_need_opened_log(const Vproc& attempt);
  // For an attempt that is about to begin: see Lease::inputs.
  static void watch_inputs(Vproc& attempt, std::vector<std::uint64_t> inputs);
  void tell_of_input(const Vproc& tenant, const Lease& lease);  // As RoomKeeper's.

  // For `need --retry`, which is woken when it is asked. The first three ask whether its attempt could be run
  // again, and `going_on` whether its files are as they were when it was parked. The rest only wait until it
  // has taken note.
  enum class Purpose : std::uint8_t {
    eviction,
    requeue,
    parking,
    going_on,
    frozen,
    taking_input,
    opening_log
  };
  std::optional<Purpose> question_for(Pid retrier) const;
  void answer(Pid retrier, bool could);

  std::size_t size() const { return questions_.size() + requeues_.size() + readers_.size() + logs_.size(); }

  // For a hold with no attempt, which may be a kept frame's.
  std::function<void(HoldId)> evict_frozen = [](HoldId) {};
  std::function<void(HoldId)> on_refused = [](HoldId) {};  // The need that was to be evicted must run on.

 private:
  struct Question {
    static constexpr std::string_view name = "CouldAttemptBeRepeated";
    Pid attempt, retrier;
    Purpose purpose = Purpose::eviction;
    Duration latest{};  // For an eviction, on the asker's clock.
  };
  struct Reply;
  struct Reader {
    HoldId hold;
    Pid need;
  };

  void ask(const Vproc& attempt, Purpose purpose, Instant latest = {});
  void skip_running(Pid need, const std::string& names);
  void review_logs();
  void ask_for_reader(Pid attempt);
  void review_readers();
  void let_read(Pid attempt);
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
  std::map<Pid, Reader> readers_;      // By attempt.
  std::map<Pid, bool> logs_;           // By attempt: whether its need has answered.
  Timer sweep_timer_, logs_timer_, requeue_timer_, reader_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::room
