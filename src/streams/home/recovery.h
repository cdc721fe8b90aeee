// A home's part after a change of view. One that has moved makes itself known to holders whose address for it
// is dead, and a file's deputy or a pipe's assured reader takes the place of a dead home.
#pragma once

#include "base/lifetime.h"
#include "streams/home/arbiter.h"
#include "streams/home/homes.h"

namespace vproc::streams {

class Recovery {
 public:
  using Assurances = std::function<std::vector<Assurance>()>;  // Those that this node has from dead homes.
  Recovery(Roster& roster, Post& post, Barrier& barrier, Homes& homes, FileSystem& files,
           Assurances assurances);

 private:
  void become_heir();
  void make_homes_known();
  void stand(Home& home, bool wants_ruling);
  void report_if_noted();
  void on_ruling(const Ruling& ruling);
  void make_again(Home& pipe);
  void inherit(const std::shared_ptr<Home>& home, const Ruling& ruling);

  Roster& roster_;
  Post& post_;
  Homes& homes_;
  FileSystem& files_;
  Assurances assurances_;
  std::size_t unnoted_ = 0;  // Candidates of this view.
  Barrier::Done on_all_noted_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
