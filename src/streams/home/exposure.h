// Lets a pipe's readers on other nodes know whether they would miss anything but a dead writer's bytes,
// should its home die.
//
// A pipe is *exposed* while it may hold bytes whose writer would not die with the home. Otherwise the home
// *assures* its readers, and if it dies with all of them assured, one of them makes the pipe again, empty.
// Invariant: before such bytes are taken, and before anyone can see that a writer here has ended, left or
// done anything else, every reader that was assured has acknowledged a warning, or the pipe has been found
// empty with none of its bytes on their way to a reader.
#pragma once

#include "base/lifetime.h"
#include "link/post.h"
#include "streams/home/home.h"

namespace vproc::streams {

struct Assurance {
  static constexpr std::string_view name = "PipeAssurance";
  StreamId stream;
  std::uint32_t moves = 0;
  LastServed served;
  Account account;
};
struct Warning {
  static constexpr std::string_view name = "PipeWarning";
  StreamId stream;
};
struct Warned {
  static constexpr std::string_view name = "PipeWarned";
  StreamId stream;
};

class Exposure {
 public:
  using Find = std::function<std::shared_ptr<Home>(const StreamId&)>;
  Exposure(Roster& roster, Timers& timers, Post& post, Find find);

  // True once no reader is assured. Otherwise `then` is called when that is so.
  bool expose(Home& pipe, std::function<void()> then = nullptr);
  // Call when a pipe may have become empty.
  void review(Home& pipe);
  // For one that was exposed only in case it had bytes. If it has none, its readers are assured at once; but
  // not again and again, since each time its writers must wait for new warnings.
  void look_early(Home& pipe);
  void assure(Home& pipe, Incarnation reader);  // If that is true, or else once it is.
  void assure_all(Home& pipe);

  void note_writer(Home& pipe, Pid writer);  // Of this node.
  void note_real_writers(const Home& pipe);
  // Exposes each pipe that the process may have written to, and gives those whose warnings it must wait for.
  std::vector<std::shared_ptr<Home>> on_leaving(JobId job, Pid process, bool is_real);
  // The same for a real program that has ended. But a pipe that may be empty is not exposed yet: it is given
  // so that the exit waits for a look at it.
  std::vector<std::shared_ptr<Home>> on_end_of_program(JobId job, Pid program);
  // For our request that stands for such a wait. True if it must wait, and then `again` is called.
  bool holds_up_exit(Home& pipe, Token request, const std::function<void()>& again);
  // The same as `on_leaving`, for a process that stays. `lineage` has it and its ancestors here, whose writes
  // it may tell of.
  std::vector<std::shared_ptr<Home>> on_act(JobId job, std::span<const Pid> lineage, bool is_real,
                                            const StreamId& except);
  void on_becoming_shell(JobId job, Pid program);
  void forget(Home& pipe);

  std::size_t size() const { return writers_.size() + real_writers_.size(); }

 private:
  bool has_remote_reader(const Home& pipe) const;
  void forget_writers(Home& pipe);
  static bool is_worth_a_look(const Home& pipe);
  static bool is_quiet(const Home& pipe);
  void on_warned(Home& pipe, Incarnation reader);
  void look_at_reviewed();
  void look_at(const std::shared_ptr<Home>& pipe);

  Roster& roster_;
  Post& post_;
  Find find_;
  absl::btree_set<std::pair<Pid, StreamId>> writers_;
  absl::btree_map<StreamId, JobId> real_writers_;
  absl::btree_set<StreamId> warning_;                  // Pipes with warnings unacknowledged.
  absl::btree_map<StreamId, std::uint64_t> reviewed_;  // With how often each had been exposed then.
  Timer timer_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
