// What the managed processes of one node share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "shell/code/library.h"
#include "shell/host.h"
#include "shell/state/scratch.h"
#include "shell/state/state.h"

namespace vproc::shell {

struct Services {
  Timers& timers;
  Streams& streams;
  room::Room& room;
  Launcher* launcher;
  ShellOptions options;

  Library library;
  Interner<Environment> environments;
  RecentEnvironments recent_environments;
  std::array<std::weak_ptr<Settings>, 16> waiters_settings;  // The latest first. See start_need.
  std::pair<Pid, std::string> last_complaint;  // Of a `need --each`, whose frames need not all repeat it.
  std::shared_ptr<Functions> no_functions = std::make_shared<Functions>();
  std::unique_ptr<Scratch> spare_scratch;
  std::uint32_t weighings = 0;  // See Scales.
  // Values of $WAIT_REASON, by kind of status and signal.
  absl::flat_hash_map<std::pair<Status::Kind, int>, Text> wait_reasons;
};

}  // namespace vproc::shell
