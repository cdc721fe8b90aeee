#include "vproc/signal.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/numbers.h"

namespace vproc {
namespace {

constexpr std::array<std::string_view, 32> names = {
    "",     "HUP",  "INT",  "QUIT", "ILL",    "TRAP",   "ABRT",  "BUS",  "FPE",  "KILL", "USR1",
    "SEGV", "USR2", "PIPE", "ALRM", "TERM",   "STKFLT", "CHLD",  "CONT", "STOP", "TSTP", "TTIN",
    "TTOU", "URG",  "XCPU", "XFSZ", "VTALRM", "PROF",   "WINCH", "IO",   "PWR",  "SYS"};
constexpr int first_realtime = 34;  // The C library keeps 32 and 33.

}  // namespace

std::string signal_name(int signal) {
  if (signal > 0 && signal < static_cast<int>(names.size())) return std::string(names.at(signal));
  if (signal < first_realtime || signal > max_signal) return std::to_string(signal);
  if (signal == first_realtime) return "RTMIN";
  if (signal == max_signal) return "RTMAX";
  if (signal <= (first_realtime + max_signal) / 2) return fmt::format("RTMIN+{}", signal - first_realtime);
  return fmt::format("RTMAX-{}", max_signal - signal);
}

std::optional<int> parse_signal(std::string_view text) {
  if (const auto number = parse_number<int>(text))
    return *number >= 0 && *number <= max_signal ? number : std::nullopt;
  std::string name(text);
  std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::toupper(c); });
  if (name.starts_with("SIG")) name.erase(0, 3);
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (signal_name(signal) == name) return signal;
  }
  return std::nullopt;
}

DefaultAction default_action(int signal) {
  switch (signal) {
    case SIGCHLD:
    case SIGCONT:
    case SIGURG:
    case SIGWINCH: return DefaultAction::ignore;
    case SIGSTOP:
    case SIGTSTP:
    case SIGTTIN:
    case SIGTTOU: return DefaultAction::stop;
    default: return DefaultAction::terminate;
  }
}

Usage Usage::as_childs() const {
  Usage part = *this;
  part.was_unmet = false;
  part.childrens_user_us = user_us;
  part.childrens_system_us = system_us;
  return part;
}

void Usage::add(const Usage& more) {
  childrens_user_us += more.childrens_user_us;
  childrens_system_us += more.childrens_system_us;
  was_unmet |= more.was_unmet;
  user_us += more.user_us;
  system_us += more.system_us;
  max_rss_kib = std::max(max_rss_kib, more.max_rss_kib);
  outgrown = std::max(outgrown, more.outgrown);
  for (std::size_t i = 0; i < counts.size(); ++i) counts.at(i) += more.counts.at(i);
}

int Status::wait_status() const {
  switch (kind) {
    case Kind::timed_out:
    case Kind::exited: return W_EXITCODE(code, 0);
    case Kind::stopped: return W_STOPCODE(code);
    case Kind::continued: return __W_CONTINUED;
    case Kind::dumped_core: return W_EXITCODE(0, code) | WCOREFLAG;
    default: return W_EXITCODE(0, code);
  }
}

std::string Status::reason() const {
  switch (kind) {
    case Kind::exited: return "exited";
    case Kind::dumped_core:
    case Kind::killed: return "killed by signal " + signal_name(code);
    case Kind::node_failure: return "killed by node failure";
    case Kind::lost_input: return "killed for lost input";
    case Kind::out_of_memory: return "killed for memory";
    case Kind::timed_out: return "timed out";
    case Kind::evicted: return "evicted";
    case Kind::stopped: return "stopped by signal " + signal_name(code);
    case Kind::continued: return "continued";
  }
  return "unknown";
}

}  // namespace vproc
