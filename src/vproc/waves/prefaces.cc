#include "vproc/waves/prefaces.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::size_t short_line = 4;

}  // namespace

void Prefaces::add(Order order, const Wave& wave) {
  if (facts_.empty()) told_in_ = roster_.view().number;
  // The node that starts a wave may never learn whose it is, and its client's next act must not overtake it.
  // One that has no node set is for every node.
  const bool is_for_all = wave.scope.kind == Scope::Kind::cluster || wave.scope.id.is_bare();
  Known& known = known_[order] = {wave.cause(), {}, {Bearing{}}};
  if (is_for_all || wave.started_on == roster_.self()) known.bearings.push_back(Bearing::of_sender());
  if (!is_for_all) known.bearings.push_back(Bearing::of_ids_from(wave.scope.id.origin()));
  add_fact(order, {}, known.bearings);
  if (!is_for_all && wave.scope.kind == Scope::Kind::job) bear_on(order, job_led_by(wave.scope.id));
}

void Prefaces::add_fact(Order order, JobId job, absl::Span<const Bearing> bearings) {
  facts_.emplace_hint(facts_.end(), ++last_stamp_, Fact{order, job});
  known_.at(order).facts.push_back(last_stamp_);
  for (const Bearing bearing : bearings) lines_[bearing].facts.insert(last_stamp_);
}

void Prefaces::remove(Order order) {
  const Known known = std::move(known_.extract(order).mapped());
  for (const Bearing bearing : known.bearings) remove_from(bearing, known.facts.front());
  for (const Stamp stamp : known.facts) {
    const JobId job = facts_.extract(stamp).mapped().job;
    if (job == JobId{}) continue;
    remove_from(Bearing{}, stamp);
    remove_from(Bearing::of(job), stamp);
  }
}

void Prefaces::remove_from(Bearing bearing, Stamp fact) {
  const auto line = lines_.find(bearing);
  line->second.facts.erase(fact);
  if (line->second.facts.empty()) lines_.erase(line);
}

Prefaces::Fact* Prefaces::find(Order order, JobId job) {
  for (const Stamp stamp : known_.at(order).facts) {
    if (Fact& fact = facts_.at(stamp); fact.job == job) return &fact;
  }
  return nullptr;
}

void Prefaces::bear_on(Order order, JobId job) {
  if (find(order, job) != nullptr) return;
  link(known_.at(order).cause, job);
  if (find(order, job) == nullptr) add_fact(order, job, {Bearing{}, Bearing::of(job)});
}

// A wave that bears on a job comes after its own causes there, so those need no search.
void Prefaces::link(Bearing cause, JobId job) {
  const auto line = lines_.find(cause);
  if (cause == Bearing::of(job) || line == lines_.end()) return;
  const absl::btree_set<Stamp>& facts = line->second.facts;
  const Stamp linked = std::exchange(line->second.linked_up_to[job], last_stamp_);
  for (const Stamp stamp : std::vector(facts.upper_bound(linked), facts.end())) {
    const Order wave = facts_.at(stamp).wave;
    if (find(wave, job) != nullptr) continue;
    RARE("a wave may have touched another job");
    add_fact(wave, job, {Bearing{}, Bearing::of(job)});
  }
}

Bearing Prefaces::bearing_of(Order order) const {
  const auto& facts = known_.at(order).facts;
  return facts.size() > 1 ? Bearing::of(facts_.at(facts[1]).job) : Bearing::of_sender();
}

void Prefaces::note_told(NodeId peer, Order order, JobId job) {
  forget_former_peers();
  find(order, {})->told.set(number_of(peer));
  find(order, job)->told.set(number_of(peer));
}

// A new incarnation has been told nothing. Others may write to it before we hear of the view.
void Prefaces::forget_former_peers() {
  const ViewNumber before = std::exchange(told_in_, roster_.view().number);
  if (before == told_in_) return;
  NodeSet fresh;
  for (const Member& member : roster_.view().members) fresh[number_of(member.node)] = member.since > before;
  if (fresh.none()) return;
  for (auto& [stamp, fact] : facts_) fact.told &= ~fresh;
  for (auto& [bearing, line] : lines_)
    absl::erase_if(line.told_up_to, [&](const auto& peer) { return fresh.test(number_of(peer.first)); });
}

void Prefaces::tell(NodeId peer, Bearing bearing) {
  tell_line(peer, Bearing::of_sender(), last_stamp_);
  tell_line(peer, bearing, last_stamp_);
}

void Prefaces::introduce(NodeId peer, Order order) {
  if (peer == roster_.here() || !roster_.is_up(peer)) return;
  const Stamp stamp = known_.at(order).facts.front();
  tell_line(peer, Bearing::of_sender(), stamp - 1);
  forget_former_peers();
  tell_fact(peer, stamp, last_stamp_);
}

void Prefaces::tell_line(NodeId peer, Bearing bearing, Stamp up_to) {
  const auto found = lines_.find(bearing);
  if (found == lines_.end()) return;
  forget_former_peers();
  Line& line = found->second;
  const bool is_long = line.facts.size() > short_line;
  for (auto next = is_long ? line.facts.upper_bound(line.told_up_to[peer]) : line.facts.begin();
       next != line.facts.end() && *next <= up_to; ++next) {
    tell_fact(peer, *next, up_to);
    if (is_long) line.told_up_to[peer] = *next;
  }
}

// Whoever knows of a wave knows of all that may have caused it. Those were here before it was.
void Prefaces::tell_fact(NodeId peer, Stamp stamp, Stamp up_to) {
  if (facts_.at(stamp).told.test(number_of(peer))) return;
  const Order order = facts_.at(stamp).wave;
  const Known& known = known_.at(order);
  const bool tells_both = stamp == known.facts.front() && known.facts.size() > 1 && known.facts[1] <= up_to;
  if (tells_both) stamp = known.facts[1];
  const JobId job = facts_.at(stamp).job;
  tell_line(peer, known.cause, known.facts.front() - 1);
  if (job != JobId{}) tell_line(peer, Bearing::of(job), stamp - 1);
  note_told(peer, order, job);
  send_(peer, order, job);
}

}  // namespace vproc
