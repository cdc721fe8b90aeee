// Looking into a process that runs, and whether anything else of a process's job has a file that has no name.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string_view>

namespace vproc::native {

class Process;
struct Services;

// A thread that is ending shows no descriptors and no mappings. So `look` is given one thread after another,
// until one has lasted throughout it. False if that look failed, and then the process may hold anything. A
// process whose threads are all ending can use nothing again, and counts as seen.
bool look_into(const Process& process, const std::function<bool(pid_t tid)>& look);
bool look_at_descriptors(const Process& process, const std::function<void(pid_t tid, int fd)>& look);

// `name` is as /proc shows it. To know of both, ask in this order: a running process may map a file and close
// it.
bool is_open_elsewhere(const Process& process, std::uint64_t inode, std::string_view name);
bool is_mapped_elsewhere(const Process& process, std::uint64_t inode, std::string_view name);

// Whether the descriptor is a pipe's only reading end, and that holds data.
bool is_fed_alone(const Process& process, int fd);

// Whether another program has one of its files in the machine's /proc open, which would end with the
// original.
bool is_open_in_proc(const Process& process);

}  // namespace vproc::native
