// How a daemon starts a keeper, and what the keeper's children tell it. All of them are of one release.
#pragma once

#include <variant>

#include "agent/orders.h"
#include "keeper/protocol.h"
#include "mounts/verdict.h"
#include "native/trace/scheduling.h"
#include "streams/launcher.h"
#include "ties/places.h"

namespace vproc::keeper {

// The daemon executes its own binary under the name spawner::keeper_name, with these descriptors.
inline constexpr int connection_fd = 3;  // SOCK_SEQPACKET, as in protocol.h.
inline constexpr int start_fd = 4;       // A file in memory, with an encoded Start.
inline constexpr int doors_fd = 5;       // The folder in which it listens for later daemons.
inline constexpr int tmp_fd = 6;         // As agent::farm_tmp_fd.

// As in Program.
struct Command {
  std::string path;
  std::vector<std::string> arguments, environment;
  std::string directory;
  std::uint32_t umask = 0;
  std::vector<ResourceLimit> limits;
  int niceness = 0;
  native::Scheduling scheduling;

  SignalMask ignored = 0, blocked = 0;
  bool is_input_withheld = false;  // A read of its stdin fails, and does not find an end.
  bool has_one_output = false;     // Its stderr is its stdout.
};

// On a farm of several machines.
struct FileRules {
  mounts::Declarations mounts;
  ties::Places places;
  bool is_compared = true;  // This machine, with the job's model.
  bool has_tags = false;    // That the model lacks.
};

struct Start {
  agent::StartAgent setting;
  Command command;
  Booking booking;
  std::optional<FileRules> files;
  std::vector<std::string> unlicensed;  // Programs whose default needs ask for a count that this one lacks.
};

struct SharedFiles {
  std::vector<SharedFile> claimed, mapped;
};

struct SignalFromMachine {
  std::uint8_t number = 0;
};

using ChildsNews = std::variant<Reading, SharedFiles, SignalFromMachine, Question, End>;

}  // namespace vproc::keeper
