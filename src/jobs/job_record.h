// What the cluster remembers about a job.
#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/box.h"
#include "base/ids.h"
#include "jobs/progress.h"
#include "room/job_settings.h"
#include "vproc/lasting_notices.h"
#include "vproc/notice.h"
#include "vproc/signal.h"
#include "vproc/types.h"

namespace vproc {

using WallTime = std::chrono::milliseconds;  // Since 1970. For people to read, and for expiry.

// Where a job's client is. A later attachment supersedes an earlier one. Two nodes may give theirs the same
// sequence number, and the rest then decides.
struct ClientAttachment {
  std::uint32_t sequence = 0;  // From 1.
  Incarnation node;            // no_node if the job is detached.
  std::uint64_t session = 0;   // Tells apart that node's clients, or names who started a detached job.
  std::uint32_t toggles = 0;   // How often the client has said that it stops, or goes on again.
  std::string machine;         // Its own, if that is also its node's.
  bool has_stopped_job =
      false;  // The client itself has said that it stops, and a drain has not merely found it so.

  bool is_detached() const { return node.node == no_node; }
  bool is_stopped() const { return toggles % 2 == 1; }
  bool supersedes(const ClientAttachment& other) const {
    return std::tie(sequence, node, session) > std::tie(other.sequence, other.node, other.session);
  }
  auto operator<=>(const ClientAttachment&) const = default;
};

// A folder of a job's, such as its TMPDIR, and the rights with which to remove it.
struct JobScratch {
  std::string path;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;
  Incarnation remover;  // Removes it, while it lives.
  bool operator==(const JobScratch&) const = default;
};

struct UsersGroups {
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> groups;
  auto operator<=>(const UsersGroups&) const = default;
};

// From `vp run --after` or `--after-any`.
struct Prerequisite {
  static constexpr std::size_t most = 100;  // Of one job.
  JobId job;                                // Its latest attempt is meant.
  bool must_succeed = true;
  bool was_met = false;  // For an earlier attempt. It then stays met once the other job's record has gone.
  bool operator==(const Prerequisite&) const = default;
};

// Of a job that has prerequisites. A later value stands over an earlier.
enum class Readiness : std::uint8_t {
  queued,
  called_off,  // It is still queued, but has been told to end, so it is not replaced if it is lost.
  begun,
  refused,  // By the gate, or since a prerequisite's record has expired.
};

// Of one attempt. It follows from what is stored alone, and no clock has a part in it.
enum class JobState : std::uint8_t {
  queued,  // It waits at the gate: see jobs/prerequisites.h.
  running,
  // In these three it has ended, and its status is not final.
  to_run_again,
  stopped_between_attempts,
  awaits_client,  // To ask for the next attempt, or to say whether its stdout holds repeated output.
  replaced,       // Its successor has the job's state. Some of its needs may still run.
  finished,       // No attempt follows but by `vp resume`.
};

// Of a client's stdout that also holds an earlier attempt's output: see cli/result_file.h.
enum class ResultCheck : std::uint8_t { none, due, done };

// The texts of notices that `JobRecord` reads, besides those of vproc/notice.h. They are stored.
inline constexpr std::string_view probably_killed_by_node_failure =
    "some of the job's processes were probably killed by node failure";

// Each part is only ever filled in or superseded, so copies can be merged in any order.
// A coordinator holds many thousands, so what most of them lack is in a Box.
struct JobRecord {
  JobId id;
  Uid uid{};
  std::string command;  // Cut to max_command.
  WallTime started{};
  WallTime grace{2000};     // From an interrupt or a hangup to SIGKILL.
  bool background = false;  // Started with no client, so the loss of a later one does not hang it up.
  ClientAttachment client;
  std::optional<Status> status;        // The first process's. Others may outlive it.
  bool was_told_to_end = false;        // It comes with the status: see LeaderExit.
  Box<std::string> account_seen_on;    // A machine that has had its user's, if it can be resumed.
  std::optional<WallTime> ended;       // Once no process is left. Implies `status`.
  std::optional<WallTime> kill_after;  // The length of a grace that has begun, and so must end in SIGKILL.
  Notices notices;
  std::string output;  // The file that it goes to, for a job that was started detached.
  Box<JobScratch> scratch;
  std::string name;        // Its user's label, if any.
  Box<Progress> progress;  // Only of a job that has had a need or a real program.

  // How often it may yet be run again, should it be lost. The cluster does that for
  // a job in the background, and its client for any other. It falls to 0 if a user tells the job to end.
  std::uint32_t retries = 0;
  // How to do that. It holds the user's environment, so no client is ever sent it.
  std::string plan;
  std::optional<JobId> successor;  // The job that runs it again.
  // Unless it is empty, `output` is that host's own, and the same path elsewhere leads to another file.
  std::string output_host;
  std::uint32_t stops = 0;  // Odd while a job that has attempts is stopped. See jobs/job_stops.h.
  // The `sequence` and `session` of the latest stopped client whose standby is known to reach the farm.
  std::pair<std::uint32_t, std::uint64_t> standby_heard_for;
  // The file that takes what it writes while it has no client. Empty in the background.
  std::string spare_output;
  std::uint32_t input_ended_for = 0;  // The `sequence` of the last client that left with no input unread.
  // For a job that has ended with the notice `output_in_doubt`: whether its client's node knew better by
  // then.
  std::optional<bool> client_had_all_output;
  std::uint32_t attempt = 0;  // As in Job.
  // As Job::receipts. The folder may be yet to be made, so its name stays with the coordinators, like the
  // plan.
  Box<JobScratch> receipts;
  std::uint32_t resumes = 0;  // How often `vp resume` has asked for a successor, or that has been called off.
  // The `sequence` and `session` of the first client that may have given it input, if it has retries.
  Box<std::pair<std::uint32_t, std::uint64_t>> first_input_from;
  std::string account;  // As in Job.
  room::JobSettings settings;
  Box<ModelsPrograms> programs;      // Of this attempt and the earlier ones.
  Box<UsersGroups> resumers_groups;  // If its own user was the last to ask for a successor.
  // Hashes of the calls that have told it to end, and of other signals that have their callers' own IDs, if
  // it can be resumed or has a name. Their repeats spare that successor, or the next job of that name.
  Box<std::set<std::uint64_t>> told_to_end_by;
  // A need that a later attempt may skip had the client's file as its output, so that must not be cut back.
  bool has_lasting_output = false;
  Box<std::set<std::uint32_t>> unlisted_groups;  // It began with them, though its user's account had none.
  std::vector<Redo> redos;                       // Those that the last to ask for a successor has named.
  bool allows_loss = false;                      // Lost work neither fails it nor has it run again.
  bool may_have_had_orphans = false;             // It comes with the status: see LeaderExit::job_ended.
  bool may_overlap = false;  // Its next attempt may begin beside its running needs: see jobs/reruns.h.
  // The earlier attempts that had not ended when it began. It does not end before they do.
  std::vector<JobId> overlapped;
  std::optional<Uid> resumer;  // The last to ask for a successor.
  Box<std::vector<Prerequisite>> after;
  Readiness readiness = Readiness::queued;
  // The plan's short script and input. It may be lost before it has copied them to its receipts, so they stay
  // until it has succeeded or has a successor.
  Box<std::string> submitted;
  ModelLogState model_log = ModelLogState::none;  // As this attempt and the earlier ones have left it.
  // Its place among all attempts, by when the store first had each. 0 for those of earlier releases.
  std::uint64_t ordinal = 0;
  std::optional<Uid> begun_by;  // Who has submitted or resumed it. Empty for an automatic attempt.
  // The name in `receipts` of the copy that this attempt has taken of its script. It is empty until it has.
  Box<std::string> script_copy;
  Box<room::Revised<std::string>> barred_by;  // What it waits for at the gate, or its next attempt does.
  ResultCheck result_check = ResultCheck::none;
  bool is_client_given_up = false;  // Since it ended. So its status may have been told as final.
  // The layers that the latest `--redo` has named and no earlier attempt came to, and those that this one
  // has.
  Box<std::set<std::string>> due_redos, met_redos;
  ViewNumber asked_in =
      0;  // The view in which it was opened, or in which `vp resume` last asked for a successor.
  std::optional<std::uint32_t> resumers_stamp;  // The Job::ticket_stamp of that successor.
  std::optional<int> recalled_code;             // After a restore: the exit code that the history has for it.
  bool counts_losses = false;                   // It has --retry or --need, or has run a need.
  bool has_lost_work = false;                   // By vproc/process/lost_work.h, whether or not that counts.
  // `output` by the links through which its user came to its directory. Empty if that is the same.
  Box<std::string> output_as_named;

  static constexpr std::size_t most_calls_kept = 64;  // Half of them are only for ends.
  static constexpr std::size_t max_command = 1024, max_name = 100, max_plan = 1 << 20;
  JobState state() const;
  // It has ended, and either has its successor or is finished.
  bool is_settled() const { return ended && state() >= JobState::replaced; }
  bool began_before(const JobRecord& other) const {
    return std::tie(ordinal, started) < std::tie(other.ordinal, other.started);
  }
  std::string_view state_name() const;  // As users know it: queued, running or finished.
  // Its first process was lost, or has run its course though other work was.
  bool is_lost() const;
  bool has_not_begun() const { return after && readiness < Readiness::begun; }
  // A job that is lost while it is queued is replaced at no cost.
  bool has_retries() const { return retries > 0 || (after && readiness == Readiness::queued); }
  bool is_lost_with_retries() const { return has_retries() && is_lost() && !kill_after && !successor; }
  bool is_resumable() const { return background && (attempt != 0 || retries != 0); }  // Once it has ended.
  bool is_being_resumed() const { return resumes % 2 == 1 && !successor; }
  // By the cluster, and not by a client.
  bool is_owed_rerun() const { return background && (is_lost_with_retries() || is_being_resumed()); }
  bool awaits_successor() const { return is_owed_rerun() || is_lost_with_retries(); }  // From either.
  bool lacks_script_copy() const { return script_copy && script_copy->empty(); }
  bool is_stopped() const { return stops % 2 == 1; }
  bool is_due_to_rerun() const { return is_owed_rerun() && !is_stopped(); }
  // False while only news of the job has arrived, ahead of the record of its start.
  bool is_opened() const { return client.sequence != 0; }
  // `restored_in` is as in link/restores.h. Anything may have become of such a job since the backup was made.
  bool is_from_backup(ViewNumber restored_in) const { return is_opened() && asked_in < restored_in; }
  // What `vp run` and `vp wait` exit with, once there is a status.
  int exit_code() const { return recalled_code.value_or(notices.exit_code(status->shell_code())); }
  // Output that has reached the client's node is lost only with the connection. So if the job has had just
  // one, that node is about to say whether the doubt stands.
  bool awaits_word_of_output() const;
  // With which to remove a folder once the job has ended. It lacks much that its processes' Job had.
  Job owner_of(const JobScratch& folder) const {
    return {.id = id, .uid = uid, .gid = folder.gid, .groups = folder.groups};
  }
  void note_successor(JobId next);
  void call_off_rerun();
  std::set<std::string> unmet_redos() const;
  void conclude();        // As its end is stored, and so with all that the store has of it.
  void give_up_client();  // Of a job that `awaits_client`.
  void drop_secrets();    // The plan, the folder of receipts and the programs.

  bool has_notice(std::string_view text) const;
  // Whether node failure has killed any of its processes. Empty if nobody can tell.
  std::optional<bool> has_lost_processes() const;
  bool lacks_last_reports() const;  // Of its nodes, though it has ended.
  // Whether the counts of its needs are what their parents were told.
  bool has_exact_counts() const;
  void merge(const JobRecord& other);
  bool operator==(const JobRecord&) const = default;
};

}  // namespace vproc
