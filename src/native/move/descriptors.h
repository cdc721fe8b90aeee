// A program's descriptors, in a form that any node can open.
#pragma once

#include <map>
#include <variant>
#include <vector>

#include "native/move/cut_connections.h"
#include "native/move/event_files.h"
#include "native/move/file_identity.h"
#include "native/move/machines_data.h"
#include "native/move/nameless_files.h"
#include "native/move/socket_pairs.h"
#include "native/process/close_watchers.h"
#include "native/process/pid_files.h"
#include "native/trace/spawn.h"
#include "streams/descriptors.h"

namespace vproc::native {

class Process;
struct Blueprint;

// For what programs mostly hold only for a moment. The process may run on a little, and be asked again.
struct PassingRefusal : Refusal {
  using Refusal::Refusal;
};

struct DescriptorImage {
  // A pipe that no other process holds simply goes along.
  struct PrivatePipe {
    std::string contents;
    int capacity = 0;
  };
  struct PipeEnd {
    std::uint32_t pipe = 0;
    int flags = 0;
  };
  struct StreamEnd {
    std::uint32_t stream = 0;  // Among those that go with the image.
    int flags = 0;
    bool is_own_opening =
        false;  // The program opened it anew, as by /dev/stdin, so its O_NONBLOCK is its own.
  };
  // A UNIX socket that has no name and no peer yet.
  struct NewSocket {
    int type = 0;
    int flags = 0;
    SocketOptions options;
  };
  struct SocketEnd {
    std::uint32_t pair = 0;
    bool is_second = false;
    int flags = 0;
  };
  struct NamelessOpening {
    std::uint32_t file = 0;
    int flags = 0;
    std::int64_t offset = 0;
  };
  struct PidOpening {
    PidFile file;
    int flags = 0;
  };
  struct Open {
    std::variant<FileAtPath, PipeEnd, StreamEnd, NewSocket, SocketEnd, EventFile, NamelessOpening, PidOpening,
                 CutSocket>
        source;
    std::vector<int> numbers;
    std::optional<FileIdentity> identity;        // Of a file or folder that is opened again by its path.
    std::optional<std::uint32_t> first_opening;  // Among the streams: see process/first_openings.h.
  };
  std::vector<Open> opens;
  std::vector<PrivatePipe> pipes;
  std::vector<SocketPair> socket_pairs;
  std::vector<NamelessFile> nameless;
  std::vector<int> close_on_exec;

  std::optional<int> number_of_nameless(std::size_t file) const;  // Empty if it is only mapped.
  // The event files of one kind, by a number of each.
  template <class Kind>
  std::map<int, const Kind*> event_files() const {
    std::map<int, const Kind*> found;
    for (const Open& open : opens) {
      const auto* file = std::get_if<EventFile>(&open.source);
      const Kind* state = file != nullptr ? std::get_if<Kind>(&file->state) : nullptr;
      if (state != nullptr && !open.numbers.empty()) found[open.numbers.front()] = state;
    }
    return found;
  }
};

// Of a program that a shell starts.
DescriptorImage describe(const Descriptors& descriptors, std::vector<Stream>& streams);

// Of a process whose threads are all parked. A real pipe or file offset that it shares with another process
// becomes a stream, with this node as its home, and so does a written file that is `watched` for its close.
// Throws Refusal, and changes nothing either way.
DescriptorImage capture_descriptors(const Process& process, bool has_just_executed, const Identifier& files,
                                    const MachinesData& data, const CloseWatchers::Inodes& watched,
                                    std::vector<Stream>& streams);

// What a glance at a running process's first descriptors shows that it could not take along, or nothing.
std::string obstacle_among_descriptors(const Process& process);
// The same, but it names only what is sure to refuse a move, so that the process need not be stopped for one.
std::string obstacle_before_stop(const Process& process);

// The same, for a process that stays on this node as a managed one: every descriptor becomes a stream.
Descriptors adopt_descriptors(const Process& process);

// Fills in `request`'s descriptors, and raises its trap level to suit them. Throws Refusal.
void open_descriptors(Process& process, const Blueprint& blueprint, SpawnRequest& request);

}  // namespace vproc::native
