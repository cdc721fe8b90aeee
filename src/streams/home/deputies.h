// Keeps copies of a shared regular file's record on other nodes, its *deputies*.
//
// Invariant: before a call on a file with deputies is answered, its bytes have been flushed to the file
// server, and each deputy has a record that includes it. So any deputy can take the home's place. The first
// other node that holds the file is a deputy. If that is on the home's machine, so is the first that is not.
// A log that a holder has sent to its keeper has that holder for a deputy from the start.
// A deputy is never replaced while it and the home live, so no living deputy's record is out of date.
//
// Every other holder of a plain log is a *reserve*. It gets one record, and inherits only if no deputy lives.
#pragma once

#include "link/post.h"
#include "streams/home/home.h"

namespace vproc::streams {

class Deputies {
 public:
  Deputies(Roster& roster, Timers& timers, Post& post, const JobsWithPrograms& jobs_with_programs);

  // At a home. Each of these does nothing for a stream that is not a regular file.
  void appoint(const std::shared_ptr<Home>& home);
  void appoint_former_home(const std::shared_ptr<Home>& home);  // Which has the record that it offered.
  void refresh(const std::shared_ptr<Home>& home);              // The file may have changed without a call.
  void note_lent(const std::shared_ptr<Home>& home);
  // `measured` is how the call that has just ended left the file, if it has said.
  using Measured = std::optional<OrErrno<FilePlace>>;
  void await_record(const std::shared_ptr<Home>& home, RecordCopies::Waiter waiter,
                    const Measured& measured = {});
  // A file outlives its home only once a deputy has its record, so a process waits for this before it leaves.
  // Every change of view waits for it too, so it waits only briefly for a file server.
  void await_first_record(const std::shared_ptr<Home>& home, std::function<void()> done);
  // For a write. If false, it must wait, and `again` is called when it may be made.
  bool may_begin(const std::shared_ptr<Home>& home, const RequestName& write, std::function<void()> again);
  void dismiss(const Home& home);
  void check_flush(const Home& home, const OrErrno<FilePlace>& place) const;  // For each File::locate.
  std::function<void(JobId, int error)> on_failed_flush = [](JobId, int) {};
  // For the files that real programs here may read, and that another node would inherit.
  std::function<bool(JobId, std::vector<int> descriptors)> watch_offsets;  // As in StreamHooks.
  std::shared_ptr<Home> note_watched(JobId job, int descriptor);           // Null if that is no such file.

  // At a deputy.
  struct Copy {
    Incarnation home;
    std::uint32_t moves = 0;
    Job job;
    FileRecord record;
    Account account;
    bool is_on_this_machine = false;  // Its home.
  };
  void keep_offered_record(const Home& former, Incarnation new_home);
  absl::btree_map<StreamId, Copy> take_copies_of_dead_homes();

  std::size_t size() const { return files_.size() + copies_.size(); }

 private:
  struct Update;
  struct Updated;
  struct Dismiss;

  struct FirstRecord {
    std::weak_ptr<Home> home;
    std::shared_ptr<std::function<void()>> done;  // Empty once it has been called.
    bool is_overdue = false;
  };

  void give_up_first_records();
  bool is_on_this_machine(Incarnation node) const;
  bool has_fresh_record(const OpenFile& log) const;
  void on_measured(const std::shared_ptr<Home>& home, const OrErrno<FilePlace>& found);
  void send_record(Home& home, const Answers& news, const std::vector<RequestName>& oldest);
  void review_reserves(Home& home);
  void dismiss_reserves(const Home& home, Urgency urgency);
  void set_watched(Home& home, bool is_wanted);
  std::vector<std::shared_ptr<Home>> watched_for(JobId job) const;
  bool ask_to_watch(JobId job);
  static void release_acknowledged(Home& home);
  void on_updated(Incarnation from, const Updated& message);
  void on_update(Incarnation from, Update update);
  void replace_dead();
  void look_at_lent_files();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  const JobsWithPrograms& jobs_with_programs_;
  absl::btree_map<StreamId, std::shared_ptr<Home>> files_;  // Ours that have, or have had, deputies.
  absl::btree_map<StreamId, Copy> copies_;                  // Other homes'.
  absl::btree_set<std::pair<JobId, StreamId>> watched_;     // Of `files_`.
  std::vector<FirstRecord> first_records_;
  Timer lent_timer_, first_record_timer_;
};

}  // namespace vproc::streams
