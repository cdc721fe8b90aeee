#include "jobs/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "jobs/prerequisites.h"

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

std::vector<NodeId> suspects_in(const Roster& roster) { return nodes_in(roster.up() & roster.suspects()); }

std::string name_delay(const Roster& roster, const Roll& roll) {
  if (!roll.silent.empty()) return name_silent(roster, roll.silent);
  const ProcessRow& one = roll.example;
  const std::string example =
      fmt::format("{} ({}) on node {}", one.pid.number, one.command, number_of(one.node));
  if (roll.processes == 1) return fmt::format("process {}", example);
  if (roll.processes > 1) return fmt::format("{} processes, such as {}", roll.processes, example);
  const std::vector<NodeId> suspects = suspects_in(roster);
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

void examine_leader(const Roster& roster, Kernel& kernel, JobId job, std::function<void(std::string)> done) {
  kernel.list(Scope::of(leader_of(job)), list_patience, /*partial=*/true,
              [&roster, &kernel, job, done = std::move(done)](Result<Listing> listing) {
                const auto reason = listing ? explain_by_leader(roster, job, *listing) : std::nullopt;
                if (reason) return done(*reason);
                examine_all(roster, kernel, job, done);
              });
}

}  // namespace

void diagnose(const Roster& roster, Kernel& kernel, const JobRecord& job,
              std::function<void(std::string)> done) {
  if (job.awaits_successor() && job.is_stopped())
    return done("SIGCONT, to be run again, as it was stopped when its node failed");
  if (job.state() == JobState::to_run_again) return done(job.barred_by.or_blank().value);
  if (job.state() == JobState::awaits_client) return done("its client, to go on with it or to be given up");
  if (job.ended) return done("");
  if (job.has_not_begun() && !job.is_stopped())
    return done(job.barred_by.or_blank().value.empty() ? describe_prerequisites(job)
                                                       : job.barred_by.or_blank().value);
  if (job.status) {
    const auto or_earlier_attempt = [overlaps = !job.overlapped.empty(), done](const std::string& reason) {
      done(reason.empty() && overlaps ? "frames that an earlier attempt has begun" : reason);
    };
    return examine_all(roster, kernel, job.id, or_earlier_attempt);
  }
  if (suspects_in(roster).empty()) return examine_leader(roster, kernel, job.id, std::move(done));
  // On a large farm some node is always a suspect, and a listing of every job would be one of the whole farm.
  kernel.take_roll(job.id, list_patience,
                   [&roster, &kernel, id = job.id, done = std::move(done)](const Roll& roll) {
                     if (!roll.silent.empty()) return done(name_silent(roster, roll.silent));
                     examine_leader(roster, kernel, id, done);
                   });
}

void explain_delay(const Roster& roster, Kernel& kernel, JobId job, Duration patience,
                   std::function<void(std::string)> done) {
  kernel.take_roll(job, patience,
                   [&roster, done = std::move(done)](const Roll& roll) { done(name_delay(roster, roll)); });
}

void explain_silence(const Roster& roster, Kernel& kernel, JobId job, Duration patience,
                     std::function<void(std::string)> done) {
  kernel.take_roll(job, patience, [&roster, done = std::move(done)](const Roll& roll) {
    const std::vector<NodeId> silent = roll.silent.empty() ? suspects_in(roster) : roll.silent;
    const bool has_survivor = roll.processes != 0 && is_alive(roll.example);
    done(has_survivor || silent.empty() ? "" : name_silent(roster, silent));
  });
}

}  // namespace vproc
