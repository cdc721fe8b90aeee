// A script's `#!` line.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace vproc {

// The words after the `#!` with which `text` begins, less any `env`, any comment and any `-` or `--` at the
// end.
inline std::vector<std::string> interpreter_and_options(std::string_view text) {
  const std::string_view line = text.substr(2, text.find('\n') - 2);
  std::vector<std::string> words;
  for (std::size_t at = 0; (at = line.find_first_not_of(" \t", at)) != line.npos && line[at] != '#';) {
    const bool has_quotes = words.size() > 1 && words[1] == "-S";  // Only env heeds them.
    std::string& word = words.emplace_back();
    for (char quote = 0; at < line.size() && (quote != 0 || (line[at] != ' ' && line[at] != '\t')); ++at) {
      if (quote != 0 && line[at] == quote) {
        quote = 0;
      } else if (quote == 0 && has_quotes && (line[at] == '"' || line[at] == '\'')) {
        quote = line[at];
      } else {
        word += line[at];
      }
    }
  }
  if (!words.empty() && (words.front() == "env" || words.front().ends_with("/env"))) {
    words.erase(words.begin());
    if (!words.empty() && words.front() == "-S") words.erase(words.begin());
  }
  if (!words.empty() && (words.back() == "-" || words.back() == "--")) words.pop_back();
  return words;
}

inline bool is_posix_shell(std::string_view interpreter) {
  const std::string_view name = interpreter.substr(interpreter.rfind('/') + 1);
  return name == "sh" || name == "vsh";
}

// To these the C library, dash and bash give a script that has no `#!`, which is then the program that runs.
inline bool stands_for_its_script(std::string_view shell) {
  return shell == "/bin/sh" || shell.ends_with("/bin/bash");
}

inline constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

// Without any byte-order mark and white space, if a `#!` follows those.
inline std::string_view from_shebang(std::string_view text) {
  const std::size_t start =
      text.find_first_not_of(" \t\r\n", text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
  return start != text.npos && text.substr(start).starts_with("#!") ? text.substr(start) : text;
}

// Bash calls the mark as a `command`, whose failure would end it under -e. So it is given a function of that
// name, in a BASH_ENV that then makes way for the user's own. A mode in which bash reads no BASH_ENV is put
// off until then.
inline std::vector<std::string> bash_for_marked_script(std::vector<std::string> words,
                                                       const std::string& command) {
  std::string modes, previous;
  for (const std::string& word : std::vector(words)) {
    if (std::exchange(previous, word) == "+o") continue;
    const bool is_privileged = word == "privileged" || (word.starts_with('-') && !word.starts_with("--") &&
                                                        word.find('p') != word.npos);
    if (!is_privileged && word != "posix" && word != "--posix") continue;
    words.insert(words.end(), {"+o", is_privileged ? "privileged" : "posix"});
    modes += "set -o " + words.back() + ';';
  }
  const std::string launcher = "exec {vp_start}<<<'function " + command + R"sh( { :; }
eval "exec ${BASH_ENV##*/}<&-"; unset BASH_ENV
'"${BASH_ENV+export BASH_ENV=${BASH_ENV@Q}}"'
)sh" + (modes.empty() ? R"([ ! -r "${BASH_ENV-}" ] || . "$BASH_ENV")" : modes) +
                               R"('; BASH_ENV=/dev/fd/$vp_start exec "$0" "$@")";
  words.insert(words.begin(), {words.front(), "-c", launcher});
  return words;
}

// What the start of a file says of how to run it. All that is not plainly a script for vsh is left to execve.
struct FirstLine {
  enum class Kind : std::uint8_t {
    program,       // Its `launcher`, if it has one, and otherwise the kernel knows how to run it.
    shell_script,  // It has no `#!`, or that names sh or vsh and gives it only `options`.
    from_windows,  // It would fail, or make files whose names end in a carriage return.
  };
  Kind kind = Kind::program;
  std::string interpreter;           // Empty if it has no `#!`.
  std::vector<std::string> options;  // The words that follow the interpreter.
  // The command to which its path is to be given, if a byte-order mark or white space comes before its `#!`.
  // The kernel overlooks such a line, but sh would misread the script.
  std::vector<std::string> launcher;
};

// An operand, such as a wrapper or the text of -c, is the shell's real script.
inline bool are_only_options(const std::vector<std::string>& words) {
  bool is_options_name = false;
  for (const std::string& word : words) {
    const bool is_option = word.starts_with('-') || word.starts_with('+');
    if (!is_option && !is_options_name) return false;
    is_options_name = is_option && word.find('o') != word.npos;
  }
  return true;
}

inline std::vector<std::string> launcher_for(std::string_view text, std::vector<std::string> words) {
  const bool has_options = words.size() > 1;
  if (is_posix_shell(words.front())) {
    if (!has_options) return {};
    words.front() = "vsh";
  } else if (has_options && text.starts_with(byte_order_mark) && ("/" + words.front()).ends_with("/bash")) {
    return bash_for_marked_script(std::move(words), std::string(text.substr(0, text.find_first_of(" \t\n"))));
  }
  return words;
}

inline FirstLine read_first_line(std::string_view text) {
  using enum FirstLine::Kind;
  std::string_view line = from_shebang(text);
  const bool is_displaced = line.size() != text.size();
  line = line.substr(0, line.find('\n'));
  const bool has_return = line.ends_with('\r');
  if (has_return) line.remove_suffix(1);
  if (!line.starts_with("#!")) {
    if (line.starts_with("\177ELF") || line.find('\0') != line.npos) return {};
    return {has_return ? from_windows : shell_script};
  }
  const std::vector<std::string> words = interpreter_and_options(line);
  if (words.empty()) return {has_return ? from_windows : program};
  FirstLine found{.interpreter = words.front(), .options = {words.begin() + 1, words.end()}};
  if (is_displaced) found.launcher = launcher_for(text, words);
  const bool is_for_sh = is_posix_shell(found.interpreter);
  // The kernel takes the carriage return for a part of the interpreter's name, whereas `env -S` drops it.
  const bool spoils_name = words.size() == 1 && !is_displaced && line.find("-S") == line.npos;
  if (has_return && (is_for_sh || spoils_name)) {
    found.kind = from_windows;
  } else if (is_for_sh && are_only_options(found.options)) {
    found.kind = shell_script;
  }
  return found;
}

inline constexpr std::string_view advice_on_windows_lines =
    "its lines end as on Windows (CRLF): save it with Unix line ends, or run dos2unix on it";

}  // namespace vproc
