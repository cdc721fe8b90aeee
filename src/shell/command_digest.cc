#include "shell/command_digest.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "frames/deed.h"
#include "room/devices.h"
#include "shell/run/process.h"

namespace vproc::shell {
namespace {

// The layer itself may give these another value in each attempt. bash sets `_` to the path of `need`.
constexpr auto varying = std::to_array<std::string_view>(
    {"VP_ATTEMPT", "VP_RESUME", "VP_CHECKPOINT", "VP_CORES", "VP_MEMORY", "TMPDIR", "PPID", "_"});
constexpr auto makes_terminals = std::to_array<std::string_view>({"MAKE_TERMOUT", "MAKE_TERMERR"});
constexpr std::string_view any_tmpdir("\0TMPDIR", 7);  // No value has a null byte.

// Attempts begin on different nodes, and each adds its own folder of `need` to the PATH.
std::vector<std::string> users_folders(std::string_view path, const Job& job) {
  std::vector<std::string> folders = absl::StrSplit(std::string(path), ':');
  if (!job.added_to_path.empty()) std::erase(folders, job.added_to_path);
  return folders;
}

std::string without_jobserver(const std::string& flags) {
  std::vector<std::string> words = absl::StrSplit(flags, ' ');
  std::erase_if(words, [](const std::string& word) { return word.starts_with("--jobserver-"); });
  return absl::StrJoin(words, " ");
}

// Takes out of a command's words and variables what differs only from one run to another.
class Steadier {
 public:
  Steadier(Process& parent, const State& state);

  std::string word(std::string_view text) const;
  std::optional<std::string> variable(std::string_view name, std::string_view value) const;

 private:
  const Job& job_;
  std::vector<std::pair<std::string, std::string>> tmpdirs_;  // Each with `any_tmpdir`.
  std::map<std::string, std::string> devices_;                // The variables that a need around it has set.
};

Steadier::Steadier(Process& parent, const State& state) : job_(parent.self.job()) {
  if (!job_.tmpdir.empty()) tmpdirs_.emplace_back(job_.tmpdir, any_tmpdir);
  if (Kernel::tenancy_of(parent.self) == nullptr) return;
  // The need around it may have --local-tmp.
  if (const Text* own = state.variables.value(Name("TMPDIR")); own != nullptr && !own->view().empty())
    tmpdirs_.emplace_back(own->view(), any_tmpdir);
  Devices kinds = parent.services.room.kinds_of_device();
  kinds.try_emplace("gpu");  // Its variable may come with the job, and only some nodes replace it.
  devices_ = room::variables_for(kinds);
}

std::string Steadier::word(std::string_view text) const {
  return absl::StrReplaceAll(std::string(text), tmpdirs_);
}

std::optional<std::string> Steadier::variable(std::string_view name, std::string_view value) const {
  if (devices_.contains(std::string(name)) || std::ranges::count(makes_terminals, name) != 0)
    return std::nullopt;
  if (name == "MAKEFLAGS" || name == "MFLAGS") return without_jobserver(word(value));
  // A later attempt goes by the folder's own path if a link to it has been turned.
  const Job::Submitted& submitted = job_.submitted.or_blank();
  const bool is_in_jobs_folder = (name == "PWD" || name == "OLDPWD") && !submitted.folder.empty() &&
                                 (std::string(value) + '/').starts_with(submitted.folder + '/');
  if (is_in_jobs_folder) return submitted.logical_folder + std::string(value.substr(submitted.folder.size()));
  return word(value);
}

std::string_view as_submitted(const Variable& variable, const Job& job) {
  const std::string& runtime_folder = job.submitted.or_blank().runtime_folder;
  const bool is_replaced =
      variable.name == "XDG_RUNTIME_DIR" && !runtime_folder.empty() && variable.value.view() == job.tmpdir;
  return is_replaced ? runtime_folder : variable.value.view();
}

// With no `steadier`, it is the text that earlier releases took.
std::string text_of_command(Process& parent, const State& state, bool is_own, const Steadier* steadier) {
  const Job& job = parent.self.job();
  const auto word = [&](std::string_view text) {
    return steadier ? steadier->word(text) : std::string(text);
  };
  std::string text;
  Writer out(text);
  out(word(state.settings->folder.path), std::uint64_t{state.arguments.list().size()});
  for (const Text& argument : state.arguments.list()) out(word(argument.view()));
  const auto attribute = is_own ? &Variable::is_set : &Variable::exported;
  for (const Variable* variable : state.variables.sorted(attribute, parent.effort)) {
    const std::string_view name = variable->name.view(), given = as_submitted(*variable, job);
    if (!variable->is_set || std::ranges::count(varying, name) != 0) continue;
    const std::optional<std::string> value = steadier ? steadier->variable(name, given) : std::string(given);
    if (value && name == "PATH") {
      out(name, users_folders(*value, job));
    } else if (value) {
      out(name, *value);
    }
  }
  if (is_own) {
    for (const auto& [name, function] : state.functions->table())
      out(name, function.index, XXH3_64bits(function.code->identity.data(), function.code->identity.size()));
  }
  parent.burn(text.size());
  return text;
}

}  // namespace

CommandDigest digest_of_command(Process& parent, const State& state, bool is_own) {
  const Steadier steadier(parent, state);
  const std::string text = text_of_command(parent, state, is_own, &steadier);
  CommandDigest digest{frames::digest_of(text)};
  if (parent.self.job().attempt < 2) return digest;
  if (const std::string earlier = text_of_command(parent, state, is_own, nullptr); earlier != text)
    digest.earlier = frames::digest_of(earlier);
  return digest;
}

}  // namespace vproc::shell
