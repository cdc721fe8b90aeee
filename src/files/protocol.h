// What a daemon and an agent say to each other about files. A file is named by its descriptor in the agent.
#pragma once

#include "files/operations.h"
#include "mounts/verdict.h"

namespace vproc::files {

using CallId = std::uint64_t;

// An agent's first message, if its cluster may have several machines.
struct ShareMounts {
  mounts::Declarations declared;
  bool has_neighbours = false;       // Other nodes run on its machine.
  std::vector<std::string> covered;  // The local places, unless this is the job's home.
};

// Replaces Declarations::shared.
struct ShareFolders {
  std::map<std::string, std::string> points;
};

// A process has tried to use a mount that cannot be made exact.
struct MountRefused {
  std::string objection;
};

struct AdoptedFile {
  int fd = -1;
  std::uint32_t type = 0;  // The S_IFMT bits.
};

// Where the path of a request starts. The agent holds the folder open until it is sent Release.
struct Start {
  std::uint64_t number = 0;
  WorkingFolder folder;
};
struct Release {
  std::uint64_t number = 0;
};

// Each of these is answered by one or more Answers.
struct PathRequest {
  CallId id = 0;
  PathOperation operation;
  std::optional<Start> start;
};
struct OpenRequest {  // Its result is an AdoptedFile.
  CallId id = 0;
  Open open;
  std::optional<Start> start;
};
struct FileRequest {  // Those for one file take effect in order.
  CallId id = 0;
  int fd = -1;
  FileOperation operation;
};
struct WatchRequest {  // Answered when the file is ready, unless another has replaced it.
  CallId id = 0;
  int fd = -1;
  Direction direction = Direction::in;
};
struct CloseRequest {
  CallId id = 0;
  int fd = -1;
};

// Nobody awaits that PathRequest or OpenRequest. It is not made if it has not begun, and what it opened is
// closed.
struct Abandon {
  CallId id = 0;
};

// A flush or a close that nobody had asked for has failed.
struct BytesRefused {
  int error = 0;
};

struct Answer {
  CallId id = 0;
  int error = 0;
  std::string bytes;  // The encoded result, or a piece of it.
  bool is_last = true;
};

inline constexpr std::size_t largest_piece = 1 << 20;
inline constexpr std::size_t largest_result = 128 << 20;

}  // namespace vproc::files
