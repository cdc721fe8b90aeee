// Each job's private TMPDIR, in a folder that all machines share.
//
// The folder is made only once the job's record names it, so no failure can leave one that nobody knows of.
// The node that began the job removes it at the job's end. If that node dies, the first coordinator does
// instead. It cannot know how far that node got, so a marker beside the folder says that it is still to be
// removed. One that a kept frame has had stays until the job's last attempt has ended.
#pragma once

#include <deque>
#include <set>

#include "base/lifetime.h"
#include "jobs/ledger.h"
#include "streams/file_system.h"

namespace vproc {

class ScratchFolders {
 public:
  // With an empty `root`, jobs that begin here get none.
  ScratchFolders(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Ledger& ledger,
                 FileSystem& files, std::string root, std::uint64_t seed);

  // Picks a folder for a job that is about to begin here. Empty if it gets none.
  std::string choose();
  // The same for Job::receipts, which is in `otherwise` if there is no root. Receipts makes and removes it.
  std::string choose_for_receipts(std::string_view otherwise);
  // Call once the record is in the store. If the folder cannot be made, the job is killed, with a notice,
  // unless it only lacks room.
  // On a farm `done` waits only a second, and an agent makes the folder if it is used before it is there.
  // If the record names another node as the folder's remover, that makes it, and `done` does not wait.
  // This may start the job's agent, so `owner` must be the very Job that its processes have.
  void make(const JobRecord& job, const Job& owner, std::function<void()> done);
  // For an ended job. `done` waits for no file server that is slow, and is called at once if it had no
  // folder. Anybody may ask, so this never has a folder removed a second time.
  void await_removal(const JobRecord& job, std::function<void()> done);

  // Tells a job that has just begun which of these names, its user's own on `host`, the farm's /tmp has too.
  void warn_of_twins(const Job& job, const std::string& host, const std::vector<std::string>& names);
  // Until it has been told, for a second at most. Its start waits and not its end, since a job that may yet
  // have a notice ends only by a round of all its nodes.
  void await_twins(JobId job, std::function<void()> done);

  bool is_idle() const { return removals_.empty(); }

 private:
  struct Removal {
    std::vector<std::function<void()>> waiters;
    std::optional<Timer> patience, next_look;
  };
  struct Shortage {
    std::optional<Timer> timer;
    bool has_job_ended = false, was_last_try = false;
  };

  // Gives a function that calls `then`, unless a second has passed, when that has been called anyway.
  std::function<void()> at_most_a_second(std::function<void()> then);
  std::uint64_t next_secret();
  void make_later(const JobRecord& job, const Job& owner);
  void wait_for(JobId job, std::function<void()> done);
  void remove(const JobRecord& job, std::optional<std::uint64_t> inode, std::function<void()> done);
  void remove_unless_kept(const JobRecord& job, std::optional<std::uint64_t> inode,
                          std::function<void()> done);
  void watch(const JobRecord& job, int looks_left);
  void conclude(JobId job);
  bool is_first_coordinator() const;
  void adopt();
  void adopt_from(JobId first, std::set<JobId> listed);
  void remove_next_adopted();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Ledger& ledger_;
  FileSystem& files_;
  const std::string root_;
  const std::uint64_t seed_;
  std::uint64_t secrets_ = 0;
  std::map<JobId, std::uint64_t> inodes_;  // Of the folders that this node has made, and not begun to remove.
  std::map<JobId, Removal> removals_;
  std::map<JobId, Shortage> shortages_;
  std::map<JobId, std::function<void()>> awaiting_twins_;  // What follows each look that is under way.
  std::map<std::uint64_t, std::optional<Timer>> deadlines_;
  std::uint64_t last_deadline_ = 0;
  ViewNumber listed_in_ = 0;  // When we last began to look for the jobs of dead nodes.
  bool is_listing_ = false;
  std::set<JobId> adopted_;
  std::deque<JobRecord> to_remove_;   // Adopted, and ended.
  bool is_removing_adopted_ = false;  // The first of those.
  Lifetime lifetime_;
};

}  // namespace vproc
