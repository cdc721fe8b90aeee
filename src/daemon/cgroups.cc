#include "daemon/cgroups.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <cstring>
#include <fstream>

#include "base/callbacks.h"

namespace vproc {
namespace {

namespace fs = std::filesystem;

// Sets errno if it fails.
bool set(const fs::path& file, std::string_view value) {
  const int fd = ::open(file.c_str(), O_WRONLY | O_CLOEXEC);
  if (fd < 0) return false;
  const bool is_written = ::write(fd, value.data(), value.size()) == std::ssize(value);
  const int error = errno;
  ::close(fd);
  errno = error;
  return is_written;
}

bool make(const fs::path& folder) { return ::mkdir(folder.c_str(), 0755) == 0 || errno == EEXIST; }

// What follows `key` on the first line that begins with it.
std::string value_in(const fs::path& file, std::string_view key) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(key)) return line.substr(key.size());
  }
  return {};
}

bool is_version_1(const fs::path& folder) {
  return ::access((folder / "memory.limit_in_bytes").c_str(), F_OK) == 0;
}

// The process's cgroup in the hierarchy that has the memory controller, or empty. A line of the file is
// NUMBER:CONTROLLERS:PATH, and that of version 2 names no controllers.
fs::path cgroup_of(const fs::path& process) {
  fs::path unified;
  std::ifstream lines(process / "cgroup");
  for (std::string line; std::getline(lines, line);) {
    const std::size_t first = line.find(':'), second = line.find(':', first + 1);
    if (second == std::string::npos) continue;
    const std::string controllers = "," + line.substr(first + 1, second - first - 1) + ",";
    if (controllers.find(",memory,") != std::string::npos) return line.substr(second + 1);
    if (controllers == ",,") unified = line.substr(second + 1);
  }
  return unified;
}

// With no swap. A kernel that has none has no file for that.
bool limit(const fs::path& folder, std::uint64_t bytes) {
  if (is_version_1(folder)) {
    set(folder / "memory.swappiness", "0");
    return set(folder / "memory.limit_in_bytes", std::to_string(bytes));
  }
  set(folder / "memory.swap.max", "0");
  return set(folder / "memory.max", std::to_string(bytes));
}

std::set<fs::path> cgroups_of_needs(const fs::path& folder) {
  std::set<fs::path> found;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().filename().native().starts_with("need-")) found.insert(entry->path());
  }
  return found;
}

// The number comes from the job's agent, so it must be shown to name one of that user's programs of ours:
// those are in the daemon's cgroup, or in that of a need.
bool may_confine(pid_t real_pid, Uid user, const fs::path& node_folder) {
  const fs::path process = fmt::format("/proc/{}", real_pid);
  const std::string uids = value_in(process / "status", "Uid:\t");
  if (user != root_uid && !uids.starts_with(fmt::format("{}\t", static_cast<uid_t>(user)))) return false;
  const fs::path cgroup = cgroup_of(process);
  if (cgroup.empty()) return false;
  const bool is_in_need = cgroup.filename().native().starts_with("need-") &&
                          node_folder.native().ends_with(cgroup.parent_path().native());
  return is_in_need || cgroup == cgroup_of("/proc/self");
}

// A service manager removes a service's cgroup when it stops, and gives any other unit one of its own.
fs::path named_or_own(const fs::path& named) {
  const fs::path own = named.parent_path() / cgroup_of("/proc/self").filename();
  const bool is_ours = value_in(own / "cgroup.procs", "") == std::to_string(::getpid());
  return ::access(named.c_str(), F_OK) != 0 && is_ours ? own : named;
}

}  // namespace

// In version 2, a cgroup that shares a controller out may hold no process itself, and a service manager
// starts us in it.
net::Outcome<fs::path> Cgroups::prepare(const fs::path& named, NodeId node) {
  const fs::path subtree = named_or_own(named);
  const fs::path folder = subtree / fmt::format("node-{}", number_of(node));
  if (is_version_1(subtree)) {
    if (!make(folder))
      return net::system_failure(fmt::format("cgroup: {} must be ours to change", subtree.native()));
    return folder;
  }
  if (value_in(subtree / "cgroup.controllers", "").find("memory") == std::string::npos)
    return net::failure(fmt::format("cgroup: {} is no cgroup with the memory controller", subtree.native()));
  std::ifstream members(subtree / "cgroup.procs");
  for (std::string pid; std::getline(members, pid);) {
    if (pid == std::to_string(::getpid()) && make(subtree / "daemon"))
      set(subtree / "daemon/cgroup.procs", pid);
  }
  if (!set(subtree / "cgroup.subtree_control", "+memory") || !make(folder) ||
      !set(folder / "cgroup.subtree_control", "+memory")) {
    return net::system_failure(
        fmt::format("cgroup: {} must be ours to change, and hold no other process", subtree.native()));
  }
  return folder;
}

Cgroups::Cgroups(fs::path folder, room::Room& room, NativeHost& programs)
    : folder_(std::move(folder)), room_(room) {
  add_listener(programs.hooks().running, std::bind_front(&Cgroups::confine, this));
  programs.hooks().was_killed_for_memory = std::bind_front(&Cgroups::was_killed_for_memory, this);
  add_listener(room.hooks().vacated, [this](HoldId id, JobId) { release(id); });
  add_listener(room.hooks().released, std::bind_front(&Cgroups::release, this));
  boost::asio::post(worker_, [this] {
    unwanted_ = cgroups_of_needs(folder_);
    remove_unwanted();
  });
}

Cgroups::~Cgroups() {
  worker_.stop();
  worker_.join();
}

fs::path Cgroups::folder_of(HoldId id) const {
  return folder_ / fmt::format("need-{}-{}", id.view, id.serial);
}

void Cgroups::confine(const Vproc& process, pid_t real_pid) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  const room::Hold* hold = tenancy != nullptr ? room_.holds().find(tenancy->hold) : nullptr;
  if (hold == nullptr || tenancy->is_stray) return;
  const bool is_new = kills_seen_.try_emplace(tenancy->hold).second;
  boost::asio::post(worker_, [this, is_new, real_pid, user = process.job().uid, bytes = hold->amount.memory,
                              folder = folder_of(tenancy->hold)] {
    unwanted_.erase(folder);
    if (is_new && (!make(folder) || !limit(folder, bytes)))
      return spdlog::warn("cannot make the cgroup {}: {}", folder.native(), std::strerror(errno));
    const bool is_there = cgroup_of(fmt::format("/proc/{}", real_pid)).filename() == folder.filename();
    if (is_there || !may_confine(real_pid, user, folder_)) return;
    if (!set(folder / "cgroup.procs", std::to_string(real_pid)) && errno != ESRCH)
      spdlog::warn("cannot put a program in the cgroup {}: {}", folder.native(), std::strerror(errno));
  });
}

// `oom_kill` also counts the kills of a machine that is itself out of memory. The need's own limit can have
// caused no more of them than the times that it was reached.
std::uint64_t Cgroups::kills_in(const fs::path& folder) {
  const auto count = [&](const char* file, const char* key) {
    return std::strtoull(value_in(folder / file, key).c_str(), nullptr, 10);
  };
  if (is_version_1(folder))
    return std::min(count("memory.oom_control", "oom_kill "), count("memory.failcnt", ""));
  return std::min(count("memory.events", "oom_kill "), count("memory.events", "oom "));
}

// The kernel counts a kill before it sends the signal.
bool Cgroups::was_killed_for_memory(const Vproc& process) {
  const Tenancy* tenancy = Kernel::tenancy_of(process);
  const auto seen = tenancy != nullptr ? kills_seen_.find(tenancy->hold) : kills_seen_.end();
  if (seen == kills_seen_.end()) return false;
  if (kills_in(folder_of(seen->first)) <= seen->second) return false;
  ++seen->second;
  return true;
}

void Cgroups::release(HoldId id) {
  if (kills_seen_.erase(id) == 0) return;
  boost::asio::post(worker_, [this, folder = folder_of(id)] {
    // The helpers that a need has left keep its cgroup, but not its limit.
    set(folder / (is_version_1(folder) ? "memory.limit_in_bytes" : "memory.max"),
        is_version_1(folder) ? "-1" : "max");
    unwanted_.insert(folder);
    remove_unwanted();
  });
}

// The kernel refuses while a cgroup's last program is still dying.
void Cgroups::remove_unwanted() {
  std::erase_if(unwanted_,
                [](const fs::path& folder) { return ::rmdir(folder.c_str()) == 0 || errno != EBUSY; });
  if (unwanted_.empty()) return;
  removal_timer_.expires_after(250ms);
  removal_timer_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) remove_unwanted();
  });
}

}  // namespace vproc
