// The two locks that no file server keeps for a farm: an flock on a shared folder, and the right to use an
// SQLite database in WAL mode, whose users must share memory. Each path's *registrar* is a coordinator.
//
// A node *claims* a path for a job from the registrar before a process there takes a lock on it. The claim
// outlasts the lock, so later locks cost no message. When another machine wants it, the claimant asks its
// kernel, and gives the claim up unless the lock is held or being taken. A registrar grants nothing until
// it has every member's claims.
//
// A machine whose processes pass a lock among themselves would keep it for ever. So once another machine has
// waited for a while, new waiters there *give way*: they are told that the lock is elsewhere.
//
// A folder is claimed by its path and then by its number, so that it stays locked through a rename.
//
// A job's lock on a stream is claimed by one node, and is held by its one taker there.
//
// A lock's holder may go on to another node of the machine. So a claim stays while its job is on the machine.
#pragma once

#include <map>
#include <set>

#include "base/lifetime.h"
#include "streams/file_system.h"
#include "ties/registrars.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Locks {
 public:
  // A database is claimed by one machine, whatever the kind of the locks that it holds there.
  enum class Mode : std::uint8_t { read, write, database, stream };
  using Done = std::function<void(NodeId holder)>;

  Locks(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel, Registrars& registrars,
        FileSystem& files);

  // Gives a node of another machine where the lock is held. After no_node, the process counts as holding it
  // until it has `tried`, or has left this node, unless it `only_asks`.
  void claim(const Vproc& process, const Sought& sought, Mode mode, Done done);
  void tried(const Vproc& process, const TriedLock& lock);
  void seek_stream(const Vproc& process, const Sought& sought,
                   const TieKeeper::OnSought& done);  // To lock or unlock.

  std::size_t size() const { return ours_.size() + table_.size() + requests_.size() + searches_.size(); }

 private:
  struct Key {
    std::string name;  // A path, or the name of a FileNumber.
    Mode mode;
    JobId job;
    auto operator<=>(const Key&) const = default;

    Key of_no_job() const { return {name, mode, {}}; }
  };
  struct Claim {
    Job job;
    Mode mode = Mode::read;
    local::TestLock folder;   // Where its latest taker found it.
    std::uint64_t grant = 0;  // The number of the latest. A withdrawal that has crossed one is void.
    std::multiset<Pid> takers;
    std::uint64_t use = 0;   // A token that changes with each taker.
    std::uint64_t test = 0;  // The token of one that is under way.
    std::vector<std::function<void(bool is_held)>> after_test;
    Charge charge;
  };
  struct Request {
    Key key;
    local::TestLock folder;
    Pid process;
    bool only_asks = false, waits_its_turn = false;
    Done done;
  };
  // For a job's processes on the other nodes of this machine.
  struct Search {
    std::size_t unanswered = 0;
    int fruitless = 0;  // Rounds in a row. One can miss a process that is moving.
    bool is_wanted = false;
  };
  // Of other machines, for a write lock that is held here.
  struct Demand {
    Instant since, latest;
  };
  struct AskIfPresent;
  struct Present;
  struct Ask;
  struct Answer;
  struct Recall;
  struct Withdraw;
  struct Restate;
  struct Restated;

  NodeId registrar_for(const Key& key) const;
  void claim_all(const Vproc& process, std::vector<Key> keys, const Sought& sought, Done done);
  void claim_key(const Vproc& process, const Key& key, const Sought& sought, Done done);
  bool drop_taker(const Key& key, Pid taker);
  void test_kernel(const Key& key, FileCallback<local::Reply> done);
  void ask(std::uint64_t token);
  void on(NodeId asker, const Ask& ask);
  void on(const Answer& answer);
  void on(const Recall& recall);
  void keep_grant(const Answer& answer, const Vproc* process);
  void give_up_unless_agent_holds(const Key& key, std::function<void()> then);
  static bool may_outlast_job(const Key& key);
  void forget_ended_takers(Claim& claim) const;
  void ask_kernel(const Recall& recall);
  bool recall_for(NodeId asker, const Ask& ask, Mode mode);
  void note_demand(const Key& key);
  bool must_give_way(const Key& key) const;
  void answer(const Recall& recall, bool is_held);
  void take(std::uint64_t token);
  void give_up_unless_held(const Key& key, std::function<void(bool is_held)> then);
  void give_up(const Key& key);
  void find_neighbours();
  bool has_left_machine(JobId job);
  void search_again();
  void start_view(const ViewChange& change);
  void finish_recovery();
  void sweep();

  Roster& roster_;
  const Timers& timers_;
  Post& post_;
  Kernel& kernel_;
  Registrars& registrars_;
  FileSystem& files_;
  std::map<Key, Claim> ours_;
  std::map<Key, Demand> demands_;  // By the keys of our claims, with no job.
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_token_ = 0;
  std::size_t unconfirmed_ = 0;  // Of the claims that were restated in this view.
  Barrier::Done on_recovered_;
  Timer sweep_timer_;
  Key last_swept_{};
  std::map<JobId, Search> searches_;
  std::vector<Incarnation> neighbours_;  // The other nodes of this machine.
  ViewNumber neighbours_since_ = 0, neighbours_found_in_ = 0;

  std::map<Key, std::map<NodeId, std::uint64_t>> table_;  // As a registrar: each claimant's grant.
  Lifetime lifetime_;
};

}  // namespace vproc::ties
