#include "shell/shell.h"

#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "base/invariant.h"
#include "likeness/likeness.h"
#include "shell/image.h"
#include "shell/run/control.h"
#include "shell/run/interpreter.h"
#include "shell/run/jobs.h"
#include "shell/run/like_machines.h"
#include "shell/run/local_things.h"
#include "shell/state/scales.h"

namespace vproc::shell {
namespace {

constexpr std::size_t uncharged_bytes = 1024;  // The core's charge for any process covers this much.
constexpr std::uint32_t small_kib = 64, large_kib = 1024, huge_kib = 8192;
constexpr std::int64_t fuel_of_long_step = 1 << 17;

ResourceLimit* processor_limit(Settings& settings) {
  const auto limit = std::ranges::find(settings.limits, RLIMIT_CPU, &ResourceLimit::resource);
  return limit == settings.limits.end() || limit->soft == RLIM_INFINITY ? nullptr : &*limit;
}

}  // namespace

void Shell::bind(Vproc& self) {
  self_ = &self;
  if (std::exchange(weighs_when_bound_, false)) weigh();
}

// No error of one script's may end the daemon.
void Shell::run() {
  if (const auto* likeness = services_.options.likeness;
      likeness != nullptr && likeness->is_leaving(self_->pid()))
    return;
  try {
    run_slice();
  } catch (const ShellError& error) {
    give_up(error.message);
  } catch (const std::exception& error) {
    give_up(error.what());
  }
}

void Shell::give_up(std::string_view why) {
  self_->add_notice({fmt::format("a shell could not go on: {}", why.substr(0, 200)), true});
  self_->exit(Status::exited(ShellError{}.status));
}

void Shell::run_slice() {
  if (services_.options.restore_every_step && !is_held_up()) restore_in_place();
  Flow flow = Flow::again;
  {
    Process process(state_, *self_, services_);
    if (services_.options.restore_every_step) process.fuel = 1;
    const std::int64_t fuel = process.fuel;
    if ((state_.foreground != nullptr || state_.jobs != nullptr) && !reap(process)) return self_->wake();
    if (excess_ != Excess::none && !is_held_up()) fail_for_memory(process);
    flow = interpret_timed(process);
    if (process.has_ended) return;
    unweighed_fuel_ += static_cast<std::uint32_t>(std::min<std::int64_t>(fuel - process.fuel, 1 << 30));
    has_taken_long_step_ = fuel - process.fuel > fuel_of_long_step;
    is_waiting_ = flow == Flow::blocked && process.scratch().effects.empty();
  }
  if (is_due_for_weighing()) weigh();
  // It lets go at once. By its next slice, thousands of its relatives might each have grown as much.
  if (excess_ != Excess::none && !is_held_up()) {
    Process process(state_, *self_, services_);
    fail_for_memory(process);
    flow = Flow::again;
  }
  if (flow == Flow::again) self_->wake();
}

// Reading that clock costs as much as a short slice, so one that follows a wait is timed only under a limit.
Flow Shell::interpret_timed(Process& process) {
  const auto clock = services_.options.processor_time;
  const bool is_timed = clock != nullptr && (is_computing_ || processor_limit(*state_.settings) != nullptr);
  const Duration began = is_timed ? clock() : Duration{};
  const Flow flow = interpret(process);
  if (process.has_ended) return flow;
  is_computing_ = flow == Flow::again;
  if (!is_timed) return flow;
  state_.used_us += (clock() - began) / 1us;
  const ResourceLimit* limit = processor_limit(*state_.settings);
  const std::uint64_t seconds = state_.used_us / 1'000'000;
  if (limit == nullptr || seconds < limit->soft) return flow;
  const std::uint8_t signal = seconds >= limit->hard ? SIGKILL : SIGXCPU;
  // As in Linux, the soft limit rises, so that the signal comes once a second.
  if (signal == SIGXCPU) ++processor_limit(unshare(state_.settings))->soft;
  self_->raise({signal, self_->pid().number, self_->job().uid});
  return flow;
}

// Weighing a huge shell, or letting one of its tables grow, is long too, and burns no fuel.
bool Shell::takes_long_steps() const { return has_taken_long_step_ || state_.most_kib > huge_kib; }

// No unit of fuel allocates much, so weighing this seldom keeps both its cost and the overshoot small.
bool Shell::is_due_for_weighing() const {
  const std::size_t may_have_gained = std::size_t{unweighed_fuel_} * Process::bytes_per_fuel;
  // Thousands of shells may share one long string, so its size must not be each one's slack.
  const std::size_t worth_a_walk = std::max<std::size_t>(std::size_t{1} << walked_bits_, 128 << 10);
  const std::size_t slack = std::min(std::max<std::size_t>(state_.most_kib, 16) * 1024, worth_a_walk) / 2;
  // Taking its own copy of what it shared costs no fuel.
  const bool has_copied =
      !state_.settings->charge.own.has_account() || !state_.functions->charge.own.has_account();
  return may_have_gained > slack || has_copied;
}

void Shell::weigh() {
  unweighed_fuel_ = 0;
  MemoryAccount& account = self_->memory();
  Scales scales(account, services_.weighings);
  scales.add(state_);
  walked_bits_ = static_cast<std::uint8_t>(std::bit_width(scales.walked()));
  if (scales.own() > uncharged_bytes && !charge_.has_account()) charge_ = Charge(&account);
  charge_.set(scales.own() - std::min(scales.own(), uncharged_bytes));

  // Only a shell that has grown is to blame. The others may be waiting for it, or cleaning up after it.
  const auto kib = static_cast<std::uint32_t>(scales.reach() / 1024 + 1);
  // One that has shrunk must answer for growing again, or many could each return to an old size unchecked.
  if (kib < state_.most_kib / 2 && state_.most_kib > large_kib) state_.most_kib = std::max(kib, large_kib);
  state_.most_kib = std::min(state_.most_kib, kib + large_kib);
  if (kib <= state_.most_kib) return;
  state_.most_kib = kib;
  const ShellOptions& limits = services_.options;
  if (kib > small_kib ? account.is_full() : account.is_overfull()) excess_ = Excess::of_user;
  if (account.used() > limits.max_job_bytes) excess_ = Excess::of_job;
  if (scales.reach() > limits.max_process_bytes) excess_ = Excess::of_shell;
  if (excess_ == Excess::none) warnings_ = 0;
}

// Unlike other errors this one cannot be caught with `command`, or the script could go on growing.
void Shell::fail_for_memory(Process& process) {
  constexpr std::uint8_t most_warnings = 4;
  const ShellOptions& limits = services_.options;
  std::string why(describe(Error::out_of_memory));
  if (excess_ == Excess::of_shell)
    why = fmt::format("a shell may use {} MiB", limits.max_process_bytes >> 20);
  if (excess_ == Excess::of_job)
    why = fmt::format("a job's shells may use {} MiB on one node", limits.max_job_bytes >> 20);
  excess_ = Excess::none;
  process.complain("Out of space: " + why);
  state_.started = true;
  state_.foreground = nullptr;
  ++warnings_;
  if (process.is_interactive() && warnings_ <= most_warnings) {
    abandon_command(process, ShellError{}.status, true);
  } else {
    exit_shell(process, ShellError{}.status);
  }
}

bool Shell::is_handling_signals() const {
  const bool has_more = state_.due_signal != 0 || self_->has_signal();
  if (!state_.in_handler) return has_more && state_.foreground == nullptr;
  const bool is_killing = state_.scratch != nullptr && state_.scratch->progress.calling;
  return has_more || (!is_waiting_ && !is_killing);
}

bool Shell::remembers_child(std::uint32_t number) const {
  return state_.jobs != nullptr && state_.jobs->remembers(number);
}

bool Shell::is_held_up() const {
  const Scratch* scratch = state_.scratch.get();
  return scratch != nullptr &&
         (scratch->io.holds_up() || (!scratch->effects.empty() && scratch->effects.front().io.holds_up()));
}

bool Shell::has_output_in_flight() const {
  const Scratch* scratch = state_.scratch.get();
  return scratch != nullptr && (scratch->io.holds_up_stop() ||
                                (!scratch->effects.empty() && scratch->effects.front().io.holds_up_stop()));
}

// A SIGSTOP that was sent to the shell alone has stopped none of its children.
void Shell::stop() {
  state_.waits_through_stops |= Kernel::sigstop_of(*self_) != SignalInfo::Audience::process;
}

void Shell::once_stopped(std::function<void()> then) {
  if (!has_output_in_flight()) return then();
  once_stopped_ = std::make_unique<std::function<void()>>(std::move(then));
}

void Shell::on_woken_while_stopped() {
  stop();  // A second SIGSTOP may have been sent to its whole job.
  if (!has_output_in_flight()) end_stopping();
}

void Shell::end_stopping() {
  if (const auto then = std::move(once_stopped_)) (*then)();
}

// One listing looks at every shell of the node in a single turn, so a costly one shows what was last noted.
void Shell::look_around() {
  if (has_small_surroundings(state_)) note_surroundings(state_, *self_, services_);
}

bool Shell::finish() {
  if (is_held_up()) {
    const Scratch& scratch = *state_.scratch;
    services_.streams.lose_patience(scratch.io);
    if (!scratch.effects.empty()) services_.streams.lose_patience(scratch.effects.front().io);
    return false;
  }
  if (state_.used_us != 0) self_->add_usage({.user_us = std::exchange(state_.used_us, 0)});
  state_.scratch.reset();
  state_.frames.clear();
  state_.descriptors.close_all();
  state_.terminal.reset();
  if (services_.streams.unlocks_hold_up_exit(*self_)) return false;
  // Shells are destroyed many at a time, but each finishes in a slice of its own.
  if (state_.most_kib > large_kib) {
    state_.variables = {};
    state_.arguments = {};
    state_.functions = std::make_shared<Functions>();
    state_.jobs = nullptr;
    charge_ = {};
  }
  return true;
}

// It would wait at its next program, so it is better left where it is. A job that has not begun can wait
// anywhere.
Pproc::Freeze Shell::prepare() {
  const auto& can_run_programs = services_.options.can_run_programs;
  if (!state_.started || !can_run_programs || can_run_programs(self_->job())) return {};
  return {Freeze::State::refused, "its user has too many jobs running programs on the other node"};
}

Pproc::Freeze Shell::freeze(NodeId /*to*/) {
  if (auto objection = objection_to_leaving(services_, *self_))
    return {Freeze::State::refused, std::move(*objection)};
  if (auto obstacle = Streams::obstacle_in(state_.descriptors))
    return {Freeze::State::refused, std::move(*obstacle)};
  if (!has_output_in_flight()) end_stopping();
  if (has_small_surroundings(state_)) {
    note_surroundings(state_, *self_, services_);
  } else if (long_look_ == LongLook::none) {
    // Many moves may begin in one turn, so a costly look waits for a slice of the shell's own.
    long_look_ = LongLook::due;
    self_->wake();
    return {Freeze::State::not_yet};
  } else if (std::exchange(long_look_, LongLook::taken) == LongLook::due) {
    note_surroundings(state_, *self_, services_);
  }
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
