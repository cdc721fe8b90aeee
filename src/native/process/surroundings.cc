#include "native/process/surroundings.h"

#include <sys/stat.h>

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {

constexpr agent::PromptCalls::Lock lock_of_paths = ~agent::PromptCalls::Lock{0};

bool is_written(pid_t pid, int fd) {
  struct stat link {};  // Its mode shows how the file was opened.
  return lstat(procfs::path(pid, fmt::format("fd/{}", fd)).c_str(), &link) == 0 &&
         (link.st_mode & S_IWUSR) != 0;
}

std::string lasting_path_given_to(const Process& process, const ties::Places& places) {
  const pid_t pid = process.real_pid();
  std::vector<std::string> variables = procfs::strings_in(pid, "environ");
  std::erase_if(variables, [](std::string_view variable) {
    const std::string_view name = variable.substr(0, variable.find('='));
    return name != "LD_PRELOAD" && name != "LD_LIBRARY_PATH" && name != "LD_AUDIT";
  });
  if (const auto libraries = places.named_in(variables); !libraries.empty()) return libraries.front();

  const std::vector<std::string> words = procfs::strings_in(pid, "cmdline");
  const auto paths = places.named_in(std::span(words).subspan(words.empty() ? 0 : 1));
  if (paths.empty()) return {};
  const auto first_missing = [paths] {
    const auto is_missing = [](const std::string& path) { return access(path.c_str(), F_OK) != 0; };
    const auto found = std::ranges::find_if(paths, is_missing);
    return found != paths.end() ? *found : "";
  };
  // A local place may have a file server's mount inside it.
  return process.services()
      .agent.prompt_calls()
      .attempt(lock_of_paths, first_missing)
      .value_or(paths.front());
}

Thing file_at(std::string path) {
  return {path.starts_with("/dev/shm/sem.") ? Thing::Kind::semaphore : Thing::Kind::file, std::move(path)};
}

namespace {

Surroundings seen_through(pid_t pid, const Process& process, const ties::Places& places,
                          bool has_just_executed) {
  Surroundings seen;
  if (!process.traits.given.empty() && !process.seeks_its_argument) seen.given = {process.traits.given};
  if (std::string directory = procfs::read_link(pid, "cwd"); places.ties(directory))
    seen.directory = std::move(directory);
  for (const int fd : procfs::numbers_in(pid, "fd")) {
    std::string path = procfs::read_link(pid, fmt::format("fd/{}", fd));
    if (!path.starts_with('/') || path.starts_with("/proc/") || path.starts_with("/sys/") ||
        path.starts_with("/memfd:") || places.is_untied(path))
      continue;
    const auto [device, inode, type] = procfs::inode_behind(pid, fd).value_or(procfs::Inode{});
    if (type != S_IFIFO && !places.is_local(path)) {
      if (type == S_IFREG && is_written(pid, fd)) seen.written.push_back(std::move(path));
    } else if (path.ends_with(" (deleted)")) {
      const bool goes_along =
          type == S_IFREG && !has_just_executed && !is_open_elsewhere(process, inode, path);
      if (!goes_along) seen.deleted.push_back(std::move(path));
    } else {
      seen.open.push_back(type == S_IFIFO ? Thing{Thing::Kind::fifo, std::move(path)}
                                          : file_at(std::move(path)));
    }
  }
  return seen;
}

}  // namespace

Surroundings surroundings_of(const Process& process, const ties::Places& places, bool has_just_executed) {
  Surroundings seen;
  look_into(process, [&](pid_t tid) {
    seen = seen_through(tid, process, places, has_just_executed);
    return true;
  });
  return seen;
}

}  // namespace vproc::native
