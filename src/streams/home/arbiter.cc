#include "streams/home/arbiter.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::streams {

NodeId arbiter_of(const Roster& roster, const StreamId& id) {
  const std::vector<Member>& members = roster.view().members;
  return members[(id.serial + number_of(id.maker.node)) % members.size()].node;
}

Arbiter::Arbiter(Roster& roster, Post& post, Barrier& barrier)
    : roster_(roster), post_(post), barrier_(barrier) {
  // What was sent in an earlier view is ignored, since its sender says it again in this one.
  post.on<Claim>([this](Incarnation from, Claim claim) {
    if (claim.view == roster_.view().number) on_claim(from, std::move(claim));
  });
  post.on<Candidate>([this](Incarnation from, Candidate candidate) {
    if (candidate.view != roster_.view().number) return;
    cases_[candidate.id].candidates.emplace_back(from, candidate);
    post_.send(from, CandidateNoted{candidate.view});
  });
  roster.on_change([this](const ViewChange&) {
    cases_.clear();
    chosen_.clear();
  });
  barrier.on_settled([this] {
    for (auto& [id, open] : std::exchange(cases_, {})) decide(id, open);
  });
}

void Arbiter::on_claim(Incarnation from, Claim claim) {
  const ClaimNoted noted{claim.token, claim.view};
  if (barrier_.is_settled()) {
    const auto chosen = chosen_.find(claim.end.stream);
    if (chosen != chosen_.end() && chosen->second.moves > claim.moves)
      return post_.send(from, Redirect{claim.token, chosen->second});
    post_.send(from, Lost{claim.end, lost_stream});
  } else {
    const End end = claim.end;
    cases_[end.stream].claims[{from, end.side}] = std::move(claim);
  }
  post_.send(from, noted);
}

void Arbiter::decide(const StreamId& id, Case& open) {
  INVARIANT(barrier_.is_settled(), "a stream is ruled on before all its holders and candidates are known");
  auto best = std::ranges::max_element(open.candidates, {}, [](const auto& entry) {
    return std::pair(entry.second.moves, entry.second.is_home);
  });
  // A holder that knows of a later home than a candidate's may have had answers that the candidate lacks.
  const auto knows_better = [&](const auto& entry) { return entry.second.moves >= best->second.moves; };
  if (best != open.candidates.end() && std::ranges::any_of(open.claims, knows_better))
    best = open.candidates.end();
  const auto may_miss_bytes = [&](const auto& entry) {
    const Claim& claim = entry.second;
    return claim.end.side == Direction::in && (!claim.is_assured || claim.moves + 1 != best->second.moves);
  };
  if (best != open.candidates.end() && best->second.is_pipe && !best->second.is_home &&
      std::ranges::any_of(open.claims, may_miss_bytes))
    best = open.candidates.end();

  for (auto each = open.candidates.begin(); each != open.candidates.end(); ++each) {
    if (each != best) post_.send(each->first, Ruling{roster_.view().number, id});
  }
  if (best == open.candidates.end()) {
    RARE("streams: a stream is lost with its home");
    for (const auto& [holder, claim] : open.claims) post_.send(holder.first, Lost{claim.end, lost_stream});
    return;
  }
  chosen_[id] = {best->first, best->second.moves};
  Ruling ruling{roster_.view().number, id, true};
  for (auto& [holder, claim] : open.claims) ruling.claims.emplace_back(holder.first, std::move(claim));
  post_.send(best->first, ruling);
}

}  // namespace vproc::streams
