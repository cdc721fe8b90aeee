// What calls/background.cc knows of why a program ignores SIGINT. Only that file changes it.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace vproc::native {

// A child inherits it.
struct BackgroundShell {
  // A shell that ignores SIGINT for `&`, and is not known to have said `trap '' INT` since.
  enum class Kind : std::uint8_t { none, bash, dash } kind = Kind::none;
  bool reports_traps = false;  // It is a bash whose code has been given a detour.

  bool is_bash() const { return kind == Kind::bash; }
  bool is_dash() const { return kind == Kind::dash; }
};

// The changes that make a bash report its traps, each with its address. Empty until they have been found.
using Detour = std::vector<std::pair<std::uint64_t, std::string>>;

// What a process has done to its actions since its fork or its exec.
struct InterruptHistory {
  bool has_set = false;  // That of SIGINT, to other than the default.
  bool began_to_ignore = false;
  bool is_by_shell = false;
  bool has_trapped = false;  // It is a dash that has said `trap '' INT`.
  // It ignored SIGINT only for `&`, and has ignored it again itself, asking for the old action.
  bool ignores_again = false;
  std::array<std::uint8_t, 2> last_ignored{};  // By its last two changes of an action, if they were such.
  // How far it has followed `system`, which ignores SIGINT and SIGQUIT, blocks SIGCHLD, and then spawns.
  enum class LikeSystem : std::uint8_t { no, has_ignored, has_blocked } like_system = LikeSystem::no;
};

}  // namespace vproc::native
