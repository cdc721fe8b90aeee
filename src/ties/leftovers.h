// What one ended process has left on this machine, on its way to the process's parent.
//
//   look      Most things have been removed by now, and then there is nothing to do.
//   offer     A parent on this machine takes on the ties. One elsewhere stays there, and says where that is.
//   survey    If something is in use or cannot be copied, the parent is moved here instead, if it can be.
//   carry     Each entry is copied, a piece at a time, with the rights of whoever made it.
//   hand over The parent takes on the ties to the copies.
//   clear     An original is removed if the process's family made it, and nobody on this machine depends on
//   it.
//
// A process with no parent leaves its things to a survivor that depends on them, or else to its home.
// Whatever stays behind is named in a notice, which keeps the job from ending with status 0.
#pragma once

#include "base/lifetime.h"
#include "ties/deliveries.h"
#include "ties/dependents.h"
#include "ties/looks.h"
#include "ties/places.h"
#include "vproc/kernel.h"

namespace vproc::ties {

// One of its nodes that are up, and if possible one that takes work; or no_node.
NodeId node_of_machine(const Roster& roster, const std::string& machine, JobId job);

class Leftovers {
 public:
  struct Context {
    Roster& roster;
    Timers& timers;
    Kernel& kernel;
    FileSystem& files;
    Deliveries& deliveries;
    Dependents& dependents;
    const Looks& looks;
    const Places& places;
  };

  // It keeps no reference to `process`. `done` may destroy it.
  Leftovers(const Context& context, const Vproc& process, std::string home, std::function<void()> done);
  void settle();
  void hurry(std::function<void()> told);  // See TieKeeper::hurry.

 private:
  struct Item {
    local::Entry entry;
    std::optional<local::Arrival> arrival;
    bool is_on_the_way = false;  // A folder that is here only because something is below it.
  };
  using Items = std::map<std::string, Item, std::less<>>;  // So each folder comes before its contents.

  template <class Then>
  void tend(local::Request request, Then then) {
    context_.files.tend(job_, std::move(request), lifetime_.guard(std::move(then)));
  }
  void ask_heir(local::Request request, FileCallback<local::Reply> then);
  void soon(Duration pause, std::function<void()> step);
  void offer(Bequest bequest, std::function<void(Result<NodeId>)> then);
  void find_heir();
  void leave_to_survivor();
  void leave_to_home();
  void name_what_client_lacks();
  void survey(NodeId heir);
  void survey_next(Things::const_iterator thing);
  void add_item(local::Entry entry, bool is_on_the_way);
  void review();
  void fetch_parent();
  void await_parent();
  void carry_next(Items::iterator item);
  void carry_name(Items::iterator item, local::Put put);
  void carry_piece(Items::iterator item, local::Put put);
  void seal_next(Items::reverse_iterator item);
  void hand_over();
  void clear_away(bool is_last_turn = false);
  void take_next();
  void complain(const std::string& what, std::string_view why);
  void finish();
  void tell_of_delay();

  Things::iterator thing_at(const std::string& path);
  Duration age_of(const Item& item, const Bond& bond) const;
  bool is_copied(const Thing& thing) const;
  bool is_needed_here() const;
  bool is_on_jobs_home() const { return context_.roster.machine() == job_.home; }

  Context context_;
  const Job job_;
  const Pid pid_;
  Pid parent_;
  const std::string home_;
  const bool has_children_;
  const std::shared_ptr<Things> things_ = std::make_shared<Things>();
  Charge things_charge_, items_charge_;
  std::function<void()> done_;

  NodeId heir_ = no_node;  // The node that is given the copies.
  std::string heirs_machine_;
  Items items_;
  // Of the files among them that have several, by device and inode.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<std::string>> names_;
  Items shared_folders_;  // Which the first turn of clearing has passed over.
  Instant surveyed_at_;
  std::int64_t heirs_clock_ns_ = 0;  // No later than what the heir's clock showed at `surveyed_at_`.
  int surveys_ = 0;
  bool has_fetched_parent_ = false, is_fetching_ = false;
  std::string first_complaint_;
  std::size_t complaints_ = 0;
  Timer next_step_;
  std::function<void()> on_timer_;
  std::function<void()> told_;
  Timer overdue_{context_.timers, [this] { tell_of_delay(); }};
  Lifetime lifetime_;
};

}  // namespace vproc::ties
