// Each machine has its own /dev/shm, so a lock there keeps no other machine out. The calls that take one are
// those that make any scratch file. So a lock is known by its form: a name that the job has on two machines
// at once, and that never holds data. Such a name fails the job.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "ties/listeners.h"

namespace vproc::ties {

class ShmLocks {
 public:
  ShmLocks(Roster& roster, Timers& timers, Kernel& kernel, FileSystem& files, Listeners& listeners);

  void on_made(const Vproc& maker, const std::string& path);  // It is tied to that name in /dev/shm.
  std::size_t size() const { return suspects_.size(); }

 private:
  using Key = std::pair<JobId, std::string>;
  enum class Stage : std::uint8_t { asking, shared, being_looked_at };
  struct Suspect {
    Job job;
    std::function<void()> let_job_end;
    Charge charge;
    Stage stage = Stage::asking;
    bool has_data = false;
  };

  void on_met(const Key& key, NodeId other);
  void look();
  void on_seen(const Key& key, const OrErrno<bool>& has_data);
  void conclude(const Key& key, bool is_lock);

  Roster& roster_;
  Kernel& kernel_;
  FileSystem& files_;
  Listeners& listeners_;
  std::map<Key, Suspect> suspects_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
