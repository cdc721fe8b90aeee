#include "sim/cluster/cluster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/invariant.h"
#include "sim/cluster/machine.h"
#include "sim/cluster/memory_store.h"

namespace vproc::sim {

Cluster::Cluster(const ClusterOptions& options, Equip equip)
    : options_(options),
      equip_(std::move(equip)),
      random_(options.seed),
      network_(agenda_, random_, options.weather, options.nodes_per_machine),
      admitted_(options.nodes + 1),
      store_(std::make_unique<MemoryStore>(agenda_, random_, network_)) {
  for (const NodeId id : nodes()) machines_.emplace_back(std::make_unique<Machine>(*this, id))->boot();
}

Cluster::~Cluster() = default;

std::vector<NodeId> Cluster::nodes() const {
  std::vector<NodeId> ids;
  for (int number = 1; number <= options_.nodes; ++number) ids.push_back(static_cast<NodeId>(number));
  return ids;
}

void Cluster::run_for(Duration span) {
  const Duration end = now() + span;
  while (agenda_.step(end)) continue;
}

bool Cluster::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now() + limit;
  while (!done()) {
    if (!agenda_.step(end)) return done();
  }
  return true;
}

bool Cluster::await_ready(Duration limit) {
  constexpr Duration calm = 300ms;  // Coordinators are seated one view at a time, after the last join.
  for (const Duration end = now() + limit; now() < end;) {
    const ViewNumber before = view_.number;
    run_for(calm);
    if (view_.number == before && is_ready()) return true;
  }
  return false;
}

bool Cluster::is_ready() const {
  const auto running = std::ranges::count_if(machines_, [](const auto& one) { return !one->has_crashed(); });
  return std::ssize(view_.members) == running && std::ranges::all_of(machines_, [](const auto& one) {
           return one->has_crashed() || one->is_ready();
         });
}

bool Cluster::has_aftermath() const { return store_->is_stalled() || network_.has_latecomers(); }

void Cluster::skip(Duration span) {
  trace("every clock jumps {} s", std::chrono::duration_cast<std::chrono::seconds>(span).count());
  skipped_ += span;
  for (const auto& one : machines_) one->skip(span);
}

Node* Cluster::node(NodeId id) const { return machine(id).node(); }
void* Cluster::equipment(NodeId id) const { return machine(id).equipment(); }
Membership& Cluster::membership(NodeId id) const { return machine(id).membership(); }
Store& Cluster::store(NodeId id) const { return machine(id).store(); }
void Cluster::on(NodeId id, std::function<void(Node&)> action) { machine(id).submit(std::move(action)); }

void Cluster::move_someone(Node& node) {
  const auto residents = node.kernel().residents();
  if (residents.empty()) return;
  const NodeId to = any_node();
  node.kernel().migrate(root_uid, random_.pick(residents)->pid(), to, [](const MoveResult&) {});
}

bool Cluster::is_dead(Incarnation incarnation) const {
  return admitted_[number_of(incarnation.node)] != incarnation.since ||
         machine(incarnation.node).has_ended(incarnation);
}

void Cluster::crash(NodeId id) { machine(id).crash(); }
void Cluster::restart(NodeId id) { machine(id).restart(); }
void Cluster::hold_up(NodeId id, Duration span) { machine(id).hold_up(span); }

void Cluster::pause(NodeId id) { machine(id).pause(); }
void Cluster::resume(NodeId id) { machine(id).resume(); }
bool Cluster::has_crashed(NodeId id) const { return machine(id).has_crashed(); }

void Cluster::isolate(NodeId id) {
  trace("FAULT n{} is cut off", number_of(id));
  std::vector<NodeId> others = nodes();
  others.push_back(MemoryStore::address);
  for (const NodeId other : others) {
    network_.cut(id, other);
    network_.cut(other, id);
  }
}

std::size_t Cluster::keys_read() const { return store_->keys_read(); }

void Cluster::stall_store(Duration span) {
  trace("FAULT the store stalls for {} ms", span / 1ms);
  store_->stall(span);
}

Machine& Cluster::machine(NodeId id) const { return *machines_.at(number_of(id) - 1); }

void Cluster::check_agreement(const View& view) const {
  if (view.number == view_.number) INVARIANT(view == view_, "nodes disagree about view {}", view.number);
}

void Cluster::learn(const ViewNews& news) {
  if (news.view.number <= view_.number) return;
  ViewNews(news).apply_to(view_);
  const View& view = view_;
  std::ranges::fill(admitted_, 0);
  for (const Member& member : view.members) admitted_.at(number_of(member.node)) = member.since;
  if (!options_.trace) return;
  std::string members;
  for (const Member& member : view.members) {
    const bool coordinates = std::ranges::count(view.coordinators, member.node) != 0;
    members += fmt::format(" n{}/{}{}", number_of(member.node), member.since, coordinates ? "*" : "");
  }
  trace("VIEW {}:{}", view.number, members);
}

void Cluster::print(std::string_view line) const {
  fmt::print("{:11.6f}  {}\n", std::chrono::duration<double>(now()).count(), line);
}

}  // namespace vproc::sim
