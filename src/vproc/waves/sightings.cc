#include "vproc/waves/sightings.h"

#include <utility>
#include <vector>

namespace vproc {
namespace {

// Neighbours mostly have the same relatives, so they share an entry.
template <class Entry>
Entry& entry_like(std::vector<Entry>& entries, Entry wanted) {
  const auto is_like = [&](const Entry& last) {
    return last.succession == wanted.succession && last.is_in_doubt == wanted.is_in_doubt;
  };
  if (entries.empty() || !is_like(entries.back())) entries.push_back(std::move(wanted));
  return entries.back();
}

}  // namespace

void Sightings::add(const Resident& process) {
  if (process.is_in(scope_) && counts(process.pid())) add_member(process);
  if (process.extras &&
      !process.state.has_died()) {  // A dying keeper takes no withdrawals, and adopts nobody.
    for (const auto& [pid, deposit] : process.extras->deposits) add_deposit(process, pid, deposit);
  }
  if (!process.children) return;
  for (const auto& entry : process.children->entries()) add(process, entry.child);
}

void Sightings::add_member(const Resident& process) {
  found_.rows.push_back(rows_.of(process));
  const bool is_in_doubt = parents_.is_in_doubt(process.ppid());
  entry_like(found_.siblings, {Parents::succession_of(process), is_in_doubt}).pids.push_back(process.pid());
  if (process.state.has_finished() && !process.children) found_.finished.push_back(process.pid());
}

void Sightings::add(const Resident& parent, const Child& child) {
  if (!scope_.includes(child.pid, child.pgid, child.sid, parent.pv.job)) return;
  if (child.is_zombie()) return found_.rows.push_back(rows_.of(parent, child));
  add_ward({parent.pid()}, false,
           {child.pid, child.pgid.number, child.sid.number, parent.user_ids_of(child).real, child.born});
}

void Sightings::add_ended(const Resident& ended) {
  const Pvproc& pv = ended.pv;
  if (ended.is_in(scope_))
    found_.ended.push_back({pv.pid, pv.pgid.number, pv.sid.number, ended.user_ids().real, pv.born});
}

void Sightings::add_deposit(const Resident& keeper, Pid pid, const Deposit& deposit) {
  if (!scope_.includes(pid, deposit.pgid, deposit.sid, keeper.pv.job)) return;
  std::vector<Pid> succession = deposit.nearer;
  succession.push_back(keeper.pid());
  const Uid uid = deposit.user ? deposit.user->real : keeper.job().uid;
  add_ward(std::move(succession), deposit.seen_in < roster_.last_loss(),
           {pid, deposit.pgid.number, deposit.sid.number, uid, deposit.born});
}

void Sightings::add_ward(std::vector<Pid> succession, bool is_in_doubt,
                         const ListFindings::Wards::Ward& ward) {
  if (counts(ward.pid))
    entry_like(found_.wards, {std::move(succession), is_in_doubt}).members.push_back(ward);
}

}  // namespace vproc
