// The pipes and open files whose home is this node.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/lifetime.h"
#include "link/barrier.h"
#include "streams/attachment.h"
#include "streams/home/deputies.h"
#include "streams/home/exposure.h"
#include "streams/home/read_ahead.h"

namespace vproc::streams {

Direction side_of(const Operation& operation);  // Of a pipe.
bool adds_bytes(const Operation& operation);
bool may_end_in_mid_write(const Read& read, std::string_view data);  // Of a write that must stay whole.

class Homes {
 public:
  Homes(Roster& roster, Timers& timers, Post& post, Barrier& barrier,
        std::size_t memory_budget = std::size_t{1} << 30);

  // Replies to this node's own requests come this way, often before `serve` returns.
  void on_local_reply(std::function<void(Reply)> handler) { local_reply_ = std::move(handler); }

  // Told of a pipe that has readers, none of them on this node.
  void on_stray_pipe(std::function<void(const StreamId&)> handler) { stray_pipe_ = std::move(handler); }
  JobsWithPrograms jobs_with_programs = [] { return absl::btree_set<JobId>(); };
  Backlogs* backlogs = nullptr;
  // For what a job's real programs here have written behind.
  std::function<Debt(JobId)> debt_of_programs = [](JobId) { return Debt{}; };
  const StreamHooks* hooks = nullptr;
  std::function<MemoryAccount&(Uid)> memory_of;
  // Whether this node may hold the end only for a process that was lost as it moved away.
  std::function<bool(const End&)> is_own_hold_in_doubt = [](const End&) { return false; };
  // See Logs. The first is told of each file that has been opened here for appending.
  std::function<void(const std::shared_ptr<Home>&)> gather_log = [](const std::shared_ptr<Home>&) {};
  std::function<bool(const LogName&, NodeId asker)> keeps_log;
  std::function<void(const Home&, const FileCall&, std::function<void(Answer)> give)> open_anew;
  // True if that has answered the request, or will.
  std::function<bool(const std::shared_ptr<Home>&, const Request&, const std::function<void(Answer)>& give)>
      heed_client;
  std::function<void(const StreamId&)> on_held = [](const StreamId&) {};  // By one more node.
  // Before a lock is taken. If true, the file is being sent to `locker`, and `again` is called afterwards.
  std::function<bool(const std::shared_ptr<Home>&, Incarnation locker, std::function<void()> again)>
      return_log;
  // See LockedLogs. Without an answer nothing has been done, and the call is to be made here after all.
  using Appended = std::function<void(std::optional<Answer>)>;
  std::function<void(const std::shared_ptr<Home>&, const Request&, Appended)> append_at_keeper;
  void await_keeper(const StreamId& id, std::function<void()> done);  // Until the file may be written.
  // Whether only shells on this node can notice a read, or any call.
  bool is_read_only_here(const Home& home) const;
  bool is_used_only_here(const Home& home) const;
  Backlogs::Standing debt_standing(const Home& home) const;
  bool is_in_debt(const Home& home) const { return debt_standing(home) != Backlogs::Standing::safe; }
  // Whether a pipe has holders of its read end, and none is known to have a reader: see readers_in_doubt.cc.
  bool may_be_broken(const Home& home) const;
  bool is_here(const Address& address) const { return address.home == roster_.self(); }
  ReadAhead& read_ahead() { return read_ahead_; }
  Exposure& exposure() { return exposure_; }
  Deputies& deputies() { return deputies_; }

  // Whether our pipes hold so much that each may now have only PIPE_BUF bytes, as in Linux. No script can
  // then fill the daemon's memory, and every pipe still works.
  bool is_short_of_memory() const { return buffered_ >= memory_budget_; }

  // Each starts with this node as its only holder.
  StreamId add_pipe(std::string_view contents, bool has_writer, MemoryAccount::Ptr payer);
  StreamId add_file(OpenFile file);

  Home* find_in_kernel(JobId job, int descriptor) const;
  // For an end that a real program here has open. `known` is that pipe's home, if it has one.
  Home& hold_in_kernel(Home* known, JobId job, Direction side, std::shared_ptr<File> end);
  // For a real program that is to have that end. `make` gives a new kernel pipe, or nothing.
  void put_in_kernel(JobId job, const End& end, const MakePipe& make);
  // See StreamHooks::owe_pipe.
  void owe_inflows(JobId job);
  // Once no real program can have it open. It may take a while, and `in_kernel` is then null.
  void take_from_kernel(const std::shared_ptr<Home>& pipe);

  void serve(Incarnation from, Request request);
  void note_lock(Home& file, bool is_locked);
  void hold(Incarnation from, const Hold& message);
  void release(Incarnation from, const Release& message);

  using Table = absl::btree_map<StreamId, std::shared_ptr<Home>>;
  const Table& all() const { return homes_; }
  std::shared_ptr<Home> find(const StreamId& id) const;

  // For moving homes. `depart` redirects what was deferred and what comes later; `resume` handles it here.
  void arrive(const std::shared_ptr<Home>& home);
  void confirm_arrival(const std::shared_ptr<Home>& home);
  void depart(Home& home, const Address& address);
  void resume(Home& home);
  void announce(const Home& home, const Address& address);
  void remove(Home& home);
  void give_up(Home& home, int error);  // Removes it, and tells its holders why.
  void drop_dead_holders(Home& home);
  // A process that was moving when a home left still has the old address, and must find someone here.
  bool is_lingering() const;
  std::size_t forward_count() const { return forwards_.size(); }

 private:
  static constexpr std::size_t bytes_per_pipe = 1024;  // Its records, at its home and at its holders.

  Home& add();
  void on_view_change();
  void muster_for_ghosts();
  void note_ghosts(Home& home) const;
  bool is_returning(const Home& home) const;
  bool is_log_again(const OpenFile& file) const;
  bool admit_write(Home& file, Incarnation from, const Request& request);
  void end_far_write(const RequestName& name);
  bool answer_repetition(Home& home, Incarnation from, const Request& request);
  void serve_pipe(const std::shared_ptr<Home>& pipe, Incarnation from, Request request);
  bool waits_for_warnings(Home& pipe, Incarnation from, const Request& request);
  bool waits_for_loan(Home& home, Incarnation from, const Request& request);
  void reply(Incarnation to, Token token, Answer answer);
  bool redirect(Incarnation to, Token token, const StreamId& id);
  std::size_t pipe_capacity(const Home& pipe) const;
  Answer perform_on_pipe(Home& pipe, const Operation& operation) const;
  void answer_for_pipe(Home& pipe, Incarnation to, const Request& request, Answer answer);
  void perform_in_kernel(const std::shared_ptr<Home>& pipe, Incarnation from, Request request);
  struct KernelAnswer {
    RequestName request;
    Direction side;
    Answer answer;
    std::function<void(Answer)> give;
    bool is_count = false;  // It includes the bytes that have been taken out of the kernel.
  };
  void give_after(Debt debt, const std::shared_ptr<Home>& pipe, KernelAnswer due);
  void give_kept(const std::shared_ptr<Home>& pipe, Incarnation from, const Request& request);
  void look_for_real_users(Home& pipe);
  void pour(Home& pipe);
  void drop_inflow(Home& pipe, std::size_t count);
  void stop_fetching(Home& pipe, bool has_everything);
  void empty_kernel_pipe(const std::shared_ptr<Home>& pipe);
  bool seems_ready_in_kernel(const Home& pipe, Direction side);
  void perform_on_file(const std::shared_ptr<Home>& home, Incarnation from, Request request);
  void append_from_afar(const std::shared_ptr<Home>& home, const Request& request,
                        const std::function<void(Answer)>& give);
  void answer_from_file(Home& home, Direction side, Incarnation to, Token token, Answer answer);
  static void add_watcher(Home& home, Direction side, Incarnation node);
  void wake_all(Home& home, Direction side);
  bool is_ready_or_watched(const Home& pipe, Direction side);
  void wake_for_pipe(Home& pipe, bool everyone = false);
  void answer_once_closed(Home& home);
  void answer_closes(std::vector<RequestName>& closes);
  void tell_of_slow_closes();
  void after_release(Home& home);
  void age_forwards();
  bool could_show_debt(const Home& home, const Operation& operation) const;
  void await_debt(const std::shared_ptr<Home>& home, Incarnation from, const Request& request);

  // blocking_modes.cc
  void serve_mode(const std::shared_ptr<Home>& home, const RequestName& request, const Blocking& call);
  static void exchange_mode(const std::shared_ptr<Home>& home, const Blocking& call,
                            std::function<void()> done);

  // readers_in_doubt.cc
  void review_readers(Home& pipe);
  void note_reader(Home& pipe, Incarnation node, ViewNumber view);

  // behind.cc
  void deliver_to_pipe(Home& pipe, Incarnation from, const Request& request);
  void deliver_to_file(const std::shared_ptr<Home>& home, Incarnation from, const Deliver& delivery,
                       const std::function<void(Answer)>& give);
  std::size_t room_in_kernel(Home& pipe, Incarnation to);
  void measure_room(Home& pipe);
  std::optional<Credit> give_credit(Home& pipe, Incarnation to, std::uint32_t wanted);
  void recall_credit(Home& pipe);
  bool may_lend(const Home& home, Incarnation to, const Read& read) const;
  void keep_promise_of_room(Home& pipe, const Operation& operation, Answer& answer);
  bool admit_intake(Home& pipe, Incarnation to, const Request& request);
  static void lend(Home& home, const RequestName& name, const Read& read, std::string_view following,
                   Answer& answer);
  void lend_from_pipe(Home& pipe, Incarnation to, const Request& request, Answer& answer);
  void read_and_lend(const std::shared_ptr<Home>& home, const RequestName& name, const Read& read,
                     const std::function<void(Answer)>& give);
  bool end_loan_of_dead_borrower(Home& home);

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Barrier& barrier_;
  std::function<void(Reply)> local_reply_;
  std::function<void(const StreamId&)> stray_pipe_ = [](const StreamId&) {};
  Deputies deputies_;
  ReadAhead read_ahead_;
  Exposure exposure_;
  Table homes_;
  std::uint64_t next_serial_ = 1;
  std::size_t buffered_ = 0;  // In all our pipes.
  std::size_t memory_budget_;
  absl::btree_set<std::pair<JobId, StreamId>> with_inflow_;
  struct FarWrite {
    StreamId file;
    Charge charge;
  };
  absl::btree_map<RequestName, FarWrite> far_writes_;  // Other nodes' to our files, until they are answered.
  absl::btree_set<StreamId> short_of_room_;  // Files whose writers have been told to wait for those.
  ViewNumber mustered_for_ = 0;

  absl::btree_set<StreamId> turns_taken_;  // Pipes whose watchers are being woken one at a time.
  Timer turn_timer_;
  struct Forward {
    Address address;
    int age = 0;  // In seconds.
  };
  absl::btree_map<StreamId, Forward> forwards_;
  int seconds_to_linger_ = 0;
  Timer forward_timer_, linger_timer_;
  static constexpr Duration close_patience = 1s;
  std::deque<std::pair<Instant, std::shared_ptr<std::vector<RequestName>>>> closing_;  // Each until then.
  Timer close_timer_{timers_, [this] { tell_of_slow_closes(); }};
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
