#include "jobs/ledger/allowances.h"

namespace vproc::ledger {
namespace {

constexpr Duration review_period = 200ms;

struct UsersInExcess {
  static constexpr std::string_view name = "UsersInExcess";
  ViewNumber term;
  Allowances::Shortages shortages;
};

}  // namespace

Allowances::Allowances(Context& context, const RecordTable& record_table)
    : context_(context), record_table_(record_table), review_timer_(context.timers, [this] { review(); }) {
  context.on<UsersInExcess>([this](NodeId, UsersInExcess news) {
    const bool was_full = std::exchange(heard_, std::move(news.shortages)).is_store_full;
    if (heard_.is_store_full && !was_full) store_filled();
  });
}

void Allowances::note_submission(JobId job) {
  const auto entry = record_table_.entries().find(job);
  if (entry == record_table_.entries().end()) return;
  if (written_.empty()) last_review_ = context_.timers.now();
  const JobRecord& record = entry->second.record();
  written_[record.uid] += weight_of(record);
  review_timer_.set_within(review_period);
}

void Allowances::note_fullness(bool is_full) {
  if (std::exchange(is_store_full_, is_full) != is_full) review_timer_.set_within(0s);
}

void Allowances::on_view_change(ViewNumber previous) {
  if (context_.term() > previous) heard_ = told_ = {};
  if (!context_.has_seat(context_.roster.here())) is_store_full_ = false;
  if (told_ != Shortages()) tell(previous);
}

void Allowances::note_change() { review_timer_.set_within(review_period); }

Excess Allowances::excess_of(Uid user) const {
  const auto found = heard_.users.find(user);
  return found == heard_.users.end() ? Excess::none : found->second;
}

void Allowances::review() {
  const LedgerOptions& options = context_.options;
  const Instant now = context_.timers.now();
  const std::size_t rate = std::min(options.user_bytes_a_second,
                                    options.farm_bytes_a_second / std::max<std::size_t>(written_.size(), 1));
  const std::size_t drained = rate * ((now - last_review_) / 1ms) / 1000;
  last_review_ = now;
  for (auto& [user, bytes] : written_) bytes -= std::min(bytes, drained);
  std::erase_if(written_, [](const auto& entry) { return entry.second == 0; });
  if (!written_.empty()) review_timer_.set_within(review_period);
  if (!context_.is_first()) return;

  std::map<Uid, Excess> users;
  std::size_t in_all = 0, holders = 0;
  for (const auto& [user, bytes] : record_table_.current_weights()) {
    in_all += bytes;
    holders += bytes != 0 ? 1 : 0;
  }
  const std::size_t share = in_all > options.farm_bytes_kept ? options.farm_bytes_kept / holders : SIZE_MAX;
  for (const auto& [user, bytes] : record_table_.current_weights()) {
    if (bytes > std::min(share, options.user_bytes_kept)) users[user] = Excess::kept;
  }
  // Once the farm's allowance is spent, only those who have written little may go on.
  std::size_t written_in_all = 0;
  for (const auto& [user, bytes] : written_) written_in_all += bytes;
  const std::size_t at_once =
      written_in_all > options.farm_bytes_at_once ? options.farm_bytes_at_once / 256 : SIZE_MAX;
  for (const auto& [user, bytes] : written_) {
    if (bytes > std::min(at_once, options.user_bytes_at_once)) users[user] = Excess::written;
  }
  const Shortages shortages{std::move(users), is_store_full_};
  if (std::exchange(told_, shortages) != shortages) tell(0);
}

void Allowances::tell(ViewNumber joined_after) {
  for (const Member& member : context_.roster.view().members) {
    if (member.since > joined_after)
      context_.post.send(member.node, UsersInExcess{context_.term(), told_}, Urgency::prompt,
                         Bearing::none());
  }
}

}  // namespace vproc::ledger
