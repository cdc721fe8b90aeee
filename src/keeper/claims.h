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
  Standing follow(Vproc& self, const std::vector<SharedFile>& files);

 private:
  struct Claim {
    Claim(Timers& timers, SharedFile file)
        : file(std::move(file)), since(timers.now()), retry(timers, [this] { seek(); }) {}

    SharedFile file;
    Instant since;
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
