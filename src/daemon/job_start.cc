#include "daemon/job_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <climits>
#include <sstream>

#include "base/numbers.h"
#include "ties/mentions.h"

namespace vproc {
namespace {

// A failure is tried again in a subshell, to catch its message.
constexpr std::string_view check_directory = R"sh(
[ -d "$1" ] || (: <.) 2>/dev/null || {
  vpnotice -f "the job's directory, $1, cannot be found on node $(whereami): start it in a folder that the farm shares"
  exit 126
})sh";
constexpr std::string_view check_names = R"sh(
for vp_name in {}; do
  [ -e "$vp_name" ] || [ -h "$vp_name" ] || continue
  vpnotice -f "node $(whereami) has a $vp_name that the job would take for its client's own, and no node there can run the job: use a folder that the farm shares"
  exit 126
done)sh";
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
constexpr std::string_view become_job = R"sh(
shift 2; exec vsh "$@")sh";

}  // namespace

std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here, bool has_home,
                                           bool may_run_again) {
  std::vector<std::string> paths = launch.own_paths;
  if (has_home) paths.erase(std::ranges::find(paths, ""), paths.end());
  // The client has looked only in the usual places. A machine's services are as good on any machine.
  const ties::Places usual = ties::Places::usual();
  for (std::string& path : has_home ? std::vector<std::string>() : here.places.named_in(launch.arguments)) {
    if (here.places.is_inside(path) && !ties::is_systems(path) && (may_run_again || !usual.is_inside(path)))
      paths.push_back(std::move(path));
  }
  if (!has_home)
    std::ranges::move(ties::mentions_in(launch.arguments, here.places).files, std::back_inserter(paths));
  for (const std::string& path : paths) {
    if (!here.places.ties(ties::normal_path(path))) continue;
    return fmt::format("{} is {}'s own, and no node there can run the job: use a folder that the farm shares",
                       path, launch.host);
  }
  return std::nullopt;
}

std::vector<std::string> names_at_client(const client::Launch& launch, const HostFacts& here) {
  if (here.places.local.empty()) return {};
  ties::Places usual = ties::Places::usual();
  usual.untied = here.places.untied;
  usual.scratch = here.places.scratch;
  return ties::mentions_in(launch.arguments, usual).patterns;
}

Briefing take_briefing(client::Launch& launch, bool has_prologue) {
  constexpr std::size_t longest_script = 32 << 10;  // The job reads a longer one for itself.
  Briefing briefing;
  if (launch.script && launch.script->size() <= longest_script) briefing.script = launch.script;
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

OutputFile take_output_file(client::Launch& launch) {
  if (launch.environment.empty() || !launch.environment.back().starts_with(client::output_file_variable))
    return {};
  std::istringstream entry(launch.environment.back().substr(client::output_file_variable.size()));
  launch.environment.pop_back();
  OutputFile file;
  std::getline(entry >> file.volume >> file.inode >> std::ws, file.path, '\0');
  return file.path.starts_with('/') && file.path.size() < PATH_MAX ? file : OutputFile{};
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

void add_prologue(client::StartJob& request, bool has_default_output,
                  const std::vector<std::string>& names_at_client) {
  std::string script(check_directory);
  if (!names_at_client.empty()) script += fmt::format(check_names, fmt::join(names_at_client, " "));
  if (request.detached && request.output.empty()) script += use_default_file;
  if (request.detached) {
    script += has_default_output ? open_default_output : open_named_output;
    script += explain_output;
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
