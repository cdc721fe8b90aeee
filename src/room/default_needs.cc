#include "room/default_needs.h"

#include <fmt/core.h>

#include "room/need.h"

namespace vproc::room {

std::optional<std::vector<std::string>> options_to_ask(const std::vector<std::string>& options,
                                                       const std::set<std::string>* held) {
  if (held == nullptr) return options;
  const auto usual = parse_need(std::vector<std::string_view>(options.begin(), options.end()));
  if (!usual) return std::nullopt;
  std::vector<std::string> lacking;
  for (const auto& [name, count] : usual->need.counts) {
    if (!held->contains(name)) lacking.insert(lacking.end(), {"-r", fmt::format("{}={}", name, count)});
  }
  return lacking.empty() ? std::nullopt : std::optional(std::move(lacking));
}

}  // namespace vproc::room
