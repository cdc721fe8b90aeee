// What a node's programs owe to NFS servers, and the tasks that send it or throw it away: mounts/warden.h.
// Each task runs on a thread of its own, and may wait for ever.
#pragma once

#include <atomic>
#include <mutex>

#include "spawner/warden_orders.h"
#include "spawner/writers.h"

namespace vproc::spawner {

class Debts : public std::enable_shared_from_this<Debts> {
 public:
  // Of the descendants of `spawners`, which end with the node's life, and of `keepers`, which are only
  // frozen.
  Debts(std::vector<pid_t> spawners, std::vector<pid_t> keepers, NfsMounts mounts);

  void flush_frozen();
  void flush_killed();
  bool are_owed_only_by(std::vector<pid_t> keepers);  // As far as `flush_frozen` has come.
  // Of what those have left. False if something may still land.
  bool discard();
  void abandon() { is_flush_wanted_ = false; }

  std::vector<WrittenFile> written_files();
  void release_files();  // Once the gate is open again. It does not wait.

 private:
  using OnDevice = std::function<void(std::uint64_t device)>;

  std::vector<HeldFile> list_files(const std::vector<pid_t>& programs, std::optional<pid_t> keeper);
  OnDevice await_rest(std::optional<pid_t> keeper);  // Of its frame, or else of the spawners' programs.
  void on_each_device(const OnDevice& work);
  void flush_each(const OnDevice& flush);
  void kill_busy_frames();
  bool discard_on(const std::shared_ptr<const NfsMount>& owed, bool awaits_programs);
  void tell_bystanders(std::uint64_t device, int signal, bool are_all_asked);
  bool have_programs_ended();

  const std::vector<pid_t> spawners_, keepers_;
  const NfsMounts mounts_;
  std::atomic<bool> is_flush_wanted_ = true;
  std::mutex mutex_;                // Guards all below.
  std::map<pid_t, os::Fd> pidfds_;  // Of the programs that are to end. They outlast a spawner that is killed.
  std::optional<Devices> owed_;     // Empty while a program may be in any call, on any of them.
  std::set<pid_t> indebted_keepers_;  // Their frames may owe more than that, even once they are killed.
  std::set<WrittenFile> written_;
  std::vector<LeftFile> left_;
  std::set<std::pair<pid_t, int>> told_;  // Bystanders, with their signals.
};

}  // namespace vproc::spawner
