// The pipes and files that this node's processes hold, and their requests to the homes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "streams/holder/backlog_keeper.h"
#include "streams/holder/call.h"
#include "streams/home/homes.h"
#include "vproc/kernel.h"

namespace vproc::streams {

class Holdings;

// All that one node must tell another about an end.
struct Reference {
  End end;
  Address address;
  std::uint32_t type = 0;  // S_IFIFO and the like.
  bool is_file = false;
  bool readable = false, writable = false;
  JobId job;
  int failure = 0;         // Unless 0, lost_stream or damaged_file: every call fails.
  bool is_locked = false;  // Or once was, as far as this node knows.
  std::string path;        // By which a file was opened.
  std::string obstacle;    // See Provenance.
  bool is_still_locked = false;
  bool is_in_mid_write = false;  // The last read may have taken only part of a write that must stay whole.
  bool is_jobs_log = false;
  RequestName
      sent;  // In an image, if `is_close_awaited`: its maker, and that node's next token. See LeftCopies.

  // Whoever has waited for a pipe's last reader, and then writes, must get SIGPIPE. Whoever has waited for a
  // lock's last holder must find it free.
  bool is_close_awaited() const { return is_locked || (type == S_IFIFO && readable); }
  void note_lock(bool is_held) {
    is_locked |= is_held;
    is_still_locked = is_held;
  }
};

// How far a node has got with asking for a file: see SoleHolders.
struct WishForHome {
  std::uint64_t writes = 0;
  Instant first_write, next;
  std::optional<Instant> awaited_until;  // By programs that are to start.
};

// A node's share of one end. A home counts nodes, not processes, so fork, dup and most closes send nothing.
struct Holding final : Description, std::enable_shared_from_this<Holding> {
  Holding(Holdings& holdings, const Reference& to);
  ~Holding();

  Holdings* owner;  // Null once that is destroyed.
  Reference reference;
  Waiters waiters;
  Token hold = 0;
  bool may_close = false;  // Its close has waited for the backlog, and no process has had it since.
  absl::btree_set<Token> unanswered;

  // For an end that may be lent to this node.
  bool has_asked_for_loan = false;
  bool has_been_exported = false;  // It is in a process's image, so another node may hold it by now.

  // For a pipe's read end.
  std::unique_ptr<Assurance> assurance;
  bool is_assured() const {
    return assurance && assurance->moves == reference.address.moves && !reference.is_in_mid_write &&
           reference.failure == 0;
  }
  bool was_given_to_program = false;    // A real program's exit then takes over a close that is put off.
  std::function<void()> recall_intake;  // Set while there is one: other calls must wait for its end.

  // For a pipe's write end.
  std::uint32_t window = 0;  // The credit that this node asks for. 0 until it writes often.
  std::uint32_t credit = 0;
  bool is_credit_exact = false;
  bool is_recalled = false;
  std::size_t written_behind = 0;  // And not yet acknowledged.
  std::optional<Instant> last_answer;

  WishForHome wish;  // For a file.
};

class Holdings {
 public:
  Holdings(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes);
  ~Holdings();

  Holding* find(const End& end) const;

  // Gives the end of a job's backlog, which a close must not overtake.
  std::function<Debt(JobId)> end_of_backlog = [](JobId) { return Debt{}; };
  std::function<void(const Holding&)> on_credit_recalled = [](const Holding&) {};

  void set_keeper(BacklogKeeper& keeper) { keeper_ = &keeper; }
  using OnLoan = std::function<void(JobId, std::shared_ptr<Holding>, const Answer&)>;
  void on_loan(OnLoan handler) { loan_ = std::move(handler); }

  std::function<std::uint32_t(Pid)> family_of = [](Pid) { return 0; };  // See Request::family.
  // A process that only holds a lock makes no call that could tell it of the loss.
  std::function<void(JobId)> on_damaged = [](JobId) {};
  // Keeps the job from ending until the result is called, since that may yet be due.
  std::function<std::function<void()>(JobId)> expect_damage = [](JobId) { return [] {}; };

  // For an end that has just been made here, and so already counts this node.
  Stream add(Reference reference);
  // For an end that a process has brought with it.
  Stream share(const Reference& reference);
  Stream share_here(Reference reference, std::uint32_t moves);  // Its home is this node.
  // KernelHooks::watch_holdings.
  KernelHooks::Confirm watch(const std::function<void()>& action);
  KernelHooks::Confirm unconfirmed(JobId job);  // KernelHooks::unconfirmed_holdings.
  // For Unlocks, inside `watch`. The first adds all that the job has closed here, and the closes of its real
  // programs' read ends that are put off. The second takes all that is watched, if a lock's file is among it,
  // and otherwise gives null.
  void watch_unlocks(JobId job);
  KernelHooks::Confirm take_watched_unlocks();
  // For LeftCopies. Until the token is answered with Held, the job's exits here that close such an end wait.
  Token await_let_go(JobId job, Incarnation source);
  // Of the job's closes before the first token, and of the sources that it awaited before the second.
  bool has_unanswered(JobId job, Token closed_before, Token arrived_before) const;
  Token next_token() const { return next_token_; }
  // Called for each such end in an image that is being restored. The result lives as long as that of `watch`.
  std::function<std::shared_ptr<void>(const Reference&)> on_arrival = [](const Reference&) {
    return nullptr;
  };
  bool has_slow_unlock(JobId job) const;
  void give_up_slow_unlocks(JobId job);

  // `call` is on a Holding. If it is told to wait, it joins `waiters`.
  void ask(const std::shared_ptr<Call>& call, Waiters& waiters);
  // Sends a stretch of the job's backlog, and again if need be.
  void deliver(JobId job, std::shared_ptr<Holding> holding, Debt after, Debt last);
  std::vector<Assurance> assurances_of_dead_homes() const;
  // How much more may be written behind now.
  std::size_t credit_left(const Holding& holding) const;
  bool has_call_in_flight(const Holding& holding) const;
  bool was_just_answered(const Holding& holding) const;

  std::optional<JobId> exporter_of(const End& end) const;  // If the end has been in an image made here.
  absl::btree_set<JobId> exporters_of_read_ends() const;   // Of pipes.
  std::vector<NodeId> homes_of_files(JobId job) const;     // Regular ones.
  bool holds(const End& end) const { return find(end) != nullptr; }

  std::size_t size() const { return holdings_.size(); }
  std::size_t unanswered() const { return requests_.size() + holds_.size(); }

 private:
  friend struct Holding;
  struct OpenRequest {
    std::weak_ptr<Call> call;
    std::shared_ptr<Holding> holding;  // The home must outlast the request, even if the call does not.
    Waiters* waiters;
    JobId job;
    Debt after = 0, last = 0;  // Unless `last` is 0, it has no call, and is a Deliver.
    Incarnation home;          // None while it waits for a successor to a dead or former one.
    bool is_repeat = false;    // A home that has died may have served it.
  };
  struct OpenHold {  // Or a claim, or a release that an exit waits for.
    End end;
    Incarnation home;
    std::vector<std::function<void()>> on_answer;
    std::optional<JobId> unlocks_for;  // It is the release of a locked file, or of a pipe's read end.
    bool ends_lock = false;          // Unless it is answered, the lock may have gone before its holders did.
    bool is_new = false;             // No home has counted this node yet.
    std::function<void()> on_noted;  // As `on_answer`, or once an arbiter has it.
    enum class Unlock : std::uint8_t {
      none,
      asked,
      slow
    } unlock = Unlock::none;  // No view waits for a slow one.
    bool is_let_go = false;   // Nor for this: see `await_let_go`.

    bool is_slow_unlock_of(JobId job) const { return unlock == Unlock::slow && unlocks_for == job; }
  };

  struct LateClose {  // One that waits for the job's backlog.
    JobId job;
    Debt debt = 0;
    std::shared_ptr<Holding> holding;  // Null once it has been let go.
    bool is_of_lock = false;
    bool is_for_exit = false;
    bool is_done = false;
    std::vector<std::function<void()>> on_done;
  };

  KernelHooks::Confirm take_watched();
  void on_slow_close(Token token);
  void confirm(const std::vector<Token>& tokens, std::function<void()> done);
  bool must_wait(JobId job, Debt debt, bool is_for_exit) const;
  bool put_off_close(const Holding& closed);
  void close_when_due(const std::shared_ptr<LateClose>& late);
  void take_over_closes(JobId job);
  void close(const Reference& reference);
  void send_hold(Token token, const Holding& holding);
  void send_release(const End& end, Incarnation home);
  void drop_hold(Token token);
  void on_reply(Reply reply);
  void on_redirect(const Redirect& redirect);
  void readdress(Holding& holding, const Address& address);
  bool is_with_dead_home(const OpenRequest& open) const;
  void open(OpenRequest request);
  void send_request(Token token);
  void on_overtaking(Token token);
  void stall_counts();
  std::optional<OpenRequest> take_request(Token token);
  void claim(Holding& holding);
  void send_claim(Token token, const Holding& holding);
  void resume_requests(Holding& holding);
  void on_lost(const Lost& lost);
  void on_view_change();

  Roster& roster_;
  Timers& timers_;
  Post& post_;
  Homes& homes_;
  BacklogKeeper* keeper_ = nullptr;
  OnLoan loan_;
  absl::btree_map<End, Holding*> holdings_;
  Token next_token_ = 1;
  absl::btree_map<Token, OpenRequest> requests_;
  absl::btree_map<Token, OpenHold> holds_;
  std::optional<std::vector<Token>> watched_;  // The holds that the action under way relies on.
  std::vector<std::shared_ptr<LateClose>> watched_closes_;
  std::vector<std::weak_ptr<LateClose>> programs_closes_;  // Of read ends, until the home has answered.
  std::vector<std::shared_ptr<void>> watched_arrivals_;
  Token overdue_ = 0;  // When the timer next rings, the requests before this one have taken too long.
  Timer count_timer_;
};

}  // namespace vproc::streams
