// A cluster of one node, with one job and that job's client, all in this process.
#pragma once

#include <boost/asio/io_context.hpp>

#include "files/real_files.h"
#include "files/standard_devices.h"
#include "frames/outcomes.h"
#include "native/native_host.h"
#include "node/node.h"
#include "shell/host.h"
#include "vsh/front.h"
#include "vsh/inheritance.h"

namespace vproc::vsh {

class LoneNode {
 public:
  LoneNode(Front front, const ShellOptions& options);

  // Exits when the job has ended.
  [[noreturn]] void run(Inheritance inheritance);

 private:
  ShellOptions with_look_at_front(ShellOptions options);
  void turn();
  void follow_front();
  bool is_signal_coming(Pid shell);
  void follow_end();
  void follow_stop();
  void wait_for_work();
  void start(Inheritance inheritance);
  Descriptors adopt(const Inheritance& inheritance);
  void on_leader_exit(const LeaderExit& exit);
  void watch_signals();
  void forward(Front::Signal signal);
  void signal_subshells(int signal);
  void kill(Scope target, int signal);

  Front front_;
  boost::asio::io_context loop_{BOOST_ASIO_CONCURRENCY_HINT_1};
  Node node_;
  agent::Agents agents_;
  RealFiles files_;
  Streams streams_;
  NativeHost programs_;
  ShellHost shell_;
  frames::Outcomes outcomes_{node_.kernel(), files_};
  StandardDevices devices_;
  ClientStreams terminal_;  // Other inherited descriptors are plain files, which real programs use directly.
  std::unique_ptr<Attachment> attachment_;
  std::shared_ptr<void> signal_watch_;

  Job job_;
  std::uint64_t kills_ = 0;
  bool is_stopped_ = false;  // The whole job, by SIGTSTP.
  enum class Followed : std::uint8_t { nothing, stop, end } followed_ = Followed::nothing;
  bool is_stop_coming_ = false;  // It has been followed, and the node has yet to take that task.
  Instant next_stop_look_;
  Timer look_timer_;
  std::optional<Status> status_;  // The leader's, once it has ended.
  bool has_job_ended_ = false;
};

}  // namespace vproc::vsh
