// What a job's user must be told when the job ends, since its status may not show it.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/wire.h"

namespace vproc {

struct Notice {
  std::string text;  // A sentence, with no final stop.
  // A job whose first process exited with 0 is then given status 1. Only a notice that explains what the job
  // has been told anyway, by a status or by the failure of a call, may say otherwise.
  bool forbids_success = true;
  std::vector<NodeId> nodes;  // Those that it is about, if any.

  std::string describe() const;  // The text and the nodes.
  // One that is about neither the status nor a node is told at once, since the job may be stuck for its
  // cause.
  bool is_prompt() const { return !forbids_success && nodes.empty(); }
  auto operator<=>(const Notice&) const = default;
};

// An exit was reported though the client was silent. The output is lost only if the client's connection then
// broke, which the client alone knows.
inline constexpr std::string_view output_in_doubt =
    "a process ended while the job's client was not answering, so its last output may be missing";

inline constexpr std::string_view killed_by_node_failure =
    "some of the job's processes were killed by node failure";

inline constexpr std::string_view machine_passed_over = "a machine was passed over";  // The reason follows.

// A job with one of these has *lost work*, and is run again when it ends if it has a retry left. They are
// stored.
inline constexpr std::string_view work_lost =
    "a need was lost, or another process: give a need --retry, or use 'vp run --allow-loss' if the script "
    "deals with that";
inline constexpr std::array<std::string_view, 2> work_lost_in_earlier_releases{
    "a need was lost: give it --retry, or use 'vp run --allow-loss' if the script deals with that",
    "a need was lost, and no parent was left to hear of it"};
inline constexpr std::string_view ended_by_reclaim =
    "some of the job's work was ended, as its machine was reclaimed";
inline constexpr std::string_view ended_by_stop =
    "some of the job's work was ended, as its daemon was stopped";

// For a job that is not the operator's own. `deed` is such as "resumed the job".
inline constexpr std::string_view by_operator = "an operator, user ";  // The number follows.
Notice notice_of_operator(Uid user, std::string_view deed);
Notice notice_of_operators_signal(Uid user, int signal);

Notice notice_of_skip(std::string_view names);  // As in NeedOrder.

// A bounded set, which is the same in whatever order it is filled. Notices that differ only in their nodes
// become one. When it is full, those that forbid success displace the others, and none displaces those of
// node failure and of lost work.
class Notices {
 public:
  static constexpr std::size_t max_notices = 16, max_text = 400;

  void add(Notice notice);
  // A full set takes it only in place of a less grave one, so this changes a set only so often. True if it
  // did.
  bool add_if_room(const Notice& notice);
  void merge(const Notices& other);
  void remove(std::string_view text);

  const std::vector<Notice>& all() const { return notices_; }
  std::uint32_t count_prompt() const;
  bool tell_of_lost_work() const;
  // A line for each, and a last one if some may have been left out.
  std::vector<std::string> describe() const;
  // The status to give for a job whose first process's is `code`.
  int exit_code(int code) const;

  void write(Writer& out) const { out(notices_); }
  void read(Reader& in);
  bool operator==(const Notices&) const = default;

 private:
  std::vector<Notice> notices_;
};

}  // namespace vproc
