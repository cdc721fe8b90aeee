#include "jobs/ledger/coroner.h"

#include "base/invariant.h"

namespace vproc::ledger {
namespace {

// Nearly always the leader's own node reports the end by then, and no inquest is needed.
constexpr Duration inquest_delay = 100ms;

}  // namespace

Coroner::Coroner(Context& context, const Shelf& shelf, Scribe& scribe, Flush& flush,
                 const Listeners& listeners)
    : context_(context),
      shelf_(shelf),
      scribe_(scribe),
      flush_(flush),
      listeners_(listeners),
      inquest_timer_(context.timers, [this] { open_inquest(); }) {}

const JobRecord* Coroner::find_unfinished(JobId job) const {
  const auto found = shelf_.entries().find(job);
  return found == shelf_.entries().end() || found->second.record().ended ? nullptr : &found->second.record();
}

void Coroner::on_view_change() { empty_.merge(std::exchange(inquest_, {})); }

void Coroner::on_settled() {
  for (const auto& [job, entry] : shelf_.entries()) {
    const JobRecord& record = entry.record();
    if (record.ended) continue;
    watch(record);
    if (record.doom) listeners_.doomed(record);
    if (!record.client.is_detached() && !record.background && !context_.roster.is_alive(record.client.node)) {
      await_client(record);
    }
  }
  if (!empty_.empty()) inquest_timer_.set_within(inquest_delay);
}

void Coroner::watch(const JobRecord& record) {
  const JobId job = record.id;
  if (empty_.contains(job) || !watched_.insert(job).second) return;
  context_.kernel.await_job_end(job, record.status.has_value(), lifetime_.guard([this, job] {
    watched_.erase(job);
    lost_clients_.erase(job);
    empty_.insert(job);
    inquest_timer_.set_within(inquest_delay);
  }));
}

void Coroner::await_client(const JobRecord& record) {
  LostClient& lost = lost_clients_[record.id];
  if (std::exchange(lost.seat, record.client) == record.client) return;
  lost.window.emplace(context_.timers, [this, job = record.id, client = record.client] {
    const JobRecord* latest = find_unfinished(job);
    if (latest != nullptr && latest->client == client) listeners_.abandoned(*latest);
  });
  const LedgerOptions& options = context_.options;
  lost.window->set(record.client.is_stopped() ? options.stopped_window : options.reattach_window);
}

// Invariant: a job is put down to node failure only when no status for it exists anywhere. The settled view
// has brought us all that dead nodes passed on. But a leader may just have ended on a live node, with its
// status still on the way, so we wait to hear from every one of those.
void Coroner::open_inquest() {
  if (!context_.barrier.is_settled() || !inquest_.empty()) return;
  std::erase_if(empty_, [this](JobId job) { return find_unfinished(job) == nullptr; });
  if (empty_.empty()) return;
  inquest_ = std::exchange(empty_, {});
  flush_.start(lifetime_.guard([this] { close_inquest(); }));
}

void Coroner::close_inquest() {
  for (const JobId job : std::exchange(inquest_, {})) {
    const JobRecord* record = find_unfinished(job);
    if (record == nullptr) continue;
    if (!record->status) RARE("a job was put down to node failure");
    scribe_.submit({.id = job,
                    .status = record->status.value_or(Status::node_failure()),
                    .ended = context_.options.wall_clock()});
  }
  open_inquest();
}

}  // namespace vproc::ledger
