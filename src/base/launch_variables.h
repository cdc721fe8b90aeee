// Variables that carry what a command line cannot. Each is taken out by the shell that acts on it.
#pragma once

#include <string_view>

namespace vproc {

// The argv[0] of the program that a shell is about to execute in a real process's place.
inline constexpr std::string_view program_name_variable = "VP_PROGRAM_NAME";

// Every user can list a command line. So a script that came from a pipe is in this variable, and the shell
// is given `-c` with this text in its place.
inline constexpr std::string_view piped_script_variable = "VSH_PIPED_SCRIPT";
inline constexpr std::string_view piped_script_text = "<script>";

// The file that a detached job is to open as its stdin: its stamp (input_stamp.h), a space and its path.
inline constexpr std::string_view detached_input_variable = "VP_DETACHED_INPUT";

}  // namespace vproc
