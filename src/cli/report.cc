#include "cli/report.h"

#include <fmt/core.h>

#include <cstdio>

#include "base/numbers.h"
#include "cli/arguments.h"
#include "cli/table.h"

namespace vproc::cli {
namespace {

std::function<void(std::string_view)> outlet;

// A daemon knows only the number, since to look a name up may block.
std::string with_operators_name(std::string_view line) {
  if (!line.starts_with(by_operator)) return std::string(line);
  const std::string_view rest = line.substr(by_operator.size()), digits = rest.substr(0, rest.find(','));
  const std::optional<std::uint32_t> user = parse_number<std::uint32_t>(digits);
  if (!user || user_name(Uid{*user}) == digits) return std::string(line);
  return fmt::format("{}{} ({}){}", by_operator, user_name(Uid{*user}), digits, rest.substr(digits.size()));
}

}  // namespace

// A message may quote what another user has named.
void warn(std::string_view message) {
  std::string text = "vp: ";
  for (std::size_t start = 0, end = 0; end != message.npos; start = end + 1) {
    end = message.find('\n', start);
    text += printable(with_operators_name(message.substr(start, end - start))) + '\n';
  }
  if (outlet) return outlet(text);
  std::fputs(text.c_str(), stderr);
}

void divert_warnings(std::function<void(std::string_view)> to) { outlet = std::move(to); }

int complain(int status, std::string_view message) {
  warn(message);
  return status;
}

int report(const client::Failure& failure, std::string_view subject) {
  const int status = is_retryable(failure.error) ? try_again : final_no;
  return complain(status,
                  subject.empty() ? failure.message : fmt::format("{}: {}", subject, failure.message));
}

std::vector<std::string> describe(const Notices& notices) {
  std::vector<std::string> lines = notices.describe();
  for (std::string& line : lines) line = with_operators_name(line);
  return lines;
}

void report(const Notices& notices) {
  for (const std::string& line : notices.describe()) warn(printable(line));
}

}  // namespace vproc::cli
