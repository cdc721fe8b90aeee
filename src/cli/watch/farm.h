// The whole farm at a glance, for top, web and metrics.
#pragma once

#include "client/client.h"
#include "client/farm_requests.h"
#include "client/job_requests.h"
#include "client/node_requests.h"

namespace vproc::cli {

struct Farm {
  struct Job {
    std::uint32_t id = 0;
    std::string name, user, command;
    std::string state;  // "running", what it is waiting for, or how it ended.
    bool ended = false, failed = false, is_queued = false;  // One that is to be run again has not `ended`.
    std::chrono::seconds age{};
    observe::JobShare share;
    Tally total;
    bool has_exact_counts = true;
    Activity activity;
    std::string account;
    room::JobSettings settings;
  };

  std::vector<NodeRow> nodes;
  std::vector<Job> jobs;  // The running ones, largest first; then the ended ones, latest first.
  observe::Census census;
  client::AdjustShare::Reply accounts;
  client::AdjustCount::Reply counts;
  room::Occupancy occupancy;  // Empty if it is not known just now.
  bool knows_use = true;      // Whether that is known, and each job's `activity`.

  std::size_t count(NodeState state) const;
  room::Amount held_on(NodeId node) const;
  room::Amount room() const;  // Of the nodes that are alive and take work.
  Activity activity() const;
  std::uint64_t total(const std::string& measure) const;
};

std::string remarks_on(const NodeRow& row, const room::Occupancy& occupancy);  // `why` in `vp nodes`.
bool is_closed(const NodeRow& row, const room::Occupancy& occupancy);  // To some jobs' needs, or to all.

void look_at_farm(client::Client& client, std::function<void(client::Answer<Farm>)> done);

}  // namespace vproc::cli
