// Finds an heir for the things that one ended process has left on this machine. Nothing is ever copied.
//
// A parent on this machine takes on the ties. One that is elsewhere is moved here if the things are System V
// objects. Files in /dev/shm pass instead to another process of the job on this machine. Either kind is named
// in a notice if it has no heir, which keeps the job from ending with status 0.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Legacy {
 public:
  // It keeps no reference to `process`. `done` may destroy it.
  Legacy(Roster& roster, Timers& timers, Kernel& kernel, const Vproc& process, std::function<void()> done);
  void settle(FileSystem& files);
  void hurry(std::function<void()> told);  // See TieKeeper::hurry.

 private:
  enum class Heir : std::uint8_t { here, elsewhere, ended };

  void offer(Pid heir, std::function<void(Heir)> then);
  void offer_to_parent();
  void fetch_parent();
  void await_parent();
  void offer_shared_memory();
  void complain(const Thing& thing, std::string_view why);
  void tell_of_delay();
  void finish();

  Roster& roster_;
  Kernel& kernel_;
  const Job job_;
  const Pid pid_, parent_;
  const std::shared_ptr<Things> things_ = std::make_shared<Things>();
  Charge charge_;
  std::function<void()> done_, told_;
  std::set<Pid> passed_over_;
  int fetches_ = 0;
  Timer poll_, overdue_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
