// A kept frame writes shared files with no help, so its node must be the keeper of each that is at risk
// (streams/home/logs.h). Other machines' programs then append through this one, and their kept frames wait.
#pragma once

#include <list>

#include "base/lifetime.h"
#include "keeper/protocol.h"
#include "streams/streams.h"

namespace vproc::keeper {

class Claims {
 public:
  Claims(Timers& timers, Streams& streams) : timers_(timers), streams_(streams) {}

  struct Standing {
    bool has_all = true;
    const SharedFile* refused = nullptr;  // Another machine has kept it for long.
  };
  // Seeks those files, and gives up all others. `self` is woken when the standing may have changed.
  // A new claim waits for a rival for `patience`, or for the usual time if that is longer.
  Standing follow(Vproc& self, const std::vector<SharedFile>& files, Duration patience);

 private:
  struct Claim {
    Claim(Timers& timers, SharedFile file, Duration patience)
        : file(std::move(file)), until(timers.now() + patience), retry(timers, [this] { seek(); }) {}

    SharedFile file;
    Instant until;
    std::shared_ptr<void> hold;
    bool is_refused = false;
    std::function<void()> seek;
    Timer retry;
    Lifetime lifetime;
  };

  void seek(Vproc& self, Claim& claim);

  Timers& timers_;
  Streams& streams_;
  std::list<Claim> claims_;
};

}  // namespace vproc::keeper
