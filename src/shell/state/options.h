// The options of `set`, and of the shell's command line.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace vproc::shell {

enum class Option : std::uint8_t {
  errexit,
  noglob,
  ignoreeof,
  interactive,
  monitor,
  noexec,
  read_stdin,
  xtrace,
  verbose,
  vi,
  emacs,
  noclobber,
  allexport,
  notify,
  nounset,
  hashall,
  nolog,
  pipefail,
  privileged,  // It keeps privileges, which vsh never drops.
};

struct OptionName {
  char letter;  // 0 if it has none.
  std::string_view name;
};

// In the order of Option.
inline constexpr auto option_names = std::to_array<OptionName>({
    {'e', "errexit"}, {'f', "noglob"},    {'I', "ignoreeof"}, {'i', "interactive"}, {'m', "monitor"},
    {'n', "noexec"},  {'s', "stdin"},     {'x', "xtrace"},    {'v', "verbose"},     {'V', "vi"},
    {'E', "emacs"},   {'C', "noclobber"}, {'a', "allexport"}, {'b', "notify"},      {'u', "nounset"},
    {'h', "hashall"}, {0, "nolog"},       {0, "pipefail"},    {'p', "privileged"},
});

struct Options {
  bool has(Option option) const { return (bits >> static_cast<int>(option) & 1) != 0; }
  void set(Option option, bool on) {
    const std::uint32_t bit = 1U << static_cast<int>(option);
    bits = on ? bits | bit : bits & ~bit;
  }
  // These throw ShellError if there is no such option.
  void set_by_letter(char letter, bool on);
  void set_by_name(std::string_view name, bool on);
  std::string letters() const;  // $-
  std::string listing(bool as_commands) const;

  std::uint32_t bits = 0;
};

}  // namespace vproc::shell
