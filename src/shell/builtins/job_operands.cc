#include "shell/builtins/job_operands.h"

namespace vproc::shell {

JobTable::Number job_named(Process& process, std::string_view operand, int status) {
  JobTable& jobs = process.jobs();
  const std::string_view name = operand.substr(std::min<std::size_t>(1, operand.size()));
  JobTable::Number found = 0;
  if (!operand.starts_with('%')) {
    found = jobs.number_of(parse_count(operand).value_or(0));
  } else if (const std::optional<int> number = parse_count(name)) {
    found = *number;
  } else if (name.empty() || name == "%" || name == "+" || name == "-") {
    process.effort.add(jobs.size());
    const auto [current, previous] = jobs.current_and_previous();
    found = name == "-" ? previous : current;
  } else {
    process.effort.add(8 * jobs.size());
    for (const JobTable::Number each : jobs.numbers()) {
      const std::string_view command = jobs.find(each)->command;
      if (name.starts_with('?') ? command.find(name.substr(1)) == std::string_view::npos
                                : !command.starts_with(name))
        continue;
      if (found != 0) throw ShellError{fmt::format("{}: ambiguous", operand), status};
      found = each;
    }
  }
  if (jobs.find(found) == nullptr) throw ShellError{fmt::format("No such job: {}", operand), status};
  return found;
}

}  // namespace vproc::shell
