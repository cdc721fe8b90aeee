// Word expansion (XCU 2.6): the instructions that build words.
#pragma once

#include <bitset>
#include "shell/run/process.h"

namespace vproc::shell {

// Empty if the parameter is unset. Lists are joined.
std::optional<Text> look_up(Process& process, const Parameter& parameter);
// Obeys `set -u`.
Text value_of(Process& process, const Parameter& parameter);
bool is_set(Process& process, const Parameter& parameter, bool and_not_empty);

void open_word(Process& process, WordMode mode);
void close_word(Process& process);
Flow close_fields(Process& process);

void add_constant(Process& process, std::string_view text, const Instruction& instruction);
void add_expansion(Process& process, std::string_view text, bool quoted);
// These three say `again` until they have added all of a long value.
Flow add_parameter(Process& process, const Parameter& parameter, bool quoted);
Flow add_trimmed(Process& process, const Parameter& parameter, const Instruction& instruction);
Flow add_output(Process& process, bool quoted);
void add_arithmetic(Process& process, bool quoted);
void add_tilde(Process& process, std::string_view prefix);
// False if one of its holes is not a numeral.
bool add_formula(Process& process, const Formula& formula, bool quoted);

std::bitset<256> field_separators(Process& process);

constexpr bool is_ifs_blank(char c) { return c == ' ' || c == '\t' || c == '\n'; }

}  // namespace vproc::shell
