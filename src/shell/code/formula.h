// Arithmetic expressions (XCU 2.6.4), compiled to postfix steps on 64-bit integers that wrap.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "shell/code/parameter.h"

namespace vproc::shell {

struct Formula {
  enum class Op : std::uint8_t {
    // These use `operand`.
    number,
    load,
    store,
    hole,
    jump,
    jump_if_zero,
    // Unary.
    negate,
    complement,
    logical_not,
    truth,
    // Binary.
    multiply,
    divide,
    remainder,
    add,
    subtract,
    shift_left,
    shift_right,
    less,
    less_equal,
    greater,
    greater_equal,
    equal,
    unequal,
    bit_and,
    bit_xor,
    bit_or,
  };
  struct Step {
    Op op = Op::number;
    std::int64_t operand = 0;
  };
  class Operands {
   public:
    virtual std::int64_t load(const Parameter& variable) = 0;
    virtual void store(const Parameter& variable, std::int64_t value) = 0;

   protected:
    ~Operands() = default;
  };
  // Stands in the text for a `$parameter` whose value turns out to be a numeral, as it nearly always does.
  static constexpr char hole_mark = '\0';

  // Both throw ShellError.
  static Formula compile(std::string_view text, std::vector<Parameter> holes = {});
  std::int64_t evaluate(Operands& operands, std::span<const std::int64_t> hole_values) const;

  std::vector<Step> steps;
  std::vector<Parameter> variables, holes;
};

// A whole integer in C's notation, with an optional sign and blanks around it. Too large a one saturates.
std::optional<std::int64_t> parse_integer(std::string_view text);

}  // namespace vproc::shell
