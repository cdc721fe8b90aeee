#include "daemon/job_start.h"

#include <fmt/core.h>

namespace vproc {
namespace {

// A failure is tried again in a subshell, to catch its message.
constexpr std::string_view check_directory = R"sh(
[ -d . ] || {
  vpnotice -f "the job's directory, $1, cannot be found on node $(whereami): start it in a folder that the farm shares"
  exit 126
})sh";
constexpr std::string_view use_default_file = R"sh(
shift 2; set -- "" "vp-$$.out" "$@")sh";
constexpr std::string_view open_named_output = R"sh(
command exec >>"$2" 2>&1 || {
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

std::optional<std::string> object_to_paths(const client::Launch& launch, const HostFacts& here) {
  for (const std::string& path : launch.own_paths) {
    if (!here.places.ties(ties::normal_path(path))) continue;
    return fmt::format("{} is {}'s own, and no node there can run the job: use a folder that the farm shares",
                       path, launch.host);
  }
  return std::nullopt;
}

Briefing briefing_from(const client::Launch& launch) {
  Briefing briefing{.script = launch.script};
  if (!launch.own_paths.empty()) briefing.physical_directory = launch.own_paths.front();
  return briefing;
}

void add_prologue(client::StartJob& request, bool has_default_output) {
  std::string script(check_directory);
  if (request.detached && request.output.empty()) script += use_default_file;
  if (request.detached) {
    script += has_default_output ? open_default_output : open_named_output;
    script += explain_output;
  }
  script += become_job;
  std::vector<std::string>& arguments = request.launch.arguments;
  arguments.insert(arguments.begin() + 1,
                   {"-c", script, arguments.front(), request.launch.directory, request.output});
}

}  // namespace vproc
