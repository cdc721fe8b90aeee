// Evicts the needs that allow it. The `need` that would queue the next attempt is asked first, since an
// attempt whose streams cannot be put back must be left to run.
#pragma once

#include <map>

#include "room/leases.h"

namespace vproc::room {

class Evictions {
 public:
  Evictions(Timers& timers, Post& post, Kernel& kernel, const Holds& holds, Leases& leases);

  // The lease of a hold's outermost need, or null if it has not begun or has only strays.
  const Lease* lease_of(HoldId id) const;
  // Begins to evict the need, if it allows that, so that it is gone by `latest`. Nothing may come of it, so
  // it is to be called again every so often.
  void evict(HoldId id, Instant latest);

  // For `need --retry`, which is woken when it is asked whether its attempt could be run again.
  bool is_asked(Pid retrier) const { return questions_.contains(retrier); }
  void answer(Pid retrier, bool could);

  std::size_t size() const { return questions_.size(); }

 private:
  struct Question {
    static constexpr std::string_view name = "CouldAttemptBeRepeated";
    HoldId hold;
    Pid retrier;
    Duration latest;  // On the asker's clock.
  };
  struct Consent;

  void on(const Consent& consent);

  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  const Holds& holds_;
  Leases& leases_;
  std::map<Pid, std::pair<Incarnation, Question>> questions_;
  Timer sweep_timer_;
};

}  // namespace vproc::room
