// A workstation is no model for its jobs, and the machine that happened to take one may be the odd one out.
// So such a job is held to what most machines have. A few are asked, since a farm may have thousands.
#pragma once

#include "base/timers.h"
#include "likeness/footing.h"
#include "likeness/marks.h"
#include "link/roster.h"
#include "vproc/types.h"

namespace vproc::likeness {

// A node of each of a few machines, in an order that is the same on all nodes. This machine may be among
// them.
std::vector<const Member*> jurors_of(const Job& job, const Roster& roster);

// Those that both have. Where they disagree, it has no_mark.
Marks common_marks(const Marks& first, const Marks& second);

// For one question. The first two other machines decide it if they agree with this one, and otherwise all do.
class Jury {
 public:
  static constexpr std::size_t size = 7;
  static constexpr Duration patience = 3s;  // With one juror.
  using Jurors = std::vector<const Member*>;

  // Who is to be asked now, all at once. A juror that has died or is late gives its place to another.
  std::vector<NodeId> call(const Question& question, const Footing& here, const Jurors& jurors,
                           const Roster& roster, Instant now);
  bool is_out() const { return !awaited_.empty(); }  // After a call: whether answers must be waited for.
  // Whether that was a ballot. A juror whose agent has failed gives none.
  bool hear(const std::string& machine, NodeId node, const std::optional<Footing>& footing);
  bool needs_digests(const Footing& here) const;
  // What most have, and a node that has it. Of as many, the earliest juror's wins.
  std::pair<NodeId, Footing> find(const Question& question, const Footing& here, const Jurors& jurors,
                                  const Roster& roster) const;

 private:
  struct Ballot {
    NodeId node;
    Footing footing;
  };

  std::set<std::string> called_;                          // Machines.
  std::vector<std::pair<Incarnation, Instant>> awaited_;  // Each until that time.
  std::map<std::string, Ballot> ballots_;
};

}  // namespace vproc::likeness
