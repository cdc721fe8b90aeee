#include "native/process/outside_stop.h"

#include <algorithm>
#include <csignal>

#include "native/process/process.h"

namespace vproc::native {

void OutsideStop::begin(int signal) { state_ = Begun{signal}; }

void OutsideStop::on_run() {
  const auto& threads = process_.threads();
  const auto listener = std::ranges::find_if(threads, [](const auto& thread) {
    return thread->tracee.is_really_stopped() && !thread->is_in_hand();
  });
  if (const auto* begun = std::get_if<Begun>(&state_); begun != nullptr && listener != threads.end()) {
    const int signal = begun->signal;
    state_ = Shared{(*listener)->id};
    return process_.stop_by(signal);
  }
  if (!is_shared_with_core() || process_.is_held_back()) return;
  const bool is_sigcont_on_its_way = (process_.self().pending() & bit_of(SIGCONT)) != 0;
  if (is_sigcont_on_its_way) return;
  state_ = None{};
  const auto is_stopped = [](const auto& thread) { return thread->tracee.is_really_stopped(); };
  if (std::ranges::none_of(threads, is_stopped)) return;
  state_ = EndedByUs{};
  kill(process_.real_pid(), SIGCONT);
}

void OutsideStop::on_stopped_step() {
  const auto* shared = std::get_if<Shared>(&state_);
  Thread* listener = shared != nullptr ? process_.find_thread(shared->listener) : nullptr;
  if (listener == nullptr) return;
  if (listener->tracee.is_really_stopped()) return listener->go_on_listening();
  state_ = EndedByKernel{};
  process_.self().raise({.signal = SIGCONT});
}

bool OutsideStop::absorb_sigcont_of_core() {
  const bool is_repeat = std::holds_alternative<EndedByKernel>(state_);
  if (!std::holds_alternative<EndedByUs>(state_)) state_ = None{};
  return is_repeat;
}

bool OutsideStop::absorb_real_sigcont() {
  const bool is_ours = std::holds_alternative<EndedByUs>(state_);
  if (is_ours || std::holds_alternative<Begun>(state_)) state_ = None{};
  return is_ours;
}

}  // namespace vproc::native
