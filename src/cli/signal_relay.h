// Passes the signals that vp gets on to its job, so that the job feels as if it ran in vp's place.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <set>

#include "client/client.h"
#include "client/job_requests.h"
#include "client/process_requests.h"

namespace vproc::cli {

class SignalRelay {
 public:
  // While a shell hands the terminal over, a Ctrl-Z would be lost. It is kept until `send_kept_stop`, and
  // another goes at once. A shell that is only `busy` may be in a builtin such as `wait` instead, so the key
  // is not kept for long, unless it came with the line and that turns out to be `fg`.
  enum class Handover : std::uint8_t { none, busy, awaits_continue };

  struct Hooks {
    // Offers a terminal's signal to the job's foreground group. Empty if it is for the whole job.
    std::function<std::optional<Pgid>(int signal)> foreground;
    // That group was not there to take a Ctrl-C. Gives whether the key is then for the whole job.
    std::function<bool(Pgid)> found_nobody;
    std::function<Handover()> handover;
    std::function<bool()> is_full_screen;       // The job reads keys and not lines.
    std::function<void()> interrupted;          // At each INT, TERM or HUP for the whole job.
    std::function<void(bool)> suspending;       // From a Ctrl-Z, until vp stops or need no longer.
    std::function<void(bool)> unheard;          // While a Ctrl-C for a group finds no node.
    std::function<void()> stopping, continued;  // Around vp's own stop.
    std::function<void()> killing;              // SIGKILL has been sent to the whole job.
    std::function<void()> exasperated;  // Ctrl-C yet again, when the cluster has not acted on the last.
  };

  // From here on the signals are held, until `aim` names the job.
  SignalRelay(client::Client& cluster, Hooks hooks);

  void aim(const client::Attached& job);
  // The node that kept the grace is lost, so the new one must keep it.
  void on_reconnect();
  void on_shell_has_read();
  void send_kept_stop(bool has_continued);  // Unless it would still be lost.
  void on_out_of_touch();
  void follow_stop();                                                     // The job has stopped itself.
  bool had_ctrl_c() const { return had_ctrl_c_; }                         // From the terminal.
  bool is_interrupting() const { return stage_ == Stage::interrupting; }  // No node has answered yet.
  bool is_idle() const { return stage_ == Stage::running && queue_.empty() && !suspension_ && !is_warning_; }
  void on_job_ended();
  void release();  // The job is not ours, so from now on signals are for vp alone.
  // While a later attempt's relay takes the signals, and when that has gone.
  void stand_aside();
  void take_signals_back();
  bool awaits_record_of_stop() const { return suspension_ && suspension_->is_sent; }

 private:
  void await_signals();
  void take(int signal, bool from_terminal);
  void hold(int signal);
  bool is_echo(int signal, pid_t sender);  // The terminal is sender 0.
  void interrupt(int signal);
  void leave_detached_job(int signal);
  void interrupt_group(Pgid group);
  void keep_stop();
  void let_stop_lapse_at(Instant earliest);
  void warn_of_stop();
  void suspend();
  void announce_stop();
  void stop_if_safe();
  void stop_self(bool even_if_orphaned);
  void end_suspension();
  void resume_job();
  void send_in_turn(Scope target, int signal, std::function<void()> delivered = {},
                    std::function<void()> sent = {});
  void send_next();

  client::Client& cluster_;
  Hooks hooks_;
  boost::asio::posix::stream_descriptor signals_;
  bool deaf_to_terminal_ = false;  // vp was started with `&`, so the terminal's Ctrl-C is not meant for it.
  bool stands_aside_ = false;
  std::optional<client::Attached> job_;
  std::set<int> early_;  // What came before the job was named.

  enum class Stage : std::uint8_t { running, interrupting, in_grace, killing } stage_ = Stage::running;
  Instant killed_at_{};
  struct Arrival {
    int signal;
    pid_t sender;
    Instant time;
  };
  std::optional<Arrival> may_be_echoed_;
  bool had_ctrl_c_ = false;
  int undelivered_ = 0;  // Ctrl-Cs for a foreground group.
  enum class KeptStop : std::uint8_t { none, for_any_command, for_fg } kept_stop_ = KeptStop::none;
  Instant stop_pressed_;
  std::optional<Instant> busy_since_;  // See Handover.
  boost::asio::steady_timer kept_stop_deadline_;
  bool is_warning_ = false;  // A full-screen program has a moment to tidy up before it is stopped.
  // Invariant: vp stops only once the job's record says that it has. It cannot go to another node while it is
  // stopped, and would be taken to have vanished if its own died.
  struct Suspension {
    bool is_sent = false;  // The SIGSTOP.
    bool is_on_record = false;
    bool has_waited = false;  // For the job to stop.
    bool is_jobs_wish = false;
  };
  std::optional<Suspension> suspension_;
  bool is_leaving_ = false;  // A detached job, since the terminal has been closed.
  bool job_has_ended_ = false, is_released_ = false;
  std::uint64_t suspensions_ = 0, announcements_ = 0;  // Tell late answers from those that are awaited.
  boost::asio::steady_timer suspend_deadline_;

  struct Queued {
    client::SendSignal request;
    std::function<void()> delivered, sent;
  };
  std::deque<Queued> queue_;  // The first is under way.
  RequestId last_queued_;
};

}  // namespace vproc::cli
