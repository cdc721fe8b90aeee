// The part of an agent that serves its job's files. Its loop makes no call that could wait for a file server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <deque>
#include <map>

#include "agent/agent.h"
#include "files/protocol.h"
#include "files/shared_paths.h"

namespace vproc::files {

agent::PromptCalls::Lock pipe_lock(int fd);

class FileServer {
 public:
  explicit FileServer(agent::Agent& agent, os::SharedWords dropped = {});  // See SharedPaths.

  // Takes over a descriptor that is already open, whose S_IFMT bits are `type`. Send the result to the
  // daemon, for RealFiles::adopt.
  AdoptedFile adopt(int fd, std::uint32_t type);
  // Closes any other descriptor, on a thread. Calls on paths that come later wait a little for it.
  void close_later(int fd);
  // Calls `start` once the closes that have begun are over, or have stalled.
  void after_closes(std::function<void()> start);
  // Makes the file whose File::kernel_descriptor is `fd` fit to be given to a program, and returns `fd`.
  int lend(int fd);
  std::vector<int> descriptors() const;
  // Null if the cluster has only one machine.
  const std::shared_ptr<SharedPaths>& shared_paths() const { return shared_; }
  // Whether a FIFO can join the job's processes here to those of another node, with no word from the daemon.
  bool has_neighbours() const { return has_neighbours_; }

  // Called once a lock on one of its files has been taken or given up. `how` is as for flock. It may
  // set an errno, with which the call then fails.
  std::function<void(int fd, int how, int& error)> on_lock = [](int, int, int&) {};
  // Whether the job may have such a lock on this node. It must not wait for a file server.
  std::function<bool(const local::TestLock&)> may_hold = [](const local::TestLock&) { return true; };
  // Finds out whether some process on this machine waits for the close of that file.
  std::function<void(int fd, std::function<void(bool)> done)> find_watcher =
      [](int, const std::function<void(bool)>& done) { done(false); };
  // Calls `then` once the files of the real programs at that pipe have been swept.
  std::function<void(Sweep, int pipe, std::function<void()> then)> after_sweep =
      [](Sweep, int, const std::function<void()>& then) { then(); };

 private:
  struct Served {
    std::shared_ptr<Descriptor> descriptor;
    CallId opened_by = 0;
    agent::Workers::Lane lane = 0;
    std::deque<std::variant<FileRequest, CloseRequest>> waiting;
    bool is_busy = false;
    std::array<std::shared_ptr<void>, 2> watches;  // By Direction.
  };

  void share_mounts(ShareMounts message);
  template <class Operation, class Done>
  void run_on_path(CallId id, std::string_view path, const std::optional<Start>& start, Operation operation,
                   Done done);
  std::shared_ptr<Anchor> anchor_for(const Start& start);
  void open(OpenRequest request);
  void abandon(CallId id);
  void watch(WatchRequest request);
  template <class Request>
  void enqueue(Request request);
  void serve_waiting(int fd);
  void serve_pipe(const std::shared_ptr<Descriptor>& pipe, FileRequest request);
  void close(CallId id, int fd);
  void close_on_thread(std::shared_ptr<Descriptor> descriptor, agent::Workers::Lane lane,
                       std::function<void()> done);
  void release_held();
  void answer(CallId id, const OrErrno<std::string>& result);

  agent::Agent& agent_;
  os::SharedWords dropped_;
  std::shared_ptr<SharedPaths> shared_;
  bool has_neighbours_ = false;
  std::map<int, Served> files_;
  std::map<std::uint64_t, std::shared_ptr<Anchor>> anchors_;                   // By Start::number.
  absl::flat_hash_map<CallId, std::shared_ptr<std::atomic<bool>>> is_wanted_;  // Of the calls on paths.

  // A close takes effect before the calls that follow it, unless it stalls.
  std::map<std::uint64_t, std::unique_ptr<boost::asio::steady_timer>> recent_closes_;
  std::uint64_t closes_ = 0;
  std::deque<std::pair<std::uint64_t, std::function<void()>>>
      held_;  // With the number of closes before each.
};

}  // namespace vproc::files
