// Whether anything else of a process's job has a file that has no name. Nothing outside the job can have it.
#pragma once

#include <cstdint>
#include <string_view>

namespace vproc::native {

class Process;

// `name` is as /proc shows it. To know of both, ask in this order: a running process may map a file and close
// it.
bool is_open_elsewhere(const Process& process, std::uint64_t inode, std::string_view name);
bool is_mapped_elsewhere(const Process& process, std::uint64_t inode, std::string_view name);

}  // namespace vproc::native
