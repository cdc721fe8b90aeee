#include "cli/signal_relay.h"

#include <sys/signalfd.h>

#include "cli/report.h"
#include "client/signals.h"

namespace vproc::cli {
namespace {

constexpr Duration suspend_patience = 1s;  // A silent node must not keep the user from the prompt.
constexpr Duration kill_patience = 3s;
constexpr Duration longest_handover = 500ms;  // On a cluster that answers at once.
constexpr Duration time_to_tidy = 300ms;
constexpr Duration longest_echo = 500ms;

bool is_ignored(int signal) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

// Linux queues a blocked signal even if it is ignored, so `kill -INT` reaches a vp that was started with `&`.
int hold_signals() {
  sigset_t held;
  sigemptyset(&held);
  sigaddset(&held, SIGINT);
  sigaddset(&held, SIGCONT);
  for (const int signal : {SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH, SIGUSR1, SIGUSR2}) {
    if (!is_ignored(signal)) sigaddset(&held, signal);
  }
  sigprocmask(SIG_BLOCK, &held, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signalfd(-1, &held, SFD_NONBLOCK | SFD_CLOEXEC);
}

// Each has a caller of its own, so it waits behind no other.
RequestId fresh_request() { return {client::random_name(), 1}; }

void complain_unless_ended(const client::Answer<client::Done>& answer) {
  if (answer || answer.error().error == Error::no_such_process) return;
  report(answer.error(), "cannot signal the job");
}

}  // namespace

SignalRelay::SignalRelay(client::Client& cluster, Hooks hooks)
    : cluster_(cluster),
      hooks_(std::move(hooks)),
      signals_(cluster.loop(), hold_signals()),
      deaf_to_terminal_(is_ignored(SIGINT)),
      kept_stop_deadline_(cluster.loop()),
      suspend_deadline_(cluster.loop()),
      last_queued_{client::random_name(), 0} {
  cluster.yield_to(signals_.native_handle());
  await_signals();
}

void SignalRelay::aim(const client::Attached& job) {
  job_ = job;
  if (suspension_ && suspension_->is_sent) announce_stop();
  for (const int signal : std::exchange(early_, {})) take(signal, false);
}

void SignalRelay::await_signals() {
  signals_.async_wait(
      boost::asio::posix::stream_descriptor::wait_read, [this](boost::system::error_code gone) {
        if (gone || stands_aside_) return;
        for (signalfd_siginfo info{}; read(signals_.native_handle(), &info, sizeof info) > 0;) {
          const int signal = static_cast<int>(info.ssi_signo);
          const bool from_terminal = info.ssi_code == SI_KERNEL;
          if (!is_echo(signal, from_terminal ? 0 : static_cast<pid_t>(info.ssi_pid)))
            take(signal, from_terminal);
        }
        await_signals();
      });
}

// A wrapper can make two signals of one: timeout(1) sends its own to us and then to its group, and others
// pass on what our group has got too. That is not a user's second try, and must not cost the job its grace.
bool SignalRelay::is_echo(int signal, pid_t sender) {
  if (signal != SIGINT && signal != SIGTERM) return false;
  const Instant now = std::chrono::steady_clock::now();
  const auto earlier = std::exchange(may_be_echoed_, std::nullopt);
  const bool would_be_second = !job_ || stage_ != Stage::running;
  if (would_be_second && earlier && earlier->signal == signal && now - earlier->time < longest_echo) {
    const bool is_passed_on = sender == getppid() && earlier->sender != sender;
    // timeout(1) does both, so what it has passed on may have an echo of its own.
    if (sender != 0 && is_passed_on) may_be_echoed_ = {signal, sender, now};
    if (sender != 0 && (is_passed_on || sender == getpgrp())) return true;
  }
  may_be_echoed_ = {signal, sender, now};
  return false;
}

void SignalRelay::take(int signal, bool from_terminal) {
  if (is_leaving_)
    return;  // As it ends, bash follows its SIGHUP with SIGTERM to the jobs that it had stopped.
  if (signal == SIGINT && from_terminal && deaf_to_terminal_) return;
  had_ctrl_c_ |= signal == SIGINT && from_terminal;
  const bool ends = signal == SIGINT || signal == SIGTERM || signal == SIGHUP;
  if (is_released_) {
    if (ends) hooks_.interrupted();
    if (signal == SIGTSTP) stop_self(true);
    return;
  }
  if ((suspension_ || is_warning_) && (ends || signal == SIGCONT)) {
    end_suspension();
    resume_job();
  }
  if (signal == SIGCONT) {
    early_.erase(SIGTSTP);
    return hooks_.continued();
  }
  if (!job_ && ends) hooks_.interrupted();
  if (!job_) return hold(signal);
  if (signal == SIGUSR1 || signal == SIGUSR2) return send_in_turn(Scope::of(leader_of(job_->job)), signal);
  if (signal == SIGTERM || signal == SIGHUP) {
    if (!job_->output.empty() && stage_ == Stage::running) return leave_detached_job(signal);
    return interrupt(signal);
  }
  if (signal == SIGTSTP && kept_stop_ != KeptStop::for_any_command && hooks_.handover() != Handover::none)
    return keep_stop();
  if (const auto group = hooks_.foreground(signal))
    return signal == SIGINT ? interrupt_group(*group) : send_in_turn(Scope::of(*group), signal);
  if (signal == SIGINT) return interrupt(signal);
  if (signal == SIGTSTP) return hooks_.is_full_screen() ? warn_of_stop() : suspend();
  send_in_turn(Scope::of(job_->job), signal);
}

// A job that was started detached outlives the terminal or login that shows it. It must first get the signals
// that it is owed, such as the SIGCONT that ends a Ctrl-Z.
void SignalRelay::leave_detached_job(int signal) {
  is_leaving_ = true;
  const auto leave = [this, signal] {
    hooks_.stopping();
    sigset_t only;
    sigemptyset(&only);
    sigaddset(&only, signal);
    std::raise(signal);
    sigprocmask(SIG_UNBLOCK, &only, nullptr);
  };
  if (queue_.empty()) return leave();
  send_in_turn(Scope::of(job_->job), 0, leave);
}

void SignalRelay::interrupt_group(Pgid group) {
  ++undelivered_;
  send_in_turn(Scope::of(group), SIGINT, [this, group] {
    if (--undelivered_ == 0) hooks_.unheard(false);
    client::send_signal(cluster_, {fresh_request(), Scope::of(group), 0}, [this, group](const auto& answer) {
      if (!answer && answer.error().error == Error::no_such_process && hooks_.found_nobody(group))
        interrupt(SIGINT);
    });
  });
  if (cluster_.is_out_of_touch()) on_out_of_touch();
}

// A round trip to the shell shows how slow the cluster is just now.
void SignalRelay::keep_stop() {
  kept_stop_ = KeptStop::for_any_command;
  const Instant pressed = stop_pressed_ = std::chrono::steady_clock::now();
  client::send_signal(cluster_, {fresh_request(), Scope::of(leader_of(job_->job)), 0},
                      [=, this](const auto&) {
                        const Instant now = std::chrono::steady_clock::now();
                        if (pressed == stop_pressed_)
                          let_stop_lapse_at(now + std::min(10 * (now - pressed), longest_handover));
                      });
}

void SignalRelay::let_stop_lapse_at(Instant earliest) {
  kept_stop_deadline_.expires_at(earliest);
  kept_stop_deadline_.async_wait([this, pressed = stop_pressed_](boost::system::error_code cancelled) {
    if (cancelled || pressed != stop_pressed_ || kept_stop_ != KeptStop::for_any_command) return;
    if (hooks_.handover() != Handover::busy) return;
    const Instant due = busy_since_.value_or(pressed) + longest_handover;
    if (std::chrono::steady_clock::now() < due) return let_stop_lapse_at(due);
    kept_stop_ = pressed < due ? KeptStop::for_fg : KeptStop::none;
  });
}

// Until now it was editing the line, and not acting on it.
void SignalRelay::on_shell_has_read() {
  busy_since_.reset();
  if (kept_stop_ == KeptStop::for_fg) kept_stop_ = KeptStop::none;
}

void SignalRelay::send_kept_stop(bool has_continued) {
  const Handover handover = hooks_.handover();
  if (handover != Handover::busy) {
    busy_since_.reset();
  } else if (!busy_since_) {
    busy_since_ = std::chrono::steady_clock::now();
  }
  if (handover != Handover::none) return;
  const KeptStop kept = std::exchange(kept_stop_, KeptStop::none);
  if (kept == KeptStop::for_any_command || (kept == KeptStop::for_fg && has_continued)) take(SIGTSTP, true);
}

// A pager leaves its screen at SIGTSTP, and draws it again when it is continued.
void SignalRelay::warn_of_stop() {
  if (suspension_ || std::exchange(is_warning_, true)) return;
  send_in_turn(Scope::of(group_led_by(leader_of(job_->job))), SIGTSTP);
  suspend_deadline_.expires_after(time_to_tidy);
  suspend_deadline_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled && std::exchange(is_warning_, false)) suspend();
  });
}

void SignalRelay::follow_stop() {
  if (!job_ || suspension_ || is_warning_ || stage_ != Stage::running) return;
  suspend();
  suspension_->is_jobs_wish = true;
}

void SignalRelay::hold(int signal) {
  const bool repeated = !early_.insert(signal).second;
  if (repeated && (signal == SIGINT || signal == SIGTERM)) hooks_.exasperated();
}

void SignalRelay::interrupt(int signal) {
  hooks_.interrupted();
  if (stage_ == Stage::running) {
    stage_ = Stage::interrupting;
    const client::InterruptJob request{fresh_request(), job_->job, static_cast<std::uint8_t>(signal),
                                       job_->grace};
    const auto on_answer = [this](const client::Answer<client::Done>& answer) {
      if (stage_ == Stage::interrupting) stage_ = Stage::in_grace;
      complain_unless_ended(answer);
    };
    cluster_.start(request, on_answer, client::IfLost::repeat_early);
  } else if (signal == SIGHUP) {
    return;  // A closing terminal sends it twice: once from the kernel, and once from the shell.
  } else if (stage_ != Stage::killing) {
    stage_ = Stage::killing;
    killed_at_ = std::chrono::steady_clock::now();
    cluster_.start(client::SendSignal{fresh_request(), Scope::of(job_->job), SIGKILL}, complain_unless_ended,
                   client::IfLost::repeat_early);
    hooks_.killing();
    if (cluster_.is_out_of_touch()) on_out_of_touch();
  } else if (std::chrono::steady_clock::now() - killed_at_ > kill_patience) {
    hooks_.exasperated();
  }
}

void SignalRelay::on_out_of_touch() {
  if (stage_ == Stage::killing || undelivered_ > 1) return hooks_.exasperated();
  if (undelivered_ == 1) hooks_.unheard(true);
}

void SignalRelay::on_job_ended() { job_has_ended_ = true; }

void SignalRelay::stand_aside() {
  stands_aside_ = true;
  signals_.cancel();
}

void SignalRelay::take_signals_back() {
  if (std::exchange(stands_aside_, false)) await_signals();
}

void SignalRelay::release() {
  is_released_ = true;
  stage_ = Stage::running;
  end_suspension();
}

void SignalRelay::on_reconnect() {
  ++announcements_;
  if (suspension_) suspension_->is_on_record = false;
  if (stage_ != Stage::in_grace) return;
  cluster_.start(client::InterruptJob{fresh_request(), job_->job, 0, job_->grace}, complain_unless_ended);
}

// SIGSTOP, since a job's first group is orphaned from its start, and POSIX would discard a SIGTSTP.
void SignalRelay::suspend() {
  if (suspension_) return;
  suspension_ = Suspension{};
  hooks_.suspending(true);
  const auto has_waited = [this, suspension = ++suspensions_] {
    if (!suspension_ || suspension != suspensions_) return;
    suspension_->has_waited = true;
    stop_if_safe();
  };
  // An earlier signal may hold this one up, and a stopped vp sends nothing.
  const auto on_sent = [this, has_waited, suspension = suspensions_] {
    if (!suspension_ || suspension != suspensions_) return;
    suspension_->is_sent = true;
    announce_stop();  // After the signal, so that its answer shows that a live node has both.
    suspend_deadline_.expires_after(suspend_patience);
    suspend_deadline_.async_wait([has_waited](boost::system::error_code cancelled) {
      if (!cancelled) has_waited();
    });
  };
  send_in_turn(Scope::of(job_->job), SIGSTOP, has_waited, on_sent);
}

// If it fails the job has ended, or we are changing node and `aim` will say it again.
void SignalRelay::announce_stop() {
  const auto answered = [this, announcement = ++announcements_](const client::Answer<client::Done>& answer) {
    if (!answer || !suspension_ || announcement != announcements_) return;
    suspension_->is_on_record = true;
    stop_if_safe();
  };
  cluster_.start(client::ClientStops{true}, answered, client::IfLost::forget);
}

void SignalRelay::stop_if_safe() {
  if (!suspension_->has_waited || (!suspension_->is_on_record && !job_has_ended_)) return;
  const bool is_users_wish = !suspension_->is_jobs_wish;
  end_suspension();
  stop_self(is_users_wish);
  resume_job();
}

void SignalRelay::end_suspension() {
  suspension_.reset();
  is_warning_ = false;
  suspend_deadline_.cancel();
  hooks_.suspending(false);
}

void SignalRelay::stop_self(bool even_if_orphaned) {
  cluster_.prepare_to_stop();
  // A SIGCONT that has come meanwhile would be discarded by our stop, and nobody would send another.
  sigset_t pending;
  if (sigpending(&pending) == 0 && sigismember(&pending, SIGCONT) == 1) return;
  hooks_.stopping();

  // SIGTSTP is what a shell expects to see. If our own group is orphaned it does nothing, and no CONT comes.
  sigset_t stop, resume;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTSTP);
  sigemptyset(&resume);
  sigaddset(&resume, SIGCONT);
  std::raise(SIGTSTP);
  sigprocmask(SIG_UNBLOCK, &stop, nullptr);
  sigprocmask(SIG_BLOCK, &stop, nullptr);
  if (const timespec at_once{}; sigtimedwait(&resume, nullptr, &at_once) < 0 && even_if_orphaned)
    std::raise(SIGSTOP);

  hooks_.continued();
}

void SignalRelay::resume_job() {
  cluster_.start(
      client::ClientStops{false}, [](const auto&) {}, client::IfLost::forget);
  send_in_turn(Scope::of(job_->job), SIGCONT);
}

void SignalRelay::send_in_turn(Scope target, int signal, std::function<void()> delivered,
                               std::function<void()> sent) {
  ++last_queued_.sequence;
  queue_.push_back(
      {{last_queued_, target, static_cast<std::uint8_t>(signal)}, std::move(delivered), std::move(sent)});
  if (queue_.size() == 1) send_next();
}

void SignalRelay::send_next() {
  const auto on_answer = [this](const client::Answer<client::Done>& answer) {
    complain_unless_ended(answer);
    const Queued done = std::move(queue_.front());
    queue_.pop_front();
    if (!queue_.empty()) send_next();
    if (done.delivered) done.delivered();
  };
  client::send_signal(cluster_, queue_.front().request, on_answer, nullptr, client::IfLost::repeat_early);
  if (queue_.front().sent) queue_.front().sent();
}

}  // namespace vproc::cli
