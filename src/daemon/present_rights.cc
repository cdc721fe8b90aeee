#include "daemon/present_rights.h"

#include <algorithm>
#include <thread>

namespace vproc {
namespace {

constexpr Duration lookups_life = 2s;  // Longer than Reruns takes to ask again.
constexpr const char* no_account = "its user no longer has an account";
constexpr Duration note_period = 10ms;
// After a node's start. A job whose user has no account can only wait, but one can run without a group.
constexpr Duration patience_with_accounts = 1h, patience_with_groups = 5min;

void keep_only(const os::Memberships& present, Caller& user) {
  std::erase_if(user.groups, [&](std::uint32_t group) { return !present.all.contains(group); });
  if (present.all.contains(user.gid)) return;
  // The node that took the job may have squashed root's group, whether or not this one would.
  user.gid = present.first == AccessRules::roots_group ? AccessRules::nobody : present.first;
}

std::set<std::uint32_t> groups_beyond(const os::Memberships& account, const UsersGroups& held) {
  std::set<std::uint32_t> groups(held.groups.begin(), held.groups.end());
  groups.insert(held.gid);
  std::erase_if(groups, [&](std::uint32_t group) { return account.all.contains(group); });
  return groups;
}

}  // namespace

void keep_only_groups_of(const Caller& client, Caller& user) {
  os::Memberships present{.first = client.gid, .all = {client.gid}};
  present.all.insert(client.groups.begin(), client.groups.end());
  keep_only(present, user);
}

PresentRights::PresentRights(const Roster& roster, Timers& timers, Ledger& ledger)
    : roster_(roster), timers_(timers), ledger_(ledger), note_timer_(timers, [this] { note_accounts(); }) {
  ledger.on_settings([this](std::optional<JobId> changed) {
    const JobRecord* job = changed && rules_ != nullptr ? ledger_.find_as_first(*changed) : nullptr;
    if (job == nullptr || !job->is_resumable() || job->ended || job->uid == root_uid ||
        !job->account_seen_on.empty())
      return;
    const JobScratch& rights = job->receipts.or_blank();
    unnoted_.emplace(job->id, Unnoted{job->uid, {rights.gid, rights.groups}});
    note_timer_.set_within(0s);
  });
}

void PresentRights::heed(const AccessRules& rules) {
  rules_ = &rules;
  began_ = ledger_.options().wall_clock();
}

// A node that has started since the job did may be up before its server of accounts, and the C library
// answers for a server that is missing as for one that says no.
bool PresentRights::may_be_late(const JobRecord& ended, Duration patience) const {
  return !ended.is_being_resumed() && ended.started < began_ &&
         std::chrono::abs(ledger_.options().wall_clock() - began_) < patience;
}

void PresentRights::note_accounts() {
  for (const auto& [job, user] : std::exchange(unnoted_, {})) {
    if (!has_looked_up(user.uid)) {
      unnoted_.emplace(job, user);
      note_timer_.set_within(note_period);
    } else if (const std::optional<os::Memberships>& account = *lookups_.at(user.uid).found.get()) {
      JobRecord news{.id = job, .account_seen_on = roster_.machine()};
      if (auto unlisted = groups_beyond(*account, user.held); !unlisted.empty())
        news.unlisted_groups = std::move(unlisted);
      ledger_.amend(news);
    }
  }
}

bool PresentRights::are_known(const JobRecord& ended) {
  return !needs_lookup(ended) || has_looked_up(ended.uid);
}

bool PresentRights::has_looked_up(Uid user) {
  const Instant now = timers_.now();
  std::erase_if(lookups_,
                [now](const auto& entry) { return entry.second.stale_at < now && entry.second.is_over(); });
  if (!lookups_.contains(user)) {
    std::packaged_task task([user] { return os::memberships_of(static_cast<std::uint32_t>(user)); });
    Lookup lookup{task.get_future()};
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return false;  // There is no thread to spare just now.
    }
    lookups_[user] = std::move(lookup);
    lookups_[user].stale_at = now + lookups_life;
  }
  Lookup& lookup = lookups_.at(user);
  if (lookup.is_over()) return lookup.found.get().has_value();
  lookup.stale_at = now + lookups_life;
  return false;
}

std::optional<Gate::Bar> PresentRights::bar_to_queued(const Gate::Entrant& entrant) {
  if (entrant.kind != Gate::Entrant::Kind::queued) return std::nullopt;
  const Gate::Bar wait{"its user's account to be found"};
  if (!are_known(*entrant.record)) return wait;
  Caller user{entrant.uid, entrant.groups.gid, entrant.groups.groups};
  const Standing standing = bring_up_to_date(user, *entrant.record);
  if (!standing.ban) return std::nullopt;
  // Its first process still has the groups that only its login had.
  std::ranges::copy(entrant.record->unlisted_groups.or_blank(), std::back_inserter(user.groups));
  if (*standing.ban != no_account && !rules_->ban_on({user.uid, user.gid, user.groups})) return std::nullopt;
  return standing.is_in_doubt ? wait : Gate::Bar{*standing.ban, true};
}

PresentRights::Standing PresentRights::bring_up_to_date(Caller& user, const JobRecord& ended) const {
  const net::Identity earlier{user.uid, user.gid, user.groups};
  if (needs_lookup(ended)) {
    if (const std::optional<os::Memberships>& known = *lookups_.at(ended.uid).found.get()) {
      const bool lacks_listed_group = !std::ranges::includes(ended.unlisted_groups.or_blank(),
                                                             groups_beyond(*known, {user.gid, user.groups}));
      if (lacks_listed_group && may_be_late(ended, patience_with_groups)) return {.is_in_doubt = true};
      keep_only(*known, user);
    } else if (ended.account_seen_on == roster_.machine()) {
      return {.ban = no_account, .is_in_doubt = may_be_late(ended, patience_with_accounts)};
    }
  } else if (ended.is_being_resumed() && ended.resumers_groups) {
    user.groups = ended.resumers_groups->groups;
    if (std::ranges::count(user.groups, user.gid) == 0) user.gid = ended.resumers_groups->gid;
  }
  if (rules_ == nullptr) return {user.uid == root_uid};
  const net::Identity identity{user.uid, user.gid, user.groups};
  const bool is_operator = rules_->is_operator(identity);
  return {is_operator, rules_->ban_on(identity), !is_operator && rules_->is_operator(earlier)};
}

}  // namespace vproc
