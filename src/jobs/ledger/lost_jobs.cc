#include "jobs/ledger/lost_jobs.h"

#include "base/invariant.h"

namespace vproc::ledger {
namespace {

// Nearly always the leader's own node reports the end by then, and no inquest is needed.
constexpr Duration inquest_delay = 100ms;
constexpr Duration unsettled_period = 250ms;
constexpr Duration leader_patience = 60s;
constexpr Duration longest_search_period = 10s;
constexpr Duration shortest_window = 5s;

}  // namespace

LostJobs::LostJobs(Context& context, const RecordTable& record_table, Submitter& submitter, Flush& flush,
                   Absences& absences, const Listeners& listeners)
    : context_(context),
      record_table_(record_table),
      submitter_(submitter),
      flush_(flush),
      absences_(absences),
      listeners_(listeners),
      inquest_timer_(context.timers, [this] { open_inquest(); }),
      unsettled_timer_(context.timers, [this] { watch_unsettled(); }) {}

const JobRecord* LostJobs::find_unfinished(JobId job) const {
  const auto found = record_table_.entries().find(job);
  return found == record_table_.entries().end() || found->second.record().ended ? nullptr
                                                                                : &found->second.record();
}

void LostJobs::on_view_change() {
  for (const auto& [job, finding] : std::exchange(inquest_, {})) {
    if (finding == Finding::empty) empty_.insert(job);
  }
  unsettled_timer_.set_within(unsettled_period);
}

// The view may not settle for as long as nodes keep failing. A job that has its status needs no inquest.
void LostJobs::watch_unsettled() {
  if (context_.barrier.is_settled()) return;
  unsettled_timer_.set(unsettled_period);
  for (const auto& [job, entry] : record_table_.entries()) {
    if (!entry.record().ended) watch(entry.record());
  }
  for (const JobId job : empty_) {
    const JobRecord* record = find_unfinished(job);
    if (record == nullptr || !record->status) continue;
    RARE("a job is ended before the view has settled");
    submitter_.submit({.id = job, .status = record->status, .ended = context_.options.wall_clock()});
  }
}

void LostJobs::on_settled() {
  for (const auto& [job, entry] : record_table_.entries()) {
    const JobRecord& record = entry.record();
    if (record.is_owed_rerun()) listeners_.rerun_owed(record);
    if (record.ended) continue;
    watch(record);
    if (!record.status) look_for_leader(job);
    if (record.kill_after) listeners_.kill_owed(record);
    const bool depends_on_client = !record.background || record.client.has_stopped_job;
    if (depends_on_client && !record.client.is_detached() && !context_.roster.is_alive(record.client.node))
      await_client(record);
  }
  if (!empty_.empty() || !leaderless_.empty()) inquest_timer_.set_within(inquest_delay);
}

// Until the view has settled, a successor that the last first coordinator gave it may still be on its way.
void LostJobs::consider_rerun(JobId job) const {
  const RecordTable::Entry* entry = record_table_.find(job);
  if (entry != nullptr && entry->record().is_owed_rerun() && context_.barrier.is_settled())
    listeners_.rerun_owed(entry->record());
}

// News can come of a job whose start is not on record. Nobody else would end the record that it makes, which
// would then be kept until the next view.
void LostJobs::watch_if_unopened(JobId job) {
  const JobRecord* record = find_unfinished(job);
  if (record != nullptr && !record->is_opened() && context_.barrier.is_settled()) watch(*record);
}

void LostJobs::watch(const JobRecord& record) {
  const JobId job = record.id;
  if (empty_.contains(job) || !watched_.insert(job).second) return;
  context_.kernel.await_job_end(job, record.status.has_value(), lifetime_.guard([this, job] {
    watched_.erase(job);
    lost_clients_.erase(job);
    empty_.insert(job);
    inquest_timer_.set_within(inquest_delay);
  }));
}

// So that its user hears of the loss at once, and not only when the job's other processes have ended.
void LostJobs::look_for_leader(JobId job) {
  context_.kernel.list(Scope::of(leader_of(job)), leader_patience, /*partial=*/false,
                       lifetime_.guard([this, job](const Result<Listing>& found) {
                         if (!found || !found->rows.empty()) return;
                         leaderless_.insert(job);
                         inquest_timer_.set_within(inquest_delay);
                       }));
}

// A client from another machine than its node's is seen only by its standby, which goes on while the client
// is stopped. If that falls silent, so has the machine.
Duration LostJobs::window_for(JobId job, const ClientAttachment& client) const {
  const bool has_standby = client.machine.empty() && absences_.was_seen(job, client);
  return client.is_stopped() && !has_standby ? context_.options.stopped_window
                                             : context_.options.silent_window;
}

Duration LostJobs::search_period() const {
  return std::min(longest_search_period, context_.options.silent_window / 2);
}

void LostJobs::await_client(const JobRecord& record) {
  LostClient& lost = lost_clients_[record.id];
  if (lost.attachment == record.client) return;
  lost.attachment = record.client;
  lost.window.emplace(context_.timers, [this, job = record.id] { give_up_client(job); });
  lost.soonest_end = context_.timers.now() + std::min(shortest_window, window_for(record.id, record.client));
  lost.window->set(window_for(record.id, record.client));
  absences_.note_loss(record.id, record.client);
  review_window(record.id);
  lost.search.emplace(context_.timers, [this, job = record.id] { seek_client(job); });
  if (!record.client.machine.empty()) lost.search->set(search_period());
}

void LostJobs::review_window(JobId job) {
  const auto found = lost_clients_.find(job);
  if (found == lost_clients_.end() || !found->second.window->is_set()) return;
  LostClient& lost = found->second;
  const Duration left = window_for(job, lost.attachment) - absences_.length(job);
  lost.window->set(std::max({left, lost.soonest_end - context_.timers.now(), Duration::zero()}));
}

// A client that SIGSTOP has stopped cannot come back, and could not say so. Only its machine, or a second
// connection of its own, can tell it from one that has exited.
void LostJobs::seek_client(JobId job) {
  LostClient& lost = lost_clients_.at(job);
  const JobRecord* latest = find_unfinished(job);
  if (latest == nullptr || latest->client != lost.attachment) return;
  lost.search->set(search_period());
  const auto& members = context_.roster.view().members;
  const auto neighbour = std::ranges::find_if(members, [&](const Member& member) {
    return member.machine == lost.attachment.machine && !context_.roster.is_suspect(member.node);
  });
  if (neighbour != members.end())
    context_.post.send(neighbour->node, SeekClient{context_.view(), job, lost.attachment});
}

void LostJobs::on(const ClientSought& answer) {
  const auto lost = lost_clients_.find(answer.job);
  if (lost == lost_clients_.end() || lost->second.attachment != answer.client ||
      !lost->second.window->is_set())
    return;
  if (!answer.exists) return give_up_client(answer.job);
  absences_.note_sighting(answer.job, answer.client, {});
  review_window(answer.job);
}

void LostJobs::on(const ClientSeen& news) {
  const auto lost = lost_clients_.find(news.job);
  const JobRecord* record = find_unfinished(news.job);
  if (lost == lost_clients_.end() || lost->second.attachment.session != news.session || record == nullptr ||
      !may_control(news.user, record->uid))
    return;
  absences_.note_sighting(news.job, lost->second.attachment, news.ago);
  review_window(news.job);
}

void LostJobs::give_up_client(JobId job) {
  LostClient& lost = lost_clients_.at(job);
  lost.window->cancel();
  lost.search->cancel();
  const JobRecord* latest = find_unfinished(job);
  if (latest != nullptr && latest->client == lost.attachment) listeners_.abandoned(*latest);
}

// Invariant: a job is put down to node failure only when no status for it exists anywhere. The settled view
// has brought us all that dead nodes passed on. But a leader may just have ended on a live node, with its
// status still on the way, so we wait to hear from every one of those.
void LostJobs::open_inquest() {
  if (!context_.barrier.is_settled() || !inquest_.empty()) return;
  for (const JobId job : std::exchange(leaderless_, {})) inquest_[job] = Finding::leaderless;
  for (const JobId job : std::exchange(empty_, {})) inquest_[job] = Finding::empty;
  std::erase_if(inquest_, [this](const auto& entry) { return find_unfinished(entry.first) == nullptr; });
  if (inquest_.empty()) return;
  flush_.start(lifetime_.guard([this] { close_inquest(); }));
}

void LostJobs::close_inquest() {
  for (const auto& [job, finding] : std::exchange(inquest_, {})) {
    const JobRecord* record = find_unfinished(job);
    if (record == nullptr) continue;
    if (!record->status) RARE("a job was put down to node failure");
    JobRecord verdict{.id = job, .status = record->status.value_or(Status::node_failure())};
    if (finding == Finding::empty) verdict.ended = context_.options.wall_clock();
    submitter_.submit(std::move(verdict));
  }
  open_inquest();
}

}  // namespace vproc::ledger
