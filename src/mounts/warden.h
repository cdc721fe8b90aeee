// Decides when a machine fences itself from its file servers, and when it throws away what its node owes
// them: docs/internals/agents.md. The *gate* is a firewall rule that shuts by itself at the lease's end.
//
// Invariants:
// - Programs run only until a time before the gate's, and the gate is removed only when they owe nothing.
// - Nothing is discarded unless the node's life has ended, and its programs may still owe something.
// - No program of a new life runs until what the last one owed has been sent or discarded, or is that of kept
//   frames which their needs have claimed.
#pragma once

#include <optional>
#include <variant>

#include "base/timers.h"

namespace vproc::mounts {

class Warden {
 public:
  // For what killed programs have left. Their daemon's death is told after this, whatever its lease.
  static constexpr Duration longest_last_flush = 3s;
  // Kept frames' bytes are held for this beyond their patience, since the next life may find them at its end.
  static constexpr Duration time_for_last_claims = 7s;

  enum class Task : std::uint8_t {
    // Ends once every program is frozen, is in no call that changes a file, and has no byte left to send.
    flush_frozen,
    flush_killed,  // Ends once every program has ended, and the servers have all that they sent.
    discard,       // Behind the shut gate, of what the last of those two has not got through.
  };

  class Machine {
   public:
    virtual bool has_programs() = 0;
    virtual void open_gate_until(Instant end) = 0;
    virtual void shut_gate() = 0;
    virtual void remove_gate() = 0;
    virtual bool has_gate_held() = 0;   // It is still there, and covers every mount.
    virtual void begin(Task task) = 0;  // It replaces the last. Its end is told by `on_done`.
    virtual void abandon_task() = 0;
    virtual bool do_only_kept_frames_owe() = 0;  // By how far Task::flush_frozen has come.
    virtual void let_programs_run_until(Instant end) = 0;
    virtual void let_programs_be_killed() = 0;
    virtual void let_death_be_told() = 0;  // The daemon has gone, and nothing of its can land any more.
    virtual void settle(bool may_have_leaked) = 0;  // The last life owes nothing.

   protected:
    ~Machine() = default;
  };

  // What the last warden of this node left, if it was killed.
  enum class Legacy : std::uint8_t { none, gate_of_this_life, gate_of_ended_life };
  Warden(Machine& machine, Legacy legacy, Instant now);

  void on_lease(Instant end, Instant now);  // Also with the same end, when the node gets programs.
  // The programs live until `let_programs_be_killed`. `patience` is the longest that a kept frame is awaited.
  void on_verdict(Duration patience, Instant now);
  void on_daemon_gone(Instant now);  // They have been sent SIGKILL.
  // From the next life: whether each kept frame that owes anything has been claimed.
  void on_claims(bool are_all_claimed, Instant now);
  void on_done(Instant now);
  void tick(Instant now);

  std::optional<Instant> next_deadline() const;
  bool is_finished() const { return is_daemon_gone_ && std::holds_alternative<Clean>(state_); }

 private:
  struct Clean {};  // No program runs or owes anything, and there is no gate.
  struct Running {
    Instant freeze_at;
    bool has_gate = false;
  };
  struct Frozen {  // Task::flush_frozen
    Instant since;
    bool is_shut = false;
  };
  struct Condemned {  // The same, for a last moment.
    Instant until;
    Duration patience;
  };
  struct Holding {  // The gate stays shut on what kept frames owe, until it is known whether they go on.
    Instant until;
  };
  struct Killed {  // Task::flush_killed
    Instant until;
  };
  struct Discarding {};

  void freeze(Instant now);
  void discard();
  void settle(Instant now);

  Machine& machine_;
  std::variant<Clean, Running, Frozen, Condemned, Holding, Killed, Discarding> state_;
  Instant lease_end_{};
  std::optional<Instant> next_lifes_lease_;  // It came while we were holding or discarding.
  bool may_have_leaked_ = false;             // Since the last renewal.
  bool is_daemon_gone_ = false;
};

}  // namespace vproc::mounts
