// The builtins that decide what runs next.
#include "shell/run/control.h"

#include <fcntl.h>
#include <unistd.h>

#include "shell/builtins/builtin.h"
#include "shell/run/programs.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

Outcome leave_loops(Invocation& call) {
  const int count = call.operands.empty() ? 1 : count_operand(call.operands.front());
  if (count == 0) raise_error("Illegal number: 0");
  call.process.state.status = 0;
  break_loops(call.process, count, call.name == "continue");
  return Outcome::Kind::jumped;
}

// The operand, or else $?. If the builtin ends a trap's action, that is $? as the trap found it.
int status_operand(Invocation& call) {
  if (!call.operands.empty()) return count_operand(call.operands.front());
  State& state = call.process.state;
  const Handler* handler = call.name == "exit" ? innermost<Handler>(state) : handler_ended_by_return(state);
  return handler != nullptr ? handler->status : state.status;
}

Outcome return_builtin(Invocation& call) {
  call.process.state.status = status_operand(call);
  return_from_function(call.process);
  return Outcome::Kind::jumped;
}

Outcome exit_builtin(Invocation& call) {
  const int status = status_operand(call);
  // A trap may pass its own signal on to its group.
  give_way_to_traps(call.process, ~signals_in_traps(call.process.state));
  exit_shell(call.process, is_unconfirmed(status) ? status : status & 0xff);
  return Outcome::Kind::jumped;
}

Outcome run_input(Invocation& call, Input input) {
  Process& process = call.process;
  input.guarded = !call.is_special;
  push_frame(process, std::move(input));
  top_frame<Input>(process.state).back = leave_for_frame(process, call.instruction.has(Instruction::tested));
  return Outcome::Kind::jumped;
}

Outcome eval(Invocation& call) {
  const Process& process = call.process;
  Text text = call.operands.size() == 1 ? call.operands.front() : Text(join(call.operands));
  return run_input(call, {.kind = Input::Kind::eval,
                          .file = process.state.at.code->file,
                          .text = std::move(text),
                          .line = process.line()});
}

Outcome dot(Invocation& call) {
  Process& process = call.process;
  call.skip_options();
  if (call.operands.empty()) raise_error("a file name is needed");
  const std::string_view name = call.operands.front();
  const OrErrno<std::string> path = name.find('/') != std::string_view::npos
                                        ? std::string(name)
                                        : search(process, name, process.value_of(names::path), R_OK);
  if (!path) raise_error("{}: not found", name);
  const Answer& opened = process.open(*path, O_RDONLY);
  if (opened.error != 0) raise_error("cannot open {}: {}", name, describe_errno(opened.error));
  return run_input(call, {.kind = Input::Kind::dot, .file = Text(*path), .stream = opened.stream});
}

Outcome exec(Invocation& call) {
  Process& process = call.process;
  if (!call.operands.empty() && call.operands.front() == "--") call.operands = call.operands.subspan(1);
  if (call.operands.empty()) {
    if (call.instruction.has(Instruction::scoped)) top_frame<Scope>(process.state).descriptors.clear();
    return 0;
  }
  const std::size_t first = process.scratch().words.size() - call.operands.size();
  const Flow flow = exec_program(process, first, process.value_of(names::path));
  return flow == Flow::again ? Outcome::Kind::again : Outcome::Kind::blocked;
}

Outcome succeed(Invocation& /*call*/) { return 0; }
Outcome fail(Invocation& /*call*/) { return 1; }

}  // namespace

std::span<const Builtin> control_builtins() {
  using enum Builtin::Reach;
  static constexpr auto table = std::to_array<Builtin>({
      {":", succeed, true, 0, own_shell},
      {".", dot, true},
      {"break", leave_loops, true, 8, own_shell},
      {"continue", leave_loops, true, 8, own_shell},
      {"eval", eval, true, 0, own_process},
      {"exec", exec, true, 0, own_process},
      {"exit", exit_builtin, true},
      {"return", return_builtin, true, 8, own_shell},
      {"true", succeed, false, 0, own_shell},
      {"false", fail, false, 0, own_shell},
  });
  return table;
}

}  // namespace vproc::shell
