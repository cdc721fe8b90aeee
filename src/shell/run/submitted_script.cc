#include "shell/run/submitted_script.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/first_line.h"
#include "shell/run/process.h"

namespace vproc::shell {
namespace {

constexpr std::size_t longest_script = 3 << 20;  // That a client may send.
constexpr std::size_t longest_copy = 4 << 20;

}  // namespace

std::string name_of_copy(std::string_view kind, std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{}-{:016x}{:016x}", kind, hash.high64, hash.low64);
}

void keep_submitted_script(Process& process) {
  const Briefing& briefing = process.state.settings->briefing;
  if (briefing.script && !briefing.script_copy.empty())
    process.ask([&] { return Io::stamp(local::MakeReceipt{briefing.script_copy, *briefing.script}); });
}

std::optional<std::string> submitted_script(Process& process, std::string_view name) {
  const Briefing& briefing = process.state.settings->briefing;
  const std::string& copy = briefing.script_copy;
  keep_submitted_script(process);
  if (copy.empty() || briefing.script) return briefing.script;
  // The copy may be missing or torn, if the disk was full or the first attempt was lost as it began.
  for (const std::string_view path : {std::string_view(copy), name}) {
    const Answer& text =
        process.ask_about(path, [&] { return Io::load(process.absolute(path), longest_copy); });
    if (text.error == 0 && copy.ends_with(name_of_copy("script", text.data))) return text.data;
  }
  throw ShellError{fmt::format("{} has changed since the job was submitted, and its copy is lost", name),
                   126};
}

bool take_script_anew(Process& process, std::string_view name) {
  const Answer& text =
      process.ask_about(name, [&] { return Io::load(process.absolute(name), longest_copy); });
  const bool is_too_long = text.data.size() > longest_script;
  // A program is not copied, and its own first bytes say so.
  const FirstLine line = read_first_line(text.data);
  const bool is_program = line.kind == FirstLine::Kind::program && line.interpreter.empty();
  if (text.error != 0 || (is_too_long && !is_program)) {
    process.self.add_notice({fmt::format(
        "cannot open {}: {}", name,
        text.error != 0 ? describe_errno(text.error) : "a detached job's script may have 3 MiB at most")});
    return false;
  }
  Briefing& briefing = unshare(process.state.settings).briefing;
  briefing.script = text.data.substr(0, longest_script);
  briefing.script_copy = process.self.job().receipts + '/' + name_of_copy("script", *briefing.script);
  return true;
}

int keep_submitted_input(Process& process) {
  const Briefing& briefing = process.state.settings->briefing;
  if (briefing.input.empty() || briefing.input_copy.empty()) return 0;
  return process.ask([&] {
                  return Io::stamp(local::MakeReceipt{briefing.input_copy, briefing.input});
                })
      .error;
}

bool open_submitted_input(Process& process) {
  const Briefing& briefing = process.state.settings->briefing;
  const std::string& copy = briefing.input_copy;
  Stream input = process.services.streams.withheld_input(nullptr);
  if (!copy.empty()) {
    const auto fail = [&](std::string_view why) {
      process.self.add_notice({fmt::format("the job cannot be given its input, {}: {}", copy, why)});
      return false;
    };
    if (briefing.input.empty()) {  // It may be torn, if the first attempt was lost as it began.
      const Answer& kept = process.ask_about(copy, [&] { return Io::load(copy, longest_copy); });
      if (!copy.ends_with(name_of_copy("input", kept.data))) return fail("that copy is lost or damaged");
    } else if (const int error = keep_submitted_input(process); error != 0) {
      return fail(describe_errno(error));
    }
    const Answer& opened = process.open(copy, O_RDONLY);
    if (opened.error != 0) return fail(describe_errno(opened.error));
    input = opened.stream;
  }
  process.state.descriptors.set(0, input);
  unshare(process.state.settings).briefing.input = {};
  return true;
}

}  // namespace vproc::shell
