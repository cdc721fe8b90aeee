// A wave visits every member of a group, session or job, by way of their nodes.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <utility>
#include <variant>
#include "link/bearing.h"
#include "vproc/process/marks.h"

namespace vproc {

// What a wave is for. All but a Signal only look, so they are forgotten if the node that started them dies.
namespace purpose {

struct Signal {
  SignalInfo info;
  bool interrupt = false;   // See Kill.
  ViewNumber begun_in = 0;  // See Kill.
  // For an orphaned group: SIGCONT follows in the same step, so that no failure can part the two.
  bool is_hang_up = false;
  JobId senders_job;  // See Kill.
};
// A kill with signal 0: are there members, and may this sender signal them?
struct Probe {
  SignalInfo info;
};
// What must a process know before it joins this group?
struct Join {};
// Does some member keep this group from being orphaned?
struct SeekAnchor {};
struct List {
  // A census is of a whole job or the cluster, so it meets every relative of each member. It can tell who is
  // dead from who has no row, and need not wait for the trackers of their PIDs. See census.h.
  bool is_census = false;
};

}  // namespace purpose

// Processes that were born behind a census, and the ID of its wave.
using Latecomers = absl::btree_set<std::pair<RequestId, Pid>>;

struct Wave {
  RequestId id;
  Scope scope;
  std::variant<purpose::Signal, purpose::Probe, purpose::Join, purpose::SeekAnchor, purpose::List> purpose;
  Incarnation started_on;

  template <class Purpose>
  bool is() const {
    return std::holds_alternative<Purpose>(purpose);
  }
  const purpose::Signal* signal() const { return std::get_if<purpose::Signal>(&purpose); }  // Or null.
  bool is_census() const { return is<purpose::List>() && std::get<purpose::List>(purpose).is_census; }
  bool is_hang_up() const { return signal() != nullptr && signal()->is_hang_up; }
  // It may be an effect of the waves that bear on this. A tracker does not know whose group it hangs up.
  Bearing cause() const {
    if (is_hang_up()) return {};
    return signal() != nullptr ? Bearing::of_signal_from(signal()->senders_job) : Bearing::none();
  }
  // Whose rights it has. The cluster's own waves have root's.
  const SignalInfo& sender() const {
    static const SignalInfo cluster{.uid = root_uid};
    if (const auto* probe = std::get_if<purpose::Probe>(&purpose)) return probe->info;
    return signal() != nullptr ? signal()->info : cluster;
  }
};

}  // namespace vproc
