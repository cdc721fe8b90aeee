#include "likeness/jury.h"

#include <algorithm>

namespace vproc::likeness {

// The job's home comes first, since it has the job's agent already.
std::vector<const Member*> jurors_of(const Job& job, const Roster& roster) {
  const std::vector<Member>& members = roster.view().members;
  std::vector<const Member*> jurors;
  const auto consider = [&](const Member& member) {
    const auto is_beside = [&](const Member* juror) { return juror->machine == member.machine; };
    if (member.is_open() && !roster.is_suspect(member.node) && std::ranges::none_of(jurors, is_beside))
      jurors.push_back(&member);
  };
  if (const Member* origin = roster.find(job.id.origin()); origin != nullptr && origin->machine == job.home)
    consider(*origin);
  for (std::size_t i = 0; i < members.size() && jurors.size() < Jury::size; ++i)
    consider(members[(job.id.number + i) % members.size()]);
  return jurors;
}

Marks common_marks(const Marks& first, const Marks& second) {
  std::map<ItemKey, Mark> firsts;
  for (const auto& [item, mark] : first) firsts[item] = mark;
  Marks common;
  for (const auto& [item, mark] : second) {
    if (const auto other = firsts.find(item); other != firsts.end())
      common.emplace_back(item, other->second == mark ? mark : no_mark);
  }
  return common;
}

NodeId Jury::call_next(const Question& question, const Footing& here, const Jurors& jurors,
                       const Roster& roster) {
  const auto agrees = [&](const auto& ballot) { return !difference(question, here, ballot.second.footing); };
  if (ballots_.size() >= 2 && std::ranges::all_of(ballots_, agrees)) return no_node;
  const auto is_uncalled = [&](const Member* juror) {
    return juror->machine != roster.machine() && !called_.contains(juror->machine);
  };
  if (ballots_.empty() && std::ranges::none_of(jurors, is_uncalled)) called_.clear();
  const auto next = std::ranges::find_if(jurors, is_uncalled);
  if (next == jurors.end()) return no_node;
  called_.insert((*next)->machine);
  return (*next)->node;
}

bool Jury::hear(const std::string& machine, NodeId node, Footing footing) {
  if (called_.contains(machine)) ballots_[machine] = {node, std::move(footing)};
  return called_.contains(machine);
}

bool Jury::needs_digests(const Footing& here) const {
  return std::ranges::any_of(
      ballots_, [&](const auto& ballot) { return likeness::needs_digests(here, ballot.second.footing); });
}

std::pair<NodeId, Footing> Jury::find(const Question& question, const Footing& here, const Jurors& jurors,
                                      const Roster& roster) const {
  std::map<std::string, Ballot> left = ballots_;
  left[roster.machine()] = {roster.here(), here};
  std::vector<Ballot> all;
  for (const Member* juror : jurors) {
    if (auto ballot = left.extract(juror->machine)) all.push_back(std::move(ballot.mapped()));
  }
  for (auto& [machine, ballot] : left) all.push_back(std::move(ballot));
  const auto support = [&](const Ballot& model) {
    return std::ranges::count_if(
        all, [&](const Ballot& other) { return !difference(question, other.footing, model.footing); });
  };
  const Ballot& best = *std::ranges::max_element(all, {}, support);
  return {best.node, best.footing};
}

}  // namespace vproc::likeness
