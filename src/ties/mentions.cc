#include "ties/mentions.h"

#include <algorithm>
#include <cctype>
#include <set>
#include <utility>

namespace vproc::ties {
namespace {

using Command = std::vector<std::string_view>;

constexpr std::size_t most_patterns = 64, most_other_words = 32, longest_name = 64;

bool is_one_of(std::string_view word, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, word.substr(word.rfind('/') + 1)) != 0;
}

std::size_t plain_length(std::string_view name, std::string_view others = "") {
  const auto is_plain = [&](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '.' || letter == '_' ||
           letter == '-' || others.find(letter) != others.npos;
  };
  return std::ranges::find_if_not(name, is_plain) - name.begin();
}

class Reading {
 public:
  explicit Reading(const Places& places) : places_(places) {}

  void read(const Command& command) {
    bool only_prints = false, awaits_pattern = false, copies = false, lists = false;
    for (std::size_t at = 0; at < command.size(); ++at) {
      const std::string_view word = command[at], before = at == 0 ? "" : command[at - 1];
      if (word == "<" || word == ">") continue;
      const bool is_redirected = before == "<" || before == ">";
      const bool is_pattern =
          !is_redirected && !word.starts_with('-') && before != "-f" && std::exchange(awaits_pattern, false);
      const std::vector<std::string> paths = word.find('/') == word.npos
                                                 ? std::vector<std::string>()
                                                 : places_.named_in(std::vector{std::string(word)});
      for (const std::string& path : paths) {
        if (is_systems(path)) continue;
        if (places_.is_inside(path)) {
          read_path(path, is_pattern, before == ">");
        } else if (lists) {
          add_name(path, "*");
        } else if (copies && (before == "-t" || word == command.back())) {
          for (const std::string_view source : command) add_name(path, last_name_of(source));
        }
      }
      if (paths.empty() && !is_pattern && (!only_prints || is_redirected)) read_other(word);
      if (is_one_of(before, {"cd", "pushd", "-C"}))
        entered_ = paths.size() == 1 && !places_.is_inside(paths[0]) && !is_systems(paths[0]) ? paths[0] : "";
      only_prints |= at == 0 && is_one_of(word, {"echo", "printf"});
      awaits_pattern |= is_one_of(word, {"grep", "egrep", "fgrep", "rg", "sed", "awk"});
      copies |= is_one_of(word, {"cp", "mv", "ln", "install", "rsync"});
      lists |= is_one_of(word, {"ls", "find", "du"});
    }
  }

  Mentions finish() && {
    found_.patterns = {patterns_.begin(), patterns_.end()};
    return std::move(found_);
  }

 private:
  static std::string_view last_name_of(std::string_view path) {
    while (path.ends_with('/')) path.remove_suffix(1);
    return path.substr(path.rfind('/') + 1);
  }

  // A name may be only the beginning of what is meant, as in "/tmp/picture.%04d".
  void read_path(const std::string& path, bool is_pattern, bool is_written) {
    const std::string place(places_.place_of(path));
    const std::string_view name = std::string_view(path).substr(place.size() + 1, longest_name);
    const std::size_t plain = plain_length(name);
    const std::string pattern = place + '/' + std::string(name.substr(0, plain)) + '*';
    const bool is_unique = name.find("XXX") != name.npos || name.find("$$") != name.npos;
    if (plain == 0 || patterns_.size() >= most_patterns) return found_.files.push_back(path);
    if (is_written || is_unique) made_.insert(pattern);
    if (!is_pattern && !made_.contains(pattern)) return found_.files.push_back(path);
    patterns_.insert(pattern);
  }

  void read_other(std::string_view word) {
    word.remove_prefix(word.find('=') + 1);  // Nothing, if there is no '='.
    if (word.empty() || word.starts_with('-') || word.starts_with('$')) return;
    if (found_.other_words.size() < most_other_words && std::ranges::count(found_.other_words, word) == 0)
      found_.other_words.emplace_back(word);
    if (entered_.empty()) return;
    if (word.starts_with("./")) word.remove_prefix(2);
    add_name(entered_, is_one_of(word, {"ls", "find", "du"}) ? "*" : word.substr(0, word.find('/')));
  }

  void add_name(const std::string& place, std::string_view name) {
    if (name.find_first_not_of('.') != name.npos && name.size() <= longest_name && !name.starts_with('-') &&
        plain_length(name, "*?") == name.size() && patterns_.size() < most_patterns &&
        name != last_name_of(place))
      patterns_.insert(place + '/' + std::string(name));
  }

  const Places& places_;
  Mentions found_;
  std::set<std::string> patterns_, made_;
  std::string entered_;  // The local place that a `cd` has gone to.
};

}  // namespace

Mentions mentions_in(std::span<const std::string> arguments, const Places& places) {
  constexpr std::string_view blanks = " \t'\"", ends = "\n;|&()`", redirections = "<>";
  const std::string separators = std::string(blanks).append(ends).append(redirections);
  Reading reading(places);
  Command command;
  for (const std::string_view argument : arguments) {
    for (std::size_t start = 0; start < argument.size();) {
      const std::size_t end = std::min(argument.find_first_of(separators, start), argument.size());
      const std::string_view word = argument.substr(start, end - start), next = argument.substr(end, 1);
      const bool only_begins =
          command.empty() && (word.starts_with('-') || is_one_of(word, {"vsh", "do", "then", "else", "{"}));
      if (!word.empty() && !only_begins) command.push_back(word);
      if (next.find_first_of(redirections) != next.npos) command.push_back(next);
      if (next.find_first_of(ends) != next.npos) reading.read(std::exchange(command, {}));
      start = end + 1;
    }
  }
  reading.read(command);
  return std::move(reading).finish();
}

}  // namespace vproc::ties
