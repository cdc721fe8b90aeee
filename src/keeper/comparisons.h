// Has the daemon compare what a kept frame uses with its job's model, once for each use of each file. Several
// threads may use this.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "files/fetched_marks.h"
#include "keeper/keeper_line.h"
#include "keeper/tracer.h"
#include "likeness/changes.h"
#include "likeness/file_use.h"

namespace vproc::keeper {

class Comparisons {
 public:
  Comparisons(KeeperLine& keeper, const FileRules& rules, const Job& job)
      : keeper_(keeper), places_(rules.places), job_began_ns_(job.began_ns), marks_(rules.has_tags) {}

  // Gives the error with which the call is to fail, or 0. A frame whose machine differs is ended meanwhile.
  std::optional<int> compare(const files::Route& route, const files::Reached& reached,
                             likeness::FileUse::Kind kind, Haste haste);

 private:
  // A file that has been replaced or has grown is compared again.
  using Key = std::tuple<std::string, likeness::FileUse::Kind, bool, bool, std::uint64_t, std::uint64_t>;

  static Key key_of(const likeness::FileUse& use, const files::Reached& reached);
  std::optional<likeness::FileUse> next_use(const files::Route& route, const files::Reached& reached,
                                            likeness::FileUse::Kind kind) const;

  void note_alike(const likeness::FileUse& use, const files::Reached& reached);
  likeness::Match match_marks(const files::Route& route, const files::Reached& reached,
                              likeness::FileUse::Kind kind);
  void fetch_marks(const likeness::Item& item, std::unique_lock<std::mutex>& lock);

  KeeperLine& keeper_;
  const ties::Places& places_;
  const std::int64_t job_began_ns_;
  std::mutex mutex_;  // Guards all below.
  absl::flat_hash_set<Key> alike_;
  std::set<std::string> served_folders_;
  likeness::Changes changes_;
  files::FetchedMarks marks_;
};

}  // namespace vproc::keeper
