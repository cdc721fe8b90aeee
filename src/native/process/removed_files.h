// Files that the job has removed from its TMPDIR. A file server forgets a file with its last name, although
// another machine has it open. So each is given a hidden name first, which goes when no program of the job
// has the file any more, or else with the job.
#pragma once

#include <deque>

#include "base/timers.h"
#include "files/tmpdir.h"
#include "native/process/adjustments.h"

namespace vproc::native {

class RemovedFiles {
 public:
  explicit RemovedFiles(Services& services);

  void add(files::Tmpdir::Kept file);
  // For one that its maker has removed at once, as tmpfile does, and has yet to fill. No script can have that
  // open, and only real programs are asked who has a file.
  void add_once_closed(files::Tmpdir::Kept file);
  // Takes over the large files of agents that were lost. It does so once, when this one has used the TMPDIR.
  void adopt();

 private:
  void tell_of_chores();
  void weigh_closed();
  void ask();
  void release_unused(std::size_t asked);

  Services& services_;
  bool has_adopted_ = false;
  std::size_t left_to_job_ = 0;
  std::deque<files::Tmpdir::Kept> kept_;
  std::vector<files::Tmpdir::Kept> open_;  // They are yet to be weighed.
  bool is_weighing_ = false, has_chores_ = false;
  Instant last_added_at_;
  Adjustments::Reply reply_;  // While the job is being asked about the first of those.
  Timer timer_, weighing_timer_;
};

}  // namespace vproc::native
