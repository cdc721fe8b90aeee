// Signals and exit statuses, with Linux's numbers.
#pragma once

#include <array>
#include <csignal>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace vproc {

inline constexpr int max_signal = 64;

using SignalMask = std::uint64_t;  // Bit 0 is signal 1, as in the kernel.
constexpr SignalMask bit_of(int signal) { return SignalMask{1} << (signal - 1); }

constexpr bool is_signal(int number) { return number >= 1 && number <= max_signal; }

std::string signal_name(int signal);  // "INT", "RTMIN+1"
// Takes a number from 0 to max_signal, or a name in any case, with or without "SIG".
std::optional<int> parse_signal(std::string_view text);

enum class Disposition : std::uint8_t {
  default_action,
  caught,
  ignored,
  // Ignored only because a shell started the process with `&`. Ctrl-C on its job sends SIGTERM instead.
  ignored_in_background,
};

constexpr bool is_ignoring(Disposition disposition) { return disposition >= Disposition::ignored; }

enum class DefaultAction : std::uint8_t { terminate, ignore, stop };
DefaultAction default_action(int signal);

// How a process ended, or last changed.
struct Status {
  enum class Kind : std::uint8_t {
    exited,
    killed,
    node_failure,
    stopped,
    continued,
    dumped_core,
    lost_input,
    out_of_memory,
    timed_out,
    evicted
  };
  Kind kind = Kind::exited;
  std::uint8_t code = 0;  // The exit code or the signal.

  static Status exited(int code) { return {Kind::exited, static_cast<std::uint8_t>(code)}; }
  static Status killed(int signal) { return {Kind::killed, static_cast<std::uint8_t>(signal)}; }
  static Status dumped_core(int signal) { return {Kind::dumped_core, static_cast<std::uint8_t>(signal)}; }
  static Status stopped(int signal) { return {Kind::stopped, static_cast<std::uint8_t>(signal)}; }
  static Status continued() { return {Kind::continued, SIGCONT}; }
  static Status node_failure() { return {Kind::node_failure, SIGKILL}; }
  static Status lost_input() { return {Kind::lost_input, SIGKILL}; }
  static Status out_of_memory() { return {Kind::out_of_memory, SIGKILL}; }
  // A need's command is given these in place of its own status, once it has been told to end.
  static Status timed_out() { return {Kind::timed_out, 124}; }
  static Status evicted() { return {Kind::evicted, SIGTERM}; }

  bool is_loss() const { return kind == Kind::node_failure || kind == Kind::evicted; }
  bool has_exit_code() const { return kind == Kind::exited || kind == Kind::timed_out; }
  bool is_final() const { return kind != Kind::stopped && kind != Kind::continued; }
  int shell_code() const { return has_exit_code() ? code : 128 + code; }
  int wait_status() const;     // As waitpid gives it.
  std::string reason() const;  // "exited", "killed by signal INT", "killed by node failure"
  bool operator==(const Status&) const = default;
};

// What else the right to signal depends on, for a sender that has changed its user IDs or capabilities.
struct SenderRights {
  Uid effective{};
  bool may_signal_anybody = false;
  Sid session;
};

// How a real program has sent a signal. Only agents read it.
struct SignalForm {
  std::int8_t code = 0;  // The si_code that its sender gave. 0 leaves it to the receiver's agent.
  bool is_for_first_thread = false;
};

// What only a process's host knows of a signal: see undertaking.h.
enum class SignalNews : std::uint8_t { handled, from_machine, ignored };

struct SignalInfo {
  std::uint8_t signal = 0;
  std::uint32_t sender = 0;            // A PID's number: the child's for SIGCHLD, and 0 from outside any job.
  Uid uid{};                           // The sender's real user.
  std::optional<Status> child;         // For a SIGCHLD that a child caused.
  std::optional<std::uint64_t> value;  // From sigqueue.
  SignalForm form;

  // For SIGSTOP: a child of the sender's that anchors the target's group, if it is still alive.
  Pid anchor;
  enum class Audience : std::uint8_t { process, group, wider } audience = Audience::process;
  std::optional<SenderRights> rights;
  bool spares_sender = false;         // As kill(-1) does.
  bool spares_running_needs = false;  // Their attempts also outlive `need --retry` from then on.
  bool is_suspension = false;         // The SIGSTOP with which Ctrl-Z stops a whole job.
  bool is_interrupt = false;          // It was sent by Ctrl-C.
  bool is_from_operator = false;      // It may go to any job, which then has a notice of it.
  enum class Origin : std::uint8_t { other, own_alarm, parents_death } origin = Origin::other;
  std::uint32_t user_ticks = 0, system_ticks = 0;  // Of a child that has ended, in hundredths of a second.
};

// Resources used by a process and the children it has waited for.
struct Usage {
  std::uint64_t user_us = 0;
  std::uint64_t system_us = 0;
  std::uint64_t max_rss_kib = 0;
  // Minor and major page faults, blocks read and written, and voluntary and other switches.
  std::array<std::uint64_t, 6> counts{};
  std::uint64_t outgrown = 0;  // The bytes that its need had, if it was killed for memory.
  std::uint64_t childrens_user_us = 0, childrens_system_us = 0;  // Their part of the two times.
  bool was_unmet = false;                                        // It is a need that was refused its room.
  void add(const Usage& more);
  Usage as_childs() const;  // What it adds to the parent that has waited for it.
  bool operator==(const Usage&) const = default;
};

}  // namespace vproc
