// What the daemon has said of the paths that this agent's programs use: see likeness/sighting.h.
// Any thread may call `known` and `is_surveyed`.
#pragma once

#include <map>
#include <mutex>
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

  Outcome known(bridge::Key process, const likeness::FileUse& use) const;
  // Counts a use of a name in that folder. A survey costs more than one question.
  bool is_worth_surveying(const std::string& folder) { return ++uses_[folder] > uses_before_survey; }
  // Whether a survey has shown that name to be alike. A folder's names need `is_listed`.
  bool is_surveyed(bridge::Key process, std::string_view path, bool is_listed) const;
  // Counts a question about that path. Gives the folder above it, if any, that is now worth a deep survey.
  std::optional<std::string> tree_worth_surveying(std::string_view path);
  // An execution that was alike needs no question for as long as any verdict lasts.
  bool is_alike(const bridge::Compare& execution) const;
  void note_alike(const bridge::Compare& execution);
  // Empty if it has had to ask the daemon. The process is woken once that is no longer awaited.
  std::optional<Outcome> poll(const bridge::CompareFile& question);
  bool is_awaited(const bridge::CompareFile& question) const;
  void note_fork(bridge::Key parent, bridge::Key child);
  void forget(bridge::Key process);

 private:
  static constexpr int uses_before_survey = 2, questions_before_deep_survey = 8;
  struct Verdict {
    Outcome outcome;
    Instant until;
  };

  using Verdicts = std::map<likeness::FileUse, Verdict>;

  void on(const bridge::FileCompared& answer);
  void forget_old_verdicts();

  Services& services_;
  mutable std::mutex mutex_;                            // Guards the next two.
  std::map<std::set<std::string>, Verdicts> verdicts_;  // By FileCompared::tags.
  std::map<bridge::Key, Verdicts*> verdicts_for_;       // Once the process has had an answer.
  std::map<std::string, int> uses_, questions_below_;
  std::map<bridge::Key, std::set<likeness::FileUse>> questions_;
  Timer expiry_timer_;
};

}  // namespace vproc::native
