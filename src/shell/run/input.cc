#include "shell/run/input.h"

#include "base/first_line.h"
#include "shell/run/control.h"
#include "shell/run/jobs.h"
#include "shell/run/traps.h"

namespace vproc::shell {
namespace {

constexpr std::size_t read_size = 1 << 18;

std::string_view unread(const Input& input) { return input.text.view().substr(input.offset); }

void add_text(Process& process, Input& input, std::string& data) {
  std::erase(data, '\0');
  process.check_size(input.text.size() + data.size());
  process.burn(data.size());
  if (input.text.empty()) {
    input.text = Text(data);
  } else {
    input.text.append(data);
  }
}

Flow read_file(Process& process, Input& input) {
  std::optional<IoResult> result = process.perform([&] { return Io::read(input.stream, read_size); });
  if (!result) return Flow::blocked;
  if (result->error != 0) raise_error("cannot read {}: {}", input.file.view(), describe_errno(result->error));
  if (result->data.empty()) input.stream = nullptr;
  add_text(process, input, result->data);
  return Flow::again;
}

// A line at a time, so that what follows a command is left for it to read.
Flow read_line(Process& process, Input& input) {
  Scratch& scratch = process.scratch();
  if (process.is_interactive() && !scratch.progress.waited) {
    if (unread(input).empty()) report_changed_jobs(process);
    if (!scratch.effects.empty()) return Flow::again;
    show_prompt(process, unread(input).empty() ? names::ps1 : names::ps2, "",
                process.state.descriptors.get(2));
    process.scratch().progress.waited = true;
    return Flow::again;
  }
  std::optional<IoResult> result = read_interruptibly(process, process.state.descriptors.get(0));
  if (!result) return Flow::blocked;
  if (result->error == EINTR) {
    scratch.progress.waited = false;
    start_trap(process);
    return Flow::again;
  }
  if (result->error != 0) {
    process.complain(fmt::format("cannot read commands: {}", describe_errno(result->error)));
    exit_shell(process, 2);
    return Flow::again;
  }
  input.at_end = result->data.empty();
  add_text(process, input, result->data);
  if (!input.at_end && !result->data.ends_with('\n')) return Flow::again;

  scratch.progress.waited = false;
  const std::string_view text = unread(input);
  const std::size_t before_line =
      text.size() > 1 ? text.rfind('\n', text.size() - 2) : std::string_view::npos;
  input.needs_line =
      !input.at_end && text.find(input.awaited.view(), before_line + 1) == std::string_view::npos;
  return Flow::again;
}

Flow end_input(Process& process, Input& input) {
  if (input.kind == Input::Kind::standard_input && process.is_interactive()) {
    const bool stays = process.has(Option::ignoreeof) && process.state.terminal != nullptr;
    process.write(2, stays ? "\nUse \"exit\" to leave the shell.\n" : "\n");
    if (stays) {
      forget_typed_text(input);
      return Flow::again;
    }
  }
  if (!input.has_run) process.state.status = 0;
  pop_frame(process);
  return Flow::again;
}

void run_next_command(Process& process, Input& input) {
  const std::string_view text = unread(input);
  const Aliases& aliases = process.state.settings->aliases;
  try {
    const Compiled compiled =
        process.services.library.compile({input.file, input.line, text, !input.at_end}, aliases);
    process.burn(compiled.length * Process::bytes_per_fuel + compiled.code->footprint);
    if (process.has(Option::verbose) && input.kind != Input::Kind::eval) {
      process.write(2, std::string(text.substr(0, compiled.length)));
    }
    input.offset += compiled.length;
    input.line = compiled.next_line;
    if (unread(input).empty()) {
      input.text = {};
      input.offset = 0;
      input.awaited = {};
    }
    if (compiled.code->is_empty() || (process.has(Option::noexec) && !process.is_interactive())) return;
    input.has_run = true;
    process.state.at = {compiled.code};
  } catch (const Incomplete& incomplete) {
    process.burn(text.size() * Process::bytes_per_fuel);
    input.needs_line = true;
    if (!aliases.empty()) process.yield();
    if (!process.is_interactive() && aliases.empty()) input.awaited = Text(incomplete.awaited);
  } catch (const SyntaxError& error) {
    process.yield();  // Any amount of parsing may have come before it.
    process.write(2, fmt::format("{}: {}: Syntax error: {}\n", input.file.view(), error.line, error.message));
    abandon_command(process, 2);
  }
}

}  // namespace

Flow read_command(Process& process) {
  auto& input = top_frame<Input>(process.state);
  if (input.stream != nullptr) return read_file(process, input);
  if (!input.at_end && (input.needs_line || unread(input).empty())) return read_line(process, input);
  if (input.kind == Input::Kind::script && input.offset == 0 && unread(input).starts_with(byte_order_mark) &&
      from_shebang(unread(input)).starts_with("#!"))
    input.offset = byte_order_mark.size();
  if (unread(input).empty()) return end_input(process, input);
  run_next_command(process, input);
  return Flow::again;
}

void forget_typed_text(Input& input) {
  input.line += std::ranges::count(unread(input), '\n');
  input.text = {};
  input.offset = 0;
  input.stream = nullptr;
  input.has_run = true;
  input.at_end = input.kind != Input::Kind::standard_input;
}

std::optional<IoResult> read_interruptibly(Process& process, const Stream& stream) {
  Io& io = process.scratch().io;
  if (!io) io = Io::read(stream, read_size, Until::newline);
  if (process.has_signal()) io.interrupt();
  return process.services.streams.poll(io, process.self);
}

}  // namespace vproc::shell
