// Two machines are *twins* if they have one kernel and the same mounts, as containers on one host may. Every
// path then leads to one file on both, so there is nothing to compare.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "link/post.h"
#include "mounts/mount.h"
#include "ties/places.h"
#include "vproc/types.h"

namespace vproc::likeness {

// It is the same only for twins, and never 0. `kernel` names the running kernel.
std::uint64_t digest_of_disks(const std::vector<mounts::Mount>& all, std::string_view kernel,
                              const ties::Places& places);

class Twins {
 public:
  Twins(const Roster& roster, Post& post);

  // Gives this machine's digest as it is at this instant, or 0.
  std::function<std::uint64_t()> own_disks = [] { return 0; };
  // Some job's model may have ceased to be a twin.
  std::function<void()> on_doubt = [] {};

  // If so, the model is asked to tell this node of any change.
  bool is_twin_of_model(const Job& job);
  void note_own_change();

 private:
  struct Watch;
  struct Changed;
  struct Watched {
    Incarnation node;
    std::uint64_t disks = 0;
  };

  const Roster& roster_;
  Post& post_;
  std::map<std::string, Watched> watched_;         // By machine.
  std::map<Incarnation, std::uint64_t> watchers_;  // With what each believes of this machine.
};

}  // namespace vproc::likeness
