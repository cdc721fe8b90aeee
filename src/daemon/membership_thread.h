// Runs a daemon's Membership on a thread of its own, so that no heartbeat, grant or vote waits for the node's
// work. That thread has the datagram socket, a client of the store, and real-time priority if it may.
//
// The two threads share no state of the protocol. The loop learns of leases, views and its expulsion from one
// queue, in order. So the lease that it knows of is always its own incarnation's, and never longer than the
// true one. Every public method is for the loop's thread.
#pragma once

#include <thread>

#include "daemon/config.h"
#include "daemon/fault_injector.h"
#include "daemon/path_reports.h"
#include "membership/loop_aid.h"
#include "membership/loop_watch.h"
#include "membership/membership.h"
#include "net/datagrams.h"
#include "net/inbox.h"
#include "os/machine.h"
#include "os/priority_loan.h"
#include "os/thread_effort.h"

namespace vproc {

class MembershipThread {
 public:
  // As MembershipHooks, but all are called on the loop's thread, between turns.
  struct Hooks {
    std::function<void(Incarnation self)> admitted;
    std::function<void(ViewNews)> view_changed;
    std::function<void()> expelled;
    std::function<void()> displaced;
    std::function<void(bool had_lapsed)> lease_extended;
    std::function<void(const NodeSet&)> suspects_changed;
    std::function<Load()> load;
    std::function<void(std::string signed_obituary, std::vector<std::string> addresses)> will_changed;
    DataPathHooks data_path;
  };
  struct Means {
    net::Fd socket;
    const net::Credentials& credentials;
    EtcdOptions etcd;
    std::shared_ptr<net::Faults> faults;
  };

  // `poller` is the loop's.
  static net::Outcome<std::unique_ptr<MembershipThread>> start(net::Poller& poller,
                                                               const MembershipOptions& options, Means means,
                                                               Hooks hooks);
  ~MembershipThread();

  // Calls the hooks for what has happened. The poller does so too.
  void take_news();
  // If these stop, so does the thread, and the node is declared dead: see LoopWatch.
  void note_progress() { ++steps_; }
  void set_silent(bool is_silent) { is_silent_ = is_silent; }
  void set_in_demand(bool is_in_demand) { is_in_demand_ = is_in_demand; }
  void note_nodes_of_machine(std::size_t nodes);
  void rekey(const net::Credentials& credentials, const EtcdKeys& etcd_keys);

  // The rest are Membership's. These are as of the last news,
  Instant lease_end() const { return lease_end_; }
  const LoadHints& load_hints() const { return hints_; }
  const NodeSet& lossy() const { return lossy_; }
  bool is_cut_off() const { return is_cut_off_; }
  const Member* last_ended(NodeId node) const;  // Of its incarnations. Null if none has.
  // these return at once,
  void receive(std::string_view probe);
  void catch_up(ViewNumber view, NodeId peer);
  void set_draining(bool draining);
  void prove_folders(FolderProof proof);
  void note_settled(ViewNumber view);
  void note_ready(Incarnation self);
  void leave(std::function<void()> done, bool comes_back);
  // and these wait for the thread.
  bool set_drain_reason(const std::string& reason);
  bool set_setting(std::string key, std::string value, ViewNumber seen);
  Result<ViewNumber> edit_record(const RecordEdit& edit, const std::string& machine);
  std::string drain_reason();
  std::optional<Member> on_record(NodeId node);
  std::vector<NodeRow> table();

 private:
  MembershipThread(net::Poller& poller, NodeId node, Means& means, Hooks hooks);
  net::Outcome<> launch(net::Poller& poller, const MembershipOptions& options, EtcdOptions etcd);
  void report();
  template <class Question>
  auto ask(Question question);

  // For the thread.
  MembershipHooks membership_hooks();
  DataPathHooks data_path_hooks();
  void run();
  LoopWatch::Effort look_at_loop() const;
  void aid_starved_loop();
  void guard_against_loops_locks();
  void stand_still_while_loop_hangs();
  void tell_of_view(ViewNews news);
  void tell_of_lease();
  void tell_of_will();
  void warn_of_datagram(std::string_view why);
  const PathReport& path();

  // The loop's.
  Timers& loops_timers_;
  Hooks hooks_;
  std::size_t cores_ = os::usable_cores();
  PathReports path_reports_;
  Timer report_timer_{loops_timers_, [this] { report(); }};
  Instant lease_end_ = Instant::min();
  LoadHints hints_;
  NodeSet lossy_;
  std::map<NodeId, Member> ended_;
  std::pair<ViewNumber, Instant> last_catch_up_{};

  // The thread's.
  boost::asio::io_context context_{1};
  Timers timers_;
  net::Poller poller_{context_, timers_};
  FaultInjector fault_injector_;
  net::Datagrams datagrams_;
  std::unique_ptr<KeyedStore> store_;
  std::unique_ptr<Membership> membership_;
  os::ThreadEffort loops_effort_;
  LoopWatch loop_watch_{[this] { return look_at_loop(); }};
  LoopAid loop_aid_{[this] { return look_at_loop(); }};
  std::optional<os::PriorityLoan> loan_;  // While the thread runs.
  Instant guarded_at_{};
  Timer loan_timer_{timers_, [this] { aid_starved_loop(); }};
  Load load_;
  PathReport path_;
  Instant told_lease_end_ = Instant::max();  // Before an incarnation's first lease, none has lapsed.
  std::string obituary_;
  std::vector<std::string> obituary_addresses_;
  Instant next_warning_{};

  // Both's.
  std::unique_ptr<net::Inbox> news_, orders_;  // To the loop, and to the thread.
  std::atomic<std::uint64_t> steps_ = 1, rounds_ = 1;
  std::atomic<int> nodes_per_core_ = 1;
  std::atomic<bool> is_silent_ = false, is_in_demand_ = false, is_cut_off_ = false, is_stopping_ = false;
  std::thread thread_;
};

}  // namespace vproc
