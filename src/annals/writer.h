// Writes the history's files, as history::Book describes. It blocks, and throws as volume.h does.
//
// A scribe that has been replaced may still have a write under way. So each term appends only to a file of
// its own. A new term makes its file and then copies the earlier ones into it, and an old term appends and
// then looks for a later file. Either the copy has those lines, or the old term does not report them written.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "annals/seal.h"
#include "annals/volume.h"

namespace vproc::annals {

class Writer {
 public:
  Writer(history::Shelfmark book, const SealKey& secret) : book_(std::move(book)), secret_(secret) {}

  void write(ViewNumber term, const history::Page& page);

 private:
  // What is known to be in a job's file, after a write that succeeded.
  struct Contents {
    ViewNumber term = 0;
    std::string user;
    absl::flat_hash_map<Frame::Key, Standing> standings;
    std::optional<Sealer> sealer;
  };

  void write_part(ViewNumber term, const history::Page& page, Volume::Part part);
  static bool append(const Volume& volume, Contents& contents, const std::vector<Frame>& frames);
  void rewrite(Volume& volume, Contents& contents, std::vector<Frame> frames) const;
  void write_reckoning(const Volume& volume, ViewNumber term, const history::Page& page,
                       std::size_t attempts) const;

  history::Shelfmark book_;
  SealKey secret_;
  std::map<std::pair<JobId, Volume::Part>, Contents> open_;
};

}  // namespace vproc::annals
