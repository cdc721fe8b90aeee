#include "files/kernel_things.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <mqueue.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "os/fd.h"

namespace vproc::files {
namespace {

// `otherwise` is the answer if the table cannot be read.
template <class Matches>
bool has_line(const char* table, bool otherwise, Matches matches) {
  std::ifstream lines(table);
  if (!lines) return otherwise;
  for (std::string line; std::getline(lines, line);) {
    if (matches(line)) return true;
  }
  return false;
}

bool is_listened_on(int port) {
  const std::string suffix = fmt::format(":{:04X}", port);
  const auto listens = [&](std::string_view line) {
    const std::vector<absl::string_view> fields =
        absl::StrSplit(absl::string_view(line.data(), line.size()), ' ', absl::SkipEmpty());
    return fields.size() > 3 && std::string(fields[1]).ends_with(suffix) && fields[3] == "0A";
  };
  return has_line("/proc/net/tcp", true, listens) || has_line("/proc/net/tcp6", false, listens);
}

bool was_found(int result) { return result >= 0 || (errno != EINVAL && errno != EIDRM && errno != ENOENT); }

bool has_queue(const std::string& name) {
  const mqd_t queue = mq_open(name.c_str(), O_RDONLY | O_CLOEXEC);
  if (queue < 0) return was_found(queue);
  mq_close(queue);
  return true;
}

bool is_bound(std::string_view socket) {
  const std::string ending = fmt::format(" {}", socket);
  return has_line("/proc/net/unix", true, [&](std::string_view line) { return line.ends_with(ending); });
}

}  // namespace

// The seventh field of a line is the inode.
bool OpenSockets::has(const Thing& numbered_socket) {
  const auto note = [this](std::string_view line) {
    const std::vector<absl::string_view> fields =
        absl::StrSplit(absl::string_view(line.data(), line.size()), ' ', absl::SkipEmpty());
    if (fields.size() > 6) inodes_.emplace(fields[6]);
    return false;
  };
  if (!is_unreadable_) is_unreadable_ = has_line("/proc/net/unix", true, note);
  return *is_unreadable_ || inodes_.contains(numbered_socket.name.substr(numbered_socket.name.find(' ') + 1));
}

// No listener notices a datagram socket's connect, and only a name that nobody has bound refuses it.
bool may_be_bound_here(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.copy(address.sun_path, sizeof address.sun_path - 1) != path.size()) return true;
  const os::Fd probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
         errno != ECONNREFUSED;
}

bool exists_in_kernel(const Thing& thing) {
  int number = 0;
  std::ignore = absl::SimpleAtoi(thing.name, &number);
  shmid_ds memory{};
  msqid_ds queue{};
  switch (thing.kind) {
    case Thing::Kind::socket: return is_bound(thing.name);
    case Thing::Kind::port: return is_listened_on(number);
    case Thing::Kind::sysv_memory:
      return was_found(shmctl(number, IPC_STAT, &memory)) && (memory.shm_perm.mode & SHM_DEST) == 0;
    case Thing::Kind::sysv_semaphores: return was_found(semctl(number, 0, GETVAL));
    case Thing::Kind::sysv_queue: return was_found(msgctl(number, IPC_STAT, &queue));
    case Thing::Kind::queue: return has_queue(thing.name);
    default: return true;
  }
}

}  // namespace vproc::files
