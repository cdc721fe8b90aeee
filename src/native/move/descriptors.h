// A program's descriptors, in a form that any node can open.
#pragma once

#include <map>
#include <variant>
#include <vector>

#include "native/trace/spawn.h"
#include "streams/descriptors.h"

namespace vproc::native {

class Process;
struct Blueprint;
struct Services;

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
  };
  // A UNIX socket that has no name and no peer yet.
  struct NewSocket {
    int type = 0;
    int flags = 0;
    std::map<int, std::string> options;  // At SOL_SOCKET.
  };
  struct Open {
    std::variant<FileAtPath, PipeEnd, StreamEnd, NewSocket> source;
    std::vector<int> numbers;
  };
  std::vector<Open> opens;
  std::vector<PrivatePipe> pipes;
  std::vector<int> close_on_exec;
};

// Of a program that a shell starts.
DescriptorImage describe(const Descriptors& descriptors, std::vector<Stream>& streams);

// Of a process whose threads are all parked. A real pipe or file offset that it shares with another process
// becomes a stream, with this node as its home. Throws Refusal, and changes nothing either way.
DescriptorImage capture_descriptors(const Process& process, bool has_just_executed,
                                    std::vector<Stream>& streams);

// What a glance at a running process's first descriptors shows that it could not take along, or nothing.
std::string obstacle_among_descriptors(const Process& process);

// The same, for a process that stays on this node as a managed one: every descriptor becomes a stream.
Descriptors adopt_descriptors(const Process& process);

// Fills in `request`'s descriptors, and raises its trap level to suit them. Throws Refusal.
void open_descriptors(Services& services, const Blueprint& blueprint, SpawnRequest& request);

}  // namespace vproc::native
