#include "vproc/waves/census.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <vector>

#include "base/invariant.h"

namespace vproc {
namespace {

using Succession = std::vector<Pid>;
using Ward = ListFindings::Wards::Ward;

class Census {
 public:
  Census(RowTally& found, bool has_seen_loss) : found_(found), has_seen_loss_(has_seen_loss) {}

  // Each says how many entries it has dealt with.
  std::size_t note_orphans(const ListFindings::Siblings& siblings);
  std::size_t find_a_new_parent();
  std::size_t note_zombies(const ListFindings::Wards& wards);
  std::size_t add_a_zombie();

 private:
  bool keeps_children(Pid pid) const;
  Pid heir_in(const Succession& succession) const;
  const Ward& latest_of(const Ward& ward) const;

  RowTally& found_;
  bool has_seen_loss_;
  absl::btree_map<Pid, const Succession*> orphans_;  // These point into `found_`, which outlasts us.
  absl::btree_map<std::uint32_t, ProcessRow> zombies_;
};

bool Census::keeps_children(Pid pid) const {
  return found_.is_listed_alive(pid) && !found_.finished.contains(pid);
}

Pid Census::heir_in(const Succession& succession) const {
  const auto heir = std::ranges::find_if(succession, [this](Pid pid) { return keeps_children(pid); });
  return heir == succession.end() ? init_pid : *heir;
}

const Ward& Census::latest_of(const Ward& ward) const {
  const auto ended = found_.ended.find(ward.pid);
  return ended != found_.ended.end() ? ended->second : ward;
}

// While a process keeps its parent, its succession only grows. RowGate has brought the last of it.
std::size_t Census::note_orphans(const ListFindings::Siblings& siblings) {
  if (!found_.may_be_orphans(siblings, has_seen_loss_)) return 0;
  for (const Pid pid : siblings.pids) {
    const ProcessRow* row = found_.row_of(pid);
    if (row == nullptr || row->ppid != siblings.succession.front().number) continue;
    const Succession*& longest = orphans_[pid];
    if (longest == nullptr || longest->size() < siblings.succession.size()) longest = &siblings.succession;
  }
  return siblings.pids.size();
}

std::size_t Census::find_a_new_parent() {
  if (orphans_.empty()) return 0;
  RARE("a census finds that a parent is gone");
  const auto orphan = orphans_.extract(orphans_.begin());
  found_.row_of(orphan.key())->ppid = heir_in(*orphan.mapped()).number;
  return 1;
}

// A parent that lives knows whether it has collected a child. One that does not had withdrawn the deposits if
// it did.
std::size_t Census::note_zombies(const ListFindings::Wards& wards) {
  const auto& [succession, is_in_doubt, members] = wards;
  const bool is_deposit = succession.size() > 1;
  if (is_deposit && (keeps_children(succession.front()) || !(is_in_doubt || has_seen_loss_))) return 0;
  const ProcessRow* parent = found_.row_of(is_deposit ? heir_in(succession) : succession.front());
  if (parent == nullptr) return 0;
  for (const Ward& member : members) {
    if (found_.has_row_for(member.pid.number)) continue;
    const Ward& ward = latest_of(member);
    RARE("a census finds a zombie before its parent has heard");
    zombies_.try_emplace(ward.pid.number, ProcessRow{ward.pid,
                                                     parent->pid.number,
                                                     ward.pgid,
                                                     ward.sid,
                                                     parent->job,
                                                     parent->node,
                                                     ward.uid,
                                                     RunState::zombie,
                                                     "<defunct>",
                                                     {},
                                                     {},
                                                     ward.born});
  }
  return members.size();
}

std::size_t Census::add_a_zombie() {
  if (zombies_.empty()) return 0;
  found_.add(std::move(zombies_.extract(zombies_.begin()).mapped()));
  return 1;
}

}  // namespace

Chores::Steps conclusion_of_census(RowTally& found, bool has_seen_loss) {
  const auto census = std::make_shared<Census>(found, has_seen_loss);
  return {Chores::for_each(found.siblings, std::bind_front(&Census::note_orphans, census)),
          std::bind_front(&Census::find_a_new_parent, census),
          Chores::for_each(found.wards, std::bind_front(&Census::note_zombies, census)),
          std::bind_front(&Census::add_a_zombie, census)};
}

}  // namespace vproc
