// Finds out whether a process's things still exist, forgets those that do not, and flushes what it wrote.
//
// No removal is trapped, since a stranger could remove a name unseen. The machine is looked at instead,
// before a process leaves it, and now and then so that listings stay true. Relatives with one table share one
// look.
#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "vproc/kernel.h"

namespace vproc::ties {

// As local::Look, for a table that may be too large for one request. `done` is not called once `lifetime` has
// ended.
void look_at(FileSystem& files, const Job& job, std::shared_ptr<const Things> things, local::Look how,
             Lifetime& lifetime, FileCallback<local::Reply> done);

class Checks {
 public:
  enum class Purpose : std::uint8_t {
    find_tie,  // Stops at the first thing that exists.
    leave,     // The same, and flushes if there is none.
    sweep,     // Looks at all of them.
  };

  Checks(Timers& timers, Kernel& kernel, FileSystem& files);

  void check(Vproc& process, Purpose purpose, TieKeeper::OnChecked done);
  // Keeps up the reviews, for as long as some process here has things.
  void watch() { review_timer_.set_within(review_interval); }
  std::size_t size() const { return waiting_.size() + under_way_; }

 private:
  static constexpr Duration review_interval = 1s;

  struct Asker {
    Pid process;
    TieKeeper::OnChecked done;
  };
  struct Batch {
    Job job;
    std::shared_ptr<const Things> things;
    std::set<std::string> written;
    std::vector<Asker> askers;
  };

  void start_all();
  void conclude(const Batch& batch, const OrErrno<local::Reply>& reply);
  void review();

  Kernel& kernel_;
  FileSystem& files_;
  std::vector<std::pair<Purpose, Batch>> waiting_;
  std::size_t under_way_ = 0;
  Pid last_reviewed_;
  Timer start_timer_, review_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
