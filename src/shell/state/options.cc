#include "shell/state/options.h"

#include <algorithm>

#include "shell/error.h"

namespace vproc::shell {
namespace {

Option option_at(const OptionName& entry) { return static_cast<Option>(&entry - option_names.data()); }

}  // namespace

void Options::set_by_letter(char letter, bool on) {
  const auto* entry = std::ranges::find(option_names, letter, &OptionName::letter);
  if (entry == option_names.end()) raise_error("Illegal option {}{}", on ? '-' : '+', letter);
  set(option_at(*entry), on);
}

void Options::set_by_name(std::string_view name, bool on) {
  const auto* entry = std::ranges::find(option_names, name, &OptionName::name);
  if (entry == option_names.end()) raise_error("Illegal option {}o {}", on ? '-' : '+', name);
  set(option_at(*entry), on);
}

std::string Options::letters() const {
  std::string text;
  for (const OptionName& entry : option_names) {
    if (entry.letter != 0 && has(option_at(entry))) text.insert(0, 1, entry.letter);
  }
  return text;
}

std::string Options::listing(bool as_commands) const {
  std::string text = as_commands ? "" : "Current option settings\n";
  for (const OptionName& entry : option_names) {
    const bool on = has(option_at(entry));
    text += as_commands ? fmt::format("set {}o {}\n", on ? '-' : '+', entry.name)
                        : fmt::format("{:<16}{}\n", entry.name, on ? "on" : "off");
  }
  return text;
}

}  // namespace vproc::shell
