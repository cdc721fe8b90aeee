#include "shell/builtins/builtin.h"

#include "shell/run/unconfirmed.h"

namespace vproc::shell {
namespace {

// Open addressing, because this is on the path of every command.
class BuiltinTable {
 public:
  BuiltinTable() {
    for (const auto table :
         {control_builtins(), variable_builtins(), lookup_builtins(), directory_builtins(), input_builtins(),
          output_builtins(), test_builtins(), job_builtins(), signal_builtins(), resource_builtins()}) {
      for (const Builtin& builtin : table) slots_[slot_of(builtin.name)] = &builtin;
    }
  }
  const Builtin* find(std::string_view name) const {
    return name.size() <= max_name ? slots_[slot_of(name)] : nullptr;
  }

 private:
  static constexpr std::size_t max_name = 8;

  std::size_t slot_of(std::string_view name) const {
    auto slot = static_cast<std::uint8_t>(hash_of(name));
    while (slots_[slot] != nullptr && slots_[slot]->name != name) ++slot;
    return slot;
  }

  std::array<const Builtin*, 256> slots_{};
};

}  // namespace

char Invocation::next_option(std::string_view letters) {
  const auto take_operand = [&] { return std::exchange(operands, operands.subspan(1)).front().view(); };
  if (unread_letters.empty()) {
    if (operands.empty() || operands.front().size() < 2 || operands.front().view().front() != '-') return 0;
    unread_letters = take_operand().substr(1);
    if (unread_letters == "-") {
      unread_letters = {};
      return 0;
    }
  }
  process.effort.add(1);
  const char letter = unread_letters.front();
  unread_letters.remove_prefix(1);
  const std::size_t at = letter == ':' ? std::string_view::npos : letters.find(letter);
  if (at == std::string_view::npos) raise_error("Illegal option -{}", letter);
  if (letters.substr(at + 1).starts_with(':')) {
    if (unread_letters.empty() && operands.empty()) raise_error("No arg for -{} option", letter);
    option_value = unread_letters.empty() ? take_operand() : std::exchange(unread_letters, {});
  }
  return letter;
}

void Invocation::warn(std::string_view message) {
  constexpr std::size_t most =
      1 << 20;  // A script can repeat a long name of a file for each of many operands.
  if (errors.size() < most) errors += process.complaint(fmt::format("{}: {}", name, message));
}

int count_operand(std::string_view text) {
  const std::optional<int> count = parse_count(text);
  if (!count) raise_error("Illegal number: {}", text);
  return *count;
}

Name name_operand(std::string_view text) {
  if (text.size() > max_name_size || !is_name(text)) raise_error("{}: bad variable name", text);
  return Name(text);
}

const Builtin* find_builtin(std::string_view name) {
  static const BuiltinTable table;
  return table.find(name);
}

Outcome run_builtin(Process& process, const Builtin& builtin, std::size_t first, bool is_special,
                    const Instruction& instruction) {
  Invocation call{process, builtin.name, std::span(process.scratch().words).subspan(first + 1), instruction,
                  is_special};
  Outcome outcome = 0;
  try {
    process.effort.add(builtin.operand_cost * call.operands.size());
    outcome = builtin.run(call);
  } catch (const ShellError& error) {
    if (is_special || error.is_fatal) {
      throw ShellError{fmt::format("{}: {}", builtin.name, error.message), error.status, /*is_fatal=*/false,
                       error.cause};
    }
    call.warn(error.message);
    process.scratch().input.clear();
    outcome = error.status;
  }
  if (!call.errors.empty()) process.write(2, std::move(call.errors));
  const bool is_tested = instruction.has(Instruction::tested) || process.state.tested ||
                         (process.has(Option::errexit) && !may_run_ahead(process));
  if (!call.out.empty()) process.write(1, std::move(call.out), builtin.name, is_tested);
  if (outcome.kind == Outcome::Kind::finished) process.state.status = outcome.status;
  return outcome;
}

}  // namespace vproc::shell
