// Checks on our own state, and counters on rare branches.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <vector>

namespace vproc {

[[noreturn]] void invariant_failed(const char* file, int line, const char* condition, const std::string& why);

// A branch that only a race or a fault reaches. Every one in the program is listed from the start, so
// the simulator can show which of them its runs never reached.
struct RareBranch {
  explicit RareBranch(const char* branch_name);
  static const std::vector<RareBranch*>& all();
  const char* name;
  std::uint64_t count = 0;
};

template <class Site>
inline RareBranch rare_branch{Site::name()};

}  // namespace vproc

// Never for input: what a script, client or peer sends must not be able to trip one.
#define INVARIANT(condition, ...)                                                          \
  do {                                                                                     \
    if (!(condition)) [[unlikely]]                                                         \
      ::vproc::invariant_failed(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
  } while (false)

#define RARE(branch_name)                               \
  do {                                                  \
    struct Site {                                       \
      static const char* name() { return branch_name; } \
    };                                                  \
    ++::vproc::rare_branch<Site>.count;                 \
  } while (false)
