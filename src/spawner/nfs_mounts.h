// The NFS file systems that a node's jobs can reach, each with the means to flush it or to fail its requests
// while its server cannot be asked.
#pragma once

#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "os/mountinfo.h"
#include "spawner/gate.h"

namespace vproc::spawner {

using Devices = std::set<std::uint64_t>;

class NfsMount {
 public:
  // `space` is its mount namespace, or null for ours.
  NfsMount(mounts::Mount mount, std::shared_ptr<const os::Fd> space);

  const mounts::Mount& mount() const { return mount_; }
  // Its client is in our network namespace. A container may have been given the mount of its host's.
  bool is_ours() const;
  // If not, as after a restart behind a shut gate, it can be flushed only with every other file system.
  bool is_open() const;
  // These may wait, and each needs a thread of its own, which it may take into that namespace.
  void flush() const;
  void await_server() const;
  // Gives what fails all the requests under way, each time that it is called, or null if nothing can.
  std::function<void()> prepare_to_fail_requests() const;

 private:
  mounts::Mount mount_;
  std::shared_ptr<const os::Fd> space_;
  // A copy of the mount, which keeps no mount busy and needs no path. The path may lead through a file
  // server, or to another mount by now.
  struct Copy {
    std::mutex mutex;
    os::Fd tree;  // It is in no namespace.
  };
  std::shared_ptr<Copy> copy_ = std::make_shared<Copy>();
  std::shared_future<os::Fd> top_;  // On a copy. Opening it asks the server, and so is done beforehand.
};

// By device. Several mounts may show one file system.
using NfsMounts = std::map<std::uint64_t, std::shared_ptr<const NfsMount>>;

// Brings `known` up to date with our own mounts, and those of `farm_tmp` if that is a mount namespace. Gives
// those that no path leads to any more, as after `umount -l`. They stay in `known`, since programs may still
// write there.
Devices review_nfs_mounts(NfsMounts& known, const std::shared_ptr<const os::Fd>& farm_tmp);
void forget_nfs_mounts(NfsMounts& known, const Devices& devices);
Devices devices_of(const NfsMounts& mounts);
Ports ports_of(const NfsMounts& mounts);

// Nothing waits for the thread, not even the result's destructor.
template <class Work>
auto on_thread(Work work) {
  std::packaged_task<std::invoke_result_t<Work>()> task(std::move(work));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

template <class Future>
bool is_ready(const Future& future, Duration patience = 0s) {
  return future.wait_for(patience) == std::future_status::ready;
}

}  // namespace vproc::spawner
