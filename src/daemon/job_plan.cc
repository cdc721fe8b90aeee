#include "daemon/job_plan.h"

#include <zstd.h>

#include <algorithm>
#include <array>

#include "jobs/stored_redo.h"
#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc {

struct Submitted {
  std::optional<std::string> script;
  std::string input;
};

}  // namespace vproc

namespace vproc::stored {

using client::Launch;
using client::StartJob;

template <>
constexpr auto fields<Submitted> = std::tuple{Field{1, &Submitted::script}, Field{2, &Submitted::input}};
template <>
constexpr auto fields<Caller> = std::tuple{
    Field{1, &Caller::uid},
    Field{2, &Caller::gid},
    Field{3, &Caller::groups},
};
template <>
constexpr auto fields<ResourceLimit> = std::tuple{
    Field{1, &ResourceLimit::resource},
    Field{2, &ResourceLimit::soft},
    Field{3, &ResourceLimit::hard},
};
template <>
constexpr auto fields<NamedFiles> = std::tuple{
    Field{1, &NamedFiles::program},
    Field{2, &NamedFiles::paths},
    Field{3, &NamedFiles::owners},
};
template <>
constexpr auto fields<Launch> = std::tuple{
    Field{1, &Launch::arguments},     Field{2, &Launch::environment},
    Field{3, &Launch::directory},     Field{4, &Launch::umask},
    Field{5, &Launch::limits},        Field{6, &Launch::niceness},
    Field{7, &Launch::host},          Field{8, &Launch::own_paths},
    Field{9, &Launch::script},        Field{10, &Launch::heeds_first_line},
    Field{11, &Launch::input},        Field{12, &Launch::lacks_input},
    Field{220, &Launch::named_files},
};
template <>
constexpr auto fields<StartJob> = std::tuple{
    NotStored{1, &StartJob::client},
    Field{2, &StartJob::launch},
    Field{3, &StartJob::command},
    NotStored{4, &StartJob::layout},
    Field{5, &StartJob::place},
    Field{6, &StartJob::grace},
    Field{7, &StartJob::detached},
    Field{8, &StartJob::output},
    Field{9, &StartJob::needs},
    Field{10, &StartJob::label},
    Field{11, &StartJob::retries},
    Field{12, &StartJob::attempt},
    NotStored{13, &StartJob::has_terminal},
    NotStored{20, &StartJob::logs},
    NotStored{30, &StartJob::plain_path},
    NotStored{40, &StartJob::has_retry_option},
    NotStored{41, &StartJob::follows},
    Field{60, &StartJob::account},
    NotStored{61, &StartJob::priority},
    Field{70, &StartJob::real_output},
    Field{100, &StartJob::allows_loss},
    NotStored{140, &StartJob::after},
    Field{130, &StartJob::may_overlap},
    NotStored{210, &StartJob::checks_result},
};
template <>
constexpr auto fields<JobPlan> = std::tuple{
    Field{1, &JobPlan::caller},
    Field{2, &JobPlan::request},
    Field{3, &JobPlan::home},
    Field{4, &JobPlan::usual_needs},
    Field{5, &JobPlan::receipts},
    Field{6, &JobPlan::first_retries},
    NotStored{20, &JobPlan::settings},
    NotStored{21, &JobPlan::awaits_directory},
    NotStored{22, &JobPlan::programs},
    Field{25, &JobPlan::was_operator},
    Field{40, &JobPlan::script_copy},
    Field{41, &JobPlan::heeds_first_line},
    Field{42, &JobPlan::was_resumed},  // 23, 24 and 43 are retired.
    Field{70, &JobPlan::submitted_on},
    Field{71, &JobPlan::has_jury},
    Field{100, &JobPlan::input_copy},
    Field{120, &JobPlan::redos},
    NotStored{121, &JobPlan::other_seats},
    NotStored{130, &JobPlan::overlapped},
    Field{160, &JobPlan::ticket_stamp},
    Field{200, &JobPlan::model_log_since_ns},
    NotStored{201, &JobPlan::model_log},
    NotStored{210, &JobPlan::begun_by},
    Field{220, &JobPlan::is_resumed_by_other},
};

}  // namespace vproc::stored

namespace vproc {
namespace {

// A studio's environment may have megabytes, mostly of paths that are much alike.
std::string compressed(std::string bytes) {
  constexpr int fastest = 1;
  std::string packed(bytes.size(), '\0');
  const std::size_t size = ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), fastest);
  return ZSTD_isError(size) != 0 ? std::move(bytes) : packed.substr(0, size);
}

std::string expanded(std::string_view bytes) {
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > 2 * client::longest_request) return std::string(bytes);  // They are not compressed.
  std::string whole(size, '\0');
  return ZSTD_decompress(whole.data(), size, bytes.data(), bytes.size()) == size ? whole : std::string(bytes);
}

// A script for vsh is submitted as `vsh OPTION... -- FILE ARG...`, with the options of its first line.
void forget_script(JobPlan& plan) {
  plan.request.launch.script.reset();
  plan.script_copy.clear();
  std::vector<std::string>& words = plan.request.launch.arguments;
  const auto end = std::ranges::find_first_of(words, std::array{"--", "-c"});
  if (end == words.begin() || end == words.end() || *end != "--") return;
  words.erase(words.begin() + 1, end);
  plan.heeds_first_line = true;
}

}  // namespace

std::string encode_submitted(const JobPlan& plan) {
  const client::Launch& launch = plan.request.launch;
  Submitted kept;
  if (!plan.script_copy.empty() && launch.script && launch.script->size() <= longest_stored_script)
    kept.script = launch.script;
  if (!plan.input_copy.empty() && launch.input.size() <= longest_stored_input) kept.input = launch.input;
  const bool is_needed = plan.request.has_attempts() && (kept.script || !kept.input.empty());
  return is_needed ? compressed(stored::write(kept)) : "";
}

std::string encode_stored_plan(JobPlan plan) {
  if (!plan.script_copy.empty()) plan.request.launch.script.reset();
  if (!plan.input_copy.empty()) plan.request.launch.input.clear();
  return compressed(stored::write(plan));
}

std::optional<JobPlan> decode_stored_plan(std::string_view bytes) {
  std::optional<JobPlan> plan = stored::read<JobPlan>(stored::upgrade_plan(expanded(bytes)));
  if (plan && plan->request.launch.arguments.empty()) return std::nullopt;
  // Earlier releases kept only the path of a file on stdin.
  const auto names_input = [](const std::string& entry) { return entry.starts_with("VP_DETACHED_INPUT="); };
  if (plan && plan->request.detached && plan->request.launch.input.empty() &&
      std::erase_if(plan->request.launch.environment, names_input) != 0)
    plan->request.launch.lacks_input = true;
  return plan;
}

tl::expected<JobPlan, std::string> plan_next_attempt(const JobRecord& ended) {
  if (ended.plan.empty()) return tl::unexpected<std::string>("its request is no longer kept");
  std::optional<JobPlan> plan = decode_stored_plan(ended.plan);
  if (!plan) return tl::unexpected<std::string>("its stored request is damaged");
  if (std::optional<Submitted> kept = stored::read<Submitted>(expanded(ended.submitted.or_blank()))) {
    if (kept->script) plan->request.launch.script = std::move(kept->script);
    if (!kept->input.empty()) plan->request.launch.input = std::move(kept->input);
  }
  plan->first_retries =
      std::max(plan->first_retries, plan->request.retries);  // An earlier release kept none.
  // Daemons that stop in turn may end any number of attempts.
  const std::uint32_t used = ended.has_notice(ended_by_stop) || ended.has_not_begun() ? 0 : 1;
  plan->request.retries = ended.is_being_resumed() ? plan->first_retries : ended.retries - used;
  plan->request.after = ended.after.or_blank();
  for (Prerequisite& prerequisite : plan->request.after)
    prerequisite.was_met |= ended.readiness == Readiness::begun;
  if (!ended.script_copy.or_blank().empty()) plan->script_copy = *ended.script_copy;
  plan->begun_by = ended.is_being_resumed() ? std::optional(ended.resumer.value_or(ended.uid)) : std::nullopt;
  if (!ended.has_not_begun() || ended.is_being_resumed()) ++plan->request.attempt;
  plan->awaits_directory = ended.background && !ended.is_being_resumed();
  plan->settings = ended.settings;
  if (ended.is_being_resumed()) {
    plan->model_log_since_ns = 0;  // A user may have had the machines mended.
  } else {
    plan->programs = ended.programs.or_blank();
    plan->model_log = ended.model_log;
  }
  if (ended.is_being_resumed()) forget_script(*plan);  // Its user may have mended the file.
  plan->was_resumed |= ended.is_being_resumed();
  if (ended.is_being_resumed()) {
    plan->is_resumed_by_other = plan->begun_by != ended.uid;
    plan->ticket_stamp = ended.resumers_stamp;
    for (const Redo& redo : ended.redos) plan->redos.emplace_back(redo).asked_in = ended.asked_in;
  }
  if (plan->redos.size() > most_redos)
    return tl::unexpected("its --redo would have named over " + std::to_string(most_redos) +
                          " ranges in all: submit a new job");
  return std::move(*plan);
}

}  // namespace vproc
