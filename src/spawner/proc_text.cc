#include "spawner/proc_text.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "base/numbers.h"

namespace vproc::spawner {

std::string text_of(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

std::istringstream field_of(const std::string& status, std::string_view label) {
  const std::size_t at = status.find(fmt::format("\n{}:", label));
  if (at == std::string::npos) return {};
  const std::size_t start = at + label.size() + 2;
  return std::istringstream(status.substr(start, status.find('\n', start) - start));
}

std::vector<int> numbers_in(const std::string& folder) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const auto number = parse_number<int>(entry->path().filename().native())) numbers.push_back(*number);
  }
  return numbers;
}

bool has_name(pid_t process, std::string_view name) {
  return text_of(fmt::format("/proc/{}/comm", process)) == fmt::format("{}\n", name);
}

}  // namespace vproc::spawner
