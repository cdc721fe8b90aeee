// Starting and stopping a cluster's processes on this machine. Each function gives vp's exit status.
#pragma once

#include "base/timers.h"
#include "cli/cluster/plan.h"

namespace vproc::cli {

struct UpOptions {
  std::uint16_t nodes = 0;  // 0: as the folder already says, or else a few.
  std::string transport;    // Empty: likewise.
  std::string no_work;
  PlaceOptions places;
  unsigned lease_ms = 0;
  RoomOptions room;
  double timeout = 120;  // Seconds.

  Duration patience() const { return std::chrono::duration_cast<Duration>(timeout * 1s); }
};

struct RestartOptions {
  bool wipe = false;
  bool no_wait = false;
};

int cluster_up(const UpOptions& options);
int cluster_down(bool keep);
int cluster_restart(const Folder& folder, const std::vector<Server>& servers, const RestartOptions& options);
int cluster_signal(const Folder& folder, const std::vector<Server>& servers, int signal);
int cluster_status(const Folder& folder, bool json);

}  // namespace vproc::cli
