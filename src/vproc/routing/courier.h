// Carries a request to a process and brings back its answer, through moves and failures.
//
// It tries a hint, follows the hints that come back, and only then asks the tracker. It never gives up:
// the answer is the process's own, or "no such process" from a tracker that is certain.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>

#include "base/event.h"
#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/parent_links.h"
#include "vproc/process/residents.h"
#include "vproc/routing/requests.h"
#include "vproc/routing/seeker.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

// The way back to whoever asked. Exactly one of Courier::answer and Courier::bounce must follow.
struct ReturnAddress {
  Incarnation asker;
  std::uint64_t token = 0;
  Bearing bearing;  // Of the answer.
};

class Courier {
 public:
  using Done = std::function<void(const request::Answer& answer, NodeId from)>;

  Courier(const Roster& roster, Timers& timers, Post& post, Tracker& tracker, const ParentLinks& parent_links,
          const Residents& residents, const ChildTables& child_tables, Seeker& seeker);

  // `done` never runs inside this call. The result names the errand.
  std::uint64_t send(Pid target, request::Any request, Done done, NodeId hint = no_node,
                     Bearing bearing = {});
  // Its `done` will not run, though a copy that has left may still be served.
  void give_up(std::uint64_t errand) { errands_.erase(errand); }

  void answer(ReturnAddress to, const request::Answer& answer, Urgency urgency = Urgency::prompt);
  // "Not here", or with no hint also "not now". The asker tries again.
  void bounce(ReturnAddress to, NodeId hint = no_node, Urgency urgency = Urgency::prompt);
  // Gives a function that answers with its argument, or bounces if that is empty.
  std::function<void(std::optional<MoveResult>)> answerer(ReturnAddress to);

  // The nodes that have been asked about that process, and have not replied.
  std::vector<NodeId> awaited_for(Pid target) const;
  NodeId hint_for(Pid target) const;
  void remember(Pid process, NodeId node);
  void on_found(const std::vector<Scope>& scopes, NodeId node);
  std::size_t errands() const { return errands_.size(); }
  // Whether any would be missed. An order or a question is not, since whoever still wants it asks again.
  bool carries_news() const;
  std::size_t hints() const { return hints_.size(); }

  void on_view(const ViewChange& change);

  // A request has come for that process, which may not be here.
  Event<Pid, const request::Any&, ReturnAddress> request_arrived;

 private:
  struct Ask;
  struct Answered;
  struct NotHere;
  struct Locate;
  struct Located;
  struct Errand {
    Pid target;
    request::Any request;
    Done done;
    Bearing bearing;
    absl::InlinedVector<NodeId, 2> asked;  // Nodes that have a copy and have not replied.
    Instant retry_at;
    std::uint16_t bounces = 0;
    std::uint16_t silences = 0;
    std::uint16_t seeks = 0;
    bool locating = false;
  };

  Bearing bearing_of(Pid target) const;
  void dispatch(std::uint64_t token, Errand& errand, NodeId node);
  void locate(std::uint64_t token, Errand& errand);
  void retry_in(Errand& errand, Duration delay);
  void retry_due();
  void finish(std::uint64_t token, const request::Answer& answer, NodeId from);
  void on(Incarnation from, const NotHere& reply);
  void on(Incarnation from, const Locate& query);
  void on(const Located& reply);

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Tracker& tracker_;
  const ParentLinks& parent_links_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  Seeker& seeker_;
  absl::btree_map<std::uint64_t, Errand> errands_;
  std::uint64_t next_token_ = 0;
  ViewNumber last_view_ = 0;
  absl::flat_hash_map<std::uint32_t, NodeId> hints_;
  Timer retry_timer_, forget_timer_;
};

}  // namespace vproc
