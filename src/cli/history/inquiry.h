// What the history has of a job: its files, what the scribe has yet to write, and what is queued. All of this
// blocks, for as long as the history's file server stalls.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "annals/volume.h"
#include "cli/history/local_copy.h"
#include "client/client.h"

namespace vproc::cli {

struct Gap {
  // A pending one may yet be filled by a message. A slight one is a failed node's last moment, and a sequel
  // is the job's next attempt.
  enum class Kind : std::uint8_t { sure, pending, possible, slight, sequel };
  std::string text;
  Kind kind = Kind::sure;

  bool is_pending() const { return kind == Kind::pending; }
  bool forbids_success() const { return kind == Kind::sure || is_pending(); }
};

// Calls `look` until it returns true, or for as long as a silent node can await its verdict.
void await_pending(const std::function<bool()>& look);

// The scribe's answer. Ask for it before reading the files, to which its attempts pass.
class Recent {
 public:
  using JobKey = std::pair<std::uint32_t, WallTime>;

  static client::Answer<Recent> ask(client::Client& cluster, std::uint32_t job, WallTime since = {});
  // Only `pages` and `troubles` can then be used.
  static client::Answer<Recent> ask_scribe(client::Client& cluster, history::Inquiry inquiry);

  // Of each job that has had this number, whether or not it has files yet. Throws as annals::Volume does.
  std::map<WallTime, annals::Volume> volumes_of(std::uint32_t job) const;
  // Shows `visit` each of a volume's attempts that has begun, and says what may be missing. `record` is that
  // job's, or null. Throws likewise.
  std::vector<Gap> read(annals::Volume& volume, const JobRecord* record,
                        const std::function<void(annals::Frame&&)>& visit) const;
  // The same for its needs that have made no attempt, but for those that are still on the roll.
  std::vector<Gap> read_needs(const annals::Volume& volume,
                              const std::function<void(annals::Frame&&)>& visit) const;
  // The job's, or an empty one. With no record, that of the latest job to have had the number.
  annals::Volume volume_of(std::uint32_t job, const JobRecord* record) const;

  history::Shelfmark book;
  std::unique_ptr<LocalCopy> copy;  // Of the files, if this machine lacks them. `book` then names it.
  std::vector<Gap> troubles;
  std::map<JobKey, history::Page> pages;

 private:
  std::vector<annals::Frame> unwritten_in(const annals::Volume& volume) const;
};

bool may_be_on_the_way(const JobRecord& job);  // News of its attempts.
bool is_same_start(WallTime began, WallTime on_record);
bool is_volume_of(const annals::Volume& volume, const JobRecord& record);

struct JobsFrames {
  std::vector<annals::Frame> frames;  // In the order in which they were queued.
  std::vector<Gap> gaps;
  bool has_every_failure = false;  // By the job's own counts, whatever the gaps.
};

client::Answer<JobsFrames> frames_of(client::Client& cluster, JobId job, bool with_queued);

// For before nodes are killed. It gives up within 2 s, and at once if the history is in `doomed`.
void await_writing_of_history(const std::filesystem::path& doomed);

}  // namespace vproc::cli
