#include "membership/number_claim.h"

#include <fmt/core.h>

#include "base/numbers.h"
#include "link/fleet_settings.h"
#include "membership/stored_charter.h"

namespace vproc {
namespace {

constexpr const char* claims_folder = "numbers/";
constexpr Duration pause_between_claims = 1s;
constexpr const char* store_is_silent = "etcd does not answer, or is full";

std::string key_of_claim(NodeId node) { return fmt::format("{}{}", claims_folder, number_of(node)); }

}  // namespace

NumberClaim::NumberClaim(Options options, Timers& timers, Store& store, Log log, Done done)
    : options_(std::move(options)),
      signature_(fmt::format(" {} {}", options_.joiner.address, options_.joiner.machine)),
      store_(store),
      log_(std::move(log)),
      done_(std::move(done)),
      random_(options_.seed),
      retry_(timers, [this] { read_charter(); }) {
  retry_.set(0s);
}

void NumberClaim::read_charter() {
  store_.read(membership::record_key, lifetime_.guard([this](const Result<Store::Entries>& entries) {
    if (!entries) return wait(store_is_silent);
    std::optional<membership::Charter> stored = membership::charter_in(*entries);
    if (!stored) return wait(fmt::format("the store's {} is damaged", membership::record_key));
    charter_ = std::move(*stored);
    read_claims();
  }));
}

void NumberClaim::read_claims() {
  store_.read(claims_folder, lifetime_.guard([this](Result<Store::Entries> entries) {
    if (!entries) return wait(store_is_silent);
    claims_ = std::move(*entries);
    if (const NodeId former = former_number(); former != no_node) return claim(former);
    // It may be this very machine, which has come back at another address before its verdict.
    if (const Member* namesake = charter_.namesake_of(options_.joiner))
      return wait(fmt::format("the machine of node {}, at {}, is called '{}' too. Give each its own name",
                              number_of(namesake->node), namesake->address, namesake->machine));
    if (const NodeId free = free_number(); free != no_node) return claim(free);
    wait("all are taken. `vp forget` frees those of nodes that are down");
  }));
}

void NumberClaim::wait(const std::string& why) {
  if (std::exchange(told_, why) != why) log_("cannot take a node number yet: " + why);
  retry_.set(pause_between_claims + random_() % 1000 * pause_between_claims / 1000);
}

NumberClaim::Claimant NumberClaim::claimant_of(NodeId node) const {
  const auto found = claims_.find(key_of_claim(node));
  if (found == claims_.end()) return Claimant::nobody;
  const std::string_view text = found->second;
  const std::string_view view = text.substr(0, text.find(' '));
  const auto record = charter_.nodes.find(node);
  if (record != charter_.nodes.end() && record->second.changed > parse_number<ViewNumber>(view).value_or(0))
    return Claimant::nobody;
  return text.substr(view.size()) == signature_ ? Claimant::self : Claimant::other;
}

// Only one daemon can have an address, so a living node there is a former life of this one.
NodeId NumberClaim::former_number() const {
  NodeId at_other_address = no_node;
  for (const auto& [node, enrolment] : charter_.nodes) {
    if (enrolment.member.machine != options_.joiner.machine || claimant_of(node) == Claimant::other) continue;
    if (enrolment.member.address == options_.joiner.address) return node;
    if (!enrolment.alive && at_other_address == no_node) at_other_address = node;
  }
  return at_other_address;
}

// A machine may vanish between its claim and its admission, so claimed numbers are taken when no others are
// left.
NodeId NumberClaim::free_number() {
  std::vector<NodeId> free, claimed;
  for (std::uint16_t number = number_of(options_.lowest); number <= max_node; ++number) {
    const NodeId node{number};
    const auto record = charter_.nodes.find(node);
    if (record != charter_.nodes.end() && !is_forgotten(record->second.member)) continue;
    const Claimant claimant = claimant_of(node);
    if (claimant == Claimant::self) return node;
    (claimant == Claimant::nobody ? free : claimed).push_back(node);
  }
  if (!free.empty()) return free[random_() % std::min(spread_, free.size())];
  return claimed.empty() ? no_node : claimed[random_() % claimed.size()];
}

void NumberClaim::claim(NodeId node) {
  Store::Entry before{key_of_claim(node)};
  if (const auto found = claims_.find(before.key); found != claims_.end()) before.value = found->second;
  const Store::Entry after{before.key, fmt::format("{}{}", charter_.number, signature_)};
  store_.commit({.expected = {before}, .writes = {after}}, lifetime_.guard([this, node](Result<bool> made) {
    if (!made) return wait(store_is_silent);
    if (*made) return done_(node, charter_.number);
    spread_ = std::min<std::size_t>(spread_ * 4, max_node);
    read_claims();
  }));
}

}  // namespace vproc
