// The machine's own /proc, which is the one that an agent sees. What cannot be read is empty.
#pragma once

#include <string>
#include <vector>

#include "procview/messages.h"

namespace vproc::procview {

// Paths are relative to /proc.
std::string read_real(const std::string& path);
std::string read_real_link(const std::string& path);
std::vector<std::string> list_real(const std::string& path);
std::uint32_t real_mode(const std::string& path);  // A link's own.

// By this, any agent of the machine can tell a pipe that stands for a file from a program's own.
inline constexpr std::uint32_t mode_of_files_proxy = 01600;
bool is_files_proxy(const std::string& link_to_pipe);

const std::string& this_machine();

// The fields of a "stat" file, numbered from 1 as in proc(5).
class StatLine {
 public:
  enum Field : std::uint8_t {
    pid = 1,
    name,
    state,
    ppid,
    pgid,
    sid,
    terminal,
    foreground,
    user_time = 14,
    system_time,
    priority = 18,
    threads = 20,
    start_time = 22,
    size,
    resident,
    first_address = 26,
    last_address = 30,
    first_late_address = 45,
    last_late_address = 51,
    count,
  };

  explicit StatLine(std::string_view text);  // Missing fields are 0.

  std::string& operator[](int field) { return fields_.at(field); }
  std::uint64_t number(Field field) const;
  std::string text() const;

 private:
  std::vector<std::string> fields_;
};

// May wait for the program's memory. Empty if it has ended.
std::optional<Portrait> portray(Program program, bool is_brief);

// Whether the real process in the portrait can be found here, under its real PID.
bool is_within_reach(const Portrait& portrait);
// For one that was within reach: whether it has begun to end since it was portrayed, as it does after a move.
bool has_left(const Portrait& portrait);

// Whether the thread, which awaits our answer about a link, wants its text and not to follow it. Empty if we
// may not know.
std::optional<bool> is_reading_link(std::int32_t thread);
// Whether such a thread is opening a file to read it, with O_NOFOLLOW.
bool is_reading_without_links(std::int32_t thread);

bool is_killed(std::int32_t thread);

// When the machine started, on the wall clock, as that thread's own clocks have it.
Duration boot_time_for(std::int32_t thread);

}  // namespace vproc::procview
