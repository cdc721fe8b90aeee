// Gathers what the nodes' flight recorders hold. It touches no socket, clock or thread.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "link/post.h"
#include "observe/types.h"

namespace vproc::observe {

class Recordings {
 public:
  using OnRecording = std::function<void(const Recording&)>;
  using Done = std::function<void(std::vector<NodeId> gaps)>;

  Recordings(Roster& roster, Timers& timers, Post& post);
  ~Recordings();

  // The gaps are the live nodes that did not answer in time.
  void gather(const RecordingWanted& wanted, OnRecording on_recording, Done done);

 private:
  struct Ask;
  struct Answer;
  struct Gathering;

  Recording read(const RecordingWanted& wanted) const;
  void add(NodeId node, Answer answer);
  void finish(std::uint64_t round);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  std::map<std::uint64_t, std::unique_ptr<Gathering>> gatherings_;
  std::uint64_t last_round_ = 0;
};

}  // namespace vproc::observe
