// A move, in order: Propose, Reply, Image, Reply, Commit, Landed. Until Commit the source may send Abort
// instead. Placement is a Commit alone, of many newborn children and their images. Large images go ahead of
// the message that uses them, which then has only their number. A process whose memory is copied ahead has
// two Images, an outline and the rest, and the outline gets no Reply unless it is refused.
#pragma once

#include <string_view>

#include "vproc/moves/large_images.h"
#include "vproc/notice.h"
#include "vproc/process/child_table.h"
#include "vproc/waves/wave.h"

namespace vproc::move {

using Attempt = std::uint64_t;  // Numbered by the source.

struct Propose {
  static constexpr std::string_view name = "ProposeMove";
  Pid pid;
  Attempt attempt;
  bool is_to_thing = false;  // See Kernel::send_to_thing.
};

struct Image {
  static constexpr std::string_view name = "MoveImage";
  Attempt attempt;
  Pvproc pv;  // Only so that the host can prepare. The one in Commit counts.
  Job job;
  HostKind host;
  std::string_view image;
  LargeImages::Number sent_ahead = 0;
  bool follows_outline = false;
  bool is_to_thing = false;
};

struct Reply {
  static constexpr std::string_view name = "MoveVerdict";
  Pid pid;
  Attempt attempt;
  std::optional<std::string> refusal;
};

struct Abort {
  static constexpr std::string_view name = "AbortMove";
  Attempt attempt;
};

// A pvproc as it stood at the commit, with everything that it accepted while it was frozen.
struct Parcel {
  Pvproc pv;
  Sighting parent;
  HostKind host;
  std::optional<PvprocExtras> extras;
  std::vector<SignalInfo> signals;
  std::vector<Child> children;
  absl::btree_map<std::uint32_t, Usage> children_usage;
  std::string backlog;  // From Backlogs::copy. Empty unless its client is silent.
  Notices notices;      // From JobNotices::unstored.
};

struct Commit {
  static constexpr std::string_view name = "CommitMove";
  std::uint64_t token;
  Attempt attempt;  // 0 for placement.
  absl::btree_map<JobId, Job> jobs;
  absl::btree_map<Scope, Marks> marks;  // Of every group, session and job that the parcels name.
  std::vector<Parcel> parcels;
  std::string_view images;    // For placement.
  bool is_for_start = false;  // The process was moved in the usual way, but only so as to begin there.
  LargeImages::Number sent_ahead = 0;
  Latecomers latecomers;  // Among the processes that the parcels name.

  Bearing bearing() const { return jobs.size() == 1 ? Bearing::of(jobs.begin()->first) : Bearing{}; }
};

struct Landed {
  static constexpr std::string_view name = "Landed";
  std::uint64_t token;
};

}  // namespace vproc::move
