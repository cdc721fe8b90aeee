// What the daemon has said of the paths that this agent's programs use: see likeness/sighting.h.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/timers.h"
#include "native/bridge/messages.h"

namespace vproc::native {

struct Services;

class FileComparisons {
 public:
  using Outcome = bridge::FileCompared::Outcome;

  explicit FileComparisons(Services& services);

  Outcome known(const likeness::FileUse& use) const;
  // Counts a use of a name in that folder. A survey costs more than one question.
  bool is_worth_surveying(const std::string& folder) { return ++uses_[folder] > uses_before_survey; }
  // Empty if it has had to ask the daemon. The process is woken once that is no longer awaited.
  std::optional<Outcome> poll(const bridge::CompareFile& question);
  bool is_awaited(const bridge::CompareFile& question) const;
  void forget(bridge::Key process) { questions_.erase(process); }

 private:
  static constexpr int uses_before_survey = 2;
  struct Verdict {
    Outcome outcome;
    Instant until;
  };

  void on(const bridge::FileCompared& answer);
  void forget_old_verdicts();

  Services& services_;
  std::map<likeness::FileUse, Verdict> verdicts_;
  std::map<std::string, int> uses_;
  std::map<bridge::Key, std::set<likeness::FileUse>> questions_;
  Timer expiry_timer_;
};

}  // namespace vproc::native
