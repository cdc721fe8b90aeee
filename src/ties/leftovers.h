// What one ended process has left on this machine, on its way to the process's parent.
//
//   look      Most things have been removed by now, and then there is nothing to do.
//   offer     A parent on this machine takes on the ties. One elsewhere stays there, and says where that is.
//   survey    If something is in use or cannot be copied, the parent is moved here instead, if it can be.
//   carry     Each entry is copied, a piece at a time.
//   hand over The parent takes on the ties to the copies, and only then are the originals removed.
//
// A process with no parent leaves its things to the machine where its job began. Whatever stays behind is
// named in a notice, which keeps the job from ending with status 0.
#pragma once

#include "base/lifetime.h"
#include "ties/deliveries.h"
#include "ties/places.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Leftovers {
 public:
  struct Context {
    Roster& roster;
    Timers& timers;
    Kernel& kernel;
    FileSystem& files;
    Deliveries& deliveries;
    const Places& places;
  };

  // It keeps no reference to `process`. `done` may destroy it.
  Leftovers(const Context& context, const Vproc& process, NodeId home, std::function<void()> done);
  void settle();
  void hurry(std::function<void()> told);  // See TieKeeper::hurry.

 private:
  struct Item {
    local::Entry entry;
    Bond bond;
    bool has_arrived = false;
  };

  template <class Then>
  void tend(local::Request request, Then then) {
    context_.files.tend(job_, std::move(request), lifetime_.guard(std::move(then)));
  }
  void offer(Bequest bequest, std::function<void(Result<NodeId>)> then);
  void find_heir();
  void leave_to_home();
  void survey(NodeId heir);
  void survey_next(Things::const_iterator thing);
  void review();
  void fetch_parent();
  void carry_next();
  void carry_piece(local::Put put);
  void on_delivered(local::Put put, int error);
  void hand_over();
  void clear_away();
  void complain(const std::string& what, std::string_view why);
  void finish();
  void tell_of_delay();

  bool is_copied(const Thing& thing) const;
  bool is_needed_here() const;

  Context context_;
  const Job job_;
  const Pid pid_;
  Pid parent_;
  const NodeId home_;
  const bool has_descendants_;
  Things things_;
  std::function<void()> done_;

  NodeId heir_ = no_node;  // The node that is given the copies.
  std::string heirs_machine_;
  std::vector<Item> items_;
  std::size_t next_item_ = 0;
  Instant surveyed_at_;
  int surveys_ = 0;
  bool has_fetched_parent_ = false;
  std::vector<std::string> complaints_;
  Timer next_step_;
  std::function<void()> on_timer_;
  std::function<void()> told_;
  Timer overdue_{context_.timers, [this] { tell_of_delay(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::ties
