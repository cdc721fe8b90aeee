#include "jobs/ledger/stored_record.h"

#include <fmt/core.h>

#include "base/numbers.h"
#include "jobs/stored_redo.h"
#include "stored/earlier_layouts.h"
#include "stored/format.h"

namespace vproc::stored {

template <>
constexpr auto fields<Status> = std::tuple{Field{1, &Status::kind}, Field{2, &Status::code}};
template <>
constexpr auto fields<ClientAttachment> = std::tuple{
    Field{1, &ClientAttachment::sequence}, Field{2, &ClientAttachment::node},
    Field{3, &ClientAttachment::session},  Field{4, &ClientAttachment::toggles},
    Field{5, &ClientAttachment::machine},  Field{6, &ClientAttachment::has_stopped_job},
};
template <>
constexpr auto fields<Notice> = std::tuple{
    Field{1, &Notice::text},
    Field{2, &Notice::forbids_success},
    Field{3, &Notice::nodes},
};
template <>
constexpr auto fields<UsersGroups> = std::tuple{Field{1, &UsersGroups::gid}, Field{2, &UsersGroups::groups}};
template <>
constexpr auto fields<Prerequisite> = std::tuple{
    Field{1, &Prerequisite::job}, Field{2, &Prerequisite::must_succeed}, Field{3, &Prerequisite::was_met}};
template <>
constexpr auto fields<ModelsProgram> = std::tuple{
    Field{1, &ModelsProgram::seen_ns}, Field{2, &ModelsProgram::size}, Field{3, &ModelsProgram::modified_ns},
    Field{4, &ModelsProgram::digest},  Field{5, &ModelsProgram::end},
};
template <>
constexpr auto fields<JobScratch> = std::tuple{
    Field{1, &JobScratch::path},
    Field{2, &JobScratch::gid},
    Field{3, &JobScratch::groups},
    Field{4, &JobScratch::remover},
};
template <>
constexpr auto fields<Tally> = std::tuple{
    Field{1, &Tally::begun},    Field{2, &Tally::done},   Field{3, &Tally::failed},  Field{4, &Tally::cpu_us},
    Field{5, &Tally::enrolled}, Field{6, &Tally::reused}, Field{7, &Tally::evicted},
};
template <>
constexpr auto fields<Correction> =
    std::tuple{Field{1, &Correction::tally}, Field{2, &Correction::ends_checked}};
template <>
constexpr auto fields<FailedNeed> = std::tuple{
    Field{1, &FailedNeed::node},
    Field{2, &FailedNeed::status},
    Field{3, &FailedNeed::command},
};
template <>
constexpr auto fields<FailedNeeds> = std::tuple{Field{1, &FailedNeeds::by_pid}};
template <>
constexpr auto fields<Progress> = std::tuple{
    Field{1, &Progress::total},       Field{2, &Progress::departed},    Field{3, &Progress::failures},
    Field{4, &Progress::is_in_doubt}, Field{5, &Progress::corrections}, Field{6, &Progress::stage},
    Field{7, &Progress::closures},
};
template <class T>
constexpr auto fields<room::Revised<T>> =
    std::tuple{Field{1, &room::Revised<T>::revision}, Field{2, &room::Revised<T>::value}};
template <>
constexpr auto fields<room::JobSettings> = std::tuple{
    Field{1, &room::JobSettings::priority},   Field{2, &room::JobSettings::cores},
    Field{3, &room::JobSettings::memory},     Field{4, &room::JobSettings::highest_priority},
    Field{5, &room::JobSettings::most_cores}, Field{6, &room::JobSettings::most_memory},
};
template <>
constexpr auto fields<JobRecord> = std::tuple{
    Field{1, &JobRecord::id},
    Field{2, &JobRecord::uid},
    Field{3, &JobRecord::command},
    Field{4, &JobRecord::started},
    Field{5, &JobRecord::grace},
    Field{6, &JobRecord::background},
    Field{7, &JobRecord::client},
    Field{8, &JobRecord::status},
    Field{9, &JobRecord::ended},
    Field{10, &JobRecord::kill_after},
    Field{11, &JobRecord::notices},
    Field{12, &JobRecord::output},
    Field{13, &JobRecord::scratch},
    Field{14, &JobRecord::name},
    Field{15, &JobRecord::progress},
    Field{16, &JobRecord::retries},
    Field{17, &JobRecord::plan},
    Field{18, &JobRecord::successor},
    Field{19, &JobRecord::output_host},
    Field{21, &JobRecord::stops},
    Field{22, &JobRecord::standby_heard_for},
    Field{30, &JobRecord::spare_output},
    Field{31, &JobRecord::input_ended_for},
    Field{32, &JobRecord::client_had_all_output},
    Field{40, &JobRecord::attempt},
    Field{41, &JobRecord::receipts},
    Field{42, &JobRecord::resumes},
    Field{43, &JobRecord::first_input_from},
    Field{44, &JobRecord::resumers_groups},
    Field{45, &JobRecord::programs},
    Field{46, &JobRecord::was_told_to_end},
    Field{47, &JobRecord::account_seen_on},
    Field{60, &JobRecord::account},
    Field{61, &JobRecord::settings},
    Field{80, &JobRecord::told_to_end_by},
    Field{81, &JobRecord::has_lasting_output},
    Field{82, &JobRecord::unlisted_groups},
    Field{100, &JobRecord::allows_loss},
    Field{101, &JobRecord::may_have_had_orphans},
    Field{120, &JobRecord::redos},
    Field{130, &JobRecord::may_overlap},
    Field{131, &JobRecord::overlapped},
    Field{140, &JobRecord::resumer},
    Field{141, &JobRecord::after},
    Field{142, &JobRecord::readiness},
    Field{200, &JobRecord::model_log},
    Field{201, &JobRecord::submitted},
    Field{210, &JobRecord::ordinal},
    Field{211, &JobRecord::begun_by},
    Field{212, &JobRecord::script_copy},
    Field{213, &JobRecord::barred_by},
    Field{214, &JobRecord::result_check},
    Field{215, &JobRecord::is_client_given_up},
    Field{216, &JobRecord::due_redos},
    Field{217, &JobRecord::met_redos},
    Field{220, &JobRecord::asked_in},
    Field{221, &JobRecord::resumers_stamp},
    Field{222, &JobRecord::recalled_code},
    Field{230, &JobRecord::counts_losses},
    Field{231, &JobRecord::has_lost_work},
    Field{260, &JobRecord::output_as_named},
};

}  // namespace vproc::stored

namespace vproc::ledger {

std::string key_of(JobId job) { return fmt::format("{}{}.{}", records_folder, job.number, job.birth); }

std::optional<JobId> job_with_key(std::string_view key) {
  const std::size_t dot = key.find('.');
  if (!key.starts_with(records_folder) || dot == std::string_view::npos) return std::nullopt;
  const auto number = parse_number<std::uint32_t>(key.substr(0, dot).substr(records_folder.size()));
  const auto birth = parse_number<std::uint32_t>(key.substr(dot + 1));
  if (!number || !birth) return std::nullopt;
  const JobId job{*number, *birth};
  return is_valid(job.origin()) && !job.is_bare() && key_of(job) == key ? std::optional(job) : std::nullopt;
}

std::string encode_stored_record(const JobRecord& record) { return stored::write(record); }

std::optional<JobRecord> decode_stored_record(std::string_view bytes) {
  std::optional<JobRecord> record = stored::read<JobRecord>(stored::upgrade_job_record(bytes));
  if (!record || (record->ended && !record->status)) return std::nullopt;
  for (Box<std::string>* text : {&record->account_seen_on, &record->submitted}) {
    if (text->or_blank().empty()) text->reset();  // Earlier releases stored these even so.
  }
  return record;
}

JobRecord in_place_of_unreadable(JobId job) {
  JobRecord record{
      .id = job, .command = "(unreadable record)", .background = true, .client = {.sequence = 1}};
  record.notices.add(
      {fmt::format("the job's record cannot be read, so what became of the job is unknown: etcd "
                   "keeps its bytes as unreadable/{}",
                   key_of(job))});
  return record;
}

}  // namespace vproc::ledger
