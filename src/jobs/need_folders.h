// The TMPDIRs of `need --local-tmp`, on this node's disk. Each lasts while its need holds room here.
#pragma once

#include <map>
#include <random>

#include "base/lifetime.h"
#include "room/room.h"
#include "streams/file_system.h"

namespace vproc {

class NeedFolders {
 public:
  NeedFolders(Kernel& kernel, room::Room& room, FileSystem& files, std::string root, std::uint64_t seed);

  // The folder of the tenant's need, which is tied to this node from now on. Empty until that has been made;
  // the tenant is then woken.
  std::optional<OrErrno<std::string>> provide(Vproc& tenant);

 private:
  struct Folder {
    Job job;
    local::MakeFolder name;
    std::optional<OrErrno<local::Reply>> made;
    std::vector<Pid> waiters;
    std::function<void()> let_job_end;
    bool is_released = false;
  };

  void on_made(HoldId id, OrErrno<local::Reply> reply);
  void remove_if_released(HoldId id);

  Kernel& kernel_;
  FileSystem& files_;
  const std::string root_;
  std::mt19937_64 names_;
  std::map<HoldId, Folder> folders_;
  Lifetime lifetime_;
};

}  // namespace vproc
