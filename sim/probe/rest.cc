#include "sim/probe/rest.h"

#include <algorithm>

namespace vproc::sim {
namespace {

constexpr Duration limit = 60s;
constexpr Duration housekeeping = 4 * Post::lazy_delay;

}  // namespace

void Rest::run_until_clear(const std::function<Obstacle()>& obstacle) {
  const Duration end = cluster_.now() + limit;
  for (Duration step = 10ms; !world_.violation(); step = std::min<Duration>(step * 2, 500ms)) {
    const Obstacle found = obstacle();
    if (!found) return;
    PROMISE(world_, cluster_.now() < end, "Liveness: a minute after the faults stopped, {}", *found);
    testbed_.run_for(step);
  }
}

void Rest::settle() {
  // Packets that were lost before the faults stopped may yet be sent again, and start something.
  run_until_clear([&]() -> Obstacle {
    if (Obstacle found = anything_under_way()) return found;
    const Stamp before = world_.tick();
    cluster_.run_for(housekeeping);
    if (world_.tick() != before + 1) return "processes are still busy";
    return anything_under_way();
  });
  if (world_.violation()) return;
  cluster_.trace("all is at rest");
  testbed_.model().adoptions.check_at_rest();
  testbed_.model().lives.close_accounts();
  testbed_.model().kills.check_abandoned();
  testbed_.model().orphanings.check_at_rest();
  clients_.list(no_node, Scope::cluster(), false, [&](const Result<Listing>& listing) {
    PROMISE(world_, listing.has_value(), "Liveness: a listing at rest failed");
    if (listing) check_exact_listing(world_, *listing);
  });
  run_until_clear([&] { return anything_under_way(); });
}

Rest::Obstacle Rest::anything_under_way() {
  if (!cluster_.is_ready() || cluster_.has_aftermath()) return "the cluster is not whole";
  if (const auto call = clients_.unanswered()) return *call + " has no answer";
  for (const Process& process : world_.processes()) {
    if (const Obstacle found = under_way(process)) return name_of(process.pid) + *found;
  }
  for (const NodeId id : cluster_.nodes()) {
    Node* node = cluster_.node(id);
    if (node != nullptr && (node->links().unacknowledged() != 0 || node->kernel().has_work())) {
      return fmt::format("node {} is still busy", number_of(id));
    }
  }
  return std::nullopt;
}

Rest::Obstacle Rest::under_way(const Process& process) {
  const Process* parent = process.parent;
  if (process.finished != never) return std::nullopt;
  if (world_.is_at_risk(process)) {
    if (parent == nullptr || !world_.surely_lives(*parent) || process.reported) return std::nullopt;
    if (process.adopted_at != never && process.may_be_discarded()) return std::nullopt;
    return " has not been reported lost";
  }
  if (process.bound) return " is still moving";
  if (process.inbox.is_killed() || (process.is_dying() && !process.is_stopped())) return " has not finished";
  if (process.is_dying()) return std::nullopt;
  if (!process.owed.empty()) return fmt::format(" has not had kill #{}", process.owed.front()->value);
  if (process.is_stopped()) return std::nullopt;
  if (process.inbox.has_signal()) return " has not been run to take a signal";

  const std::optional<Action> action = testbed_.action_of(process);
  if (!action) return process.steps == 0 ? Obstacle(" has never run") : std::nullopt;
  const auto* wait = std::get_if<act::Wait>(&*action);
  if (wait != nullptr && !testbed_.model().lives.has_news(process, wait->what)) return std::nullopt;
  return " is stuck in: " + describe(*action);
}

void Rest::end_jobs(int signal) {
  if (world_.violation()) return;
  cluster_.trace("every job is to end");
  for (Process& process : world_.processes()) {
    if (process.parent == nullptr) {
      clients_.await_job_end(no_node, process.job);
      clients_.kill(no_node, {Scope::of(process.job), {.signal = static_cast<std::uint8_t>(signal)}}, limit);
    }
    if (signal == SIGCONT) testbed_.wake(process);
  }
  run_until_clear([&]() -> Obstacle {
    for (const Process& process : world_.processes()) {
      if (process.finished == never) return name_of(process.pid) + " does not end";
    }
    if (clients_.awaits_job_end()) return "the end of a job has not been noticed";
    return anything_under_way();
  });
}

void Rest::check_nothing_left() {
  if (world_.violation()) return;
  // Filters age by a tick a minute of a running node, so one long jump would count for a single tick.
  for (int minute = 0; minute < 30 && anything_left(); ++minute) {
    cluster_.skip(61s);
    cluster_.run_for(1ms);
    run_until_clear([&] { return cluster_.is_ready() ? Obstacle() : "the leases have not returned"; });
  }
  run_until_clear([&] { return anything_left(); });
}

Rest::Obstacle Rest::anything_left() {
  for (const NodeId id : cluster_.nodes()) {
    if (cluster_.node(id) == nullptr) return fmt::format("node {} is down", number_of(id));
    auto census = cluster_.node(id)->kernel().census();
    if (const Ledger* ledger = testbed_.ledger(id)) census.merge(ledger->census());
    for (const auto& [table, size] : census) {
      if (size != 0) return fmt::format("node {} still has {} in its table '{}'", number_of(id), size, table);
    }
  }
  return std::nullopt;
}

}  // namespace vproc::sim
