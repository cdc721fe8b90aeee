// Turns rules about system calls into a seccomp filter. The conditions are libseccomp's, but its compiler
// would take 2 ms in every agent.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <seccomp.h>

#include <cerrno>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace vproc::native {

// A call's first rule with no condition decides, or else its first that matches. Any other call is allowed,
// but those of other ABIs, which have other numbers, fail with ENOSYS.
class Rules {
 public:
  using Conditions = std::initializer_list<scmp_arg_cmp>;  // All must hold.

  explicit Rules(bool has_listener) : question_(has_listener ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_TRACE) {}

  void trap(std::initializer_list<int> calls, Conditions only_if = {}) {
    add(SECCOMP_RET_TRACE, calls, only_if);
  }
  void ask(std::span<const int> calls, Conditions only_if = {}) { add(question_, calls, only_if); }
  void deny(int error, std::initializer_list<int> calls, Conditions only_if = {}) {
    add(SECCOMP_RET_ERRNO | error, calls, only_if);
  }

  std::vector<sock_filter> compile(std::uint32_t for_other_abis = SECCOMP_RET_ERRNO | ENOSYS) const;

 private:
  class Assembler;
  struct Condition {
    unsigned argument = 0;
    scmp_compare test{};
    std::uint64_t mask = 0, value = 0;
    auto operator<=>(const Condition&) const = default;
  };
  struct Rule {
    std::uint32_t action = 0;
    std::vector<Condition> only_if;
    auto operator<=>(const Rule&) const = default;
  };

  void add(std::uint32_t action, std::span<const int> calls, Conditions only_if);

  std::uint32_t question_;
  std::map<std::uint32_t, std::vector<Rule>> by_call_;
};

}  // namespace vproc::native
