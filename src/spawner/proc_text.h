// Reading the caller's /proc.
#pragma once

#include <sys/types.h>

#include <sstream>
#include <string>
#include <vector>

namespace vproc::spawner {

std::string text_of(const std::string& path);  // Empty if it cannot be read.
// What follows the label in a "status" file, to the end of its line.
std::istringstream field_of(const std::string& status, std::string_view label);
std::vector<int> numbers_in(const std::string& folder);  // Its names that are numbers.
bool has_name(pid_t process, std::string_view name);

}  // namespace vproc::spawner
