#include "base/invariant.h"

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace vproc {
namespace {

std::vector<RareBranch*>& branches() {
  static std::vector<RareBranch*> list;
  return list;
}

std::function<void(const std::string&)> reporter;

}  // namespace

void report_broken_invariants_to(std::function<void(const std::string&)> report) {
  reporter = std::move(report);
}

void invariant_failed(const char* file, int line, const char* condition, const std::string& why) {
  const std::string message = fmt::format("{}:{}: invariant broken: {} ({})", file, line, why, condition);
  // The reporter is taken first, in case it breaks an invariant itself.
  if (const auto report = std::exchange(reporter, nullptr)) {
    report(message);
  } else {
    fmt::print(stderr, "{}\n", message);
  }
  std::abort();
}

RareBranch::RareBranch(const char* branch_name) : name(branch_name) { branches().push_back(this); }

const std::vector<RareBranch*>& RareBranch::all() { return branches(); }

}  // namespace vproc
