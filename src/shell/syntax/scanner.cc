#include "shell/syntax/scanner.h"

#include <algorithm>

namespace vproc::shell {
namespace {

// Aliases that mention each other twice double at every level.
constexpr std::size_t max_spliced_bytes = 1 << 18, max_splices = 64;
constexpr std::size_t max_command_bytes = 64 << 20;

}  // namespace

int Scanner::peek_raw(std::size_t ahead) const {
  for (auto splice = splices_.rbegin(); has_spliced_text() && splice != splices_.rend(); ++splice) {
    if (ahead < splice->rest.size()) return static_cast<std::uint8_t>(splice->rest[ahead]);
    ahead -= splice->rest.size();
  }
  if (offset_ + ahead < text_.size()) return static_cast<std::uint8_t>(text_[offset_ + ahead]);
  if (more_may_come_) throw Incomplete{};
  return end;
}

int Scanner::take_raw() {
  const int c = peek_raw();
  for (auto splice = splices_.rbegin(); has_spliced_text(); ++splice) {
    if (splice->rest.empty()) continue;
    --unread_spliced_bytes_;
    splice->rest.remove_prefix(1);
    return c;
  }
  if (offset_ == max_command_bytes) fail("the command is too long");
  if (c != end) ++offset_;
  if (c == '\n') ++line_;
  return c;
}

int Scanner::peek() {
  int c = peek_raw();
  for (; c == '\\' && peek_raw(1) == '\n'; c = peek_raw()) {
    take_raw();
    take_raw();
  }
  return c;
}

void Scanner::splice(std::string_view alias, std::string_view value) {
  spliced_bytes_ += value.size() + 1;
  if (spliced_bytes_ > max_spliced_bytes || splices_.size() == max_splices) fail("aliases expand too far");
  unread_spliced_bytes_ += value.size();
  splices_.push_back({alias, value, value.ends_with(' ') || value.ends_with('\t')});
}

bool Scanner::is_splicing(std::string_view alias) const {
  return std::ranges::find(splices_, alias, &Splice::alias) != splices_.end();
}

bool Scanner::drop_finished_aliases() {
  bool blank = false;
  for (; !splices_.empty() && splices_.back().rest.empty(); splices_.pop_back()) {
    blank = blank || splices_.back().ends_in_blank;
  }
  return blank;
}

}  // namespace vproc::shell
