// A job in the foreground: vp lends it its streams, its terminal and its signals until it ends, through
// whichever node is alive.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "cli/explainer.h"
#include "cli/line_editor.h"
#include "cli/output_closer.h"
#include "cli/output_file.h"
#include "cli/signal_relay.h"
#include "cli/warning_queue.h"
#include "net/socket.h"

namespace vproc::cli {

// Who gets Ctrl-C and Ctrl-Z.
enum class Keys : std::uint8_t {
  whole_job,
  foreground_group,  // If an interactive shell has taken charge of the terminal; otherwise the whole job.
  line_editor,       // The same, and the job is a shell whose command lines we edit.
};

class Foreground {
 public:
  // Each gives vp's exit status.
  static int start(client::StartJob request, Keys keys);
  static int attach(JobId job);

 private:
  // An attempt whose needs still write to us, while a later one has the signals.
  struct Earlier {
    std::unique_ptr<client::Client> cluster;
    std::unique_ptr<Foreground> attempt;
  };

  Foreground(client::Client& cluster, Keys keys);

  static int run_attempts(client::StartJob request, Keys keys, client::ClientOptions options,
                          net::Fd last_flag = {});
  // These five are in overlapped_attempts.cc.
  bool run_until_overlap();
  bool could_overlap() const;
  void ask_if_may_overlap();
  void serve_earlier();
  void finish_earlier();
  int run_to_end();
  std::optional<JobRecord> await_fate(int status);
  int await_last_attempt(int status);
  bool should_run_again(const JobRecord& lost);
  void send_start();
  void send_attach();
  template <class Request>
  void send(const Request& request, client::IfLost if_lost);
  void note_on_record();
  void on_event(const client::JobEvent& event);
  void on_attached(const client::Attached& attached);
  void on_answer(const client::Answer<Status>& answer);
  void on_failure(const client::Failure& failure);
  bool may_close_output() const;
  void follow_output();
  void copy_output();
  void await_output_file();
  void seek_permits();
  void change_node(std::function<void()> change);
  void take(const Notices& notices);
  void on_frame(std::string_view frame);
  void share_terminal_use();
  void share_end_of_input();
  void watch_input();
  std::optional<Pgid> group_for_keys() const;
  SignalRelay::Handover handover() const;
  bool give_keys_back(Pgid gone);
  bool leader_has_terminal() const;
  bool shell_is_reading() const;
  std::optional<Pgid> offer_to_foreground(int signal);
  void on_interrupt();
  void on_suspending(bool has_begun);
  std::string reason_for_waiting() const;
  void on_first_process_lost();
  void drop_output_unless_read();
  void leave_if_only_silence_is_left();
  void give_up();
  void leave_if_shell_has_ended();
  void after(Duration delay, std::function<void()> action);
  bool is_done() const;
  void drop_own_notice();
  int finish();
  void pass_on_ctrl_c();

  client::Client& cluster_;
  const Keys keys_;
  const client::ClientToken token_{client::random_name()};
  net::Fd flag_ = net::raise_flag(static_cast<std::uint64_t>(token_));  // Shows that we have not exited.
  WarningQueue warnings_{cluster_.loop()};
  LineEditor devices_;
  ClientStreams streams_;
  SignalRelay relay_;
  Explainer explainer_;
  std::optional<OutputCloser> output_closer_;

  std::optional<client::StartJob> start_;  // Until the job is rejoined.
  std::optional<JobId> job_;
  client::CallId call_ = client::no_call;  // The one that carries the job.
  bool is_on_record_ = false;              // The job's record has named us as its client.
  client::NoteInput shared_input_;
  bool attached_once_ = false, shell_has_terminal_ = false;
  int refusals_ = 0;
  std::optional<int> status_;
  bool has_died_of_sigint_ = false;  // Its first process.
  Duration grace_ = client::StartJob().grace;
  TerminalUse shared_use_;      // What our node has been told.
  std::set<std::string> told_;  // The prompt notices, which are not repeated at the end.
  Notices notices_;
  std::optional<FollowedFile> output_file_;  // Of a job that was started detached.
  bool was_interrupted_ = false, has_lost_first_process_ = false;
  bool drop_output_ = false;
  Earlier earlier_;
  bool may_ask_to_overlap_ = false;
  bool may_overlap_ = false;  // Its node has just said that the next attempt may begin.
};

// For `vp run --detach`: prints the job's ID.
int start_detached(client::StartJob request);

}  // namespace vproc::cli
