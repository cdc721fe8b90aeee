// What the real programs of one agent share, and the turn that moves them.
#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <optional>

#include "agent/agent.h"
#include "base/lifetime.h"
#include "native/process/adjustments.h"
#include "native/process/circles.h"
#include "native/process/close_watchers.h"
#include "native/process/file_comparisons.h"
#include "native/process/inflow.h"
#include "native/process/lent_outputs.h"
#include "native/process/lock_probes.h"
#include "native/process/offset_watch.h"
#include "native/process/outflow.h"
#include "native/process/owed_pipes.h"
#include "native/process/own_terminals.h"
#include "native/process/pid_files.h"
#include "native/process/pipes_in_doubt.h"
#include "native/process/plain_locks.h"
#include "native/process/proxies.h"
#include "native/process/pumps.h"
#include "native/process/regulars.h"
#include "native/process/removed_files.h"
#include "native/process/shared_watches.h"
#include "native/process/unlisted_locks.h"
#include "native/process/unseen_looks.h"
#include "native/remote/remote_vproc.h"
#include "native/remote/streams.h"
#include "native/trace/scheduling.h"
#include "native/trace/tracer.h"
#include "native/trace/zygote.h"
#include "procview/directory.h"

namespace vproc::native {

class Process;

Duration read_clock(clockid_t clock);

struct Services {
  Services(agent::Agent& agent, files::FileServer& files);
  ~Services();

  // Made for the first program. Throws std::runtime_error.
  Tracer& tracer();
  // A program is this much nicer than its job asks, so that programs which saturate every core cannot hold up
  // the daemon's heartbeats. Jobs thus keep the order, and the ratios, that their own niceness gives them.
  int added_niceness() const { return agent.is_fenced() ? programs_niceness : 0; }
  void listen_to(RealFd listener);  // Throws Refusal.

  const ties::Places& local_places() const;  // The usual ones, if there is only one machine.

  // Null if there is only one machine.
  const std::shared_ptr<files::SharedPaths>& shared_paths() const { return files_.shared_paths(); }
  bool has_neighbours() const { return files_.has_neighbours(); }  // Other nodes on this machine.
  void note_if_on_model(bool is_so) { is_on_jobs_model = is_so && !unseen_looks.has_lost_mount(); }
  // Whether that is a FIFO whose other end may be on another node of this machine.
  bool is_fifo_to_neighbour(pid_t tid, int fd) const;
  // Whether it appends to one of `near_logs`, and would leave the bytes in this machine's cache.
  bool appends_to_cache(pid_t tid, int fd) const;
  bool serves(int fd) const { return std::ranges::count(files_.descriptors(), fd) != 0; }  // For the daemon.
  std::set<procfs::Inode> open_files() const;  // The agent's and its programs'.

  RemoteVproc& add_child();
  void forget(bridge::Key process);
  void queue_step(bridge::Key process);
  void wake(bridge::Key process) const;  // Unless it has gone.
  // Once the last copy of the result is gone, `then` is called from the event loop, and a turn follows.
  std::shared_ptr<void> make_token(std::function<void()> then);

  agent::Agent& agent;
  Timers timers;
  Daemon daemon;
  RemoteStreams streams;
  Proxies proxies;
  PidFiles pid_files{agent, daemon};
  Circles circles{*this};
  OffsetWatch offset_watch{agent.channel()};
  Outflow outflow{*this};
  Pumps pumps{*this};
  Inflow inflow{*this};
  OwnTerminals own_terminals{agent.loop(), daemon};
  UnlistedLocks unlisted_locks{timers, [this] { return open_files(); },
                               [this](std::string_view path) { return may_be_shared(path); }};
  // Files whose locked description we have held for processes elsewhere. Each has the time until which a
  // flock that it has refused is tried again, if there is one.
  std::map<procfs::Inode, std::optional<Instant>> lent_locks;
  std::set<procfs::Inode> once_locked;          // By flock, or by an open file's record lock.
  std::set<procfs::Inode> locked_shared_files;  // By a program, at any time.
  const std::shared_ptr<PlainLocks> plain_locks = std::make_shared<PlainLocks>();
  std::set<procfs::Inode> far_logs;  // Kept elsewhere, though a program here has been left a real descriptor.
  std::set<procfs::Inode> near_logs;  // Kept here, where a program has set O_APPEND without O_DSYNC.
  std::set<procfs::Inode>
      given_to_strangers;  // Through a socket. We cannot see whether they still have them.
  CloseWatchers close_watchers{agent};
  Zygote zygote;
  std::optional<ties::Places> places;  // Empty if there is only one machine.
  bool may_copy_ahead = false;
  std::atomic<bool> is_on_jobs_model = false;  // The daemon has said so: see bridge::Compared.
  std::set<std::uint64_t> own_mounts;          // The IDs of those that the job has made.
  std::map<const Vproc*, Process*> processes;
  procview::Directory directory;
  Adjustments adjustments{*this};
  RemovedFiles removed_files{*this};
  SharedWatches shared_watches{*this};
  PipesInDoubt pipes_in_doubt{*this};
  OwedPipes owed_pipes{*this};
  LockProbes lock_probes{*this};
  FileComparisons file_comparisons{*this};
  UnseenLooks unseen_looks{*this};
  LentOutputs lent_outputs{*this};
  const std::shared_ptr<Regulars> regulars = std::make_shared<Regulars>(*this);

 private:
  RemoteVproc* find(bridge::Key process) const;
  template <class Message>
  auto to_process();
  void expect_proxy(pid_t tid) const;
  void check_name(const bridge::FileNamed& answer);
  void find_users(const bridge::FindPipeUsers& question);
  bool may_be_shared(std::string_view path) const;
  bool may_have_flock(const local::TestLock& test) const;
  void turn_soon();
  void turn();
  void set_alarm();

  const files::FileServer& files_;
  std::optional<Tracer> tracer_;
  std::map<bridge::Key, std::unique_ptr<RemoteVproc>> vprocs_;
  std::vector<bridge::Key> runnable_;
  bridge::Key children_ = 0;
  bool will_turn_ = false;
  boost::asio::steady_timer alarm_;
  std::optional<Instant> alarm_at_;
  Lifetime lifetime_;
};

}  // namespace vproc::native
