// A simulated cluster that runs many users' scripts at once, with the real shell and no clients.
#pragma once

#include "room/job_settings.h"
#include "shell/host.h"
#include "sim/cluster/cluster.h"
#include "sim/shells/memory_files.h"

namespace vproc::sim {

class Farm {
 public:
  // `watch` is called for each new incarnation, to set its hooks.
  using MakeKeepers = std::function<std::unique_ptr<KeptLauncher>(Node&)>;
  explicit Farm(
      const ClusterOptions& options, std::function<void(Node&)> watch = [](Node&) {},
      MakeKeepers make_keepers = [](Node&) { return nullptr; });

  Cluster& cluster() { return cluster_; }

  struct Shot {
    Uid user{};
    std::string script;
    NodeId node{1};
    int niceness = 0;
    std::string account;
    room::Priority priority = 0;
    std::uint32_t attempt = 0;  // Unless it is 0, of the one detached job, which may overlap.
  };
  // `started` is not called if the node dies first, or is not ready.
  void submit(
      Shot shot, std::function<void(JobId)> started = [](JobId) {});
  // Runs until the job has started.
  JobId start(Shot shot);
  void signal(Scope target, int signal, NodeId through = NodeId{1});
  // These run until every node has the new setting.
  void set(const std::string& key, const std::string& value);
  void set_count(const std::string& name, std::uint32_t count);
  void set_share(const std::string& account, std::uint32_t weight);
  // This farm has no ledger, so every node has a job's settings at once.
  void steer(JobId job, const room::SettingsChange& change);

  // The statuses of the first processes that have ended.
  const std::map<JobId, Status>& statuses() const { return statuses_; }
  // Calls `visit` for each process on a node that has neither crashed nor been declared dead.
  void each_process(const std::function<void(Node&, Vproc&)>& visit) const;

 private:
  struct Layers;
  std::shared_ptr<Layers> equip(Node& node);

  std::function<void(Node&)> watch_;
  MakeKeepers make_keepers_;
  Disk disk_;
  std::map<JobId, Status> statuses_;
  std::map<JobId, room::JobSettings> settings_;
  std::uint64_t kills_ = 0;
  Cluster cluster_;
};

}  // namespace vproc::sim
