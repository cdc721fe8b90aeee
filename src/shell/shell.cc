#include "shell/shell.h"

#include <algorithm>

#include "base/invariant.h"
#include "shell/image.h"
#include "shell/run/interpreter.h"
#include "shell/run/jobs.h"

namespace vproc::shell {
namespace {

constexpr std::size_t unaccounted_bytes = 4096;

}  // namespace

Shell::~Shell() {
  if (account_ != nullptr) *account_->job_bytes -= account_->bytes;
}

void Shell::run() {
  if (services_.options.restore_every_step && !is_held_up()) restore_in_place();
  Process process(state_, *self_, services_);
  if (services_.options.restore_every_step) process.fuel = 1;
  const std::int64_t fuel = process.fuel;
  if (state_.foreground != nullptr || state_.jobs != nullptr) reap(process);
  Flow flow = interpret(process);
  if (process.has_ended) return;

  // No unit of fuel allocates much, so measuring this seldom keeps both the cost and the overshoot small.
  unaudited_fuel_ += static_cast<std::uint32_t>(std::min<std::int64_t>(fuel - process.fuel, 1 << 30));
  const std::size_t known = account_ != nullptr ? account_->bytes : 0;
  if (unaudited_fuel_ * Process::bytes_per_fuel > std::max(known, 4 * unaccounted_bytes) && !is_held_up()) {
    try {
      audit(process);
    } catch (const ShellError& error) {
      fail_command(process, error);
      flow = Flow::again;
    }
  }
  is_waiting_ = flow == Flow::blocked && process.scratch().effects.empty();
  if (flow == Flow::again) self_->wake();
}

void Shell::audit(Process& process) {
  unaudited_fuel_ = 0;
  const std::size_t bytes = footprint(state_);
  if (account_ == nullptr) {
    if (bytes < unaccounted_bytes) return;
    auto& jobs = services_.job_bytes;
    account_ = std::make_unique<Account>(Account{jobs[self_->job().id].lock()});
    if (account_->job_bytes == nullptr) {
      absl::erase_if(jobs, [](const auto& entry) { return entry.second.expired(); });
      jobs[self_->job().id] = account_->job_bytes = std::make_shared<std::size_t>(0);
    }
  }
  const bool has_grown = bytes > account_->bytes;
  *account_->job_bytes += bytes - std::exchange(account_->bytes, bytes);
  const ShellOptions& limits = process.services.options;
  if (has_grown && bytes > limits.max_process_bytes) {
    raise_error("Out of space: a shell may use {} MiB", limits.max_process_bytes >> 20);
  }
  if (has_grown && *account_->job_bytes > limits.max_job_bytes) {
    raise_error("Out of space: a job's shells may use {} MiB on one node", limits.max_job_bytes >> 20);
  }
}

bool Shell::is_handling_signals() const {
  const bool has_more = state_.due_signal != 0 || self_->has_signal();
  if (!state_.in_handler) return has_more && state_.foreground == nullptr;
  const bool is_killing = state_.scratch != nullptr && state_.scratch->progress.calling;
  return has_more || (!is_waiting_ && !is_killing);
}

bool Shell::is_held_up() const {
  const Scratch* scratch = state_.scratch.get();
  return scratch != nullptr &&
         (scratch->io.holds_up() || (!scratch->effects.empty() && scratch->effects.front().io.holds_up()));
}

bool Shell::finish() {
  if (is_held_up()) {
    const Scratch& scratch = *state_.scratch;
    services_.streams.lose_patience(scratch.io);
    if (!scratch.effects.empty()) services_.streams.lose_patience(scratch.effects.front().io);
    return false;
  }
  state_.scratch.reset();
  state_.frames.clear();
  state_.descriptors.close_all();
  state_.terminal.reset();
  return true;
}

Pproc::Freeze Shell::freeze(NodeId /*to*/) {
  return {is_held_up() ? Freeze::State::not_yet : Freeze::State::frozen};
}

void Shell::save(Writer& image, NodeId /*to*/) { save_image(image, state_, services_); }

void Shell::restore_in_place() {
  std::string bytes;
  Writer out(bytes);
  save_image(out, state_, services_);
  Reader in(bytes);
  auto copy = load_image(in, services_);
  INVARIANT(copy && in.rest().empty(), "process {} cannot read its own image", self_->pid().number);
  state_ = std::get<State>(std::move(*copy));
}

}  // namespace vproc::shell
