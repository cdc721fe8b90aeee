#include "daemon/present_rights.h"

#include <algorithm>

namespace vproc {
namespace {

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

// A node that has started since the job did may be up before its server of accounts, and the C library
// answers for a server that is missing as for one that says no.
bool may_be_late(const AccountLookups::Finding& finding, const JobRecord& ended, Duration patience) {
  return !ended.is_being_resumed() && ended.started < finding.since && finding.age < patience;
}

}  // namespace

void keep_only_groups_of(const Caller& client, Caller& user) {
  os::Memberships present{.first = client.gid, .all = {client.gid}};
  present.all.insert(client.groups.begin(), client.groups.end());
  keep_only(present, user);
}

PresentRights::PresentRights(const Roster& roster, Timers& timers, Post& post, Ledger& ledger)
    : roster_(roster),
      ledger_(ledger),
      lookups_(roster, timers, post, ledger.options().wall_clock),
      note_timer_(timers, [this] { note_accounts(); }) {
  ledger.on_settings([this](std::optional<JobId> changed) {
    const JobRecord* job = changed && rules_ != nullptr ? ledger_.find_as_first(*changed) : nullptr;
    if (job == nullptr || !job->is_resumable() || job->ended || job->uid == root_uid || job->account_seen_on)
      return;
    const JobScratch& rights = job->receipts.or_blank();
    unnoted_.emplace(job->id, Unnoted{job->uid, {rights.gid, rights.groups}});
    note_timer_.set_within(0s);
  });
}

// A user whom this machine does not know may be known on the one where the job was submitted.
void PresentRights::note_accounts() {
  for (const auto& [job, user] : std::exchange(unnoted_, {})) {
    NodeId judge = roster_.here();
    const AccountLookups::Finding* finding = lookups_.find(user.uid, judge);
    if (finding != nullptr && !finding->account && roster_.is_up(job.origin())) {
      judge = job.origin();
      finding = lookups_.find(user.uid, judge);
    }
    if (finding == nullptr) {
      unnoted_.emplace(job, user);
      note_timer_.set_within(note_period);
    } else if (finding->account) {
      JobRecord news{.id = job, .account_seen_on = roster_.find(judge)->machine};
      if (auto unlisted = groups_beyond(*finding->account, user.held); !unlisted.empty())
        news.unlisted_groups = std::move(unlisted);
      ledger_.amend(news);
    }
  }
}

NodeId PresentRights::judge_of(const JobRecord& ended) const {
  const auto& members = roster_.view().members;
  const auto there = std::ranges::find(members, ended.account_seen_on.or_blank(), &Member::machine);
  return there == members.end() || there->machine == roster_.machine() ? roster_.here() : there->node;
}

bool PresentRights::are_known(const JobRecord& ended) {
  return !needs_lookup(ended) || lookups_.find(ended.uid, judge_of(ended)) != nullptr;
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

PresentRights::Standing PresentRights::bring_up_to_date(Caller& user, const JobRecord& ended) {
  std::string seen_on;
  bool is_early = false;
  const net::Identity earlier{user.uid, user.gid, user.groups};
  if (needs_lookup(ended)) {
    const NodeId judge = judge_of(ended);
    const AccountLookups::Finding& finding = *lookups_.find(ended.uid, judge);
    is_early = may_be_late(finding, ended, patience_with_groups);
    if (judge != roster_.here() || !finding.account) seen_on = ended.account_seen_on.or_blank();
    if (const std::optional<os::Memberships>& known = finding.account) {
      const bool lacks_listed_group = !std::ranges::includes(ended.unlisted_groups.or_blank(),
                                                             groups_beyond(*known, {user.gid, user.groups}));
      if (lacks_listed_group && is_early) return {.is_in_doubt = true};
      keep_only(*known, user);
    } else if (ended.account_seen_on.or_blank() == roster_.find(judge)->machine) {
      return {.ban = no_account, .is_in_doubt = may_be_late(finding, ended, patience_with_accounts)};
    }
  } else if (ended.is_being_resumed() && ended.resumers_groups) {
    user.groups = ended.resumers_groups->groups;
    if (std::ranges::count(user.groups, user.gid) == 0) user.gid = ended.resumers_groups->gid;
  }
  if (rules_ == nullptr) return {user.uid == root_uid};
  const net::Identity identity{user.uid, user.gid, user.groups};
  if (const auto ban = rules_->ban_on(identity); ban && is_early && !rules_->unknown.empty())
    return {.ban = ban, .is_in_doubt = true};
  const bool is_operator = rules_->is_operator(identity);
  return {is_operator, rules_->ban_on(identity), !is_operator && rules_->is_operator(earlier), false,
          seen_on};
}

}  // namespace vproc
