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
  Census(ListFindings& found, bool has_seen_loss) : found_(found), has_seen_loss_(has_seen_loss) {
    std::ranges::sort(found_.finished);
    std::ranges::sort(found_.ended, {}, &Ward::pid);
  }

  void find_new_parents();
  void add_zombies();

 private:
  bool keeps_children(Pid pid) const;
  Pid heir_in(const Succession& succession) const;
  const Ward& latest_of(const Ward& ward) const;

  ListFindings& found_;
  bool has_seen_loss_;
};

bool Census::keeps_children(Pid pid) const {
  return found_.is_listed_alive(pid) && !std::ranges::binary_search(found_.finished, pid);
}

Pid Census::heir_in(const Succession& succession) const {
  const auto heir = std::ranges::find_if(succession, [this](Pid pid) { return keeps_children(pid); });
  return heir == succession.end() ? init_pid : *heir;
}

const Ward& Census::latest_of(const Ward& ward) const {
  const auto ended = std::ranges::lower_bound(found_.ended, ward.pid, {}, &Ward::pid);
  return ended != found_.ended.end() && ended->pid == ward.pid ? *ended : ward;
}

// While a process keeps its parent, its succession only grows. RowGate has brought the last of it.
void Census::find_new_parents() {
  absl::btree_map<Pid, const Succession*> orphans;
  for (const auto& siblings : found_.siblings) {
    if (!found_.may_be_orphans(siblings, has_seen_loss_)) continue;
    for (const Pid pid : siblings.pids) {
      const ProcessRow* row = found_.row_of(pid);
      if (row == nullptr || row->ppid != siblings.succession.front().number) continue;
      const Succession*& longest = orphans[pid];
      if (longest == nullptr || longest->size() < siblings.succession.size()) longest = &siblings.succession;
    }
  }
  for (const auto& [pid, succession] : orphans) {
    RARE("a census finds that a parent is gone");
    found_.row_of(pid)->ppid = heir_in(*succession).number;
  }
}

// A parent that lives knows whether it has collected a child. One that does not had withdrawn the deposits if
// it did.
void Census::add_zombies() {
  absl::btree_map<std::uint32_t, ProcessRow> zombies;
  for (const auto& [succession, is_in_doubt, members] : found_.wards) {
    const bool is_deposit = succession.size() > 1;
    if (is_deposit && (keeps_children(succession.front()) || !(is_in_doubt || has_seen_loss_))) continue;
    const ProcessRow* parent = found_.row_of(is_deposit ? heir_in(succession) : succession.front());
    if (parent == nullptr) continue;
    for (const Ward& member : members) {
      if (found_.has_row_for(member.pid.number)) continue;
      const Ward& ward = latest_of(member);
      RARE("a census finds a zombie before its parent has heard");
      zombies.try_emplace(ward.pid.number, ProcessRow{ward.pid,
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
  }
  if (zombies.empty()) return;
  for (auto& [number, row] : zombies) found_.rows.push_back(std::move(row));
  found_.sort_rows();
}

}  // namespace

void conclude_census(ListFindings& found, bool has_seen_loss) {
  Census census(found, has_seen_loss);
  census.find_new_parents();
  census.add_zombies();
}

}  // namespace vproc
