// The source's side of a move from the commit on.
//
// Invariant: a process that has been committed never runs here again, and its frozen copy keeps its claims
// and descriptors until the destination says that its own are confirmed.
#pragma once

#include <absl/container/btree_map.h>

#include "vproc/moves/messages.h"
#include "vproc/process/resident.h"

namespace vproc {

class Departures {
 public:
  explicit Departures(Core& core);

  // `landed` also runs if the destination dies first: the process had moved, and shares its fate.
  void send(Incarnation to, move::Commit commit, const std::vector<Resident*>& processes,
            std::function<void()> landed);

  std::uint64_t last_ticket() const { return last_ticket_; }
  bool in_flight(Scope scope, bool with_zombies, std::uint64_t up_to_ticket) const;
  std::size_t size() const { return departures_.size(); }
  void destroy_pprocs() { departures_.clear(); }

 private:
  struct Departure {
    Incarnation to;
    std::vector<std::unique_ptr<Resident>> copies;
    std::function<void()> landed;
  };

  move::Parcel pack(const Resident& process, move::Commit& commit) const;
  void report_lost_orphans(const Departure& departure) const;
  void end(std::uint64_t ticket);
  void check_draining();

  Core& core_;
  absl::btree_map<std::uint64_t, Departure> departures_;
  std::uint64_t last_ticket_ = 0;
  std::function<void()> on_none_for_draining_;
};

}  // namespace vproc
