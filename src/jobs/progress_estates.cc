#include "jobs/progress_estates.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::progress {
namespace {

std::uint64_t& count_of(Outcome::Kind end, Tally& tally) {
  return end == Outcome::Kind::done ? tally.done : tally.failed;
}

}  // namespace

// What the nodes' reports have said of one need.
struct Estates::Trace {
  bool has_begun = false;
  bool has_ended_on_living_node = false;
  Outcome* end = nullptr;  // On a dead node, in whose `account` it is counted.
  Correction* account = nullptr;
};

void Estates::bury(Incarnation node, Share share, const Shares& living) {
  for (const Pid running : share.running) {
    const auto has_it = [&](const auto& other) { return other.second.running.contains(running); };
    if (std::ranges::any_of(living, has_it)) continue;
    RARE("a need is lost with its node");
    ++share.tally.failed;
    share.outcomes.push_back({running, Outcome::Kind::failed});
  }
  accounts_[node] = {share.tally, {share.tally}};
  if (share.is_closed) closed_.insert(node);
  outcomes_[node] = std::move(share.outcomes);
}

// For each of `ends_`.
std::map<Pid, Estates::Trace> Estates::trace(const Shares& living) {
  std::map<Pid, Trace> traces;
  for (const auto& [pid, end] : ends_) traces.try_emplace(pid);
  const auto note_begun = [&](Pid pid) -> Trace* {
    const auto found = traces.find(pid);
    if (found == traces.end()) return nullptr;
    found->second.has_begun = true;
    return &found->second;
  };
  for (const auto& [node, share] : living) {
    for (const Pid running : share.running) note_begun(running);
    for (const Outcome& outcome : share.outcomes) {
      if (Trace* found = note_begun(outcome.pid))
        found->has_ended_on_living_node |= outcome.kind != Outcome::Kind::left;
    }
  }
  for (auto& [node, outcomes] : outcomes_) {
    for (Outcome& outcome : outcomes) {
      Trace* found = note_begun(outcome.pid);
      if (found == nullptr || outcome.kind == Outcome::Kind::left) continue;
      found->end = &outcome;
      found->account = &accounts_.at(node).corrected;
    }
  }
  return traces;
}

std::vector<Attempt> Estates::correct(const Testimony& testimony, const Shares& living) {
  for (const Attempt& attempt : testimony.sent) sent_[attempt.process()] = attempt;
  for (const Testimony::End& end : testimony.ends) {
    if (accounts_.contains(end.host)) ends_[end.pid] = end;
  }
  std::vector<Attempt> described;
  for (auto& [pid, known] : trace(living)) {
    if (!known.has_begun && (!sent_.contains(pid) || closed_.contains(ends_.at(pid).host))) continue;
    const Testimony::End end = ends_.extract(pid).mapped();
    const auto sent = sent_.extract(pid);
    if (known.has_ended_on_living_node) continue;
    Correction& account = known.account != nullptr ? *known.account : accounts_.at(end.host).corrected;
    const Outcome::Kind told = Outcome::kind_of(end.status);
    ++account.ends_checked;
    ++count_of(told, account.tally);
    if (known.end != nullptr) --count_of(std::exchange(known.end->kind, told), account.tally);
    if (sent) described.push_back(end.applied_to(sent.mapped()));
    if (known.has_begun) continue;
    RARE("only its parent's node knows of an attempt");
    ++account.tally.begun;
  }
  return described;
}

}  // namespace vproc::progress
