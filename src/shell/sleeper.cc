#include "shell/sleeper.h"

#include <algorithm>
#include <charconv>

#include "shell/error.h"

namespace vproc::shell {
namespace {

constexpr Duration forever = std::chrono::years(100);

double seconds_in(std::string_view operand) {
  constexpr std::array<double, 4> units{1, 60, 3600, 86400};
  const std::size_t unit = operand.empty() ? 0 : std::string_view("smhd").find(operand.back());
  std::string_view number = operand.substr(0, operand.size() - (unit < units.size() ? 1 : 0));
  if (number.starts_with('+')) number.remove_prefix(1);
  double count = -1;
  if (std::from_chars(number.begin(), number.end(), count).ptr != number.end() || !(count >= 0)) {
    throw ShellError{fmt::format("sleep: invalid time interval '{}'", operand), 1};
  }
  return count * (unit < units.size() ? units[unit] : 1);
}

}  // namespace

Sleeper::Sleeper(Services& services, SleepState state)
    : services_(services), state_(std::move(state)), timer_(services.timers, [this] { self_->wake(); }) {}

// Its time runs also while it is stopped, and so is not run.
void Sleeper::bind(Vproc& self) {
  self_ = &self;
  if (state_.remaining > 0ns) timer_.set(std::min(std::exchange(state_.remaining, 0ns), forever));
}

void Sleeper::run() {
  // Like a shell, it waits alive for the output that it answers for, so that a drain can take both along.
  if (!timer_.is_set() && !services_.streams.holds_up_exit(*self_)) self_->exit(Status::exited(0));
}

bool Sleeper::finish() {
  timer_.cancel();
  state_.descriptors.close_all();
  return !services_.streams.unlocks_hold_up_exit(*self_);
}

void Sleeper::save(Writer& image, NodeId /*to*/) {
  SleepState now = state_;
  if (timer_.is_set()) now.remaining = timer_.remaining();
  save_image(image, now, services_);
}

Duration parse_sleep(std::span<const Text> operands) {
  if (!operands.empty() && operands.front() == "--") operands = operands.subspan(1);
  if (operands.empty()) throw ShellError{"sleep: missing operand", 1};
  std::chrono::duration<double> total{};
  for (const Text& operand : operands) total += std::chrono::duration<double>(seconds_in(operand));
  return total < forever ? std::chrono::ceil<Duration>(total) : forever;
}

}  // namespace vproc::shell
