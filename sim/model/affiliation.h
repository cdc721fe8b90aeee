// Which group or session a process is in, as an observer knows it. A call that changes it takes effect at
// some moment between its start and its answer, so for a while there is more than one possibility.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <vector>

#include "base/ids.h"

namespace vproc::sim {

// Orders everything that the model observes, on whatever node.
using Stamp = std::uint64_t;
inline constexpr Stamp never = std::numeric_limits<Stamp>::max();

// Groups and sessions are named here by their leaders.
class Affiliation {
 public:
  void start(Pid id, Stamp from) { tenures_ = {{id, from, from}}; }

  // A call, named by the stamp of its start, asks for `number`, and then succeeds or fails.
  void propose(Stamp call, std::uint32_t number) { tenures_.push_back({{number, 0}, call, never}); }
  void accept(Stamp call, Pid id, Stamp now);
  void reject(Stamp call);
  // It may be in any that it has ever been in.
  void doubt(Stamp now);
  // The process has seen that it is in `id`. False if that cannot be.
  bool observe(Pid id, Stamp now);

  // The stamp since which it has surely been in `id`, or `never`.
  Stamp sure_since(Pid id) const;
  bool maybe_in(Pid id, Stamp from, Stamp until = never) const;
  std::vector<Pid> possible_since(Stamp from) const;
  bool maybe_shared(const Affiliation& other, Stamp from) const;
  Stamp last_answer() const;  // `never` while a call is under way.
  bool is_changing() const { return last_answer() == never; }
  Pid latest() const;

 private:
  struct Tenure {
    Pid id;
    Stamp from;
    Stamp answered;
    Stamp until = never;
    bool is(Pid other) const { return id.matches(other) || other.matches(id); }
  };
  absl::InlinedVector<Tenure, 1> tenures_;
};

}  // namespace vproc::sim
