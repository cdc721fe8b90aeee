// A wave visits every member of a group, session or job, by way of their nodes.
#pragma once

#include <optional>

#include "vproc/process/marks.h"

namespace vproc {

struct Wave {
  // All but `signal` only look, so they are forgotten at a view change and started afresh.
  enum class Purpose : std::uint8_t { signal, probe, join, anchor, list };

  RequestId id;
  Scope scope;
  Purpose purpose = Purpose::signal;
  SignalInfo info;
  bool interrupt = false;
  ViewNumber begun_in = 0;  // See Kill.
  ViewNumber view = 0;
  bool then_continue = false;  // SIGCONT follows, in the same step, so that no failure can part the two.
};

struct WaveOutcome {
  bool reached = false;  // Some member...
  bool denied = false;   // ...belongs to another user...
  bool full = false;     // ...or had no room for the signal.

  bool is_known() const { return reached || denied; }
  void merge(const WaveOutcome& other) {
    reached |= other.reached;
    denied |= other.denied;
    full |= other.full;
  }
};

// What a wave met on one node or many. Merging the same findings twice does no harm.
struct Findings {
  WaveOutcome outcome;
  std::optional<Sid> session;  // join: the group's session,
  Marks marks;                 // the signals that are over for it,
  bool held = false;           // and whether anything, member or not, has had a stake in it meanwhile.
  bool anchored = false;       // anchor: some member keeps the group from being orphaned;
  bool owed_hang_up = false;   // some stopped member is owed a hang-up if none does.
  std::vector<ProcessRow> rows;
  struct Doubt {
    Pid child, parent;
  };
  std::vector<Doubt> doubts;  // Rows whose parent may have been lost with its node.

  void merge(Findings&& other) {
    outcome.merge(other.outcome);
    if (other.session) session = other.session;
    marks.merge(other.marks);
    held |= other.held;
    anchored |= other.anchored;
    owed_hang_up |= other.owed_hang_up;
    std::ranges::move(other.rows, std::back_inserter(rows));
    std::ranges::copy(other.doubts, std::back_inserter(doubts));
  }
};

}  // namespace vproc
