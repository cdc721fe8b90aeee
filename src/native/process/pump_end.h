// The system calls on the agent's end of a pump: see pumps.h.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace vproc::native::pump_end {

// Of an open pipe.
inline constexpr std::size_t first_capacity = 32 << 10, bulk_capacity = 256 << 10;
inline constexpr std::size_t terminal_capacity = 16 << 10;  // Roughly.
inline constexpr std::size_t terminals_step = 2 << 10;  // The kernel passes a write on in parts of this size.

enum class Content : std::uint8_t { nothing, bytes, end };
Content look_into(int end);

struct Taken {
  std::vector<std::string> runs;  // None ends inside a write of up to PIPE_BUF bytes.
  bool is_paged = true;           // Nor does any multiple of PIPE_BUF from a run's start.
  bool was_full = false;          // A writer may be waiting.
  bool has_plugged = false;
  int own_rings = 0;  // Of the bell.

  std::size_t size() const;
};

// Each takes at least all that was written before it was called. Those for a pipe need its lock, which a
// writer keeps while it waits for a page.
Taken empty_pipe(int end);
Taken plug(int end);    // Also fills the pipe with a page that is no output, and lets it ring. That may fail.
Taken narrow(int end);  // Also leaves it room for one page, like any proxy.
void unplug(int end);
void widen(int end, std::size_t capacity);
// `was_full` only if writers have kept it so full that no end of a write could be found.
Taken empty_terminal(int master);
void pause_terminal(int master, bool is_paused);  // It takes no bytes meanwhile.

}  // namespace vproc::native::pump_end
