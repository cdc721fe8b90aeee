// Variables that carry what a command line cannot. Each is taken out by the shell that acts on it.
#pragma once

#include <string_view>

namespace vproc {

// The argv[0] of the program that a shell is about to execute in a real process's place.
inline constexpr std::string_view program_name_variable = "VP_PROGRAM_NAME";

// Set for a `need` that is the only reader of the pipe that is its stdin, if that holds data.
inline constexpr std::string_view fed_input_variable = "VP_INPUT_IS_FED";

// Every user can list a command line. So a script that came from a pipe is in this variable, and the shell
// is given `-c` with this text in its place.
inline constexpr std::string_view piped_script_variable = "VSH_PIPED_SCRIPT";
inline constexpr std::string_view piped_script_text = "<script>";

}  // namespace vproc
