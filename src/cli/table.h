// Listings: aligned columns for people, or a JSON array of objects for scripts.
#pragma once

#include <chrono>
#include <cstdint>
#include <initializer_list>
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

// An empty cell is `null` in JSON and "-" in text.
using Cell = std::variant<std::monostate, std::int64_t, double, std::string_view, Bytes, Flag, Fine>;

inline Cell unless_empty(std::string_view text) { return text.empty() ? Cell() : Cell(text); }
std::string local_time(std::chrono::milliseconds since_1970);

// Rows are turned to text as they come, so a listing of 800,000 costs no more memory than its output.
class Table {
 public:
  // `columns` are the JSON keys, and in capitals the headings.
  Table(std::vector<std::string_view> columns, bool json);

  void add(std::initializer_list<Cell> row);
  // Gives the last row one more field, in JSON only, unless `text` is empty.
  void annex(std::string_view key, std::string_view text);
  void print() const;

 private:
  void add_json(std::initializer_list<Cell> row);
  void add_text(std::size_t column, std::string_view text);
  void print_text() const;

  std::vector<std::string_view> columns_;
  bool json_;
  std::string body_;  // JSON objects, or cells that each end with a NUL.
  std::vector<std::size_t> widths_;
  std::vector<bool> numeric_;
};

// `text` with each control character as '?', since another user's command line must not drive our terminal.
std::string printable(std::string_view text);
// No more than `limit` bytes of it, cut between characters.
std::string shortened(std::string_view text, std::size_t limit);

}  // namespace vproc::cli
