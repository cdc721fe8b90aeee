// The history as the deciding code sees it: something to which a job's attempts can be added.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "jobs/job_record.h"
#include "vproc/attempt.h"

namespace vproc::history {

struct JobFacts {
  JobId id;
  WallTime began{};  // Tells apart the jobs that have had one number, even in different clusters.
  Uid uid{};
  std::string account;

  static JobFacts of(const Job& job) {
    return {job.id, std::chrono::floor<WallTime>(Duration(job.began_ns)), job.uid, job.account};
  }
  static JobFacts of(const JobRecord& job) { return {job.id, job.started, job.uid, job.account}; }
};

// The job with attempts that ended last before another. Each names its own, so none can be removed unnoticed.
struct Forerunner {
  std::uint32_t job = 0;
  WallTime started{}, ended{};  // As on its record.
};

// What a job's record says of its attempts, by which a reader can tell whether any is missing.
struct Reckoning {
  std::string name;
  std::uint64_t attempts = 0;  // At least so many have begun.
  bool is_in_doubt = false;    // A node failed, whose last word may have been lost.
  bool lost_witnesses = false;
  std::optional<Forerunner> forerunner;
  std::optional<WallTime> ended;  // Release 0.3.0 did not write it.
  std::optional<int> status;      // JobRecord::exit_code, if that is final. Release 0.4.0 did not write it.
  bool is_from_backup = false;    // Its job is. It then replaces none that the book has.

  static Reckoning of(const JobRecord& job) {
    const Progress& progress = job.progress.or_blank();
    return {
        job.name,
        progress.counts().begun,
        progress.is_in_doubt || job.has_lost_processes() != false,
        job.has_notice(witnesses_lost) && !progress.was_stopped_in_order(),
        std::nullopt,
        job.ended,
        job.ended && job.state() != JobState::awaits_client ? std::optional(job.exit_code()) : std::nullopt};
  }
};

struct Page {
  static constexpr std::size_t most_attempts = 2000;
  JobFacts job;
  std::vector<Attempt> attempts;
  std::optional<Reckoning> reckoning;  // Once the job has ended.
};

using SealKey = std::array<std::uint8_t, 32>;

// Where the history is, and who writes it.
struct Shelfmark {
  std::string folder;  // Empty if the farm keeps none.
  Uid writer{};
  SealKey public_key{};
  bool is_exposed = false;  // Only seals count, whoever seems to own the files.
};

class Book {
 public:
  using Outcome = tl::expected<void, std::string>;

  virtual Shelfmark shelfmark() const = 0;
  // Adds those attempts that it lacks, or has with a lower Standing. On success they are on disk. It fails if
  // a later `term` has written for that job, unless the page has no attempts. One call at a time, and `done`
  // is never called inside it.
  virtual void write(ViewNumber term, const Page& page, std::function<void(Outcome)> done) = 0;
  // Between calls, when no more are expected: it may give up what it keeps to make them quick.
  virtual void rest() = 0;

 protected:
  ~Book() = default;
};

// For a client whose machine lacks the folder. Paths are relative to that.
struct Excerpt {
  static constexpr std::size_t longest = 1 << 20;
  static constexpr std::string_view exposed_mark =
      " exposed";            // In a list, after a file that `nobody` could change.
  std::uint32_t job = 0;     // In a list, 0 stands for all.
  WallTime since{};          // A list leaves out the jobs that had ended by then.
  std::string file;          // If it is empty, the text is the list of the job's files, one a line.
  std::uint64_t offset = 0;  // A list begins after the job of this number.
};

// A question for the scribe: which attempts are running, or have ended and may not be in the book yet?
struct Inquiry {
  using Place = std::pair<JobId, Attempt::Key>;
  std::uint32_t job = 0;  // 0 for all.
  Place from;
  bool is_of_roll = false;  // Instead. Each entry's `lasted` says for how long it has been there.
};

struct Unwritten {
  Shelfmark book;
  std::string trouble;      // Why the book cannot be written, if it cannot.
  std::vector<Page> pages;  // One for each job that is not closed, though it be empty.
  std::optional<Inquiry::Place> next;
};

}  // namespace vproc::history
