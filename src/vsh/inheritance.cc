#include "vsh/inheritance.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "files/anchor.h"
#include "os/fd.h"

namespace vproc::vsh {
namespace {

std::vector<std::string> strings_of(char** list) {
  std::vector<std::string> strings;
  for (; *list != nullptr; ++list) strings.emplace_back(*list);
  return strings;
}

Job own_job() {
  Job job{.uid = static_cast<Uid>(geteuid()), .gid = getegid(), .place = PlacePolicy::here};
  job.groups.resize(std::max(getgroups(0, nullptr), 0));
  job.groups.resize(std::max(getgroups(static_cast<int>(job.groups.size()), job.groups.data()), 0));
  return job;
}

// Descriptors that survived an exec are those without FD_CLOEXEC, which leaves out our own.
std::vector<int> inherited_numbers() {
  std::vector<int> numbers{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (const int fd = std::stoi(entry.path().filename()); fd > STDERR_FILENO) numbers.push_back(fd);
  }
  std::erase_if(numbers, [](int fd) { return fcntl(fd, F_GETFD) != 0; });
  return numbers;
}

std::vector<InheritedDescriptor> take_descriptors() {
  std::vector<InheritedDescriptor> taken;
  for (const int fd : inherited_numbers()) {
    const bool is_terminal = fd <= STDERR_FILENO && isatty(fd) != 0;
    taken.push_back({fd, fcntl(fd, F_GETFL) & O_ACCMODE, is_terminal ? -1 : fcntl(fd, F_DUPFD_CLOEXEC, 3)});
  }
  for (const auto& [fd, flags, copy] : taken) {
    if (fd > STDERR_FILENO) close(fd);
    if (fd < STDERR_FILENO && copy >= 0) os::blank(fd);  // We keep stderr for our own last words.
  }
  return taken;
}

}  // namespace

Inheritance take_inheritance(char** arguments) {
  // A folder that we may not search has no path that we could use, and nothing is below this one.
  WorkingFolder folder = files::identify_folder(AT_FDCWD, ".").value_or(WorkingFolder{.path = "/dev/null"});
  folder.logical_path = folder.path;
  const mode_t mask = umask(0);
  return {own_job(),
          {.arguments = strings_of(arguments),
           .environment = strings_of(environ),
           .directory = folder.path,
           .umask = mask},
          take_descriptors(),
          folder};
}

}  // namespace vproc::vsh
