// The life of a `need --retry`: when an attempt may begin, and when there is to be no other.
//
//   Ready --Started--> Running --Ended--> [Sweeping --Swept-->] Rewinding --Rewound--> Ready
//                              `--> Awaiting --FrameFound--> Ready, or --FrameLost--> as above
//
// Where a `need --hold` would end with a failure, Rewound leads to Held instead. After Requeued, the way to
// Ready is through Clearing. After Skipped, all ways but a success lead to Skipping, in which the need ends
// with 0.
//
// Each state but Running can also lead to Over. A state says what its driver (shell/retrier.h) is to do until
// the next event. That work may be dropped, and begun again on another node. An effect is done once, at once.
//
// Invariants, which tests/frames holds under faults: attempts never overlap, none begins after ToldToEnd or
// InputTaken, and each that ends uses a retry unless it was evicted or requeued, or its frame goes on. None
// begins after Skipped, nor in a held need before Requeued.
#pragma once

#include <variant>
#include <vector>

#include "base/wire.h"
#include "vproc/notice.h"
#include "vproc/tenancy.h"

namespace vproc::frames {

struct Ended {
  Status status;
  NodeId node = no_node;
  bool may_have_moved = false;
  std::uint64_t outgrown = 0;    // The memory that it had, if it was killed for that.
  bool was_unmet = false;        // It was refused its room.
  bool is_inner = false;         // It ran in another need's room,
  bool is_outer_ending = false;  // and that need has been told to end.
  bool is_kept = false;          // Its frame may outlive it.
};

struct Ready {};  // The next attempt may be started.
struct Running {
  std::uint32_t pid = 0;  // It may be queued or parked.
  bool is_last = false;   // The need has been told to end.
  bool has_taken_input = false;

  bool could_be_repeated() const { return !is_last && !has_taken_input; }
};
struct Awaiting {  // It is not yet known whether the frame of that attempt can go on.
  Ended ended;
};
struct Sweeping {};   // The last attempt may still have processes on a living node.
struct Rewinding {};  // Its streams are being put back.
struct Held {};       // Until somebody requeues, skips or kills it.
struct Clearing {};   // Its checkpoint is being removed.
struct Skipping {};   // The skip is being recorded for the job's later attempts.
struct Over {};       // The need ends as its last attempt did.
using Stage = std::variant<Ready, Running, Awaiting, Sweeping, Rewinding, Over, Held, Clearing, Skipping>;

struct Started {
  std::uint32_t pid = 0;
};
struct InputTaken {};  // From a stream that the attempt has inherited. It cannot be given again.
struct FrameFound {};
struct FrameLost {  // It can neither run nor write any more.
  bool was_evicted = false;
};
struct Swept {};
struct Rewound {};
struct CannotRewind {};
struct ToldToEnd {
  int signal = SIGINT;  // Or a Ctrl-C.
};
// Whoever raises one of these two also ends the attempt, if there is one.
struct Requeued {};
struct Skipped {};
struct Cleared {};
using Event = std::variant<Started, InputTaken, Ended, FrameFound, FrameLost, Swept, Rewound, CannotRewind,
                           ToldToEnd, Requeued, Skipped, Cleared>;

struct Sweep {};  // Wait until every node of the job knows of the failure, and so has ended what it left.
struct AvoidMachine {
  NodeId node = no_node;
};
struct AskForMoreMemory {
  std::uint64_t outgrown = 0;
};
using Effect = std::variant<Sweep, AvoidMachine, AskForMoreMemory, Notice>;
using Effects = std::vector<Effect>;

class Attempts {
 public:
  Attempts() = default;
  Attempts(std::uint32_t retries, Terms::Reasons retry_on, bool holds = false)
      : retries_(retries), retries_left_(retries), retry_on_(retry_on), holds_(holds) {}

  [[nodiscard]] Effects on(const Event& event);

  template <class State>
  bool is() const {
    return std::holds_alternative<State>(stage_);
  }
  Running running() const { return is<Running>() ? std::get<Running>(stage_) : Running{}; }
  std::uint32_t begun() const { return begun_; }
  Status last_status() const { return last_status_; }
  // The last attempt was ended from outside, so what it had saved is sound.
  bool follows_cut() const;
  bool may_be_requeued() const;
  bool has_order() const {
    return course_ == Course::afresh || course_ == Course::skip;
  }  // Yet to be carried out.

  void write(Writer& out) const {
    out(stage_, course_, begun_, retries_, retries_left_, retry_on_, holds_, last_status_, last_node_);
  }
  void read(Reader& in) {
    in(stage_, course_, begun_, retries_, retries_left_, retry_on_, holds_, last_status_, last_node_);
  }

 private:
  // Where it goes once the last attempt is out of the way.
  enum class Course : std::uint8_t { retry, hold, afresh, skip };

  void take(const Started& started, Effects& out);
  void take(InputTaken, Effects& out);
  void take(const Ended& ended, Effects& out);
  void take(FrameFound, Effects& out);
  void take(FrameLost, Effects& out);
  void take(Swept, Effects& out);
  void take(Rewound, Effects& out);
  void take(CannotRewind, Effects& out);
  void take(ToldToEnd order, Effects& out);
  void take(Requeued, Effects& out);
  void take(Skipped, Effects& out);
  void take(Cleared, Effects& out);
  bool would_hold(const Ended& ended) const;
  void tell(std::string text, Effects& out) const;
  void give_up(std::string_view detail, Effects& out);
  bool grant_retry(const Ended& ended);

  Stage stage_;
  Course course_ = Course::retry;
  std::uint32_t begun_ = 0, retries_ = 0, retries_left_ = 0;
  Terms::Reasons retry_on_;
  bool holds_ = false;
  Status last_status_;
  NodeId last_node_ = no_node;
};

}  // namespace vproc::frames
