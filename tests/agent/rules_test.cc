#include "native/trace/rules.h"

#include <gtest/gtest.h>
#include <linux/audit.h>

#include <algorithm>
#include <cstring>
#include <random>

namespace vproc::native {
namespace {

// As the kernel would.
std::uint32_t run(const std::vector<sock_filter>& filter, const seccomp_data& call) {
  std::uint32_t word = 0;
  for (std::size_t at = 0;; ++at) {
    const sock_filter& step = filter.at(at);
    switch (step.code) {
      case BPF_RET | BPF_K: return step.k;
      case BPF_LD | BPF_W | BPF_ABS:
        std::memcpy(&word, reinterpret_cast<const char*>(&call) + step.k, sizeof word);
        break;
      case BPF_ALU | BPF_AND | BPF_K: word &= step.k; break;
      case BPF_JMP | BPF_JA: at += step.k; break;
      case BPF_JMP | BPF_JEQ | BPF_K: at += word == step.k ? step.jt : step.jf; break;
      case BPF_JMP | BPF_JGE | BPF_K: at += word >= step.k ? step.jt : step.jf; break;
      case BPF_JMP | BPF_JGT | BPF_K: at += word > step.k ? step.jt : step.jf; break;
      default: throw std::invalid_argument("no such instruction");
    }
  }
}

bool holds(const scmp_arg_cmp& condition, const seccomp_data& call) {
  const std::uint64_t value = call.args[condition.arg];
  switch (condition.op) {
    case SCMP_CMP_NE: return value != condition.datum_a;
    case SCMP_CMP_LT: return value < condition.datum_a;
    case SCMP_CMP_LE: return value <= condition.datum_a;
    case SCMP_CMP_EQ: return value == condition.datum_a;
    case SCMP_CMP_GE: return value >= condition.datum_a;
    case SCMP_CMP_GT: return value > condition.datum_a;
    default: return ((value ^ condition.datum_b) & condition.datum_a) == 0;
  }
}

TEST(Rules, TheFirstThatMatchesDecidesEvenInAFilterWithLongJumps) {
  constexpr std::array<std::uint64_t, 8> values{0,         1, 2, 3, UINT32_MAX, 1ULL << 32, (1ULL << 32) + 2,
                                                UINT64_MAX};
  constexpr int calls = 150;
  std::mt19937 random(1);
  const auto any_value = [&] { return values.at(random() % values.size()); };
  const auto any_condition = [&] {
    return scmp_arg_cmp{static_cast<unsigned>(random() % 6),
                        static_cast<scmp_compare>(SCMP_CMP_NE + random() % 7), any_value(), any_value()};
  };
  struct Given {
    int call, error;
    scmp_arg_cmp first, second;
  };
  for (int count = 1; count < 250; count += 4) {
    Rules rules(false);
    std::vector<Given> all;
    for (int error = 1; error <= count; ++error) {
      const Given& rule = all.emplace_back(
          Given{static_cast<int>(random() % calls), error, any_condition(), any_condition()});
      rules.deny(error, {rule.call}, {rule.first, rule.second});
    }
    const std::vector<sock_filter> filter = rules.compile();
    for (int trial = 0; trial < 20 * calls; ++trial) {
      seccomp_data call{.nr = trial % (calls + 1), .arch = AUDIT_ARCH_X86_64};
      std::ranges::generate(call.args, any_value);
      const auto decider = std::ranges::find_if(all, [&](const Given& rule) {
        return rule.call == call.nr && holds(rule.first, call) && holds(rule.second, call);
      });
      ASSERT_EQ(run(filter, call),
                decider == all.end() ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | decider->error);
    }
  }
}

TEST(Rules, TheFirstWithNoConditionOverridesAllOthers) {
  Rules rules(true);
  rules.deny(EPERM, {7}, {{0, SCMP_CMP_EQ, 0, 0}});
  rules.ask(std::array{7});
  rules.trap({7, 8});
  EXPECT_EQ(run(rules.compile(), {.nr = 7, .arch = AUDIT_ARCH_X86_64}), SECCOMP_RET_USER_NOTIF);
  EXPECT_EQ(run(rules.compile(), {.nr = 8, .arch = AUDIT_ARCH_X86_64}), SECCOMP_RET_TRACE);
}

TEST(Rules, CallsOfOtherAbisFail) {
  const std::vector<sock_filter> filter = Rules(true).compile();
  EXPECT_EQ(run(filter, {.nr = 1, .arch = AUDIT_ARCH_I386}), SECCOMP_RET_ERRNO | ENOSYS);
  EXPECT_EQ(run(filter, {.nr = 1 << 30, .arch = AUDIT_ARCH_X86_64}), SECCOMP_RET_ERRNO | ENOSYS);
  EXPECT_EQ(run(filter, {.nr = -1, .arch = AUDIT_ARCH_X86_64}), SECCOMP_RET_ALLOW);
}

}  // namespace
}  // namespace vproc::native
