// Who gets the next of each counted thing.
//
// Licences go round by turns of their own, since a user's share of a farm that they leave half idle says
// nothing about who should have one. The waiting work that is next for a thing has the *claim* on it, and
// others may take only what it leaves. So a need that wants several, or a large node, is not passed over.
#pragma once

#include "room/books.h"

namespace vproc::room {

class Claims {
 public:
  Claims(const Roster& roster, Turns& turns, const Books& books)
      : roster_(roster), turns_(turns), books_(books) {}

  void clear() {
    claims_.clear();
    end_waivers();
  }
  // Gives each claim to whoever is next now. Whether any has changed hands.
  bool review();
  // The backlog has been served, or has gone. Whether it had a claim.
  bool drop(const Backlog& backlog);
  // A claimant who leaves the things idle, for want of cores perhaps, pays as if it had used them.
  void pass_time(Duration span);
  // A claimant that no node could run, even without lower work, leaves the things to such work. That lasts
  // until room may have come free. Whether there is such a claimant.
  bool waive(const std::function<bool(const Backlog&)>& lacks_node);
  void end_waivers() { waivers_.clear(); }
  std::set<const Backlog*> ahead_of(const Backlog& backlog) const;  // The claimants that it yields to.
  bool leave_enough_for(const Backlog& backlog) const;

 private:
  const Backlog* next_for(const std::string& name);
  const Backlog* first_in_turn(const std::string& name);
  const Backlog* first_of(const User& user, const std::string& name) const;
  bool could_claim(const Backlog& backlog) const;

  const Roster& roster_;
  Turns& turns_;
  const Books& books_;
  // The oldest first. At one priority a claimant yields only to those before it, so two that want the same
  // things cannot block each other, and one that has been served goes behind the others.
  std::vector<std::pair<std::string, const Backlog*>> claims_;
  std::set<const Backlog*> waivers_;
};

}  // namespace vproc::room
