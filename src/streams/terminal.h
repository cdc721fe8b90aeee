// A terminal's settings, as they travel between a process and the client that has the real one.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/ids.h"

namespace vproc {

// The fields of Linux's `struct termios` for TCGETS.
struct TerminalModes {
  std::uint32_t input = 0, output = 0, control = 0, local = 0;
  std::array<std::uint8_t, 19> characters{};
  bool operator==(const TerminalModes&) const = default;
};

struct WindowSize {
  std::uint16_t rows = 0, columns = 0;
};

// SIGCONT discards a Ctrl-Z that came before it. So a shell gives the terminal to a stopped group in two
// steps, around that signal, and the client keeps the key meanwhile. The second step leaves the foreground
// alone.
enum class ForegroundStep : std::uint8_t {
  only,
  before_continue,
  after_continue,
  if_free,     // Changes nothing if some group has the terminal already. It gives the terminal's state.
  with_modes,  // A shell takes it back from a command that was killed or stopped, with the modes that it had.
};

// What a job has made of its terminal. A client that takes the job over starts from it.
struct TerminalUse {
  std::optional<Pgid> foreground;
  std::optional<Pgid> shell;  // The group of an interactive shell that has taken the terminal,
  bool has_prompted = false;  // and whether that has asked for a line.
  std::optional<TerminalModes> modes;
  bool operator==(const TerminalUse&) const = default;
};

struct TerminalState {
  TerminalModes modes;
  WindowSize window;
  std::uint32_t foreground = 0;  // A group's number.
  std::uint32_t session = 0;
};

}  // namespace vproc
