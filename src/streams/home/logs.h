// Appends from two machines overwrite each other on a file server. So all openings of one shared
// file for appending, by the jobs that began on one machine, have their homes on one node, the log's
// *keeper*. That is the first to open it, for as long as the log is in use there. But a client appends to its
// own files itself, so their keeper is on the machine where its job began, if a node there takes work.
//
// A *registrar* names the keepers. It is the first node that is up on that machine, or else on the next. Its
// table is rebuilt in every view, and it names a new keeper only in a settled one.
//
// Invariant: a node gives a log up only when none of its openings there can write, and a new keeper asks the
// file server for the size before any of its own does.
#pragma once

#include "streams/home/handover.h"
#include "vproc/notice.h"

namespace vproc::streams {

Notice risk_to_appends(std::string_view path, int error);  // For a log that its keeper cannot open.

class Logs {
 public:
  // By Job::submitted_on and by inode, since a file may have several names. Two files with one number merely
  // share a keeper.
  using Key = std::pair<std::string, std::uint64_t>;
  using Found = std::function<void(bool is_here)>;
  struct Hooks {
    std::function<bool()> are_machines_apart;  // Whether the cluster may have more than one.
    std::function<void(JobId, const Notice&)> notify;
  };
  // Sets the hooks of `homes` that concern logs.
  Logs(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Homes& homes, Handover& handover,
       FileSystem& files, Hooks hooks);

  void seek_for_program(const Job& job, std::uint64_t inode, Found done);  // As Streams::seek_keeper.
  std::size_t size() const { return kept_.size() + seekers_.size() + table_.size(); }

 private:
  struct Seeker {
    JobId job;
    std::variant<StreamId, Found> who;
    bool is_clients = false;  // As in Claim.
  };
  struct Claim;
  struct Keeper;
  struct Withdraw;
  struct Query;
  struct Listing {
    NodeId keeper{};
    JobId job;  // That it was named for.
  };
  struct Kept {
    std::shared_ptr<LogUse> use = std::make_shared<LogUse>();  // Each of its homes here has a share.
    bool is_idle = false;                                      // Since the last sweep.
  };

  NodeId registrar_of(const Key& key) const;
  void gather(const std::shared_ptr<Home>& home);
  void seek(const Key& key, const StreamId& id);
  void seek_for_program(const Key& key, JobId job, bool is_clients, Found done);
  void ask_registrar(const Key& key, Seeker seeker);
  void seek_soon(const Key& key, const StreamId& id);
  void answer(Incarnation asker, const Claim& claim);
  NodeId name_keeper(NodeId asker, const Claim& claim);
  void on(const Keeper& keeper);
  void on(const Query& query);
  void join(const std::shared_ptr<Home>& home, Kept& kept);
  void send(const Key& key, const std::shared_ptr<Home>& home, NodeId keeper, int misses = 0);
  void keep_apart(const std::shared_ptr<Home>& home, int error);
  bool give_back(const std::shared_ptr<Home>& home, Incarnation locker, std::function<void()> again);
  void settle_here(Home& home);
  bool keeps(const Key& key, NodeId asker);
  static bool is_lent(const Kept& kept, const absl::btree_set<JobId>& jobs_with_programs);
  void withdraw(const Key& key);
  void sweep();
  void start_view();
  void finish_recovery();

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
  std::size_t unlisted_ = 0;  // Of those that we kept when this view began.
  Barrier::Done on_recovered_;
  Timer sweep_timer_, retry_timer_;

  absl::btree_map<Key, Listing> table_;  // As a registrar.
  std::vector<std::function<void()>> deferred_;
  Lifetime lifetime_;  // File calls may outlast us.
};

}  // namespace vproc::streams
