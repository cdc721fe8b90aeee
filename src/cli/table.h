// Listings: aligned columns for people, or a JSON array of objects for scripts.
#pragma once

#include <chrono>
#include <cstdint>
#include <initializer_list>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace vproc::cli {

struct Bytes {  // A number in JSON, and such as "1.5G" in text.
  std::uint64_t count = 0;
  std::string text() const;
};

inline double seconds_in(std::uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

struct Flag {  // `true` or `false` in JSON, and "yes" or "no" in text.
  bool is_set = false;
};

struct Fine {  // A number with six places in JSON, and the usual two in text.
  double value = 0;
};

struct Texts {  // An array in JSON, and words in text.
  std::span<const std::string> all;
};

// An empty cell is `null` in JSON and "-" in text.
using Cell = std::variant<std::monostate, std::int64_t, double, std::string_view, Bytes, Flag, Fine, Texts>;

inline Cell unless_empty(std::string_view text) { return text.empty() ? Cell() : Cell(text); }
std::string local_time(std::chrono::milliseconds since_1970);

struct Columns {
  std::vector<std::string_view> all, brief;
};

// What the user has asked for. With no `fields`, a terminal gets the brief columns, cut to its width.
// Anything else gets all of them whole, since scripts count on their places.
struct Layout {
  bool json = false;
  std::vector<std::string_view> fields;
  bool is_brief = false, has_headings = true;

  bool is_for_terminal() const;
};

// Rows are turned to text as they come, so a listing of 800,000 costs no more memory than its output.
class Table {
 public:
  // `columns` are the JSON keys, and in capitals the headings.
  Table(std::vector<std::string_view> columns, bool json);
  Table(const Columns& columns, const Layout& layout);

  void show_only(const std::vector<std::string_view>& columns);  // In text, and in that order.
  void fit_terminal();  // If stdout is one, the widest texts are cut until the rows fit.
  void add(std::initializer_list<Cell> row);
  // Gives the last row one more field, in JSON only, unless `text` is empty.
  void annex(std::string_view key, std::string_view text);
  // A table that is cut to a width shows this beneath the last row, unless `text` is empty.
  void remark(std::string_view label, std::string_view text);
  void print() const;

 private:
  void add_json(std::initializer_list<Cell> row);
  void add_text(std::size_t column, std::string_view text);
  std::vector<std::size_t> fitted_widths() const;
  void print_text() const;

  std::vector<std::string_view> columns_;
  std::vector<std::size_t> shown_;
  bool json_, has_headings_ = true;
  std::size_t width_ = 0;  // Of a line, unless it is 0.
  std::size_t rows_ = 0;
  std::multimap<std::size_t, std::string> remarks_;  // By row, from 1.
  std::string body_;                                 // JSON objects, or cells that each end with a NUL.
  std::vector<std::size_t> widths_;
  std::vector<bool> numeric_;
};

std::size_t terminal_width();  // Of stdout, or else 100.
// Prints `text` after `lead`, folded between words to that width.
void print_folded(std::string_view lead, std::string_view text, std::size_t width);

// `text` with each control character as '?', since another user's command line must not drive our terminal.
std::string printable(std::string_view text);
// No more than `limit` bytes of it, cut between characters.
std::string shortened(std::string_view text, std::size_t limit);

}  // namespace vproc::cli
