// What the daemon has said of the paths that this agent's programs use: see likeness/sighting.h.
// Any thread may call `known`, `is_in_served_folder`, `has_noted_change` and `match`.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/timers.h"
#include "files/fetched_marks.h"
#include "likeness/changes.h"
#include "native/bridge/messages.h"

namespace vproc::native {

struct Services;

class FileComparisons {
 public:
  using Outcome = bridge::FileCompared::Outcome;

  explicit FileComparisons(Services& services);

  Outcome known(bridge::Key process, const likeness::FileUse& use) const;
  bool is_in_served_folder(std::string_view path) const;  // See bridge::FileCompared.
  bool has_noted_change(std::string_view path) const;
  void note_change(bridge::Key process, const std::string& path);
  // By the marks that have been fetched. It may read a small file on the machine's own disk.
  likeness::Match match(bridge::Key process, const likeness::Way& way, const files::Reached& walked) const;
  // Unless the process awaits some already. It is woken when they have come.
  void fetch_marks(bridge::Key process, const likeness::Item& item);
  bool awaits_marks(bridge::Key process) const { return fetchers_.contains(process); }
  // An execution that was alike needs no question for as long as any verdict lasts.
  bool is_alike(const bridge::Compare& execution) const;
  void note_alike(const bridge::Compare& execution);
  // Empty if it has had to ask the daemon. The process is woken once that is no longer awaited.
  std::optional<Outcome> poll(const bridge::CompareFile& question);
  bool is_awaited(const bridge::CompareFile& question) const;
  void note_start(bridge::Key process, const std::set<std::string>& tags);
  void note_fork(bridge::Key parent, bridge::Key child);
  void forget(bridge::Key process);

 private:
  struct Verdict {
    Outcome outcome;
    Instant until;
  };

  struct Verdicts {
    files::FetchedMarks marks;
    std::map<likeness::FileUse, Verdict> uses;
  };
  // A process waits only for the nearest marks. If many were used before, more follow while it goes on.
  struct Fetch {
    Verdicts* verdicts = nullptr;
    likeness::MarksWanted sequel;
  };

  void on(const bridge::FileCompared& answer);
  void take_marks(const bridge::MarksGiven& answer);
  Verdicts& verdicts_by(const std::set<std::string>& tags);
  void forget_old_verdicts();

  Services& services_;
  mutable std::mutex mutex_;                            // Guards the next four.
  std::map<std::set<std::string>, Verdicts> verdicts_;  // By FileCompared::tags.
  std::map<bridge::Key, Verdicts*> verdicts_for_;       // Once the process's tags are known.
  std::set<std::string> served_folders_;
  likeness::Changes changes_;
  std::map<bridge::Key, Fetch> fetchers_;
  std::map<bridge::Key, std::set<likeness::FileUse>> questions_;
  Timer expiry_timer_;
};

}  // namespace vproc::native
