// Writes down for a listing what this node knows of a process and its relatives.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "link/roster.h"
#include "vproc/process/resident.h"
#include "vproc/process/rows.h"
#include "vproc/reports/parents.h"
#include "vproc/waves/findings.h"

namespace vproc {

using Cohort = absl::flat_hash_set<Pid>;  // Those known here that were born ahead of a census.

class Sightings {
 public:
  // With a cohort, the living outside it are left out.
  Sightings(const Roster& roster, const Rows& rows, const Parents& parents, Scope scope, const Cohort* cohort,
            ListFindings& found)
      : roster_(roster), rows_(rows), parents_(parents), scope_(scope), cohort_(cohort), found_(found) {}

  void add(const Resident& process);
  void add(const Resident& parent, const Child& child);
  void add_ended(const Resident& ended);  // Its status is on its way to its parent.

 private:
  bool counts(Pid pid) const { return cohort_ == nullptr || cohort_->contains(pid); }
  void add_member(const Resident& process);
  void add_deposit(const Resident& keeper, Pid pid, const Deposit& deposit);
  void add_ward(std::vector<Pid> succession, bool is_in_doubt, const ListFindings::Wards::Ward& ward);

  const Roster& roster_;
  const Rows& rows_;
  const Parents& parents_;
  Scope scope_;
  const Cohort* cohort_;
  ListFindings& found_;
};

}  // namespace vproc
