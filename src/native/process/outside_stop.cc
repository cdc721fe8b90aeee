#include "native/process/outside_stop.h"

#include <atomic>

#include "native/process/process.h"

namespace vproc::native {
namespace {

constexpr Duration hidden_for = 200ms, look_interval = 20ms;
// A SIGSTOP that is seen so soon after the agent's own stop may have been sent with it.
constexpr Duration aftermath = 1s;

std::atomic<Duration> agent_continued_at{Duration::min()};

void on_own_sigcont(int) { agent_continued_at = read_clock(CLOCK_MONOTONIC); }

}  // namespace

void OutsideStop::watch_for_own_stops() {
  struct sigaction action {};
  action.sa_handler = on_own_sigcont;
  action.sa_flags = SA_RESTART;
  sigaction(SIGCONT, &action, nullptr);
  sigset_t sigcont;
  sigemptyset(&sigcont);
  sigaddset(&sigcont, SIGCONT);
  pthread_sigmask(SIG_UNBLOCK, &sigcont, nullptr);
}

// Over the user's limit on queued signals, the fence's looks like one that root has sent from no process.
bool OutsideStop::is_outsiders(const siginfo_t& info) {
  return (info.si_code == SI_USER || info.si_code == SI_QUEUE) && info.si_pid != getpid() &&
         (info.si_pid != 0 || info.si_uid != 0);
}

void OutsideStop::begin(Stage stage) {
  process_.accounts.outside_stop = stage;
  since_ = read_clock(CLOCK_MONOTONIC);
  process_.wake_within(look_interval);
}

void OutsideStop::on_sigstop() {
  if (process_.accounts.outside_stop != Stage::none) return;
  begin(Stage::held);
  for (const auto& thread : process_.threads()) thread->hold();
}

void OutsideStop::on_terminal_stop() { begin(Stage::told_to_core); }

void OutsideStop::on_continued_by_core() {
  if (process_.accounts.outside_stop == Stage::told_to_core) process_.accounts.outside_stop = Stage::none;
}

bool OutsideStop::is_undone() const {
  SignalMask pending = procfs::status(process_.real_pid()).pending_for_process;
  if (process_.accounts.outside_stop == Stage::held) pending |= process_.self().pending();
  return (pending & bit_of(SIGCONT)) != 0 || agent_continued_at.load() > since_ - aftermath;
}

void OutsideStop::follow() {
  Stage& stage = process_.accounts.outside_stop;
  if (process_.is_freezing()) return;
  // Of a SIGSTOP and a SIGCONT that two threads have taken together, nothing says which came first.
  const bool has_seen_sigcont = std::exchange(has_seen_sigcont_, false);
  if (stage == Stage::none || !process_.is_settled()) return;
  Vproc& self = process_.self();
  if (!has_seen_sigcont && !is_undone()) {
    process_.wake_within(look_interval);
    const bool is_due = stage == Stage::held && read_clock(CLOCK_MONOTONIC) - since_ >= hidden_for;
    if (!is_due) return;
    stage = Stage::told_to_core;
    return process_.stop_by(SIGSTOP);
  }
  if (stage == Stage::told_to_core) {
    // The program has the real signal, so the core is to keep none for it.
    self.set_disposition(SIGCONT, Disposition::default_action);
    self.raise({.signal = SIGCONT});
    self.set_disposition(SIGCONT, Disposition::caught);
  }
  stage = Stage::none;
  self.wake();
}

}  // namespace vproc::native
