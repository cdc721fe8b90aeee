// Where processes listen, so that one which finds nothing on its own machine can be told.
//
// A socket on a shared path is listed for the whole farm, and all else for its job. A registrar says
// "nowhere" only once it has every member's entries.
#pragma once

#include <map>
#include <ranges>
#include <set>

#include "ties/places.h"
#include "ties/registrars.h"
#include "vproc/kernel.h"

namespace vproc::ties {

class Listeners {
 public:
  Listeners(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
            Registrars& registrars, const Places& places);

  // It is listed until no process of the job on this node is tied to it.
  void announce(const Vproc& process, const Thing& address, std::function<void()> done);
  // Gives no_node if there is no listener, or there is one on this machine.
  void find(JobId job, const Thing& address, std::function<void(NodeId)> done);
  // Gives a node where the job uses that FIFO. If there is none, that is this node with `settles_here`, which
  // must then announce it or give it up, and otherwise no_node.
  void meet(JobId job, const Thing& fifo, bool settles_here, std::function<void(NodeId)> done);
  void give_up(JobId job, const Thing& fifo);
  // For a file that `process` is about to write through a mapping. Gives a node of another machine where a
  // living process of its job does that. With no_node, the file is listed while the process is here. False if
  // the job may have no more listed, and then `done` is not called.
  bool gather(const Vproc& process, const std::string& file, std::function<void(NodeId)> done);
  // For a name that has been made in /dev/shm. Gives a node of another machine where the job has that too.
  // With no_node, it is listed while a process here is tied to it.
  void claim_name(const Vproc& maker, const std::string& path, std::function<void(NodeId)> done);
  void inherit_files(const Vproc& parent, Pid child);
  void unmap_file(const Vproc& process, const std::string& file);
  void unmap_files(const Vproc& process);

  std::size_t size() const { return ours_.size() + table_.size() + questions_.size(); }

 private:
  using Key = std::pair<JobId, Thing>;  // With no job, for the whole farm.
  struct Listen;
  struct Listed;
  struct Withdraw;
  struct Find;
  struct Found;
  struct Verify;
  enum class Aim : std::uint8_t { far_listener, partner, partner_or_here };
  struct Announcement {
    bool is_listed = false;
    std::set<Pid> sharers;
    std::vector<std::function<void()>> waiters;
    Charge charge;
  };
  struct Question {
    Key key;
    Aim aim;
    std::function<void(NodeId)> done;
  };

  Key key_of(JobId job, const Thing& address) const;
  void announce(const Key& key, MemoryAccount& payer, std::function<void()> done);
  NodeId registrar_of(const Key& key) const;
  bool is_current(ViewNumber view) const { return view == roster_.view().number; }
  std::ranges::subrange<std::map<Key, Announcement>::iterator> files_of(JobId job);
  void on(const Listed& listed);
  void on(const Found& found);
  void on(Incarnation asker, const Verify& question);
  void ask(std::uint64_t token);
  void forget_ended_sharers(Announcement& announcement) const;
  NodeId find_served_twin(const Key& key, NodeId asker) const;
  void answer(Incarnation asker, const Find& question);
  void start_view(const ViewChange& change);
  void finish_recovery();
  void withdraw_unused();

  Roster& roster_;
  Post& post_;
  Kernel& kernel_;
  Registrars& registrars_;
  const Places& places_;
  std::map<Key, Announcement> ours_;
  std::size_t unlisted_ = 0;  // Of ours.
  std::map<std::uint64_t, Question> questions_;
  std::uint64_t last_token_ = 0;
  Barrier::Done on_recovered_;
  Timer sweep_timer_;

  std::map<Key, std::set<NodeId>> table_;  // As a registrar.
};

}  // namespace vproc::ties
