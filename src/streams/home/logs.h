// Appends from two machines overwrite each other on a file server. So all of the farm's openings of one
// shared file for appending have their homes on one node, the log's *keeper*. That is the first to open it,
// for as long as the log is in use there.
//
// A *registrar* names the keepers. It is the coordinator that the log's inode picks. It keeps its table for
// as long as the coordinators stay the same. When they change, the keepers fill the new registrars' tables,
// and no new keeper is named until a muster has shown that they all have.
//
// A gateway may *watch* an inode for a client that appends by itself. No log with that inode then gets a new
// keeper until the watch has been recalled and has ended. While it has no keeper, clients take turns
// in the same way. log_watches.cc has that part.
//
// Invariant: a node gives a log up only when none of its openings there can write, and a new keeper asks the
// file server for the size before any of its own does. A keeper may be declared dead and yet go on, so no
// append waits in its machine's cache: see files::flags_to_open.
#pragma once

#include "streams/home/handover.h"
#include "vproc/notice.h"

namespace vproc::streams {

Notice risk_to_appends(std::string_view path, int error);  // For a log that its keeper cannot open.

class Logs {
 public:
  using Key = LogName;
  using Found = std::function<void(bool is_here)>;
  struct Hooks {
    std::function<bool()> are_machines_apart;  // Whether the cluster may have more than one.
    std::function<void(JobId, const Notice&)> notify;
  };
  // Sets the hooks of `homes` that concern logs.
  Logs(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes, Handover& handover,
       FileSystem& files, Hooks hooks);

  bool are_machines_apart() const { return hooks_.are_machines_apart(); }
  void seek_for_program(const Key& key, JobId job, Found done);  // As Streams::seek_keeper.
  bool may_be_clients(const Job& job, const Key& key) const;     // See holder/clients_logs.h.
  std::shared_ptr<LogUse> use_of(const Key& kept) const { return kept_.at(kept).use; }
  std::size_t size() const {
    return kept_.size() + seekers_.size() + table_.size() + watches_.size() + watchers_.size();
  }

  struct Watcher {
    std::function<void(std::vector<OpenFileStatus>)> found;  // The logs with that inode that have keepers.
    std::function<void()> recalled;  // It is to end soon. If nothing has been found yet, nothing will be.
  };
  Token watch(std::uint64_t inode, Watcher watcher);
  void end_watch(Token ticket);

 private:
  static constexpr Duration retry_interval = 10ms;

  struct Seeker {
    JobId job;
    std::variant<StreamId, Found> who;
  };
  struct Claim;
  struct Keeper;
  struct Withdraw;
  struct Query;
  struct BeginWatch;
  struct Watched;
  struct EndWatch;
  struct Recall;
  struct Describe;
  struct Described;
  struct Watch {
    enum class Stage : std::uint8_t { asking, found, given_up };
    std::uint64_t inode = 0;
    Watcher watcher;
    Stage stage = Stage::asking;
    std::size_t unheard = 0;  // Of the keepers.
    std::vector<OpenFileStatus> logs;
  };
  using WatchName = std::pair<std::uint64_t, RequestName>;  // With its inode.
  struct Recalled {
    absl::btree_set<WatchName> watches;
    std::function<void()> then;
  };
  struct Listing {
    NodeId keeper{};
    JobId job;  // That it was named for.
  };
  struct Kept {
    std::shared_ptr<LogUse> use = std::make_shared<LogUse>();  // Each of its homes here has a share.
    bool is_idle = false;                                      // Since the last sweep.
    std::uint64_t last_use = 0;                                // As `uses_` counts.
    bool is_unclaimed = false;  // A watcher may take it for unused, so its next user asks the registrar.
  };

  NodeId registrar_of(const Key& key) const;
  Kept* find_claimed(const Key& key);
  bool awaits_whole_table(std::function<void()> again);
  void gather(const std::shared_ptr<Home>& home);
  void seek(const Key& key, const StreamId& id);
  void ask_registrar(const Key& key, Seeker seeker);
  void claim(const Key& key, const Seeker& seeker);
  void seek_soon(const Key& key, const StreamId& id);
  void answer(Incarnation asker, const Claim& claim);
  std::pair<Key, Listing> find_or_list(NodeId asker, const Claim& claim);
  void on(const Keeper& keeper);
  void on(const Query& query);
  void join(const std::shared_ptr<Home>& home, Kept& kept);
  void send(const Key& key, const std::shared_ptr<Home>& home, NodeId keeper, int misses = 0);
  void keep_apart(const std::shared_ptr<Home>& home, int error);
  bool give_back(const std::shared_ptr<Home>& home, Incarnation locker, std::function<void()> again);
  bool heed_client(const std::shared_ptr<Home>& home, const Request& request,
                   const std::function<void(Answer)>& give);
  void find_size_anew(
      const std::shared_ptr<Home>& home, std::function<void()> then = [] {});
  void describe(const std::shared_ptr<Home>& home, const FileCallback<OpenFileStatus>& done);
  void warn_other_jobs(const OpenFile& log);
  void settle_here(Home& home);
  bool keeps(const Key& key, NodeId asker);
  static bool is_lent(const Kept& kept, const absl::btree_set<JobId>& jobs_with_programs);
  void withdraw(const Key& key);
  void sweep();
  void ask_borrower(JobId job, const std::shared_ptr<std::vector<Key>>& keys);
  void review_tenure(const ViewChange& change);
  void start_view();
  void finish_recovery();

  // log_watches.cc
  void listen_for_watches();
  void on(Incarnation from, const BeginWatch& begin);
  void on(Incarnation from, const Watched& watched);
  void on(Incarnation from, const Describe& question);
  void on(const Described& answer);
  void describe_lent(const Key& key, const FileCallback<OpenFileStatus>& done);
  static void conclude(Watch& watch);
  void give_up_watch(Token ticket);
  void recall_watches(std::uint64_t inode, std::function<void()> then);
  void repeat_watches();

  Roster& roster_;
  Post& post_;
  Barrier& barrier_;
  Homes& homes_;
  Handover& handover_;
  FileSystem& files_;
  Hooks hooks_;
  absl::btree_map<Key, Kept> kept_;
  absl::btree_map<Key, std::vector<Seeker>> seekers_;  // Those that await the registrar's answer.
  std::vector<std::pair<Key, StreamId>> put_off_;
  std::uint64_t uses_ = 0, inquiries_ = 0;  // So far: of kept logs, and of borrowers.
  absl::btree_set<JobId> asked_borrowers_;
  std::size_t unlisted_ = 0;  // Of those that we kept when this view began.
  Barrier::Done on_recovered_;
  Timer sweep_timer_, retry_timer_;
  absl::btree_map<Token, Watch> watches_;
  Token last_ticket_ = 0;
  std::vector<Token> unsure_watches_;  // To be given up at the next retry.

  absl::btree_map<Key, Listing> table_;  // As a registrar.
  absl::btree_set<WatchName> watchers_;
  std::vector<Recalled> recalled_;
  struct Tenure {
    std::vector<NodeId> coordinators;
    ViewNumber since = 0, until = 0;  // We have seen every view between these.
  } tenure_;
  std::vector<std::function<void()>> deferred_;  // Until the table is whole.
  Lifetime lifetime_;                            // File calls may outlast us.
};

}  // namespace vproc::streams
