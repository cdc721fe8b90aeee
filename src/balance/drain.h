// Empties a node, so that stopping it harms no job. It runs on the node itself for as long as the view says
// that the node is draining, whether or not anybody waits for it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "balance/placer.h"
#include "balance/residents.h"
#include "link/barrier.h"
#include "link/polled_muster.h"

namespace vproc::balance {

struct DrainProgress {
  std::string waiting_for;          // What is under way. Empty once nothing is.
  std::vector<std::string> stuck;   // What cannot leave, and why.
  bool needs_another_node = false;  // Something that is stuck will not end by itself.
  bool is_complete() const { return waiting_for.empty() && stuck.empty(); }
};

struct DrainWish {
  static constexpr std::size_t longest_reason = 200;  // Heartbeats carry it.
  static constexpr Duration longest_deadline = std::chrono::days(365);

  bool draining = true;
  std::string reason;  // With one, the node stays closed through restarts.
  std::optional<Duration> deadline;
};

class Drain {
 public:
  // Takes one step towards handing something over, and says how far it is. Duties are taken in the order
  // given, each once those before it have nothing under way, and are asked again and again.
  using Duty = std::function<DrainProgress()>;

  Drain(Roster& roster, Timers& timers, Barrier& barrier, Residents& residents, Placer& placer);

  void add_duty(Duty duty) { duties_.push_back(std::move(duty)); }
  DrainProgress progress();
  // Whether nothing was under way at the last step. It needs no turn.
  bool has_settled() const { return settled_; }
  // Until it has once been empty, the node is only *closed*: it gets no placed work, but admits a process
  // that goes to a thing there.
  bool is_sealed() const { return is_sealed_; }
  bool is_moving(Pid pid) const { return moving_.contains(pid); }
  bool was_refused(Pid pid) const { return has_refusals(pid, 1); }
  bool is_stuck(Pid pid) const;
  // If an anchor that has ended was all that kept others here, they are moved before `done` lets them hear of
  // its exit. Otherwise a script would begin its next frame here, and be kept by that.
  void move_company_of(Pid ended, std::function<void()> done);

 private:
  struct Refusal {
    int times = 0;
    Instant retry_at;
    std::string reason;
  };

  struct Listing {
    std::vector<std::string> stuck;
    std::size_t staying = 0;  // How many processes are not waited for.
  };

  void follow_view();
  bool is_draining() const;
  bool has_refusals(Pid pid, int least) const;
  void step();
  DrainProgress take_duties();
  DrainProgress move_processes();
  // Queues those that are due to be tried, and names those that are stuck.
  Listing list_residents();
  // One for each job that has any, and a stuck one if there is one.
  std::map<JobId, Pid> anchors_among(const std::vector<Resident>& residents) const;
  std::set<JobId> stuck_jobs_among(const std::vector<Resident>& residents) const;
  void start_moves();
  NodeId destination_for(Pid pid) const;
  void moved(Pid pid, const MoveResult& result);
  bool is_company_moving() const;
  void let_exits_go();
  DrainProgress await_muster();
  DrainProgress hand_over_coordination() const;

  Roster& roster_;
  Timers& timers_;
  Barrier& barrier_;
  Residents& residents_;
  Placer& placer_;
  std::vector<Duty> duties_;
  Timer next_step_, longest_hold_;

  ViewNumber last_view_ = 0;
  bool had_seat_ = false;               // In that view.
  std::optional<PolledMuster> muster_;  // The one that must end before the drain does.
  std::vector<Pid> queue_;
  std::set<Pid> moving_;
  std::map<Pid, Refusal> refusals_;
  std::vector<Pid> awaited_;  // At the last listing, in order.
  std::set<Pid> companions_;  // They have stayed for an anchor, and should keep to its machine.
  std::map<Pid, std::function<void()>> held_exits_;
  bool is_alone_ = false;  // No other node could take work, at the last step.
  bool starting_moves_ = false;
  NodeId destination_ = no_node;
  int left_for_destination_ = 0;
  Instant last_busy_;
  bool settled_ = false;
  bool is_sealed_ = false;
};

}  // namespace vproc::balance
