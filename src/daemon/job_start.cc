#include "daemon/job_start.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <sstream>

#include "base/launch_variables.h"
#include "base/numbers.h"

namespace vproc {
namespace {

// A mount that is missing leaves an empty folder on the way. Another machine may have it.
constexpr std::string_view await_directory = R"sh(
until [ -d "$1" ] || (: <.) 2>/dev/null ||
  (until [ -d "$1/" ]; do set -- "${1%/*}"; done; set -- "$1"/*; [ -e "$1" ]); do
  for vp_node in {nodes}; do migrate "$vp_node" 2>/dev/null && [ -d "$1" ] && break 2; done
  vpnotice "the job had to wait for its directory, $1: a file server may be missing"
  command -p sleep 1
done
unset vp_node)sh";
// A failure is tried again in a subshell, to catch its message.
constexpr std::string_view check_directory = R"sh(
[ -d "$1" ] || (: <.) 2>/dev/null || {
  vpnotice -f "the job's directory, $1, cannot be found on node $(whereami): start it in a folder that the farm shares"
  exit 126
})sh";
// The job's own words are `-- FILE ARG...`.
constexpr std::string_view copy_script = R"sh(
vpscript "$4" || exit 127)sh";
constexpr std::string_view pass_gate = R"sh(
vpafter "$1" || exit 1)sh";
constexpr std::string_view use_default_file = R"sh(
shift 2; set -- "" "vp-$$.out" "$@")sh";
constexpr std::string_view open_named_output = R"sh(
command exec >>"$2" 2>&1 && vpoutput || {
  why=$({ true >>"$2"; } 2>&1))sh";
constexpr std::string_view open_default_output = R"sh(
vpoutput "$2" || {
  why=$(vpoutput "$2" 2>&1))sh";
constexpr std::string_view explain_output = R"sh(
  vpnotice -f "node $(whereami) cannot write the job's output to $2: ${why##*: }"
  exit 126
})sh";
constexpr std::string_view open_input = R"sh(
vpinput || exit 126)sh";
constexpr std::string_view stamp_kept_outputs = R"sh(
vpkept; for vp_note in $vp_notes; do vpkept "$vp_note"; done; unset vp_note vp_notes)sh";
constexpr std::string_view become_job = R"sh(
shift 2; exec vsh "$@")sh";

constexpr std::string_view runtime_folder_variable = "XDG_RUNTIME_DIR=";

bool is_logins_runtime_folder(std::string_view variable) {
  return variable.starts_with(runtime_folder_variable) &&
         variable.substr(runtime_folder_variable.size()).starts_with("/run/user/");
}

// The start of an objection, if the user may never have typed the path.
std::string variable_naming(const std::string& path, const client::Launch& launch) {
  const auto has_it = [&](const std::string& text) { return text.find(path) != text.npos; };
  const auto variable = std::ranges::find_if(launch.environment, has_it);
  if (variable == launch.environment.end() || path == launch.own_paths.front() ||
      std::ranges::any_of(launch.arguments, has_it))
    return {};
  return fmt::format("unset {:.100}, unless the job needs it: ", variable->substr(0, variable->find('=')));
}

}  // namespace

std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here,
                                           bool is_from_afar) {
  const bool has_own_tmp = std::ranges::count(launch.own_paths, "") != 0;
  for (const std::string& given : launch.own_paths) {
    if (given.empty()) break;
    const std::string path = ties::normal_path(given);
    // `ls /tmp` can only mean the farm's.
    const bool is_farms = !has_own_tmp || (&given != launch.own_paths.data() &&
                                           std::ranges::count(ties::replaced_places, path) != 0);
    if (here.places.has_farms_tmp && ties::is_replaced(path) && is_farms) continue;
    const bool is_left_to_walk = &given != launch.own_paths.data() && here.places.is_at_home(path);
    if (auto objection = object_to_path(path, launch.host, here, is_from_afar && !is_left_to_walk))
      return variable_naming(given, launch) + *objection;
  }
  return std::nullopt;
}

std::optional<std::string> object_to_path(const std::string& path, const std::string& host,
                                          const HostFacts& here, bool is_from_afar) {
  if (here.places.has_farms_tmp && ties::is_replaced(ties::normal_path(path))) {
    return fmt::format(
        "{} is {}'s own, and a job sees the farm's /tmp and not that machine's: use a folder "
        "that the farm shares",
        path, host);
  }
  if (!is_from_afar || !here.places.ties(ties::normal_path(path))) return std::nullopt;
  return fmt::format("{} is {}'s own, and no node there can run the job: use a folder that the farm shares",
                     path, host);
}

std::string local_file_given(const client::Launch& launch, const HostFacts& here) {
  for (std::size_t i = 1; i < launch.own_paths.size(); ++i) {
    std::string path = ties::normal_path(launch.own_paths[i]);
    if (here.places.has_farms_tmp && here.places.ties(path) && !here.places.is_at_home(path) &&
        path.size() < PATH_MAX)
      return path;
  }
  return {};
}

std::string reason_to_start_here(const client::Launch& launch, const HostFacts& here) {
  const std::string path = local_file_given(launch, here);
  return path.empty() ? "" : "it was given " + path;
}

std::string owner_of_output(const std::string& path, const client::Launch& launch, const Job& job,
                            const HostFacts& here) {
  const std::string normal = ties::normal_path(path);
  if (here.places.is_at_home(normal) && !job.submitted_on.empty()) return "machine " + job.submitted_on;
  return here.places.ties(normal) ? launch.host.substr(0, HOST_NAME_MAX) : "";
}

bool names_clients_tmp(std::string_view variable) {
  const std::size_t end = variable.find('=');
  const std::string_view name = variable.substr(0, end);
  return (name == "TMP" || name == "TEMP" || name == "TEMPDIR") &&
         ties::is_replaced(variable.substr(end + 1));
}

void replace_runtime_folder(std::vector<std::string>& environment, const std::string& tmpdir) {
  if (std::erase_if(environment, is_logins_runtime_folder) != 0 && !tmpdir.empty())
    environment.push_back(std::string(runtime_folder_variable) + tmpdir);
}

Box<Job::Submitted> as_submitted(const client::Launch& launch, const HostFacts& here) {
  Box<Job::Submitted> submitted;
  const auto runtime = std::ranges::find_if(launch.environment, is_logins_runtime_folder);
  if (here.places.has_farms_tmp && runtime != launch.environment.end())
    submitted.ensure().runtime_folder = runtime->substr(runtime_folder_variable.size(), PATH_MAX);
  if (const std::string& folder = physical_directory(launch); folder != launch.directory) {
    submitted.ensure().folder = folder;
    submitted->logical_folder = launch.directory.substr(0, PATH_MAX);
  }
  return submitted;
}

std::vector<std::string> take_names_in_tmp(client::Launch& launch, const HostFacts& here) {
  constexpr std::size_t most_names = 512;
  std::vector<std::string>& paths = launch.own_paths;
  const auto gap = std::ranges::find(paths, "");
  if (gap == paths.end()) return {};
  std::vector<std::string> names(gap + 1, paths.end());
  paths.erase(gap + 1, paths.end());
  names.resize(std::min(names.size(), most_names));
  std::erase_if(
      names, [&](const std::string& name) { return name.size() >= PATH_MAX || here.places.is_untied(name); });
  return names;
}

Briefing take_briefing(client::Launch& launch, bool has_prologue) {
  Briefing briefing;
  if (launch.script && launch.script->size() <= client::Launch::longest_script)
    briefing.script = launch.script;
  WorkingFolder::Identity identity;
  if (!launch.environment.empty() && launch.environment.back().starts_with(folder_identity_variable)) {
    std::istringstream(launch.environment.back().substr(folder_identity_variable.size())) >>
        identity.volume >> identity.inode >> identity.birth;
    launch.environment.pop_back();
  }
  const std::string_view path = launch.own_paths.empty() ? std::string_view() : launch.own_paths.front();
  if (!path.starts_with('/') || path.size() >= PATH_MAX) return briefing;
  briefing.folder = {std::string(path), launch.directory, identity};
  briefing.knows_folder = !has_prologue;
  return briefing;
}

std::uint64_t take_number(client::Launch& launch, std::string_view variable) {
  if (launch.environment.empty() || !launch.environment.back().starts_with(variable)) return 0;
  const auto number =
      parse_number<std::uint64_t>(std::string_view(launch.environment.back()).substr(variable.size()));
  launch.environment.pop_back();
  return number.value_or(0);
}

const std::string& physical_directory(const client::Launch& launch) {
  const std::vector<std::string>& paths = launch.own_paths;
  const bool is_known = !paths.empty() && paths.front().starts_with('/') && paths.front().size() < PATH_MAX;
  return is_known ? paths.front() : launch.directory;
}

void add_prologue(client::StartJob& request, const Prologue& steps) {
  const auto& [has_default_output, has_input, awaits_directory, copies_script, other_seats] = steps;
  std::string nodes;
  for (const NodeId node : other_seats) nodes += ' ' + std::to_string(number_of(node));
  std::string script;
  // `vp resume` waits for the copy, so that is taken before the wait for other jobs.
  if (copies_script && !awaits_directory) script.append(check_directory).append(copy_script);
  if (!request.after.empty() || (copies_script && !awaits_directory)) script += pass_gate;
  if (awaits_directory || !request.after.empty())
    script += absl::StrReplaceAll(std::string(await_directory), {{"{nodes}", nodes}});
  script += check_directory;
  if (copies_script && awaits_directory) script.append(copy_script).append(pass_gate);
  if (request.detached && request.output.empty()) script += use_default_file;
  if (request.detached) {
    script += has_default_output ? open_default_output : open_named_output;
    script += explain_output;
    if (has_input) script += open_input;
    if (request.attempt > 1) script += stamp_kept_outputs;
  }
  script += become_job;
  // Other machines may know the directory only by the path with links, so a name in it is opened from there.
  std::string output = request.output;
  if (const std::string inside = physical_directory(request.launch) + '/'; output.starts_with(inside))
    output = "./" + output.substr(inside.size());
  std::vector<std::string>& arguments = request.launch.arguments;
  arguments.insert(arguments.begin() + 1,
                   {"-c", script, arguments.front(), request.launch.directory, output});
}

}  // namespace vproc
