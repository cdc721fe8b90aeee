#include "shell/run/submitted_script.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "shell/run/process.h"

namespace vproc::shell {
namespace {

constexpr std::size_t longest_copy = 4 << 20;  // More than a client may send.

}  // namespace

std::string name_of_copy(std::string_view script) {
  const XXH128_hash_t hash = XXH3_128bits(script.data(), script.size());
  return fmt::format("script-{:016x}{:016x}", hash.high64, hash.low64);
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
    if (text.error == 0 && copy.ends_with(name_of_copy(text.data))) return text.data;
  }
  throw ShellError{fmt::format("{} has changed since the job was submitted, and its copy is lost", name),
                   126};
}

}  // namespace vproc::shell
