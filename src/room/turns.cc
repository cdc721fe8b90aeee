#include "room/turns.h"

#include <algorithm>
#include <ranges>

namespace vproc::room {
namespace {

constexpr double frames_of_history = 0.5;

auto backlogs_of(Account& account, JobId job) {
  const auto first = account.backlogs.lower_bound({.job = job, .niceness = INT8_MIN});
  const auto is_of_another = [job](const auto& entry) { return entry.first.job != job; };
  return std::ranges::subrange(first, std::find_if(first, account.backlogs.end(), is_of_another));
}

double seconds_in(Duration span) { return std::chrono::duration<double>(span).count(); }

void for_each_use(Account& account, const Demand& demand, const auto& act) {
  act(account.all);
  for (const auto& [name, count] : demand.need.counts) act(account.by_count[name]);
}

}  // namespace

void Turns::follow_view() {
  farm_ = {};
  for (const Member& member : roster_.view().members) {
    if (member.takes_needs()) farm_ = farm_ + Amount::of(member.capacity);
  }
  for (auto& [user, account] : accounts_) {
    for (const auto& [job, held] : account.jobs) account.changed_jobs.insert(job);
  }
  are_contenders_stale_ = true;
}

std::vector<std::pair<Uid, JobId>> Turns::drop_sources(const NodeSet& dead) {
  const auto is_dead = [&](const auto& source) { return dead.test(number_of(source.first)); };
  std::vector<std::pair<Uid, JobId>> jobs;
  for (auto& [user, account] : accounts_) {
    for (auto& [demand, backlog] : account.backlogs) {
      if (std::erase_if(backlog.sources, is_dead) != 0) jobs.emplace_back(user, demand.job);
    }
  }
  return jobs;
}

void Turns::end_tenure(bool is_matcher) {
  if (!is_matcher) accounts_.clear();
  for (auto& [user, account] : accounts_) {
    Account past{.all = {.lead = account.all.lead}, .is_newcomer = account.is_newcomer};
    for (const auto& [name, use] : account.by_count) past.by_count[name].lead = use.lead;
    account = std::move(past);
  }
  contenders_.clear();
}

double Turns::share_of(Amount amount) const {
  const auto fraction = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
  };
  return std::max(fraction(amount.cores, farm_.cores), fraction(amount.memory, farm_.memory));
}

Account& Turns::change(Uid user, JobId job) {
  Account& account = accounts_.try_emplace(user, Account{.is_newcomer = true}).first->second;
  account.changed_jobs.insert(job);
  are_contenders_stale_ = true;
  return account;
}

bool Turns::on(NodeId from, const Waiting& waiting) {
  Account& account = change(waiting.user, waiting.job);
  bool has_more = false;
  std::set<const Backlog*> named;
  for (const Waiting::Row& row : waiting.rows) {
    if (row.demand.job != waiting.job || row.demand.user != waiting.user) continue;
    auto& [demand, backlog] = *account.backlogs.try_emplace(row.demand).first;
    backlog.demand = &demand;
    Backlog::Source& source = backlog.sources[from];
    has_more |= backlog.available <= backlog.kept.size() && row.count > source.offered;
    source.count = row.count;
    source.first = row.first;
    named.insert(&backlog);
  }
  for (auto& [demand, backlog] : backlogs_of(account, waiting.job)) {
    const auto source = backlog.sources.find(from);
    if (source != backlog.sources.end() && !named.contains(&backlog)) source->second.count = 0;
  }
  return has_more;
}

void Turns::sweep(Uid user, JobId job, const std::function<void(Backlog&)>& dropping) {
  Account& account = change(user, job);
  auto [entry, end] = backlogs_of(account, job);
  while (entry != end) {
    Backlog& backlog = entry->second;
    std::erase_if(backlog.sources,
                  [](const auto& one) { return one.second.count + one.second.offered == 0; });
    if (!backlog.sources.empty()) {
      ++entry;
      continue;
    }
    dropping(backlog);
    account.lineup.leave(backlog);
    entry = account.backlogs.erase(entry);
  }
}

void Turns::offer(Backlog& backlog) {
  Account& account = change(backlog.demand->user, backlog.demand->job);
  account.is_newcomer = false;
  for (const auto& [name, count] : backlog.demand->need.counts) {
    for (Backlog* other : account.lineup) other->idle_claims.erase(name);
  }
  ++backlog.sources.at(backlog.next_source).offered;
  --backlog.available;
  backlog.cores_passed = 0;
  backlog.counts_passed.clear();
}

void Turns::end_offer(const Demand& demand, NodeId source) {
  --change(demand.user, demand.job).backlogs.at(demand).sources.at(source).offered;
}

void Turns::add_held(const Demand& demand, Amount amount) {
  Account& account = change(demand.user, demand.job);
  account.is_newcomer = false;
  for_each_use(account, demand, [&](Use& use) { use.held = use.held + amount; });
  account.jobs[demand.job] = account.jobs[demand.job] + amount;
}

void Turns::remove_held(const Demand& demand, Amount amount) {
  Account& account = change(demand.user, demand.job);
  for_each_use(account, demand, [&](Use& use) { use.held = use.held - amount; });
  Amount& of_job = account.jobs[demand.job];
  of_job = of_job - amount;
  if (of_job == Amount{}) account.jobs.erase(demand.job);
}

void Turns::add_kept(const Demand& demand, Amount amount) {
  Account& account = change(demand.user, demand.job);
  const bool is_newcomer = account.is_newcomer;
  add_held(demand, amount);
  for_each_use(account, demand, [&](Use& use) { use.kept = use.kept + amount; });
  account.is_newcomer = is_newcomer;
}

void Turns::remove_kept(const Demand& demand, Amount amount) {
  remove_held(demand, amount);
  for_each_use(change(demand.user, demand.job), demand, [&](Use& use) { use.kept = use.kept - amount; });
}

// Use counts only against that of users who are waiting, so nobody pays for having had an idle farm, and
// nobody saves up by staying away.
void Turns::update_leads(const std::vector<Rival>& rivals, Duration span) const {
  std::vector<double> leads;
  for (const auto& [use, is_waiting] : rivals) {
    use->lead += share_of(use->held - use->kept) * seconds_in(span);
    if (is_waiting) leads.push_back(use->lead);
  }
  if (leads.empty()) {
    for (const Rival& rival : rivals) rival.use->lead = 0;
    return;
  }
  std::ranges::sort(leads);
  const double median = leads[(leads.size() - 1) / 2];
  const double unit = history_ / static_cast<double>(leads.size());
  for (const auto& [use, is_waiting] : rivals)
    use->lead = std::clamp(use->lead - median, is_waiting ? -greatest_lag * unit : 0, greatest_lead * unit);
}

void Turns::pass_time(Duration span, Duration frame) {
  contenders();  // Or the changed jobs would pile up while no node has room.
  history_ = frames_of_history * seconds_in(frame);
  std::vector<Rival> for_room;
  std::map<std::string_view, std::vector<Rival>> for_counts;
  for (auto& [user, account] : accounts_) {
    for_room.push_back({&account.all, !account.backlogs.empty()});
    std::set<const Use*> awaited;
    for (const auto& [demand, backlog] : account.backlogs) {
      for (const auto& [name, count] : demand.need.counts) awaited.insert(&account.by_count[name]);
    }
    for (auto& [name, use] : account.by_count) for_counts[name].push_back({&use, awaited.contains(&use)});
  }
  are_contenders_stale_ = true;
  update_leads(for_room, span);
  for (const auto& [name, rivals] : for_counts) update_leads(rivals, span);

  const auto is_blank = [](const Use& use) { return use.held == Amount{} && use.lead == 0; };
  for (auto& [user, account] : accounts_)
    std::erase_if(account.by_count, [&](const auto& entry) { return is_blank(entry.second); });
  std::erase_if(accounts_, [&](const auto& entry) {
    const Account& account = entry.second;
    return account.backlogs.empty() && is_blank(account.all) && account.by_count.empty();
  });
}

void Turns::charge(const Demand& demand, const std::string& count, Duration span) {
  const Amount amount{demand.need.cores, demand.need.memory};
  Account& account = change(demand.user, demand.job);
  account.was_charged = true;
  Backlog& backlog = account.backlogs.at(demand);
  ++backlog.idle_claims[count];
  backlog.counts_passed.erase(count);
  account.by_count[count].lead += share_of(amount) * seconds_in(span);
}

double Turns::standing_for(const Account& account, const std::string& count) const {
  const auto use = account.by_count.find(count);
  return use == account.by_count.end() ? 0 : standing(use->second);
}

void Turns::line_up(Account& account, JobId job) const {
  const auto held = account.jobs.find(job);
  for (auto& [demand, backlog] : backlogs_of(account, job)) {
    account.lineup.leave(backlog);
    backlog.share_of_job = held == account.jobs.end() ? 0 : share_of(held->second);
    backlog.available = 0;
    for (const auto& [node, source] : backlog.sources) {
      if (source.count <= source.offered || roster_.is_suspect(node)) continue;
      if (backlog.available == 0 || source.first < backlog.first) {
        backlog.first = source.first;
        backlog.next_source = node;
      }
      backlog.available += source.count - source.offered;
    }
    if (backlog.available != 0) account.lineup.enter(backlog);
  }
}

void Turns::follow_suspects() {
  const NodeSet changed = std::exchange(suspects_, roster_.suspects()) ^ roster_.suspects();
  if (changed.none()) return;
  const auto has_changed = [&](const auto& source) { return changed.test(number_of(source.first)); };
  for (const auto& [user, account] : accounts_) {
    for (const auto& [demand, backlog] : account.backlogs) {
      if (std::ranges::any_of(backlog.sources, has_changed)) change(user, demand.job);
    }
  }
}

const std::vector<Turns::Contender>& Turns::contenders() {
  follow_suspects();
  if (!std::exchange(are_contenders_stale_, false)) return contenders_;
  contenders_.clear();
  for (auto& [user, account] : accounts_) {
    for (const JobId job : std::exchange(account.changed_jobs, {})) line_up(account, job);
    if (!account.lineup.empty()) contenders_.push_back({&account, standing(account.all)});
  }
  std::ranges::stable_sort(contenders_, {}, [](const Contender& one) {
    return std::pair(!one.account->is_newcomer, one.standing);
  });
  return contenders_;
}

}  // namespace vproc::room
