#include "native/trace/rules.h"

#include <asm/unistd.h>
#include <linux/audit.h>

#include <algorithm>
#include <cstddef>
#include <ranges>

namespace vproc::native {

// A filter jumps only forward, so it is written from its end, and every target is known when it is needed.
class Rules::Assembler {
 public:
  using Label = std::size_t;  // The number of instructions after it.
  struct Range {              // Of calls, up to the next one's first.
    std::uint32_t first = 0;
    Label decision = 0;
  };

  Label give(std::uint32_t action) {
    if (!actions_.contains(action)) actions_[action] = put(BPF_STMT(BPF_RET | BPF_K, action));
    return actions_[action];
  }

  // This goes on to whatever was written last.
  Label load(std::uint32_t offset) { return put(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }

  Label branch(std::uint16_t test, std::uint32_t value, Label yes, Label no) {
    yes = within_reach(yes);
    no = within_reach(no);
    return put({static_cast<std::uint16_t>(BPF_JMP | test | BPF_K),
                static_cast<std::uint8_t>(distance_to(yes)), static_cast<std::uint8_t>(distance_to(no)),
                value});
  }

  Label decide(const std::vector<Rule>& rules) {
    const auto [known, is_new] = decisions_.try_emplace(rules, give(SECCOMP_RET_ALLOW));
    Label& rest = known->second;
    if (!is_new) return rest;
    for (const Rule& rule : std::views::reverse(rules)) {
      Label matched = give(rule.action);
      for (const Condition& condition : std::views::reverse(rule.only_if))
        matched = test(condition, matched, rest);
      rest = matched;
    }
    return rest;
  }

  // A tree, not a list: whenever a filter is loaded, the kernel runs it once for every call that exists.
  Label choose(std::span<const Range> ranges) {
    if (ranges.size() == 1) return ranges.front().decision;
    const std::size_t middle = ranges.size() / 2;
    const Label upper = choose(ranges.subspan(middle)), lower = choose(ranges.first(middle));
    return branch(BPF_JGE, ranges[middle].first, upper, lower);
  }

  std::vector<sock_filter> filter() const { return {backward_.rbegin(), backward_.rend()}; }

 private:
  Label put(sock_filter instruction) {
    backward_.push_back(instruction);
    return backward_.size() - 1;
  }

  std::uint32_t distance_to(Label target) const { return backward_.size() - 1 - target; }

  // With room for one more instruction before the branch.
  Label within_reach(Label target) {
    Label& nearest = relays_.try_emplace(target, target).first->second;
    if (distance_to(nearest) >= UINT8_MAX) nearest = put(BPF_STMT(BPF_JMP | BPF_JA, distance_to(target)));
    return nearest;
  }

  Label test(const Condition& condition, Label holds, Label fails) {
    switch (condition.test) {
      case SCMP_CMP_NE: return test_equality(condition, fails, holds);
      case SCMP_CMP_GE: return test_order(condition, BPF_JGE, holds, fails);
      case SCMP_CMP_LT: return test_order(condition, BPF_JGE, fails, holds);
      case SCMP_CMP_GT: return test_order(condition, BPF_JGT, holds, fails);
      case SCMP_CMP_LE: return test_order(condition, BPF_JGT, fails, holds);
      default: return test_equality(condition, holds, fails);
    }
  }

  Label test_equality(const Condition& condition, Label yes, Label no) {
    for (const unsigned shift : {32U, 0U}) {
      const std::uint32_t mask = condition.mask >> shift;
      if (mask == 0) continue;
      branch(BPF_JEQ, condition.value >> shift & mask, yes, no);
      if (mask != UINT32_MAX) put(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask));
      yes = load_half(condition, shift);
    }
    return yes;
  }

  Label test_order(const Condition& condition, std::uint16_t test, Label yes, Label no) {
    branch(test, static_cast<std::uint32_t>(condition.value), yes, no);
    const Label by_lower_half = load_half(condition, 0);
    const Label not_above = branch(BPF_JEQ, condition.value >> 32, by_lower_half, no);
    branch(BPF_JGT, condition.value >> 32, yes, not_above);
    return load_half(condition, 32);
  }

  Label load_half(const Condition& condition, unsigned shift) {
    return load(offsetof(seccomp_data, args) + condition.argument * sizeof(std::uint64_t) + shift / 8);
  }

  std::vector<sock_filter> backward_;
  std::map<std::uint32_t, Label> actions_;
  std::map<std::vector<Rule>, Label> decisions_;
  std::map<Label, Label> relays_;  // The last jump that was written to each target.
};

void Rules::add(std::uint32_t action, std::span<const int> calls, Conditions only_if) {
  Rule rule{action};
  for (const scmp_arg_cmp& given : only_if) {
    const bool is_masked = given.op == SCMP_CMP_MASKED_EQ;
    rule.only_if.push_back({given.arg, given.op, is_masked ? given.datum_a : UINT64_MAX,
                            is_masked ? given.datum_b : given.datum_a});
  }
  for (const int call : calls) {
    std::vector<Rule>& rules = by_call_[call];
    if (!rules.empty() && rules.front().only_if.empty()) continue;
    if (rule.only_if.empty()) rules.clear();
    if (std::ranges::count(rules, rule) == 0) rules.push_back(rule);
  }
}

std::vector<sock_filter> Rules::compile(std::uint32_t for_other_abis) const {
  Assembler code;
  const Assembler::Label allowed = code.give(SECCOMP_RET_ALLOW), foreign = code.give(for_other_abis);
  // The last is the number of a call that its tracer has cancelled.
  std::map<std::uint32_t, Assembler::Label> from{
      {0, allowed}, {__X32_SYSCALL_BIT, foreign}, {UINT32_MAX, allowed}};
  for (const auto& [call, rules] : by_call_) {
    from[call] = code.decide(rules);
    from[call + 1] = allowed;
  }
  std::vector<Assembler::Range> ranges;
  for (const auto& [first, decision] : from) {
    if (ranges.empty() || ranges.back().decision != decision) ranges.push_back({first, decision});
  }
  code.choose(ranges);
  const Assembler::Label by_number = code.load(offsetof(seccomp_data, nr));
  code.branch(BPF_JEQ, AUDIT_ARCH_X86_64, by_number, foreign);
  code.load(offsetof(seccomp_data, arch));
  return code.filter();
}

}  // namespace vproc::native
