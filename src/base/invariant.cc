#include "base/invariant.h"

#include <cstdio>
#include <cstdlib>

namespace vproc {
namespace {

std::vector<RareBranch*>& branches() {
  static std::vector<RareBranch*> list;
  return list;
}

}  // namespace

void invariant_failed(const char* file, int line, const char* condition, const std::string& why) {
  fmt::print(stderr, "{}:{}: invariant broken: {} ({})\n", file, line, why, condition);
  std::abort();
}

RareBranch::RareBranch(const char* branch_name) : name(branch_name) { branches().push_back(this); }

const std::vector<RareBranch*>& RareBranch::all() { return branches(); }

}  // namespace vproc
