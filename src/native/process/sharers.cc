#include "native/process/sharers.h"

#include "native/process/process.h"

namespace vproc::native {
namespace {

// Its first thread may have ended.
template <class Test>
bool any_other(const Process& process, Test test) {
  return std::ranges::any_of(process.services().processes, [&](const auto& entry) {
    const Process& other = *entry.second;
    return &other != &process && other.is_running() && test(other.threads().back()->tracee.tid());
  });
}

}  // namespace

bool is_open_elsewhere(const Process& process, std::uint64_t inode, std::string_view name) {
  const auto is_among = [&](pid_t holder, const auto& descriptors) {
    return std::ranges::any_of(descriptors, [&](int fd) {
      const auto found = procfs::inode_behind(holder, fd);
      return found && found->number == inode && procfs::read_link(holder, fmt::format("fd/{}", fd)) == name;
    });
  };
  return is_among(procfs::self, process.services().streams.homes()) ||
         any_other(process, [&](pid_t other) { return is_among(other, procfs::numbers_in(other, "fd")); });
}

// An execve that waits for a file server holds up a look at the process's mappings.
bool is_mapped_elsewhere(const Process& process, std::uint64_t inode, std::string_view name) {
  return any_other(process, [&](pid_t other) {
    const auto has_mapped = [other, inode, name = std::string(name)] {
      return std::ranges::any_of(procfs::brief_mappings(other), [&](const procfs::Mapping& mapping) {
        return mapping.inode == inode && mapping.name == name;
      });
    };
    return process.services().agent.prompt_calls().attempt(other, has_mapped).value_or(true);
  });
}

}  // namespace vproc::native
