// Checks on our own state, and counters on rare branches.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace vproc {

[[noreturn]] void invariant_failed(const char* file, int line, const char* condition, const std::string& why);

// Sets who is told of a broken invariant, just before the process aborts. Otherwise standard error is.
void report_broken_invariants_to(std::function<void(const std::string& message)> report);

// Only a fuzzer that damages packets clears this.
inline bool peers_keep_to_protocol = true;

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

// A broken invariant ends the process. For a daemon that is a crash, which costs its processes and no right
// answer. Never for input: what a script, a program or a client sends must not be able to trip one.
#define INVARIANT(condition, ...)                                                          \
  do {                                                                                     \
    if (!(condition)) [[unlikely]]                                                         \
      ::vproc::invariant_failed(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
  } while (false)

// One that also rests on what other nodes have sent. They are authenticated, so only a bug can break it.
#define PROTOCOL_INVARIANT(condition, ...) \
  INVARIANT((condition) || !::vproc::peers_keep_to_protocol, __VA_ARGS__)

#define RARE(branch_name)                               \
  do {                                                  \
    struct Site {                                       \
      static const char* name() { return branch_name; } \
    };                                                  \
    ++::vproc::rare_branch<Site>.count;                 \
  } while (false)
