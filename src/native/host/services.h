// What the stand-ins of one node share. Each of them keeps it alive, since the core may outlast the host.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/lifetime.h"
#include "native/bridge/messages.h"
#include "native/host/oom_kills.h"
#include "native/host/pages.h"
#include "native/host/unspread_jobs.h"
#include "native/native_host.h"

namespace vproc::stand_in {

class JobAgent;
class StandIn;

struct Services {
  Services(Node& node, Streams& streams, agent::Agents& agents, RealFiles& files,
           NativeHost::StartShell start_shell)
      : node(node),
        streams(streams),
        agents(agents),
        files(files),
        start_shell(std::move(start_shell)),
        chunks(node.post(), node.roster(), node.timers()) {}

  // Even, and never used twice, so that a late message cannot name a successor.
  std::uint64_t new_key() { return last_key += 2; }

  Node& node;
  Streams& streams;
  agent::Agents& agents;
  RealFiles& files;
  const NativeHost::StartShell start_shell;
  std::optional<ties::Places> places;
  ProgramHooks hooks;
  OomKills oom_kills;
  bool may_copy_ahead = false;
  std::vector<HostPort> reconnects;
  std::string cluster;
  ChunkQueues chunks;
  UnspreadJobs unspread_jobs;

  absl::flat_hash_map<JobId, JobAgent*> jobs;           // Those whose agents are not lost.
  absl::flat_hash_map<const Vproc*, StandIn*> started;  // Those that an agent knows of.
  std::uint64_t last_key = 0;
  bool hears_signals = false;
  Lifetime lifetime;
};

}  // namespace vproc::stand_in
