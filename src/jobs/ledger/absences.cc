#include "jobs/ledger/absences.h"

namespace vproc::ledger {

struct Absences::News {
  static constexpr std::string_view name = "ClientAbsent";
  JobId job;
  Absence<Duration> absence;
};

Absences::Absences(Context& context, const RecordTable& record_table, std::function<void(JobId)> changed)
    : context_(context), record_table_(record_table) {
  context.post.on<News>([this, changed = std::move(changed)](Incarnation, const News& news) {
    const auto& [client, lost, seen] = news.absence;
    const Instant now = context_.timers.now();
    merge(news.job, {client, now - lost, seen ? std::optional(now - *seen) : std::nullopt});
    changed(news.job);
  });
}

void Absences::merge(JobId job, const Absence<Instant>& absence) {
  Absence<Instant>& known = absences_.try_emplace(job, absence).first->second;
  if (absence.client > known.client) known = absence;
  if (absence.client != known.client) return;
  known.lost = std::min(known.lost, absence.lost);
  known.seen = std::max(known.seen, absence.seen);
}

void Absences::note_loss(JobId job, const ClientAttachment& client) {
  merge(job, {client, context_.timers.now()});
  tell(job);
}

void Absences::note_sighting(JobId job, const ClientAttachment& client, Duration ago) {
  merge(job, {client, context_.timers.now(), context_.timers.now() - ago});
  tell(job);
}

Duration Absences::length(JobId job) const {
  const auto found = absences_.find(job);
  if (found == absences_.end()) return {};
  const auto& [client, lost, seen] = found->second;
  return context_.timers.now() - std::max(lost, seen.value_or(lost));
}

bool Absences::was_seen(JobId job, const ClientAttachment& client) const {
  const auto found = absences_.find(job);
  return found != absences_.end() && found->second.client == client && found->second.seen.has_value();
}

void Absences::tell(JobId job) {
  const auto& [client, lost, seen] = absences_.at(job);
  const Instant now = context_.timers.now();
  const News news{job, {client, now - lost, seen ? std::optional(now - *seen) : std::nullopt}};
  for (const NodeId node : context_.coordinators()) {
    if (node != context_.roster.here()) context_.post.send(node, news, Urgency::prompt, Bearing::none());
  }
}

// A coordinator that has only just been seated may not have the record yet.
void Absences::on_view_change() {
  std::erase_if(absences_, [this](const auto& entry) {
    const RecordTable::Entry* listed = record_table_.find(entry.first);
    if (listed == nullptr) return length(entry.first) > context_.options.stopped_window;
    return listed->record().ended || listed->record().client > entry.second.client;
  });
  for (const auto& [job, absence] : absences_) tell(job);
  if (!context_.has_seat(context_.roster.here())) absences_.clear();
}

}  // namespace vproc::ledger
