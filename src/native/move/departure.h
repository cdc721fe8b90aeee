// Takes the image of a process whose threads are all parked. Whatever comes of it, the process is left
// exactly as it was found, so the move can always be given up.
#pragma once

#include "native/move/blueprint.h"
#include "native/move/machines_data.h"
#include "native/trace/injector.h"

namespace vproc::native {

class Departure {
 public:
  // `has_just_executed`: none of the program has run, so its memory need not travel.
  Departure(Process& process, bool has_just_executed);

  // While it is, the threads are not to be touched. The process is woken afterwards.
  bool is_working() const { return task_ && !task_->is_done(); }
  const std::string& refusal() const { return refusal_; }
  bool may_refusal_pass() const { return may_pass_; }
  const Blueprint& blueprint() const { return blueprint_; }
  // The original is about to be killed. The kernel would close its cut connections only after freeing all its
  // memory, by when the copy may have asked for their seats.
  void hang_up() const;
  void cancel();  // The process has been killed.

 private:
  Task capture(bool has_just_executed);
  Task capture_files(bool has_just_executed);
  Task capture_state(Snapshot& snapshot);
  bool should_copy_ahead() const;
  Mappings read_mappings() const;
  NamelessCapture make_movable(Mappings& mappings);  // Or refuses.
  void finish_copying(Snapshot& snapshot, Window window);
  void read_timer_files(TimerFiles& files) const;
  Task ask_about_files(Injector& injector, NamelessCapture& nameless, Snapshot& snapshot, Window& window);
  Task outline(Snapshot& snapshot);
  Task ask_about_edges(Injector& injector);
  Task ask_other_threads(Injector& injector, Snapshot& snapshot);
  Task ask_process(Injector& injector, Snapshot& snapshot);
  Task find_own_pages(const Mappings& mappings, std::vector<Extent>& extents);
  void send_pages(Snapshot& snapshot, Window window, std::span<const Extent> extents);
  void require_freeze() const;
  void note_mapped_files(const CallTable& table, const Looks& looks, Snapshot& snapshot) const;

  Process& process_;
  const std::uint64_t
      freeze_;              // The one that it serves. A thaw does not end it, since it must put things back.
  const std::string tape_;  // See bridge::State.
  Tracee& leader_;
  const Identifier files_;
  Blueprint blueprint_;
  MachinesData machines_data_;
  std::string refusal_;
  bool may_pass_ = false;
  Rendezvous next_turn_;
  Timer turn_timer_;
  std::optional<Task> task_;
};

}  // namespace vproc::native
