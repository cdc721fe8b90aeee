#include "jobs/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

namespace vproc {
namespace {

constexpr Duration list_patience = 1s;

std::string machine_of(const Roster& roster, NodeId node) {
  return roster.is_up(node) ? roster.find(node)->machine : "unknown";
}

// A node may fail to answer only because it waits for another, so suspects are named ahead of the rest.
std::string name_silent(const Roster& roster, std::vector<NodeId> nodes) {
  const auto is_suspect = [&](NodeId node) { return roster.is_suspect(node); };
  if (std::ranges::any_of(nodes, is_suspect)) std::erase_if(nodes, std::not_fn(is_suspect));
  const int first = number_of(nodes.front());
  const std::string machine = machine_of(roster, nodes.front());
  if (nodes.size() == 1) return fmt::format("node {} on {}, which is not answering", first, machine);
  if (std::ranges::all_of(nodes, [&](NodeId node) { return machine_of(roster, node) == machine; }))
    return fmt::format("node {} and {} more on {}, which are not answering", first, nodes.size() - 1,
                       machine);
  return fmt::format("node {} on {} and {} more, which are not answering", first, machine, nodes.size() - 1);
}

std::string name_delay(const Roster& roster, const Roll& roll) {
  if (!roll.silent.empty()) return name_silent(roster, roll.silent);
  const ProcessRow& one = roll.example;
  const std::string example =
      fmt::format("{} ({}) on node {}", one.pid.number, one.command, number_of(one.node));
  if (roll.processes == 1) return fmt::format("process {}", example);
  if (roll.processes > 1) return fmt::format("{} processes, such as {}", roll.processes, example);
  std::vector<NodeId> suspects;
  for (const Member& member : roster.view().members) {
    if (roster.is_suspect(member.node)) suspects.push_back(member.node);
  }
  if (!suspects.empty()) return name_silent(roster, suspects);
  return "the coordinators and their store (etcd) to record the job's end";
}

bool is_alive(const ProcessRow& row) { return row.state != RunState::zombie; }

// Empty if the leader has ended.
std::optional<std::string> explain_by_leader(const Roster& roster, JobId job, const Listing& listing) {
  if (!listing.gaps.empty()) return name_silent(roster, listing.gaps);
  const auto leader = std::ranges::find(listing.rows, leader_of(job), &ProcessRow::pid);
  if (leader == listing.rows.end() || !is_alive(*leader)) return std::nullopt;
  return leader->state == RunState::stopped ? "SIGCONT, as its first process is stopped" : "";
}

std::string name_survivors(const Listing& listing) {
  const auto first = std::ranges::find_if(listing.rows, is_alive);
  if (first == listing.rows.end()) return "";
  const auto count = std::ranges::count_if(listing.rows, is_alive);
  return fmt::format("{} that outlived the first: {} ({}) on node {}{}",
                     count == 1 ? "a process" : fmt::format("{} processes", count), first->pid.number,
                     first->command, number_of(first->node), count == 1 ? "" : ", ...");
}

void examine_all(const Roster& roster, Kernel& kernel, JobId job, std::function<void(std::string)> done) {
  kernel.list(Scope::of(job), list_patience, /*partial=*/true,
              [&roster, job, done = std::move(done)](Result<Listing> listing) {
                if (!listing) return done("");
                const auto reason = explain_by_leader(roster, job, *listing);
                done(reason ? *reason : name_survivors(*listing));
              });
}

}  // namespace

void diagnose(const Roster& roster, Kernel& kernel, const JobRecord& job,
              std::function<void(std::string)> done) {
  if ((job.is_owed_rerun() || job.is_lost_with_retries()) && job.is_stopped())
    return done("SIGCONT, to be run again, as it was stopped when its node failed");
  if (job.ended) return done("");
  const auto is_suspect = [&](const Member& member) { return roster.is_suspect(member.node); };
  if (job.status || std::ranges::any_of(roster.view().members, is_suspect)) {
    return examine_all(roster, kernel, job.id, std::move(done));
  }
  kernel.list(Scope::of(leader_of(job.id)), list_patience, /*partial=*/true,
              [&roster, &kernel, id = job.id, done = std::move(done)](Result<Listing> listing) {
                const auto reason = listing ? explain_by_leader(roster, id, *listing) : std::nullopt;
                if (reason) return done(*reason);
                examine_all(roster, kernel, id, done);
              });
}

void explain_delay(const Roster& roster, Kernel& kernel, JobId job, Duration patience,
                   std::function<void(std::string)> done) {
  kernel.take_roll(job, patience,
                   [&roster, done = std::move(done)](const Roll& roll) { done(name_delay(roster, roll)); });
}

}  // namespace vproc
