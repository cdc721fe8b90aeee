#include "cli/report.h"

#include <fmt/core.h>

#include <cstdio>

#include "cli/table.h"

namespace vproc::cli {
namespace {

std::function<void(std::string_view)> outlet;

}  // namespace

// A message may quote what another user has named.
void warn(std::string_view message) {
  std::string text = "vp: ";
  for (std::size_t start = 0, end = 0; end != message.npos; start = end + 1) {
    end = message.find('\n', start);
    text += printable(message.substr(start, end - start)) + '\n';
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

void report(const Notices& notices) {
  for (const std::string& line : notices.describe()) warn(printable(line));
}

}  // namespace vproc::cli
