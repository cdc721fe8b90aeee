#include "membership/steady_seat.h"

#include "base/invariant.h"

namespace vproc::membership {
namespace {

constexpr Duration longest_tick = 100ms;
constexpr std::size_t too_many_missed = 3;
constexpr Duration memory_of_losses = 1s;
constexpr int last_pulses = 10;  // They say that no more will come, and some of them may be lost.
// A new holder must call every node, so a farm that is merely overloaded does not get one after another.
constexpr Duration rest = 10s;

}  // namespace

void SteadySeat::on_new_charter() {
  const Charter& charter = context_.charter;
  const NodeId node = charter.steady_coordinator();
  const Incarnation holder{node, charter.nodes.at(node).member.since};
  if (holder == record_.holder) return;
  if (node == charter.steady_seat && record_.holder.node != no_node) rest_until_ = context_.now() + rest;
  record_ = {holder};
}

void SteadySeat::advance(Duration ran) {
  if (context_.charter.coordinators.size() < most_coordinators) return;
  if (record_.holder.node == context_.here()) return send_pulse();
  record_.silence += ran;
  std::erase_if(record_.losses, [this](Instant found) { return context_.now() - found > memory_of_losses; });
  if (!misses_pulses()) return;
  for (const NodeId node : context_.charter.coordinators) {
    if (node != context_.here() && node != record_.holder.node)
      context_.send(node, Misgiving{record_.holder.node});
  }
}

void SteadySeat::send_pulse() {
  const bool is_in_demand = context_.hooks.is_in_demand();
  pulses_due_ = is_in_demand ? last_pulses : std::max(pulses_due_ - 1, 0);
  if (pulses_due_ == 0) return;
  const Pulse pulse{++serial_, is_in_demand};
  if (is_in_demand && !context_.hooks.keeps_up()) return;
  for (const NodeId node : context_.charter.coordinators) {
    if (node != context_.here()) context_.send(node, pulse);
  }
}

void SteadySeat::on(const Pulse& pulse, NodeId from) {
  if (from != record_.holder.node) return;
  if (record_.latest && record_.latest->goes_on) {
    const auto ahead = static_cast<std::int8_t>(pulse.serial - record_.latest->serial);
    if (ahead <= 0 && record_.silence < memory_of_losses) return;  // It was overtaken, or is a repeat.
    const auto lost = static_cast<std::size_t>(std::max(ahead - 1, 0));
    record_.losses.insert(record_.losses.end(), std::min(lost, too_many_missed), context_.now());
  }
  record_.latest = pulse;
  record_.silence = 0s;
}

void SteadySeat::on(const Misgiving& misgiving, NodeId from) {
  if (misgiving.holder == record_.holder.node && context_.charter.is_coordinator(from))
    record_.seconded_until = context_.now() + 3 * longest_tick;
}

bool SteadySeat::misses_pulses() const {
  if (!record_.latest || !record_.latest->goes_on || context_.now() < rest_until_) return false;
  // The first tick of a silence may have begun before the pulse came, and the next pulse may just be late.
  const auto overdue =
      static_cast<std::size_t>(std::max<std::int64_t>(record_.silence / longest_tick - 2, 0));
  return record_.losses.size() + overdue >= too_many_missed;
}

NodeId SteadySeat::faltering() const {
  return misses_pulses() && context_.now() < record_.seconded_until ? record_.holder.node : no_node;
}

// The first coordinator comes last, since it has the most other duties.
bool SteadySeat::hand_on(Charter& next, const NodeSet& unwell) const {
  if (faltering() == no_node) return false;
  std::vector<NodeId> heirs = next.coordinators_in_order();
  std::erase_if(heirs, [&](NodeId node) {
    return node == faltering() || unwell[number_of(node)] || next.find_alive(node) == nullptr;
  });
  if (heirs.empty()) return false;
  RARE("a faltering coordinator loses the steady seat");
  next.steady_seat = heirs.back();
  return true;
}

}  // namespace vproc::membership
