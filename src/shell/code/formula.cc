#include "shell/code/formula.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <limits>

#include "shell/error.h"

namespace vproc::shell {
namespace {

using Op = Formula::Op;
constexpr int max_nesting = 500;
constexpr std::size_t max_text = 1 << 20;
constexpr int or_level = 1, and_level = 2;

struct Binary {
  std::string_view symbol;
  int level;
  Op op;
  bool has_assignment;
};
// Longer symbols come first.
constexpr auto binaries = std::to_array<Binary>({
    {"||", or_level, Op::truth, false},
    {"&&", and_level, Op::truth, false},
    {"==", 6, Op::equal, false},
    {"!=", 6, Op::unequal, false},
    {"<<", 8, Op::shift_left, true},
    {">>", 8, Op::shift_right, true},
    {"<=", 7, Op::less_equal, false},
    {">=", 7, Op::greater_equal, false},
    {"<", 7, Op::less, false},
    {">", 7, Op::greater, false},
    {"|", 3, Op::bit_or, true},
    {"^", 4, Op::bit_xor, true},
    {"&", 5, Op::bit_and, true},
    {"+", 9, Op::add, true},
    {"-", 9, Op::subtract, true},
    {"*", 10, Op::multiply, true},
    {"/", 10, Op::divide, true},
    {"%", 10, Op::remainder, true},
});

class FormulaParser {
 public:
  FormulaParser(std::string_view text, Formula& out) : text_(text), rest_(text), out_(out) {}

  void whole() {
    assignment(0);
    if (!peek().empty()) fail("expecting EOF");
  }

 private:
  [[noreturn]] void fail(std::string_view problem) const {
    raise_error("arithmetic expression: {}: \"{}\"", problem, text_);
  }

  std::string_view peek() {
    while (!rest_.empty() && absl::ascii_isspace(rest_.front())) rest_.remove_prefix(1);
    return rest_;
  }

  bool accept(char symbol) {
    if (!peek().starts_with(symbol)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::string_view take_word() {
    const std::string_view word(peek().begin(), std::ranges::find_if_not(peek(), continues_name));
    rest_.remove_prefix(word.size());
    return word;
  }

  const Binary* peek_binary() {
    const auto* found =
        std::ranges::find_if(binaries, [&](const Binary& b) { return peek().starts_with(b.symbol); });
    return found != binaries.end() ? found : nullptr;
  }

  std::size_t emit(Op op, std::int64_t operand = 0) {
    out_.steps.push_back({op, operand});
    return out_.steps.size() - 1;
  }
  void land(std::size_t jump) { out_.steps[jump].operand = std::ssize(out_.steps); }
  std::int64_t variable(std::string_view name) {
    out_.variables.push_back(Parameter::named(name));
    return std::ssize(out_.variables) - 1;
  }

  // Emits `condition ? yes : no`, the condition being on the stack.
  template <class Yes, class No>
  void choose(Yes yes, No no) {
    const std::size_t if_not = emit(Op::jump_if_zero);
    yes();
    const std::size_t done = emit(Op::jump);
    land(if_not);
    no();
    land(done);
  }

  void assignment(int depth) {
    if (depth > max_nesting) fail("nested too deeply");
    const std::string_view start = rest_, name = take_word();
    const Binary* combining = peek_binary();
    const std::size_t equals = combining != nullptr ? combining->symbol.size() : 0;
    if (!is_name(name) || (combining != nullptr && !combining->has_assignment) ||
        !rest_.substr(equals).starts_with('=')) {
      rest_ = start;
      return conditional(depth);
    }
    rest_.remove_prefix(equals + 1);
    const std::int64_t target = variable(name);
    if (combining != nullptr) emit(Op::load, target);
    assignment(depth + 1);
    if (combining != nullptr) emit(combining->op);
    emit(Op::store, target);
  }

  void conditional(int depth) {
    binary(or_level, depth);
    if (!accept('?')) return;
    choose([&] { assignment(depth + 1); },
           [&] {
             if (!accept(':')) fail("expecting ':'");
             conditional(depth + 1);
           });
  }

  void binary(int lowest_level, int depth) {
    unary(depth);
    for (const Binary* next = peek_binary(); next != nullptr && next->level >= lowest_level;
         next = peek_binary()) {
      rest_.remove_prefix(next->symbol.size());
      const auto right = [&] {
        binary(next->level + 1, depth + 1);
        emit(next->op);
      };
      switch (next->level) {
        case or_level: choose([&] { emit(Op::number, 1); }, right); break;
        case and_level: choose(right, [&] { emit(Op::number, 0); }); break;
        default: right();
      }
    }
  }

  void unary(int depth) {
    if (depth > max_nesting) fail("nested too deeply");
    for (const auto& [symbol, op] :
         {std::pair{'-', Op::negate}, {'~', Op::complement}, {'!', Op::logical_not}}) {
      if (accept(symbol)) {
        unary(depth + 1);
        emit(op);
        return;
      }
    }
    if (accept('+')) return unary(depth + 1);
    if (accept('(')) {
      assignment(depth + 1);
      if (!accept(')')) fail("expecting ')'");
    } else if (holes_ < std::ssize(out_.holes) && accept(Formula::hole_mark)) {
      emit(Op::hole, holes_++);
    } else if (const std::string_view word = take_word(); is_name(word)) {
      emit(Op::load, variable(word));
    } else {
      const std::optional<std::int64_t> value = parse_integer(word);
      if (!value) fail("expecting primary");
      emit(Op::number, *value);
    }
  }

  std::string_view text_, rest_;
  Formula& out_;
  std::int64_t holes_ = 0;
};

std::int64_t wrap(std::uint64_t value) { return static_cast<std::int64_t>(value); }

std::int64_t combine(Op op, std::int64_t a, std::int64_t b) {
  const auto ua = static_cast<std::uint64_t>(a), ub = static_cast<std::uint64_t>(b);
  if ((op == Op::divide || op == Op::remainder) && b == 0)
    raise_error("arithmetic expression: division by zero");
  switch (op) {
    case Op::multiply: return wrap(ua * ub);
    case Op::divide: return b == -1 ? wrap(0 - ua) : a / b;
    case Op::remainder: return b == -1 ? 0 : a % b;
    case Op::add: return wrap(ua + ub);
    case Op::subtract: return wrap(ua - ub);
    case Op::shift_left: return wrap(ua << (ub & 63));
    case Op::shift_right: return a >> (ub & 63);
    case Op::less: return wrap(a < b);
    case Op::less_equal: return wrap(a <= b);
    case Op::greater: return wrap(a > b);
    case Op::greater_equal: return wrap(a >= b);
    case Op::equal: return wrap(a == b);
    case Op::unequal: return wrap(a != b);
    case Op::bit_and: return a & b;
    case Op::bit_xor: return a ^ b;
    default: return a | b;
  }
}

}  // namespace

Formula Formula::compile(std::string_view text, std::vector<Parameter> holes) {
  if (text.size() > max_text) raise_error("arithmetic expression is too long");
  Formula formula{.holes = std::move(holes)};
  FormulaParser(text, formula).whole();
  return formula;
}

std::int64_t Formula::evaluate(Operands& operands, std::span<const std::int64_t> hole_values) const {
  absl::InlinedVector<std::int64_t, 32> below;
  std::int64_t top = 0;
  const auto push = [&](std::int64_t value) { below.push_back(std::exchange(top, value)); };
  const auto pop = [&] {
    const std::int64_t value = std::exchange(top, below.back());
    below.pop_back();
    return value;
  };
  for (std::size_t next = 0; next < steps.size();) {
    const auto [op, operand] = steps[next++];
    switch (op) {
      case Op::number: push(operand); break;
      case Op::load: push(operands.load(variables[operand])); break;
      case Op::store: operands.store(variables[operand], top); break;
      case Op::hole: push(hole_values[operand]); break;
      case Op::jump: next = operand; break;
      case Op::jump_if_zero: next = pop() == 0 ? operand : next; break;
      case Op::negate: top = combine(Op::subtract, 0, top); break;
      case Op::complement: top = ~top; break;
      case Op::logical_not: top = wrap(top == 0); break;
      case Op::truth: top = wrap(top != 0); break;
      default: {
        const std::int64_t right = pop();
        top = combine(op, top, right);
      }
    }
  }
  return top;
}

std::optional<std::int64_t> parse_integer(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  while (!text.empty() && absl::ascii_isspace(text.back())) text.remove_suffix(1);
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  int base = text.starts_with('0') ? 8 : 10;
  if (text.starts_with("0x") || text.starts_with("0X")) {
    base = 16;
    text.remove_prefix(2);
  }
  std::uint64_t magnitude = std::numeric_limits<std::uint64_t>::max();  // What is left of it on overflow.
  if (text.empty() || std::from_chars(text.begin(), text.end(), magnitude, base).ptr != text.end()) return {};
  const std::uint64_t limit = std::numeric_limits<std::int64_t>::max();
  return negative ? wrap(0 - std::min(magnitude, limit + 1)) : wrap(std::min(magnitude, limit));
}

}  // namespace vproc::shell
