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

std::vector<NodeId> Jury::call(const Question& question, const Footing& here, const Jurors& jurors,
                               const Roster& roster, Instant now) {
  constexpr std::size_t enough = 2;
  const auto agrees = [&](const auto& ballot) { return !difference(question, here, ballot.second.footing); };
  const bool do_all_agree = std::ranges::all_of(ballots_, agrees);
  std::erase_if(awaited_, [&](const auto& entry) {
    const auto& [juror, until] = entry;
    return !roster.is_alive(juror) || roster.is_suspect(juror.node) || now >= until;
  });
  if (do_all_agree && ballots_.size() >= enough) awaited_.clear();
  const auto is_uncalled = [&](const Member* juror) {
    return juror->machine != roster.machine() && !called_.contains(juror->machine);
  };
  if (ballots_.empty() && awaited_.empty() && std::ranges::none_of(jurors, is_uncalled)) called_.clear();
  std::vector<NodeId> nodes;
  for (const Member* juror : jurors) {
    if (do_all_agree && ballots_.size() + awaited_.size() >= enough) break;
    if (!is_uncalled(juror)) continue;
    called_.insert(juror->machine);
    awaited_.emplace_back(roster.incarnation_of(juror->node), now + patience);
    nodes.push_back(juror->node);
  }
  return nodes;
}

bool Jury::hear(const std::string& machine, NodeId node, const std::optional<Footing>& footing) {
  std::erase_if(awaited_, [&](const auto& entry) { return entry.first.node == node; });
  if (!footing || !called_.contains(machine)) return false;
  ballots_[machine] = {node, *footing};
  return true;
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
