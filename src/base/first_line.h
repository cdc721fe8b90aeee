// A script's `#!` line.
#pragma once

#include <algorithm>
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

// Whether it is no binary, and has no `#!` or names sh or vsh there.
inline bool is_meant_for_sh(std::string_view head) {
  if (head.starts_with("\177ELF")) return false;
  head = from_shebang(head);
  head = head.substr(0, head.find('\n'));
  if (!head.starts_with("#!")) return head.find('\0') == std::string_view::npos;
  const std::vector<std::string> words = interpreter_and_options(head);
  return !words.empty() && is_posix_shell(words.front());
}

// Options for the shell from a first line such as "#!/bin/sh -e".
inline std::vector<std::string> shebang_options(std::string_view head, const std::vector<std::string>& more) {
  head = from_shebang(head);
  std::vector<std::string> words =
      head.starts_with("#!") ? interpreter_and_options(head) : std::vector<std::string>{};
  if (!words.empty()) words.erase(words.begin());
  words.insert(words.end(), more.begin(), more.end());
  return words;
}

// Whether vsh should read it. If its first line gives the shell an operand, a wrapper or the text of -c, then
// that is the script, and the file may be in any language.
inline bool is_shell_script(std::string_view head) {
  bool is_options_name = false;
  for (const std::string& word : shebang_options(head, {})) {
    const bool is_option = word.starts_with('-') || word.starts_with('+');
    if (!is_option && !is_options_name) return false;
    is_options_name = is_option && word.find('o') != word.npos;
  }
  return is_meant_for_sh(head);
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

// The command to which a script's path is to be given, if a byte-order mark or white space comes before its
// `#!`. The kernel overlooks such a line, but sh would misread the script. Otherwise none.
inline std::vector<std::string> displaced_interpreter(std::string_view text) {
  if (from_shebang(text).size() == text.size()) return {};
  std::vector<std::string> words = interpreter_and_options(from_shebang(text));
  const bool has_options = words.size() > 1;
  if (!words.empty() && is_posix_shell(words.front())) {
    if (!has_options) return {};
    words.front() = "vsh";
  } else if (has_options && text.starts_with(byte_order_mark) && ("/" + words.front()).ends_with("/bash")) {
    return bash_for_marked_script(std::move(words), std::string(text.substr(0, text.find_first_of(" \t\n"))));
  }
  return words;
}

// Whether the interpreter's name ends in a carriage return, so that it cannot be found. `env -S` drops one.
inline bool has_windows_first_line(std::string_view text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  if (!line.starts_with("#!") || !line.ends_with('\r') || line.find("-S") != line.npos) return false;
  return interpreter_and_options(line).size() == 1;
}
inline bool is_shell_script_from_windows(std::string_view text) {
  return is_meant_for_sh(text) && text.substr(0, text.find('\n')).ends_with('\r');
}
inline constexpr std::string_view advice_on_windows_lines =
    "its lines end as on Windows (CRLF): save it with Unix line ends, or run dos2unix on it";

}  // namespace vproc
