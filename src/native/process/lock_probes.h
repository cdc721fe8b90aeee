// Finds out whether a FUSE mount's locks reach other machines. Before the job's first lock there on this
// node, the agent makes a file, locks it, and has another machine look: likeness/lock_witnesses.h. The job's
// own file would not do, since the other machine may have a holder of its own.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/timers.h"
#include "mounts/mount.h"
#include "native/bridge/messages.h"
#include "native/trace/real_fd.h"

namespace vproc::native {

struct Services;

class LockProbes {
 public:
  enum class Verdict : std::uint8_t { pending, may_lock, kept_local };

  explicit LockProbes(Services& services);

  // `device` is the file's, or 0 if that is not known. The asker is woken when a verdict is no longer
  // pending.
  Verdict poll(bridge::Key asker, const std::string& path, std::uint64_t device, bool is_of_records);

 private:
  using Key = std::pair<std::uint64_t, bool>;  // The device, and whether it is about record locks.
  struct Bait {
    std::string path;
    std::shared_ptr<RealFd> file;
  };
  struct Probe {
    Verdict verdict = Verdict::pending;
    Instant holds_until = Instant::max();
    Bait bait;
    std::set<bridge::Key> askers;
  };

  static OrErrno<Bait> lay_bait(const std::string& top, const std::string& path, bool is_of_records);
  void begin(const Key& key, const mounts::Mount& mount, const std::string& path);
  void on(const bridge::LockProbed& answer);
  void conclude(const Key& key, std::optional<bool> is_seen);

  Services& services_;
  std::map<Key, Probe> probes_;
};

}  // namespace vproc::native
