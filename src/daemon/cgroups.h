// Has the kernel hold each need's real programs to its memory, in a subtree of cgroups, of version 1 or 2,
// that the operator has given to the daemon. room::MemoryWatch goes on beside it, for what a program had
// before it was put there.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <map>
#include <set>

#include "native/native_host.h"
#include "net/system.h"
#include "room/room.h"

namespace vproc {

class Cgroups {
 public:
  // Once, before the daemon starts any process. Gives the node's own folder in the subtree.
  static net::Outcome<std::filesystem::path> prepare(const std::filesystem::path& named, NodeId node);
  // How many of a cgroup's programs were killed because it had reached its own limit.
  static std::uint64_t kills_in(const std::filesystem::path& folder);

  // Adds itself to the host's ProgramHooks and to RoomHooks::released.
  Cgroups(std::filesystem::path folder, room::Room& room, NativeHost& programs);
  ~Cgroups();

 private:
  std::filesystem::path folder_of(HoldId id) const;
  void confine(const Vproc& process, pid_t real_pid);
  bool was_killed_for_memory(const Vproc& process);
  void release(HoldId id);
  void remove_unwanted();

  const std::filesystem::path folder_;
  const room::Room& room_;
  std::map<HoldId, std::uint64_t> kills_seen_;  // Of each need that has a cgroup.
  boost::asio::thread_pool worker_{1};          // Moving a process into a cgroup takes milliseconds.
  // Only the worker touches these.
  std::set<std::filesystem::path> unwanted_;
  boost::asio::steady_timer removal_timer_{worker_};
};

}  // namespace vproc
