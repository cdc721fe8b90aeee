#include "cli/table.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cctype>
#include <cstdio>

#include "annals/json_text.h"
#include "base/callbacks.h"
#include "base/invariant.h"

namespace vproc::cli {
namespace {

void append_number(std::string& out, std::int64_t number) {
  const fmt::format_int digits(number);
  out.append(digits.data(), digits.size());
}

// Of the first character, in UTF-8. 0 if it is malformed, or is a control code of seven or eight bits.
std::size_t length_of_printable(std::string_view text) {
  const auto first = static_cast<unsigned char>(text.front());
  if (first < 0x80) return first >= ' ' && first != 0x7f ? 1 : 0;
  const auto length = static_cast<std::size_t>(std::countl_one(first));
  if (length < 2 || length > 4 || length > text.size()) return 0;
  std::uint32_t code = first & (0x7fU >> length);
  for (const unsigned char byte : text.substr(1, length - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code = code << 6 | (byte & 0x3fU);
  }
  constexpr std::array<std::uint32_t, 5> least{0, 0, 0xa0, 0x800, 0x10000};
  return code >= least.at(length) && code <= 0x10ffff ? length : 0;
}

void put(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stdout); }

}  // namespace

std::string Bytes::text() const {
  if (count < 1024) return fmt::to_string(count);
  std::string_view units = "KMGTPE";
  double size = static_cast<double>(count) / 1024;
  for (; size >= 1000; units.remove_prefix(1)) size /= 1024;
  return fmt::format("{:.{}f}{}", size, size < 10 ? 1 : 0, units.front());
}

std::string local_time(std::chrono::milliseconds since_1970) {
  return fmt::format("{:%m-%d %T}", fmt::localtime(std::time_t{since_1970 / std::chrono::seconds(1)}));
}

std::string printable(std::string_view text) {
  std::string clean;
  while (!text.empty()) {
    const std::size_t length = length_of_printable(text);
    clean += length != 0 ? text.substr(0, length) : "?";
    text.remove_prefix(std::max<std::size_t>(length, 1));
  }
  return clean;
}

std::string shortened(std::string_view text, std::size_t limit) {
  if (text.size() <= limit) return std::string(text);
  std::size_t kept = limit - 3;
  while (kept > 0 && (text[kept] & 0xc0) == 0x80) --kept;
  return std::string(text.substr(0, kept)) + "...";
}

std::size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col != 0 ? size.ws_col : 100;
}

void print_folded(std::string_view lead, std::string_view text, std::size_t width) {
  const std::size_t room = std::max(width, lead.size() + 20) - lead.size();
  for (bool is_first = true; !text.empty(); is_first = false) {
    const std::size_t end =
        text.size() <= room ? text.npos : std::min(text.rfind(' ', room), text.find(' ', room));
    fmt::print("{:<{}}{}\n", is_first ? lead : "", lead.size(), printable(text.substr(0, end)));
    text.remove_prefix(end == text.npos ? text.size() : end + 1);
  }
}

bool Layout::is_for_terminal() const {
  return !json && (is_brief || (fields.empty() && ::isatty(STDOUT_FILENO) != 0));
}

Table::Table(const Columns& columns, const Layout& layout) : Table(columns.all, layout.json) {
  has_headings_ = layout.has_headings;
  if (layout.is_for_terminal()) width_ = terminal_width();
  if (!layout.fields.empty() || layout.is_for_terminal())
    show_only(layout.fields.empty() ? columns.brief : layout.fields);
}

void Table::fit_terminal() {
  if (::isatty(STDOUT_FILENO) != 0) width_ = terminal_width();
}

void Table::remark(std::string_view label, std::string_view text) {
  if (width_ != 0 && !json_ && !text.empty()) remarks_.emplace(rows_, fmt::format("{}{}", label, text));
}

Table::Table(std::vector<std::string_view> columns, bool json)
    : columns_(std::move(columns)), json_(json), widths_(columns_.size()), numeric_(columns_.size()) {
  if (json_) return;
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    std::string heading(columns_[column]);
    for (char& c : heading) c = static_cast<char>(std::toupper(c));
    add_text(column, heading);
    shown_.push_back(column);
  }
}

void Table::show_only(const std::vector<std::string_view>& columns) {
  if (json_) return;
  shown_.clear();
  for (const std::string_view name : columns) {
    shown_.push_back(std::ranges::find(columns_, name) - columns_.begin());
    INVARIANT(shown_.back() < columns_.size(), "a table has no column {}", name);
  }
}

void Table::add(std::initializer_list<Cell> row) {
  INVARIANT(row.size() == columns_.size(), "a row has {} cells, not {}", row.size(), columns_.size());
  if (json_) return add_json(row);
  ++rows_;
  std::size_t column = 0;
  for (const Cell& cell : row) {
    if (!std::holds_alternative<std::monostate>(cell) && !std::holds_alternative<std::string_view>(cell)) {
      numeric_[column] = true;
    }
    add_text(column++,
             std::visit(
                 Overloaded{[](std::monostate) { return std::string("-"); },
                            [](std::int64_t number) { return fmt::to_string(number); },
                            [](double number) { return fmt::format("{:.2f}", number); },
                            [](Fine number) { return fmt::format("{:.2f}", number.value); },
                            [](Bytes size) { return size.text(); },
                            [](Flag flag) { return std::string(flag.is_set ? "yes" : "no"); },
                            [](Texts texts) { return printable(fmt::to_string(fmt::join(texts.all, " "))); },
                            [](std::string_view text) { return printable(text); }},
                 cell));
  }
}

void Table::add_json(std::initializer_list<Cell> row) {
  body_ += body_.empty() ? "\n{" : ",\n{";
  auto key = columns_.begin();
  for (const Cell& cell : row) {
    body_.append(key == columns_.begin() ? "\"" : ",\"").append(*key).append("\":");
    ++key;
    std::visit(Overloaded{[&](std::monostate) { body_ += "null"; },
                          [&](std::int64_t number) { append_number(body_, number); },
                          [&](double number) { body_ += fmt::format("{:.2f}", number); },
                          [&](Fine number) { body_ += fmt::format("{:.6f}", number.value); },
                          [&](Bytes size) { body_ += fmt::to_string(size.count); },
                          [&](Flag flag) { body_ += flag.is_set ? "true" : "false"; },
                          [&](Texts texts) {
                            body_ += '[';
                            for (const std::string& text : texts.all) {
                              if (&text != texts.all.data()) body_ += ',';
                              annals::append_json_string(body_, text);
                            }
                            body_ += ']';
                          },
                          [&](std::string_view text) { annals::append_json_string(body_, text); }},
               cell);
  }
  body_ += '}';
}

void Table::annex(std::string_view key, std::string_view text) {
  if (!json_ || text.empty()) return;
  body_.back() = ',';
  body_.append(1, '"').append(key).append("\":");
  annals::append_json_string(body_, text);
  body_ += '}';
}

void Table::add_text(std::size_t column, std::string_view text) {
  widths_[column] = std::max(widths_[column], text.size());
  body_.append(text).push_back('\0');
}

void Table::print() const {
  if (!json_) return print_text();
  put("[");
  put(body_);
  put(body_.empty() ? "]\n" : "\n]\n");
}

std::vector<std::size_t> Table::fitted_widths() const {
  std::vector<std::size_t> widths = widths_;
  const auto slack_of = [&](std::size_t column) {
    const std::size_t least = std::max<std::size_t>(columns_[column].size(), 8);
    return numeric_[column] || widths[column] <= least ? 0 : widths[column];
  };
  std::size_t total = 2 * (shown_.size() - 1);
  for (const std::size_t column : shown_) total += widths[column];
  for (; width_ != 0 && total > width_; --total) {
    const std::size_t widest = std::ranges::max(shown_, {}, slack_of);
    if (slack_of(widest) == 0) break;
    --widths[widest];
  }
  return widths;
}

void Table::print_text() const {
  const std::vector<std::size_t> widths = fitted_widths();
  std::size_t row = 0;
  std::string line;
  std::vector<std::string_view> cells(columns_.size());
  for (std::string_view rest = body_; !rest.empty(); line.clear(), ++row) {
    for (std::string_view& cell : cells) {
      cell = rest.substr(0, rest.find('\0'));
      rest.remove_prefix(cell.size() + 1);
    }
    for (const std::size_t& column : shown_) {
      std::string cut;
      if (cells[column].size() > widths[column]) cut = shortened(cells[column], widths[column]);
      const std::string_view cell = cut.empty() ? cells[column] : cut;
      const std::size_t padding = widths[column] - cell.size();
      const bool last = &column == &shown_.back();
      if (numeric_[column]) line.append(padding, ' ');
      line += cell;
      if (!last) line.append(numeric_[column] ? 2 : padding + 2, ' ');
    }
    if (row != 0 || has_headings_) put(line += '\n');
    for (auto [remark, end] = remarks_.equal_range(row); remark != end; ++remark)
      print_folded("    ", remark->second, width_);
  }
}

}  // namespace vproc::cli
