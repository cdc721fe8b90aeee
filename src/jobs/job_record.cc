#include "jobs/job_record.h"

#include <fmt/format.h>

#include <algorithm>

namespace vproc {
namespace {

constexpr std::string_view orphans_in_doubt =
    "the job is not given 0, since nobody is left to say whether node failure has killed a need that had no "
    "parent";

constexpr std::string_view result_unchecked =
    "the job is not given 0, since its client has gone without saying whether its stdout holds repeated "
    "output";

template <class T>
void keep_greater(Box<T>& own, const Box<T>& other) {
  if (other && (!own || *own < *other)) own = other;
}

}  // namespace

JobState JobRecord::state() const {
  if (successor) return JobState::replaced;
  if (!ended) return has_not_begun() ? JobState::queued : JobState::running;
  if (awaits_successor()) {
    if (is_stopped()) return JobState::stopped_between_attempts;
    return background ? JobState::to_run_again : JobState::awaits_client;
  }
  return result_check == ResultCheck::due && exit_code() == 0 ? JobState::awaits_client : JobState::finished;
}

std::string_view JobRecord::state_name() const {
  if (is_settled()) return "finished";
  return has_not_begun() ? "queued" : "running";
}

bool JobRecord::awaits_word_of_output() const {
  return ended && !client_had_all_output && client.sequence == 1 && !client.is_detached() &&
         has_notice(output_in_doubt);
}

bool JobRecord::has_notice(std::string_view text) const {
  return std::ranges::count(notices.all(), text, &Notice::text) != 0;
}

bool JobRecord::is_lost() const {
  if (recalled_code) return false;
  return status == Status::node_failure() ||
         (ended && !was_told_to_end && !allows_loss && notices.tell_of_lost_work());
}

// A full set of notices may have left out any but that of a sure loss.
std::optional<bool> JobRecord::has_lost_processes() const {
  if (has_notice(killed_by_node_failure) || status == Status::node_failure()) return true;
  if (has_notice(probably_killed_by_node_failure) || has_notice(witnesses_lost) ||
      notices.all().size() == Notices::max_notices)
    return std::nullopt;
  return false;
}

bool JobRecord::lacks_last_reports() const {
  return ended && progress.or_blank().stage == Progress::Stage::open;
}

// A report that is still missing at the job's end may have been lost with a node that awaits its verdict.
bool JobRecord::has_exact_counts() const {
  const Tally total = progress.or_blank().counts();
  return !progress.or_blank().is_in_doubt && !lacks_last_reports() && has_lost_processes() == false &&
         (!ended || total.begun == total.done + total.failed);
}

void JobRecord::note_successor(JobId next) {
  successor = next;
  notices.add({.text = fmt::format("{}{}", run_again_as, next.number), .forbids_success = false});
}

void JobRecord::call_off_rerun() {
  retries = 0;
  if (after) readiness = std::max(readiness, Readiness::called_off);
  if (is_being_resumed()) ++resumes;
}

std::set<std::string> JobRecord::unmet_redos() const {
  std::set<std::string> unmet = due_redos.or_blank();
  for (const std::string& layer : met_redos.or_blank()) unmet.erase(layer);
  return unmet;
}

void JobRecord::conclude() {
  const std::set<std::string> unmet = unmet_redos();
  if (unmet.empty() || exit_code() != 0) return;
  notices.add({fmt::format(
      "the script ran no need of {:.200}, which --redo names: under make, remove those targets too",
      fmt::to_string(fmt::join(unmet, ", ")))});
}

void JobRecord::give_up_client() {
  call_off_rerun();
  is_client_given_up = true;
  if (result_check != ResultCheck::due) return;
  result_check = ResultCheck::done;
  notices.add({std::string(result_unchecked)});
}

void JobRecord::drop_secrets() {
  plan.clear();
  submitted.reset();
  receipts.reset();
  programs.reset();
}

void JobRecord::merge(const JobRecord& other) {
  if (!is_opened() && other.is_opened()) {
    uid = other.uid;
    command = other.command;
    started = other.started;
    grace = other.grace;
    background = other.background;
    output = other.output;
    output_as_named = other.output_as_named;
    output_host = other.output_host;
    spare_output = other.spare_output;
    name = other.name;
    retries = other.retries;
    attempt = other.attempt;
    account = other.account;
    may_overlap = other.may_overlap;
    overlapped = other.overlapped;
    after = other.after;
    begun_by = other.begun_by;
    due_redos = other.due_redos;
  }
  for (const std::string& layer : other.met_redos.or_blank()) met_redos.ensure().insert(layer);
  ordinal = std::max(ordinal, other.ordinal);
  keep_greater(script_copy, other.script_copy);
  keep_greater(barred_by, other.barred_by);
  result_check = std::max(result_check, other.result_check);
  is_client_given_up |= other.is_client_given_up;
  // Two may ask for a successor at once. The copy that has one says whose request it was made from.
  const auto request = [](const JobRecord& of) {
    return std::tuple(of.successor.has_value(), of.resumes, of.redos, static_cast<bool>(of.resumers_groups),
                      of.resumers_groups.or_blank(), of.resumer, of.resumers_stamp);
  };
  if (request(other) > request(*this)) {
    redos = other.redos;
    resumers_groups = other.resumers_groups;
    resumer = other.resumer;
    resumers_stamp = other.resumers_stamp;
  }
  readiness = std::max(readiness, other.readiness);
  model_log = std::max(model_log, other.model_log);
  settings.merge(other.settings);
  if (other.is_opened()) retries = std::min(retries, other.retries);
  if (other.successor) successor = std::min(*other.successor, successor.value_or(*other.successor));
  if (plan.empty()) plan = other.plan;
  if (!submitted) submitted = other.submitted;
  if (other.progress) progress.ensure().merge(*other.progress);
  if (!receipts) receipts = other.receipts;
  for (const auto& [path, program] : other.programs.or_blank()) {
    ModelsProgram& known = programs.ensure()[path];
    known = std::max(known, program);
  }
  while (programs && programs->size() > most_models_programs) programs->erase(std::prev(programs->end()));
  for (const std::uint64_t call : other.told_to_end_by.or_blank()) told_to_end_by.ensure().insert(call);
  while (told_to_end_by && told_to_end_by->size() > most_calls_kept)
    told_to_end_by->erase(told_to_end_by->begin());
  has_lasting_output |= other.has_lasting_output;
  stops = std::max(stops, other.stops);
  resumes = std::max(resumes, other.resumes);
  if (other.first_input_from && (!first_input_from || *other.first_input_from < *first_input_from))
    first_input_from = other.first_input_from;
  standby_heard_for = std::max(standby_heard_for, other.standby_heard_for);
  client = std::max(client, other.client);
  if (other.kill_after) kill_after = std::min(*other.kill_after, kill_after.value_or(*other.kill_after));
  notices.merge(other.notices);
  input_ended_for = std::max(input_ended_for, other.input_ended_for);
  client_had_all_output = std::max(client_had_all_output, other.client_had_all_output);
  if (client_had_all_output == true) notices.remove(output_in_doubt);
  if (!status) status = other.status;
  asked_in = std::max(asked_in, other.asked_in);
  recalled_code = std::max(recalled_code, other.recalled_code);
  if (recalled_code) status = Status::exited(*recalled_code);
  allows_loss |= other.allows_loss;
  may_have_had_orphans |= other.may_have_had_orphans;
  if (may_have_had_orphans && has_notice(witnesses_lost) && status == Status::exited(0))
    notices.add({std::string(orphans_in_doubt)});
  // A job may run its first need after a loss, and the two may be heard of in either order.
  counts_losses |= other.counts_losses || progress.or_blank().stage != Progress::Stage::unopened;
  has_lost_work |= other.has_lost_work || has_notice(work_lost);
  notices.remove(work_lost);
  if (has_lost_work && counts_losses && !allows_loss) notices.add({std::string(work_lost)});
  if (allows_loss) notices.remove(orphans_in_doubt);
  if (!scratch) scratch = other.scratch;
  was_told_to_end |= other.was_told_to_end;
  keep_greater(account_seen_on, other.account_seen_on);
  for (const std::uint32_t group : other.unlisted_groups.or_blank()) unlisted_groups.ensure().insert(group);
  // Two nodes may each see the end. All copies must come to agree on one time.
  if (other.ended && status) ended = std::min(*other.ended, ended.value_or(*other.ended));
  // A job in the background may yet be resumed.
  if (ended && (successor || (is_opened() && !background && !is_lost_with_retries()))) plan.clear();
  if (plan.empty() || (ended && status == Status::exited(0) && !is_lost())) submitted.reset();
}

}  // namespace vproc
