// What the daemon has said of the paths that this agent's programs use: see likeness/sighting.h.
#pragma once

#include <map>
#include <optional>

#include "base/timers.h"
#include "native/bridge/messages.h"

namespace vproc::native {

struct Services;

class FileComparisons {
 public:
  using Outcome = bridge::FileCompared::Outcome;

  explicit FileComparisons(Services& services);

  bool is_alike(const likeness::FileUse& use) const { return alike_.contains(use); }
  // Empty while the daemon is being asked. The process is woken by the answer.
  std::optional<Outcome> poll(const bridge::CompareFile& question);
  void forget(bridge::Key process) { questions_.erase(process); }

 private:
  void on(const bridge::FileCompared& answer);
  void forget_old_verdicts();

  Services& services_;
  std::map<likeness::FileUse, Instant> alike_;  // Until then.
  std::map<bridge::Key, std::map<likeness::FileUse, std::optional<Outcome>>> questions_;
  Timer expiry_timer_;
};

}  // namespace vproc::native
