#include "room/turns.h"

#include <algorithm>
#include <array>
#include <span>

#include "room/memory_limits.h"

#include "link/fleet_settings.h"

namespace vproc::room {
namespace {

constexpr double frames_of_history = 0.5;

double seconds_in(Duration span) { return std::chrono::duration<double>(span).count(); }

void for_each_use(const std::array<Party*, 2>& parties, const Demand& demand, const auto& act) {
  for (Party* party : parties) {
    act(party->all);
    for (const auto& [name, count] : demand.need.counts) act(party->by_count[name]);
  }
}

void keep_only_past(Party& party) {
  party.all = {.lead = party.all.lead};
  for (auto& [name, use] : party.by_count) use = {.lead = use.lead};
  party.was_charged = false;
}

// Drops the uses that say nothing, and the marks on the others. Whether none is left.
bool tidy(Party& party) {
  const auto is_blank = [](Use& use) {
    return !std::exchange(use.is_awaited, false) && use.held == Amount{} && use.lead == 0;
  };
  for (auto entry = party.by_count.begin(); entry != party.by_count.end();)
    entry = is_blank(entry->second) ? party.by_count.erase(entry) : std::next(entry);
  return is_blank(party.all) && party.by_count.empty();
}

bool tidy_with_users(Account& account) {
  for (auto entry = account.users.begin(); entry != account.users.end();)
    entry = tidy(entry->second) ? account.users.erase(entry) : std::next(entry);
  return tidy(account) && account.users.empty();
}

// The backlog must be in no lineup.
void follow(Backlog& backlog, const JobSettings& settings) {
  backlog.priority = settings.priority.value;
  backlog.demand = backlog.asked;
  backlog.adjusted.reset();
  if (!settings.memory.value || backlog.asked->need.is_memory_fixed) return;
  backlog.adjusted = *backlog.asked;
  backlog.demand = &*backlog.adjusted;
  backlog.adjusted->need = under_limit(backlog.asked->need, settings.memory.value);
}

}  // namespace

void Turns::follow_view() {
  farm_ = {};
  for (const Member& member : roster_.view().members) {
    if (member.takes_needs()) farm_ = farm_ + Amount::of(member.capacity);
  }
  shares_ = shares_in(roster_.view());
  for (auto& [priority, tier] : tiers_) {
    for (auto& [name, account] : tier) account.weight = weight_of(name);
  }
  for (const auto& [id, job] : jobs_) {
    if (job.held != Amount()) changed_jobs_.insert(id);
  }
  are_contenders_stale_ = true;
}

// The jobs of an account that has been removed go on.
double Turns::weight_of(const std::string& account) const {
  const auto share = shares_.find(account_name(account));
  return share == shares_.end() ? Share().weight : share->second.weight;
}

std::vector<JobId> Turns::drop_sources(const NodeSet& dead) {
  const auto is_dead = [&](const auto& source) { return dead.test(number_of(source.first)); };
  std::vector<JobId> bereft;
  for (auto& [id, job] : jobs_) {
    for (auto& [demand, backlog] : job.backlogs) {
      if (std::erase_if(backlog.sources, is_dead) != 0) bereft.push_back(id);
    }
  }
  return bereft;
}

void Turns::end_tenure(bool is_matcher) {
  if (!is_matcher) tiers_.clear();
  for (auto& [priority, tier] : tiers_) {
    for (auto& [name, account] : tier) {
      keep_only_past(account);
      for (auto& [uid, user] : account.users) {
        keep_only_past(user);
        user.lineup = {};
      }
    }
  }
  jobs_.clear();
  changed_jobs_.clear();
  contenders_.clear();
  are_holds_known_ = false;
}

double Turns::share_of(Amount amount) const {
  const auto fraction = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
  };
  return std::max(fraction(amount.cores, farm_.cores), fraction(amount.memory, farm_.memory));
}

Turns::JobBook& Turns::change(const Demand& demand) {
  const auto [entry, is_new] = jobs_.try_emplace(demand.job);
  if (is_new) entry->second.settings = settings_of_(demand.job);
  changed_jobs_.insert(demand.job);
  return entry->second;
}

Turns::Parties Turns::parties_of(const Demand& demand, Priority priority) {
  const auto [entry, is_new] = tiers_[priority].try_emplace(demand.account);
  Account& account = entry->second;
  if (is_new) account.weight = weight_of(demand.account);
  return {account, account.users[demand.user]};
}

void Turns::on(const Overlapping& news) {
  change({.job = news.job}).overlaps = news.earlier;
  for (const JobId earlier : news.earlier) {
    if (const auto found = jobs_.find(earlier); found != jobs_.end()) found->second.overlapped_by = news.job;
  }
}

bool Turns::on(NodeId from, const Waiting& waiting) {
  if (const auto job = jobs_.find(waiting.job); job != jobs_.end()) {
    changed_jobs_.insert(waiting.job);
    for (auto& [demand, backlog] : job->second.backlogs) {
      if (const auto source = backlog.sources.find(from); source != backlog.sources.end())
        source->second.count = 0;
    }
  }
  bool has_more = false;
  for (const Waiting::Row& row : waiting.rows) {
    if (row.demand.job != waiting.job) continue;
    JobBook& job = change(row.demand);
    const auto [entry, is_new] = job.backlogs.try_emplace(row.demand);
    Backlog& backlog = entry->second;
    backlog.asked = &entry->first;
    if (is_new) follow(backlog, job.settings.value_or(JobSettings()));
    Backlog::Source& source = backlog.sources[from];
    has_more |= backlog.available <= backlog.kept.size() && row.count > source.offered;
    source.count = row.count;
    source.first = row.first;
  }
  return has_more;
}

void Turns::sweep(JobId job, const Dropping& dropping) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return;
  changed_jobs_.insert(job);
  std::map<Demand, Backlog>& backlogs = found->second.backlogs;
  for (auto entry = backlogs.begin(); entry != backlogs.end();) {
    Backlog& backlog = entry->second;
    std::erase_if(backlog.sources,
                  [](const auto& one) { return one.second.count + one.second.offered == 0; });
    if (!backlog.sources.empty()) {
      ++entry;
      continue;
    }
    dropping(backlog);
    parties_of(backlog).user.lineup.leave(backlog);
    entry = backlogs.erase(entry);
  }
}

bool Turns::reread_settings(JobId job, const Dropping& dropping) {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return false;
  const std::optional<JobSettings> settings = settings_of_(job);
  if (settings == found->second.settings) return false;
  for (auto& [demand, backlog] : found->second.backlogs) {
    dropping(backlog);
    parties_of(backlog).user.lineup.leave(backlog);
    follow(backlog, settings.value_or(JobSettings()));
  }
  found->second.settings = settings;
  changed_jobs_.insert(job);
  return true;
}

bool Turns::set_holds_known(bool are_known) {
  if (std::exchange(are_holds_known_, are_known) == are_known) return false;
  for (const auto& [id, job] : jobs_) {
    if (job.settings && job.settings->cores.value) changed_jobs_.insert(id);
  }
  return true;
}

std::optional<Priority> Turns::priority_of(JobId job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end() || !found->second.settings) return std::nullopt;
  // Only a job's latest attempt is steered.
  const std::optional<JobId> later = found->second.overlapped_by;
  return (later ? priority_of(*later) : std::nullopt).value_or(found->second.priority());
}

bool Turns::is_at_limit(JobId job) const {
  const auto found = jobs_.find(job);
  const auto is_held_back = [](const auto& entry) { return entry.second.is_held_back; };
  if (found == jobs_.end()) return false;
  const std::optional<JobId> later = found->second.overlapped_by;
  return std::ranges::any_of(found->second.backlogs, is_held_back) || (later && is_at_limit(*later));
}

std::vector<JobId> Turns::jobs() const {
  std::vector<JobId> all;
  all.reserve(jobs_.size());
  for (const auto& [id, job] : jobs_) all.push_back(id);
  return all;
}

const Backlog* Turns::longest_backlog_of(JobId job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return nullptr;
  const Backlog* longest = nullptr;
  std::uint64_t most = 0;
  for (const auto& [demand, backlog] : found->second.backlogs) {
    std::uint64_t waiting = 0;
    for (const auto& [node, source] : backlog.sources)
      waiting += source.count - std::min(source.count, source.offered);
    if (waiting <= most) continue;
    most = waiting;
    longest = &backlog;
  }
  return longest;
}

void Turns::count_waiting(Occupancy& occupancy) const {
  for (const auto& [id, job] : jobs_) {
    if (job.backlogs.empty()) continue;
    const std::string account(account_name(job.backlogs.begin()->first.account));
    ++occupancy.accounts[account].jobs_waiting;
    for (const auto& [demand, backlog] : job.backlogs) {
      std::uint64_t& cores = occupancy.cores_queued[demand.need.tags];
      for (const auto& [node, source] : backlog.sources)
        cores += std::uint64_t{demand.need.cores} * (source.count - std::min(source.count, source.offered));
    }
  }
  for (const std::string& tag : expected_tags_in(roster_.view())) occupancy.cores_queued.try_emplace({tag});
}

void Turns::offer(Backlog& backlog) {
  change(*backlog.asked);
  for (const auto& [name, count] : backlog.demand->need.counts) {
    for (Backlog* other : lineup_of(backlog)) other->idle_claims.erase(name);
  }
  ++backlog.sources.at(backlog.next_source).offered;
  --backlog.available;
  backlog.cores_passed = 0;
  backlog.counts_passed.clear();
}

void Turns::end_offer(const Demand& asked, NodeId source) {
  --change(asked).backlogs.at(asked).sources.at(source).offered;
}

Priority Turns::add_need(const Demand& demand) {
  JobBook& job = change(demand);
  job.cores += demand.need.cores;
  return job.priority();
}

void Turns::remove_need(const Demand& demand) {
  JobBook& job = change(demand);
  job.cores -= demand.need.cores;
  if (job.overlapped_by && jobs_.contains(*job.overlapped_by)) changed_jobs_.insert(*job.overlapped_by);
}

void Turns::add_held(const Demand& demand, Priority granted_at, Amount amount) {
  JobBook& job = change(demand);
  job.held = job.held + amount;
  const std::array parties = parties_of(demand, granted_at).both();
  for (Party* party : parties) party->is_newcomer = false;
  for_each_use(parties, demand, [&](Use& use) { use.held = use.held + amount; });
}

void Turns::remove_held(const Demand& demand, Priority granted_at, Amount amount) {
  JobBook& job = change(demand);
  job.held = job.held - amount;
  for_each_use(parties_of(demand, granted_at).both(), demand,
               [&](Use& use) { use.held = use.held - amount; });
}

void Turns::add_kept(const Backlog& backlog, Amount amount) {
  JobBook& job = change(*backlog.asked);
  job.held = job.held + amount;
  for_each_use(parties_of(backlog).both(), *backlog.asked, [&](Use& use) {
    use.held = use.held + amount;
    use.kept = use.kept + amount;
  });
}

void Turns::remove_kept(const Backlog& backlog, Amount amount) {
  remove_held(*backlog.asked, backlog.priority, amount);
  for_each_use(parties_of(backlog).both(), *backlog.asked, [&](Use& use) { use.kept = use.kept - amount; });
}

// Use counts only against that of rivals who are waiting, so nobody pays for having had an idle farm, and
// nobody saves up by staying away. Each rival comes with its weight, and they share `due` of the farm.
void Turns::update_leads(const std::vector<std::pair<Use*, double>>& rivals, double due,
                         Duration span) const {
  std::vector<double> leads;
  double weights = 0;
  for (const auto& [use, weight] : rivals) {
    use->lead += share_of(use->held - use->kept) / weight * seconds_in(span);
    if (!use->is_awaited) continue;
    leads.push_back(use->lead);
    weights += weight;
  }
  if (leads.empty()) {
    for (const auto& [use, weight] : rivals) use->lead = 0;
    return;
  }
  std::ranges::sort(leads);
  const double median = leads[(leads.size() - 1) / 2];
  const double unit = history_ * due / weights;
  for (const auto& [use, weight] : rivals) {
    const double least = use->is_awaited ? -greatest_lag * unit : 0;
    use->lead = std::clamp(use->lead - median, least, greatest_lead * unit);
  }
}

void Turns::pass_time_among(const std::vector<Party*>& rivals, double due, Duration span) const {
  std::vector<std::pair<Use*, double>> for_room;
  std::map<std::string_view, std::vector<std::pair<Use*, double>>> for_counts;
  for (Party* party : rivals) {
    for_room.emplace_back(&party->all, party->weight);
    for (auto& [name, use] : party->by_count) for_counts[name].emplace_back(&use, party->weight);
  }
  update_leads(for_room, due, span);
  for (const auto& [name, uses] : for_counts) update_leads(uses, due, span);
}

// The part of the farm that its users share. It is more than its weight gives if others leave theirs unused.
double Turns::due_of(const Account& account, double all_weights) const {
  const double by_weight = account.weight / std::max(all_weights, account.weight);
  return std::clamp(share_of(account.all.held), by_weight, 1.0);
}

// Work that its job's limit holds back is owed nothing for that time.
void Turns::mark_awaited() {
  for (const auto& [id, job] : jobs_) {
    for (const auto& [demand, backlog] : job.backlogs) {
      if (!backlog.is_held_back)
        for_each_use(parties_of(backlog).both(), demand, [](Use& use) { use.is_awaited = true; });
    }
  }
}

void Turns::pass_time(Duration span, Duration frame) {
  contenders();  // Or the changed jobs would pile up while no node has room.
  history_ = frames_of_history * seconds_in(frame);
  mark_awaited();
  for (auto& [priority, tier] : tiers_) {
    std::vector<Party*> accounts;
    double weights = 0;
    for (auto& [name, account] : tier) {
      accounts.push_back(&account);
      if (account.all.is_awaited) weights += account.weight;
    }
    pass_time_among(accounts, 1, span);
    for (auto& [name, account] : tier) {
      std::vector<Party*> users;
      for (auto& [uid, user] : account.users) users.push_back(&user);
      pass_time_among(users, due_of(account, weights), span);
    }
    for (auto entry = tier.begin(); entry != tier.end();)
      entry = tidy_with_users(entry->second) ? tier.erase(entry) : std::next(entry);
  }
  std::erase_if(tiers_, [](const auto& entry) { return entry.second.empty(); });
  are_contenders_stale_ = true;
}

void Turns::charge(const Demand& asked, const std::string& count, Duration span) {
  Backlog& backlog = change(asked).backlogs.at(asked);
  const Amount amount{backlog.demand->need.cores, backlog.demand->need.memory};
  ++backlog.idle_claims[count];
  backlog.counts_passed.erase(count);
  for (Party* party : parties_of(backlog).both()) {
    party->was_charged = true;
    party->by_count[count].lead += share_of(amount) / party->weight * seconds_in(span);
  }
}

double Turns::standing_for(const Party& party, const std::string& count) const {
  const auto use = party.by_count.find(count);
  return use == party.by_count.end() ? 0 : standing(party, use->second);
}

// Once a need has to wait for the job's others to end, its later ones wait too, or they would starve it.
void Turns::apply_limit(JobBook& job, std::uint64_t limit) {
  std::vector<Backlog*> in_order;
  for (auto& [demand, backlog] : job.backlogs) {
    if (backlog.available != 0) in_order.push_back(&backlog);
  }
  std::ranges::stable_sort(in_order, {},
                           [](const Backlog* one) { return std::pair(one->demand->niceness, one->first); });
  std::uint64_t held = job.cores;
  for (const JobId earlier : job.overlaps) {
    const auto found = jobs_.find(earlier);
    if (found == jobs_.end()) continue;
    held += found->second.cores;
    found->second.overlapped_by = job.backlogs.begin()->first.job;
  }
  std::uint64_t left = are_holds_known_ ? limit - std::min(limit, held) : 0;
  for (Backlog* backlog : in_order) {
    const std::uint32_t cores = std::max(backlog->demand->need.cores, 1U);
    backlog->available =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(backlog->available, left / cores));
    backlog->cores_left = left;
    backlog->is_held_back = backlog->available == 0;
    if (backlog->is_held_back && cores <= limit) left = 0;
  }
}

void Turns::line_up(JobBook& job) {
  Lineup& lineup = parties_of(job.backlogs.begin()->second).user.lineup;
  for (auto& [demand, backlog] : job.backlogs) {
    lineup.leave(backlog);
    backlog.share_of_job = share_of(job.held);
    backlog.available = 0;
    backlog.cores_left = UINT64_MAX;
    backlog.is_held_back = false;
    for (const auto& [node, source] : backlog.sources) {
      if (!job.settings || source.count <= source.offered || roster_.is_suspect(node)) continue;
      if (backlog.available == 0 || source.first < backlog.first) {
        backlog.first = source.first;
        backlog.next_source = node;
      }
      backlog.available += source.count - source.offered;
    }
  }
  if (job.settings && job.settings->cores.value) apply_limit(job, *job.settings->cores.value);
  for (auto& [demand, backlog] : job.backlogs) {
    if (backlog.available != 0) lineup.enter(backlog);
  }
}

void Turns::follow_suspects() {
  if (suspects_ == roster_.suspects()) return;
  const NodeSet changed = std::exchange(suspects_, roster_.suspects()) ^ roster_.suspects();
  const auto has_changed = [&](const auto& source) { return changed.test(number_of(source.first)); };
  for (const auto& [id, job] : jobs_) {
    for (const auto& [demand, backlog] : job.backlogs) {
      if (std::ranges::any_of(backlog.sources, has_changed)) changed_jobs_.insert(id);
    }
  }
}

void Turns::rank(Priority priority, const Tier& tier) {
  const auto has_work = [](const auto& entry) { return !entry.second.lineup.empty(); };
  std::vector<std::pair<const Account*, double>> accounts;  // With their standings.
  double weights = 0;
  for (const auto& [name, account] : tier) {
    if (std::ranges::none_of(account.users, has_work)) continue;
    accounts.emplace_back(&account, standing(account, account.all));
    weights += account.weight;
  }
  std::ranges::stable_sort(accounts, {},
                           [](const auto& one) { return std::pair(!one.first->is_newcomer, one.second); });
  for (const auto& [account, its_standing] : accounts) {
    const auto earlier = std::ssize(contenders_);
    for (const auto& [uid, user] : account->users) {
      if (!user.lineup.empty())
        contenders_.push_back(
            {priority, account, &user, {its_standing, 1 / weights}, {standing(user, user.all)}});
    }
    const std::span users(contenders_.begin() + earlier, contenders_.end());
    const double fair_share = due_of(*account, weights) / static_cast<double>(users.size());
    for (Contender& one : users) one.of_user.fair_share = fair_share;
    std::ranges::stable_sort(users, {}, [](const Contender& one) {
      return std::pair(!one.user->is_newcomer, one.of_user.standing);
    });
  }
}

const std::vector<Turns::Contender>& Turns::contenders() {
  follow_suspects();
  if (!std::exchange(are_contenders_stale_, false) && changed_jobs_.empty()) return contenders_;
  for (const JobId id : std::exchange(changed_jobs_, {})) {
    JobBook& job = jobs_.at(id);
    if (!job.backlogs.empty()) {
      line_up(job);
    } else if (job.held == Amount() && job.cores == 0) {
      jobs_.erase(id);
    }
  }
  contenders_.clear();
  for (const auto& [priority, tier] : tiers_) rank(priority, tier);
  return contenders_;
}

}  // namespace vproc::room
