// The characters of a script, with aliases spliced in.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace vproc::shell {

using Aliases = std::map<std::string, std::string, std::less<>>;

struct SyntaxError {
  std::string message;
  std::uint32_t line = 0;
};

// The text ended inside a command, and more of it may come.
struct Incomplete {
  std::string awaited;  // The command cannot end before a line that contains this.
};

class Scanner {
 public:
  static constexpr int end = -1;

  Scanner(std::string_view text, std::uint32_t line, bool more_may_come)
      : text_(text), line_(line), more_may_come_(more_may_come) {}

  // Raw characters, as in single quotes. At the end of unfinished text these throw Incomplete.
  int peek_raw(std::size_t ahead = 0) const;
  int take_raw();
  // The same, but a backslash and a newline vanish.
  int peek();
  int take() {
    peek();
    return take_raw();
  }
  bool take_if(char wanted) { return peek() == wanted && take_raw() == wanted; }

  // Both strings must outlive the scanner.
  void splice(std::string_view alias, std::string_view value);
  bool is_splicing(std::string_view alias) const;
  bool has_spliced_text() const { return unread_spliced_bytes_ != 0; }
  // Call between tokens. True if an alias has just ended in a blank, so that the next word may be one too.
  bool drop_finished_aliases();

  std::uint32_t line() const { return line_; }
  std::size_t offset() const { return offset_; }
  std::string_view slice(std::size_t from, std::size_t to) const { return text_.substr(from, to - from); }
  [[noreturn]] void fail(std::string message) const { throw SyntaxError{std::move(message), line_}; }

 private:
  struct Splice {
    std::string_view alias, rest;
    bool ends_in_blank = false;
  };

  std::string_view text_;
  std::size_t offset_ = 0;
  std::uint32_t line_;
  bool more_may_come_;
  std::vector<Splice> splices_;
  std::size_t spliced_bytes_ = 0, unread_spliced_bytes_ = 0;
};

}  // namespace vproc::shell
