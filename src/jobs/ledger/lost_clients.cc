#include "jobs/ledger/lost_clients.h"

namespace vproc::ledger {
namespace {

constexpr Duration longest_search_period = 10s;
constexpr Duration shortest_window = 5s;

// And the next waits for its client, to begin it or to continue the job. Or the status waits for its word.
bool is_between_attempts(const JobRecord& job) {
  if (!job.ended || job.is_settled()) return false;
  return !job.background || (job.is_lost_with_retries() && job.client.has_stopped_job);
}

bool is_held_by_stop(const JobRecord& job) { return job.is_stopped() || job.client.is_stopped(); }

}  // namespace

LostClients::LostClients(Context& context, const RecordTable& record_table, Submitter& submitter,
                         Absences& absences, std::function<void(const JobRecord&)> abandoned)
    : context_(context),
      record_table_(record_table),
      submitter_(submitter),
      absences_(absences),
      abandoned_(std::move(abandoned)) {
  for (const auto& [job, entry] : record_table.entries()) {
    if (is_between_attempts(entry.record())) on_news(job);
  }
}

// A client from another machine than its node's is seen only by its standby, which goes on while the client
// is stopped. If that falls silent, so has the machine.
Duration LostClients::window_for(JobId job, const ClientAttachment& client) const {
  const JobRecord* record = record_table_.find_unfinished(job);
  const bool has_standby =
      (client.machine.empty() && absences_.was_seen(job, client)) ||
      (record != nullptr && record->standby_heard_for == std::pair(client.sequence, client.session));
  return client.is_stopped() && !has_standby ? context_.options.stopped_window
                                             : context_.options.silent_window;
}

Duration LostClients::search_period() const {
  return std::min(longest_search_period, context_.options.silent_window / 2);
}

void LostClients::examine(const JobRecord& record) {
  const bool depends_on_client = !record.background || record.client.has_stopped_job;
  if (!depends_on_client || record.client.is_detached() || context_.roster.is_alive(record.client.node))
    return;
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

void LostClients::review_window(JobId job) {
  const auto found = lost_clients_.find(job);
  if (found == lost_clients_.end() || !found->second.window->is_set()) return;
  LostClient& lost = found->second;
  const Duration left = window_for(job, lost.attachment) - absences_.length(job);
  lost.window->set(std::max({left, lost.soonest_end - context_.timers.now(), Duration::zero()}));
}

// A client that SIGSTOP has stopped cannot come back, and could not say so. Only its machine, or a second
// connection of its own, can tell it from one that has exited.
void LostClients::seek_client(JobId job) {
  LostClient& lost = lost_clients_.at(job);
  const JobRecord* latest = record_table_.find_unfinished(job);
  if (latest == nullptr || latest->client != lost.attachment) return;
  lost.search->set(search_period());
  seek_on_its_machine(job, lost.attachment);
}

const JobRecord* LostClients::find_between_attempts(JobId job) const {
  const RecordTable::Entry* entry = record_table_.find(job);
  return entry != nullptr && is_between_attempts(entry->record()) ? &entry->record() : nullptr;
}

void LostClients::seek_between_attempts() {
  std::erase_if(between_attempts_,
                [this](const auto& job) { return find_between_attempts(job.first) == nullptr; });
  for (const auto& [job, awaited] : between_attempts_) {
    const ClientAttachment& client = find_between_attempts(job)->client;
    if (!client.machine.empty()) seek_on_its_machine(job, client);
  }
  if (!between_attempts_.empty()) next_search_.set(search_period());
}

void LostClients::await_between_attempts(const JobRecord& ended) {
  const auto [entry, is_new] = between_attempts_.try_emplace(ended.id);
  next_search_.set_within(search_period());
  const Instant now = context_.timers.now();
  if (is_new) set_window(ended, record_table_.find(ended.id)->known_at.value_or(now));
  if (entry->second.is_stopped != is_held_by_stop(ended) || ended.client.is_detached())
    set_window(ended, now);
}

void LostClients::set_window(const JobRecord& ended, Instant since) {
  AwaitedClient& awaited = between_attempts_[ended.id];
  awaited.is_stopped = is_held_by_stop(ended);
  if (ended.background) return;
  const Duration length =
      awaited.is_stopped ? context_.options.stopped_window : context_.options.silent_window;
  const Duration left = std::max(since + length - context_.timers.now(), std::min(shortest_window, length));
  awaited.window.emplace(context_.timers, [this, job = ended.id] {
    if (const JobRecord* still = find_between_attempts(job)) abandoned_(*still);
  });
  awaited.window->set(ended.client.is_detached() ? Duration() : left);
}

void LostClients::seek_on_its_machine(JobId job, const ClientAttachment& client) {
  const auto& members = context_.roster.view().members;
  const auto neighbour = std::ranges::find_if(members, [&](const Member& member) {
    return member.machine == client.machine && !context_.roster.is_suspect(member.node);
  });
  if (neighbour != members.end())
    context_.post.send(neighbour->node, SeekClient{context_.term(), job, client});
}

void LostClients::on(const ClientSought& answer) {
  if (const JobRecord* ended = find_between_attempts(answer.job);
      ended != nullptr && ended->client == answer.client)
    return answer.exists ? set_window(*ended, context_.timers.now()) : abandoned_(*ended);
  const auto lost = lost_clients_.find(answer.job);
  if (lost == lost_clients_.end() || lost->second.attachment != answer.client ||
      !lost->second.window->is_set())
    return;
  if (!answer.exists) return give_up_client(answer.job);
  absences_.note_sighting(answer.job, answer.client, {});
  review_window(answer.job);
}

// It matters only for a client that has stopped, so the others cost no write.
void LostClients::on_news(JobId job) {
  const JobRecord* record = record_table_.find_unfinished(job);
  if (record == nullptr) {
    lost_clients_.erase(job);
    standbys_.erase(job);
    const JobRecord* ended = find_between_attempts(job);
    if (ended != nullptr) await_between_attempts(*ended);
    if (ended == nullptr) between_attempts_.erase(job);
    return;
  }
  const ClientAttachment& client = record->client;
  const auto standby = standbys_.find(job);
  const std::pair heard(client.sequence, client.session);
  if (client.is_stopped() && standby != standbys_.end() && standby->second == client.session &&
      record->standby_heard_for < heard)
    submitter_.submit({.id = job, .standby_heard_for = heard});
}

void LostClients::on(const ClientSeen& news) {
  if (const JobRecord* ended = find_between_attempts(news.job);
      ended != nullptr && ended->client.session == news.session && may_control(news.user, ended->uid))
    return set_window(*ended, context_.timers.now() - news.ago);
  const JobRecord* record = record_table_.find_unfinished(news.job);
  if (record == nullptr || !may_control(news.user, record->uid)) return;
  if (record->client.session == news.session && record->client.machine != news.machine) {
    standbys_[news.job] = news.session;
    on_news(news.job);
  }
  const auto lost = lost_clients_.find(news.job);
  if (lost == lost_clients_.end() || lost->second.attachment.session != news.session) return;
  absences_.note_sighting(news.job, lost->second.attachment, news.ago);
  review_window(news.job);
}

void LostClients::give_up_client(JobId job) {
  LostClient& lost = lost_clients_.at(job);
  lost.window->cancel();
  lost.search->cancel();
  const JobRecord* latest = record_table_.find_unfinished(job);
  if (latest != nullptr && latest->client == lost.attachment) abandoned_(*latest);
}

}  // namespace vproc::ledger
