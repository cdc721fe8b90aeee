// Turns a bare number into the ID of whoever has it now.
//
// A signal is sent only to a whole ID. Otherwise a copy that was held up, or an attempt that its sender gave
// up on, could reach the number's next owner.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>

#include "base/timers.h"
#include "link/post.h"
#include "link/roster.h"
#include "vproc/process/child_tables.h"
#include "vproc/process/presences.h"
#include "vproc/process/residents.h"
#include "vproc/routing/courier.h"
#include "vproc/routing/seeker.h"
#include "vproc/tracking/tracker.h"

namespace vproc {

class Resolver {
 public:
  // The owner at some moment during the call. If there was none, its birth is `never_born`.
  using Done = std::function<void(Pid owner)>;

  Resolver(const Roster& roster, Timers& timers, Post& post, Tracker& tracker, const Presences& presences,
           const Residents& residents, const ChildTables& child_tables, Seeker& seeker, Courier& courier);

  // Never gives up. A whole ID, or one that this node has a stake in, is answered inside the call.
  void resolve(Scope scope, Done done);
  void on_found(const std::vector<Scope>& scopes, NodeId node, Seeker::Broadcast broadcast);
  std::size_t size() const { return questions_.size(); }

  void on_view();

 private:
  struct WhoHas;
  struct Owner;
  struct Question {
    Scope scope;
    Done done;
    Seeker::Broadcast asked_after = 0;  // What earlier broadcasts find may be a predecessor.
    Instant seek_at;
    unsigned seeks = 0;
  };

  std::optional<Pid> known_here(Scope scope) const;
  void ask(std::uint64_t token, Question& question);
  void on(Incarnation from, const WhoHas& query);
  void on(const Owner& answer);
  void seek_due();

  const Roster& roster_;
  Timers& timers_;
  Post& post_;
  Tracker& tracker_;
  const Presences& presences_;
  const Residents& residents_;
  const ChildTables& child_tables_;
  Seeker& seeker_;
  Courier& courier_;
  absl::btree_map<std::uint64_t, Question> questions_;
  std::uint64_t last_token_ = 0;
  Timer seek_timer_;
};

}  // namespace vproc
