#include "streams/home/arbiter.h"

#include "base/invariant.h"

namespace vproc::streams {

NodeId arbiter_of(const Roster& roster, const StreamId& id) {
  const std::vector<NodeId>& seats = roster.view().coordinators;
  const NodeId seat = seats.empty() ? no_node : seats[(id.serial + number_of(id.maker.node)) % seats.size()];
  return roster.is_up(seat) ? seat : roster.view().members.front().node;
}

Arbiter::Arbiter(Roster& roster, Post& post, Barrier& barrier)
    : roster_(roster), post_(post), barrier_(barrier) {
  post.on<Claim>([this](Incarnation from, const Claim& claim) {
    Case* open = case_for(claim.end.stream, claim.view);
    if (open == nullptr) return;
    // A holder claims under a new token in each view.
    absl::erase_if(open->claims, [&](const auto& entry) {
      return entry.first.first == from && entry.second.end == claim.end && entry.second.view < claim.view;
    });
    open->claims[{from, claim.token}] = claim;
    if (claim.kind == Claim::Kind::of_open_hold) return;
    post_.send(from, ClaimNoted{claim.token, claim.view});
    note(claim.end.stream, claim.moves + 1, claim.view, true);
  });
  post.on<Candidate>([this](Incarnation from, const Candidate& candidate) {
    Case* open = case_for(candidate.id, candidate.view);
    if (open == nullptr) return;
    open->candidates[from] = candidate;
    post_.send(from, CandidateNoted{candidate.view});
    note(candidate.id, candidate.moves, candidate.view, candidate.wants_ruling);
  });
  roster.on_change([this](const ViewChange&) { on_view_change(); });
}

// Null for what is too old. Its sender says it again.
Arbiter::Case* Arbiter::case_for(const StreamId& id, ViewNumber sent_in) {
  if (sent_in == roster_.view().number) return &cases_[id];
  const auto found = cases_.find(id);
  const bool is_wanted = found != cases_.end() && found->second.since != 0 && found->second.since <= sent_in;
  return is_wanted ? &found->second : nullptr;
}

// If a later home has died since the case began, the members have answered too soon.
void Arbiter::note(const StreamId& id, std::uint32_t moves, ViewNumber sent_in, bool wants_ruling) {
  Case& open = cases_.at(id);
  const bool is_later_home = moves > open.moves && sent_in > open.since;
  open.moves = std::max(open.moves, moves);
  if (open.since == 0 ? wants_ruling : is_later_home) rebuild(id);
}

void Arbiter::rebuild(const StreamId& id) {
  const ViewNumber since = cases_.at(id).since = roster_.view().number;
  barrier_.musters().rebuild(since, [this, id, since] {
    const auto found = cases_.find(id);
    if (found != cases_.end() && found->second.since == since) decide(id, found->second);
  });
}

std::optional<Incarnation> Arbiter::choose(const Case& open) {
  const auto best = std::ranges::max_element(open.candidates, {}, [](const auto& entry) {
    return std::tuple(entry.second.moves, entry.second.is_home, !entry.second.is_reserve);
  });
  if (best == open.candidates.end()) return std::nullopt;
  const Candidate& candidate = best->second;
  for (const auto& [holder, claim] : open.claims) {
    if (claim.kind == Claim::Kind::of_open_hold) continue;
    // A holder that knows of a later home than a candidate's may have had answers that the candidate lacks.
    if (claim.moves >= candidate.moves) return std::nullopt;
    const bool may_miss_bytes =
        claim.end.side == Direction::in && (!claim.is_assured || claim.moves + 1 != candidate.moves);
    if (candidate.is_pipe && !candidate.is_home && may_miss_bytes) return std::nullopt;
  }
  return best->first;
}

// The claims of nodes that have died since count, and become the home's ghosts.
void Arbiter::decide(const StreamId& id, Case& open) {
  const ViewNumber view = roster_.view().number;
  const ViewNumber covers = barrier_.musters().is_over(view) ? view : open.since;
  open.since = 0;
  const auto was_not_repeated = [covers](const auto& entry) { return entry.second.view < covers; };
  absl::erase_if(open.claims, was_not_repeated);
  absl::erase_if(open.candidates, was_not_repeated);

  const std::optional<Incarnation> chosen = choose(open);
  if (chosen && open.candidates.at(*chosen).is_unconfirmed) return;
  absl::erase_if(open.candidates, [&](const auto& entry) {
    if (entry.first != chosen) post_.send(entry.first, Ruling{view, id, entry.second.moves});
    return entry.first != chosen;
  });
  if (!chosen) {
    RARE("streams: a stream is lost with its home");
    for (const auto& [holder, claim] : open.claims) {
      if (claim.kind != Claim::Kind::of_open_hold) post_.send(holder.first, Lost{claim.end, lost_stream});
      if (claim.kind == Claim::Kind::of_newcomer) post_.send(holder.first, Held{claim.token});
    }
    return;
  }
  Candidate& home = open.candidates.at(*chosen);
  home.is_home = true;
  home.view = view;
  Ruling ruling{view, id, home.moves, true, covers};
  for (const auto& [holder, claim] : open.claims) ruling.claims.emplace_back(holder.first, claim);
  post_.send(*chosen, ruling);
  for (const auto& [holder, claim] : open.claims) {
    if (claim.kind == Claim::Kind::of_newcomer)
      post_.send(holder.first, Redirect{claim.token, {*chosen, home.moves}});
  }
}

void Arbiter::on_view_change() {
  const bool has_skipped = std::exchange(last_view_, roster_.view().number) + 1 != roster_.view().number;
  absl::erase_if(cases_, [&](const auto& entry) {
    return has_skipped || entry.second.since == 0 || arbiter_of(roster_, entry.first) != roster_.here();
  });
  const auto is_dead = [this](const auto& entry) { return !roster_.is_alive(entry.first); };
  for (auto& [id, open] : cases_) {
    if (absl::erase_if(open.candidates, is_dead) != 0) rebuild(id);
  }
}

}  // namespace vproc::streams
