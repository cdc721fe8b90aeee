// All that a daemon and its warden say to each other. Times are readings of CLOCK_BOOTTIME.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/timers.h"

namespace vproc::spawner {

// The daemon starts the warden by executing its own binary under this name, with these descriptors.
inline constexpr std::string_view warden_name = "vpd-warden";
inline constexpr int daemons_fd = 3;  // SOCK_SEQPACKET. It hangs up once the programs have had SIGKILL.
inline constexpr int wardens_lifeline_fd = 4;  // The daemon's os::Lifeline.
inline constexpr int wardens_lock_fd = 5;      // A file that the node's wardens lock, one after another.

struct Appointment {            // The first message.
  std::string gate;             // Its name.
  bool has_life_ended = false;  // That of any gate that is found.
  std::string keepers;          // The folder of their doors.
};
struct Renewal {  // It comes with the mount namespace of the farm's /tmp, if there is one.
  Duration lease_end{};
  bool has_agents = false;
};
struct Verdict {
  Duration patience{};  // The longest that a kept frame is awaited.
};
struct Claims {                       // After a renewal, until the verdict has been answered.
  std::vector<std::int32_t> keepers;  // Of the frames that will go on. No other will.
};
using WardensOrder = std::variant<Appointment, Renewal, Verdict, Claims>;

struct WrittenFile {
  std::int32_t group = 0;  // The writer's, which is its agent's PID. For a kept frame, its keeper's PID.
  std::string path;
  auto operator<=>(const WrittenFile&) const = default;
};

struct MayRun {
  Duration until{};
};
struct MayKill {};
struct Settled {                  // It answers the Appointment, and each Verdict.
  std::vector<WrittenFile> late;  // Writes to these may have landed after the verdict.
};
using WardensNews = std::variant<MayRun, MayKill, Settled>;

}  // namespace vproc::spawner
