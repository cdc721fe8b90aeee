// A terminal's settings, as they travel between a process and the client that has the real one.
#pragma once

#include <array>
#include <cstdint>

namespace vproc {

// The fields of Linux's `struct termios` for TCGETS.
struct TerminalModes {
  std::uint32_t input = 0, output = 0, control = 0, local = 0;
  std::array<std::uint8_t, 19> characters{};
};

struct WindowSize {
  std::uint16_t rows = 0, columns = 0;
};

// SIGCONT discards a Ctrl-Z that came before it. So a shell gives the terminal to a stopped group in two
// steps, around that signal, and the client keeps the key meanwhile. The second step leaves the foreground
// alone.
enum class ForegroundStep : std::uint8_t { only, before_continue, after_continue };

struct TerminalState {
  TerminalModes modes;
  WindowSize window;
  std::uint32_t foreground = 0;  // A group's number.
  std::uint32_t session = 0;
};

}  // namespace vproc
