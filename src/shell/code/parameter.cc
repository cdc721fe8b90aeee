#include "shell/code/parameter.h"

#include <limits>

namespace vproc::shell {

Parameter Parameter::named(std::string_view name) {
  using enum Kind;
  constexpr auto specials = std::to_array<std::pair<std::string_view, Kind>>({{"@", all},
                                                                              {"*", joined},
                                                                              {"#", count},
                                                                              {"?", status},
                                                                              {"-", options},
                                                                              {"$", shell_pid},
                                                                              {"!", last_background},
                                                                              {"LINENO", line},
                                                                              {"VPID", own_pid}});
  for (const auto& [spelling, special] : specials) {
    if (name == spelling) return {special, 0, Name(name)};
  }
  if (!is_digit(name.front())) return {variable, 0, Name(name)};
  const int index = parse_count(name).value_or(std::numeric_limits<int>::max());
  return {positional, static_cast<std::uint32_t>(index), Name(name)};
}

}  // namespace vproc::shell
