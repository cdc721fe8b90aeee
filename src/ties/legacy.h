// Finds an heir for the things that one ended process has left on this machine. Nothing is ever copied.
//
// A parent on this machine takes on the ties. One that is elsewhere is moved here if the things are data:
// files in a local place, or System V objects. Files in /dev/shm pass to the job's first process if that is
// here, or else to a parent that is not the first and can come, or else to another process of the job on this
// node. Data with no heir is named in a notice, which keeps the job from ending with status 0.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Legacy {
 public:
  // To the parent's node, where other processes' files in /dev/shm would keep it.
  struct Summons {
    static constexpr std::string_view name = "SummonsToSharedMemory";
    Pid parent;
    bool is_over = false;
  };

  // It keeps no reference to `process`. `done` may destroy it.
  Legacy(Roster& roster, Timers& timers, Post& post, Kernel& kernel, const Vproc& process,
         std::function<void()> done);
  void settle(FileSystem& files);
  void hurry(std::function<void()> told);  // See TieKeeper::hurry.

 private:
  enum class Heir : std::uint8_t { here, elsewhere, ended };

  void offer(Pid heir, std::function<void(Heir)> then);
  void offer_to_parent();
  void fetch_parent();
  void await_parent();
  void offer_shared_memory();
  void summon_parent();
  void complain(const Thing& thing, std::string_view why);
  void tell_of_delay();
  void finish();

  Roster& roster_;
  Post& post_;
  Kernel& kernel_;
  const Job job_;
  const Pid pid_, parent_;
  const std::shared_ptr<Things> things_ = std::make_shared<Things>();
  Charge charge_;
  std::function<void()> done_, told_;
  std::set<Pid> passed_over_;
  int fetches_ = 0;
  NodeId parents_node_ = no_node;  // Where it last answered, unless it has ended.
  Timer poll_, overdue_;
  Lifetime lifetime_;
};

}  // namespace vproc::ties
