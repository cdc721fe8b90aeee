// The processes that wait on this node. The matcher is told only how many want what.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "room/holds.h"
#include "vproc/kernel.h"

namespace vproc::room {

inline Seniority seniority_of(const Vproc& resident) {
  return {Kernel::birth_order_of(resident), resident.pid().number};
}

class Queue;
class Place;
struct Line {
  absl::btree_map<Seniority, Place*> places;
  bool is_resting = false;  // A node has just turned one of them away.
};
using Lines = std::map<Demand, Line>;

// A process's place in the queue, which its pproc owns. It does not travel: the process asks anew where it
// lands.
class Place {
 public:
  // How far the process has turned out to be able to go.
  enum class Range : std::uint8_t { farm, machine, node };

  Place() = default;
  Place(const Place&) = delete;
  ~Place() { leave(); }

  bool is_in_line() const { return queue_ != nullptr; }
  void leave();
  Range range() const { return range_ ? *range_ : Range::farm; }
  void narrow(Range range);

  StandardPipes pipes;

 private:
  friend class Queue;
  Queue* queue_ = nullptr;
  Lines::iterator line_;
  Vproc* process_ = nullptr;
  Seniority seniority_;
  std::shared_ptr<Range> range_;  // Shared with the move that follows a grant, which may outlast the process.
};

class Queue {
 public:
  Queue(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Liaison& liaison, Holds& holds);

  void join(Place& place, Vproc& process, const Demand& demand, Seniority seniority);
  // Those of the job's processes leave their lines, and are woken to ask again.
  void dismiss(JobId job, const std::function<bool(const Demand&)>& is_meant);
  void dismiss(const std::function<bool(const Demand&)>& is_meant);  // Of every job.
  // Gives the room to the first process in line that can take it, and moves that process there.
  void on(Incarnation from, const Grant& grant);

  // For a while, the job's needs pass over the sender's machine, if any other suits them.
  void on(NodeId from, const Unfit& warning);

  std::size_t size() const { return size_; }
  bool has_any_of(JobId job) const;
  std::size_t size_of(JobId job) const;
  // Those among the first of the job's in each line that read or write a pipe.
  std::map<Pid, StandardPipes> first_on_pipes(JobId job) const;

  std::function<void(JobId)> on_change;  // Once a turn.
  std::function<void(Vproc& process, Incarnation host)> on_sent;
  std::function<bool(JobId)> are_programs_held_up;  // As in RoomHooks.

 private:
  friend class Place;
  struct News {
    Uid user{};
    std::vector<HoldId> answered;
  };

  struct Avoidance {
    Uid user{};
    std::map<std::string, int> machines;  // With the seconds that are left for each.
  };

  void remove(Place& place);
  Place* first_in_line(const Demand& granted, const Member& node);
  static void send_away(const std::vector<Place*>& places);
  void take_back(Pid process, const Demand& demand, NodeId to, const MoveError& why, Place::Range range);
  void rest_line(const Demand& demand);
  void review_ties();
  void widen(const Demand& demand, Seniority seniority);
  News& note_change(const Demand& demand);
  Demand as_reported(const Demand& demand) const;
  void age_avoidances();
  void end_rests();
  void next_turn();
  void report();

  Roster& roster_;
  Post& post_;
  Kernel& kernel_;
  Liaison& liaison_;
  Holds& holds_;
  Lines lines_;  // Those of one job are neighbours.
  std::size_t size_ = 0;
  std::map<JobId, News> news_;
  std::map<JobId, Uid> crowded_;  // They have more demands than the matcher is told of at once.
  std::map<JobId, Avoidance> avoidances_;
  std::size_t turn_ = 0;
  Timer report_timer_, rest_timer_, turn_timer_, ties_timer_, avoidance_timer_;
};

}  // namespace vproc::room
