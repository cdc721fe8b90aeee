// How a kept frame passes from one attempt to the next. A frame is named by its hold. Its *host* is the node
// where it runs (kept_holds.h), and the node of its `need` keeps a *vigil* for it (vigils.h). If that need is
// lost, its *heir* in a later attempt of the job may keep another. models/keeping.pml checks the rules.
//
//   FrameKept     host -> the need's node    as the frame begins or goes on, and when the need has moved
//   AwaitFrame    the need's node -> host    to each later incarnation, in time
//   FrameFound    host -> the need's node    it has the frame, and has booked its room
//   ForsakeFrame  the need's node -> host    no attempt of this need will come
//   FrameGone     host -> the need's node    it has ended, with its writes sent, or is not theirs to await
//   FrameUnfit    host -> the need's node    before its attempt is evicted, since that machine will not do
#pragma once

#include <string_view>

#include "base/timers.h"
#include "vproc/tenancy.h"

namespace vproc::room {

// The need that a frame has had, or that asks for it.
struct Claimant {
  Pid need;
  JobId job;
  Uid user{};
  std::uint32_t jobs_attempt = 0;
  std::string receipts;  // Its job's, which all that job's attempts share. Empty if it can have no heir.

  static Claimant of(Pid need, const Job& job, bool has_outputs) {
    return {need, job.id, job.uid, job.attempt, job.is_detached && has_outputs ? job.receipts : ""};
  }
  bool may_have_heir() const { return !receipts.empty(); }
  bool is_heir_of(const Claimant& earlier) const {
    return may_have_heir() && receipts == earlier.receipts && user == earlier.user &&
           jobs_attempt > earlier.jobs_attempt;
  }
};

struct FrameKept {
  static constexpr std::string_view name = "FrameKept";
  HoldId hold;
  Claimant claimant;
  Counts counts;
  Keeping keeping;
  Duration ran{};
};

struct AwaitFrame {
  static constexpr std::string_view name = "AwaitFrame";
  HoldId hold;
  Claimant claimant;
};

struct FrameFound {
  static constexpr std::string_view name = "FrameFound";
  HoldId hold;
  Duration ran{};  // Without the time for which it was frozen.
};

struct ForsakeFrame {
  static constexpr std::string_view name = "ForsakeFrame";
  HoldId hold;
  Claimant claimant;
  bool is_left_to_heir = false;  // Its need was killed, perhaps with its job's attempt.
};

struct FrameGone {
  static constexpr std::string_view name = "FrameGone";
  HoldId hold;
  Pid need;
  bool is_running = false;
  bool is_evicted = false;  // While it was frozen, by a deadline or for a need of higher priority.
};

struct FrameUnfit {
  static constexpr std::string_view name = "FrameUnfit";
  Pid need;
  std::string machine, why;
};

}  // namespace vproc::room
