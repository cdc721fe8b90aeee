#include "jobs/ledger/allowances.h"

namespace vproc::ledger {
namespace {

constexpr Duration review_period = 200ms;

struct UsersInExcess {
  static constexpr std::string_view name = "UsersInExcess";
  ViewNumber view;
  std::map<Uid, Excess> users;
};

}  // namespace

Allowances::Allowances(Context& context, const RecordTable& record_table)
    : context_(context), record_table_(record_table), review_timer_(context.timers, [this] { review(); }) {
  context.on<UsersInExcess>([this](NodeId, UsersInExcess news) { heard_ = std::move(news.users); });
}

void Allowances::note_submission(JobId job) {
  const auto entry = record_table_.entries().find(job);
  if (entry == record_table_.entries().end()) return;
  if (written_.empty()) last_review_ = context_.timers.now();
  const JobRecord& record = entry->second.record();
  written_[record.uid] += weight_of(record);
  review_timer_.set_within(review_period);
}

void Allowances::on_view_change() {
  heard_.clear();
  told_.clear();
}

void Allowances::on_settled() {
  if (!record_table_.entries().empty()) review_timer_.set_within(review_period);
}

Excess Allowances::excess_of(Uid user) const {
  const auto found = heard_.find(user);
  return found == heard_.end() ? Excess::none : found->second;
}

void Allowances::review() {
  const LedgerOptions& options = context_.options;
  const Instant now = context_.timers.now();
  const std::size_t drained = options.user_bytes_a_second * ((now - last_review_) / 1ms) / 1000;
  last_review_ = now;
  for (auto& [user, bytes] : written_) bytes -= std::min(bytes, drained);
  std::erase_if(written_, [](const auto& entry) { return entry.second == 0; });
  if (!written_.empty()) review_timer_.set_within(review_period);
  if (context_.coordinators().empty() || context_.coordinators().front() != context_.roster.here()) return;

  std::map<Uid, std::size_t> kept;
  for (const auto& [job, entry] : record_table_.entries()) {
    if (!entry.may_expire()) kept[entry.record().uid] += weight_of(entry.record());
  }
  std::map<Uid, Excess> users;
  for (const auto& [user, bytes] : kept) {
    if (bytes > options.user_bytes_kept) users[user] = Excess::kept;
  }
  for (const auto& [user, bytes] : written_) {
    if (bytes > options.user_bytes_at_once) users[user] = Excess::written;
  }
  if (users == told_) return;
  told_ = users;
  for (const Member& member : context_.roster.view().members)
    context_.post.send(member.node, UsersInExcess{context_.view(), users});
}

}  // namespace vproc::ledger
