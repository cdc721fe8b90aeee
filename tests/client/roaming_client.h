// What `vp run` does, on a simulated clock: it runs one job, serves its streams, and changes node when its
// own closes the line or falls silent. The lines that it leaves stay open, and it reads them no more.
#pragma once

#include <deque>

#include "services.h"
#include "sim/shells/memory_devices.h"

namespace vproc::test {

class RoamingClient {
 public:
  explicit RoamingClient(sim::Cluster& cluster);

  void run(const std::string& script, NodeId node, PlacePolicy place = PlacePolicy::random,
           Duration grace = 2s);
  void press_ctrl_c();
  void move_on(NodeId node = no_node);  // To that node, or to any.
  void vanish();
  // SIGSTOP and SIGCONT.
  void freeze() { frozen_ = true; }
  void thaw();
  void say_stopped(bool stopped) { ask(client::ClientStops{stopped}); }
  // For a client on a machine with no node. Nothing passes either way while its link is down.
  void unplug() { unplugged_at_ = cluster_.now(); }
  void plug_in();

  bool await_output(std::string_view text, Duration limit = 60s);
  std::optional<Status> await_end(Duration limit);

  sim::MemoryDevices devices;
  std::optional<JobId> job;
  std::optional<Status> status;
  Notices notices;
  bool has_lost_first_process = false;
  bool is_remote = false;
  Duration round_trip{};         // To its node and back. All of it is added to the way there.
  std::optional<Error> failure;  // Why it gave up.

 private:
  struct Wire;
  struct Line;

  template <class Request>
  client::CallId ask(const Request& request) {
    send(client::request_frame(++last_call_, request));
    return last_call_;
  }
  void send(std::string frame);
  void carry(const std::shared_ptr<Wire>& wire, std::function<void(Session&)> input);
  void deliver_next(const std::shared_ptr<Wire>& wire);
  void adopt(std::shared_ptr<Wire> wire);
  void read();
  void handle(const client::AnswerFrame& answer);
  void on_failure(Error error);
  void tick();

  sim::Cluster& cluster_;
  ClientStreams streams_;
  std::vector<std::shared_ptr<Wire>> wires_;  // The last is in use.
  std::optional<client::StartJob> start_;
  std::optional<client::InterruptJob> interrupt_;
  Duration grace_{}, silent_for_{};
  client::CallId last_call_ = client::no_call, job_call_ = client::no_call, interrupt_call_ = client::no_call;
  std::optional<Duration> unplugged_at_;
  std::vector<std::shared_ptr<Wire>> unsent_;  // One entry for each input that waits for the link.
  bool frozen_ = false, gone_ = false;
};

}  // namespace vproc::test
