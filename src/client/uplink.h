// A client's line to some node. It notices when that node has died or fallen silent, and finds another.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "client/client.h"
#include "client/standby.h"
#include "membership/types.h"
#include "net/dialer.h"

namespace vproc::client {

class Uplink {
 public:
  struct Listener {
    std::function<void(std::string_view)> on_frame;
    std::function<bool()> needs_verdict;  // Silence alone is no reason to leave just now.
    std::function<std::vector<std::string_view>()>
        urgent_frames;  // Of the hurried calls that are unanswered.
    std::function<void()> on_reconnect;
    std::function<void()> on_out_of_touch;
    // After each search that failed: the time since the one before, and how long a call should wait in all.
    // The searches go on in any case, for the sake of later calls.
    std::function<void(Duration spent, Duration persistence, const std::string& why)> on_search_failed;
  };

  Uplink(const ClientOptions& options, Listener listener);
  ~Uplink();

  Answer<void> connect();
  NodeId node() const { return node_; }
  boost::asio::io_context& loop() { return loop_; }
  bool send(std::string_view frame);  // False if it was dropped, since there is no line.
  // For a request that has just been sent, and must not wait until we have given our node up. If that node is
  // silent for a moment, another gets the request too, and the first reply counts.
  void hurry(std::string_view frame);
  bool has_input() const;
  bool move_on();              // False if no node answered.
  void leave_refusing_node();  // Its line holds no job, and so is not kept.
  bool move_to(NodeId node);
  // If our ticket has lapsed, connects anew with one from this machine: from its file, if that has been
  // replaced, or from a node here, which needs none.
  bool go_home_for_ticket();
  std::optional<net::Passport> passport() const;
  void take_passport(std::string_view bytes);
  void take_job_ticket(std::string_view bytes);
  bool has_saved_ticket() const { return dialer_.passport() && !dialer_.has_passport_from_node(); }
  void learn_addresses(const std::vector<NodeRow>& nodes);
  void keep_elsewhere(const std::string& frame);
  void prepare_to_stop();
  bool is_out_of_touch() const { return is_out_of_touch_; }
  void yield_to(int fd) { yield_to_ = fd; }
  void while_searching(std::function<void()> listener) { dialer_.while_searching = std::move(listener); }

 private:
  struct Line;

  bool redial_with_saved_ticket();
  Answer<NodeId> find_node_on(std::string_view machine);
  Answer<bool> look_up_address(NodeId node, Duration patience);
  void adopt(net::Dialed dialed);
  std::vector<NodeId> nodes_tried() const;
  void note_sign_of_life();
  void await_input();
  void flush();
  void await_tick(Duration delay);
  void tick();
  bool is_said_to_be_down();
  void await_urgent_check();
  void check_urgently();
  void open_side_line();
  void await_side_input();

  ClientOptions options_;
  Listener listener_;
  boost::asio::io_context loop_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  boost::asio::steady_timer ticker_{loop_};
  boost::asio::steady_timer urgent_timer_{loop_};
  net::Dialer dialer_;
  NodeId node_{};
  std::shared_ptr<Line> line_;       // Null from when it is closed until another is found.
  std::shared_ptr<Line> side_line_;  // For hurried requests, until our own node speaks.
  enum class Doubt : std::uint8_t { none, pinged, went_aside } doubt_ = Doubt::none;
  bool is_check_due_ = false;
  int side_lines_ = 0;  // For the present urgent calls. Each one repeats them to the whole job.
  // Lines that we left stay open. Closing one would tell its node that we had vanished, and it might hang
  // up our job before it learned that we are elsewhere.
  std::deque<net::Dialed> former_;
  std::optional<Standby> standby_;
  net::Key ticket_of_line_{};
  bool has_stopped_ = false;
  std::string kept_elsewhere_;  // Its request, which waits here while the cluster has no other machine.
  Duration silent_for_{};  // Counts ticks, so that time that we spent stopped is not held against the node.
  Instant last_search_ended_{};
  bool is_out_of_touch_ = false;
  int yield_to_ = -1;
  bool found_nobody_ = false;  // In the last search.
};

}  // namespace vproc::client
