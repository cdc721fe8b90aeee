// Passes a node's lease on to its programs, by way of its warden if the machine has mounts of NFS, and tells
// jobs of writes that the warden could not keep back: docs/internals/agents.md.
#pragma once

#include "daemon/config.h"
#include "spawner/warden_link.h"

namespace vproc {

class Services;

class Fencing {
 public:
  static void await_former_life(const Config& config);  // See WardenLink.

  Fencing(boost::asio::io_context& loop, const Config& config, int lifeline);

  // `services` must last until `on_verdict`, which comes before its programs are killed, or `on_stop`.
  void begin_life(Services& services, Instant lease_end);
  void extend_lease(Instant end);
  void on_verdict();
  void on_stop();

  Duration time_to_flush() const;  // For which a stop may keep the lifeline held.
  bool is_stuck();

 private:
  void renew();
  void tell_jobs();

  const Config& config_;
  spawner::WardenLink warden_;
  Services* services_ = nullptr;
  Instant lease_end_{};
  bool had_agents_ = false;  // At the last renewal.
  bool was_stuck_ = false;
  std::map<pid_t, JobId> lost_jobs_;  // See Agents::groups.
  std::vector<spawner::WrittenFile> untold_;
};

}  // namespace vproc
