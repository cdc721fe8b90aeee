#include "jobs/ledger/leader_search.h"

#include "base/invariant.h"

namespace vproc::ledger {
namespace {

constexpr Duration settling_patience = 500ms;
constexpr Duration load_period = 100ms;
constexpr Duration narrowing_delay = 100ms;  // So that the answers of one round cost one broadcast.

}  // namespace

struct LeaderSearch::Ask {
  static constexpr std::string_view name = "SeekLeaders";
  std::uint64_t search;
  ViewNumber last_round_in;  // 0 in the first round.
  std::set<JobId> jobs;
};
struct LeaderSearch::Claim {
  static constexpr std::string_view name = "LeadersFound";
  std::uint64_t search;
  ViewNumber last_round_in;
  std::set<JobId> jobs;  // Those whose first process, or its status, is here or on its way.
  std::map<JobId, std::vector<NodeId>> leads;  // To the others whose tracker is here.
};
struct LeaderSearch::Narrow {
  static constexpr std::string_view name = "LeadersStillSought";
  std::set<JobId> jobs;  // None: the search is over.
};

LeaderSearch::LeaderSearch(Context& context, const RecordTable& record_table, Submitter& submitter,
                           std::function<bool()> is_loaded)
    : context_(context),
      record_table_(record_table),
      submitter_(submitter),
      is_loaded_(std::move(is_loaded)),
      timer_(context.timers, [this] { advance(); }),
      narrow_timer_(context.timers, [this] { narrow(); }) {
  context.kernel.hooks().shuts_out_leader = [this](JobId job) {
    return std::ranges::any_of(shut_out_, [job](const auto& entry) { return entry.second.contains(job); });
  };
  context.post.on<Ask>([this](Incarnation from, const Ask& ask) { on(from, ask); });
  context.post.on<Claim>([this](Incarnation from, const Claim& claim) { on(from, claim); });
  context.post.on<Narrow>([this](Incarnation from, const Narrow& news) { on(from, news); });
}

void LeaderSearch::on(Incarnation from, const Narrow& news) {
  shut_out_[from] = news.jobs;
  if (news.jobs.empty()) shut_out_.erase(from);
  context_.kernel.review_arrivals();
}

void LeaderSearch::on(Incarnation from, const Ask& ask) {
  shut_out_[from] = ask.jobs;
  Claim claim{ask.search, ask.last_round_in};
  for (const JobId job : ask.jobs) {
    if (context_.kernel.has_or_expects_leader(job) || knows_status(job)) {
      claim.jobs.insert(job);
    } else if (context_.kernel.tracker_of(leader_of(job)) == context_.roster.here()) {
      claim.leads[job] = context_.kernel.hosts_on_record(leader_of(job));
    }
  }
  context_.post.send(from, claim, Urgency::prompt, Bearing::none());
}

bool LeaderSearch::knows_status(JobId job) const {
  const auto entry = record_table_.entries().find(job);
  return (entry != record_table_.entries().end() && entry->second.record().status) ||
         submitter_.has_status_of(job);
}

void LeaderSearch::on(Incarnation from, const Claim& claim) {
  if (claim.search != search_ || sought_.empty()) return;
  for (const JobId job : claim.jobs) {
    if (sought_.erase(job) != 0) narrow_timer_.set_within(narrowing_delay);
  }
  if (claim.last_round_in == last_round_in_) awaited_.erase(from);
  if (sought_.empty()) return end();
  for (const auto& [job, nodes] : claim.leads) follow_leads(job, nodes);
  if (!is_asking_all_) timer_.set_within(0ms);
  if (is_asking_all_ && awaited_.empty()) advance();
}

void LeaderSearch::on_view_change() {
  const auto is_dead = [this](Incarnation node) { return !context_.roster.is_alive(node); };
  if (std::erase_if(shut_out_, [&](const auto& entry) { return is_dead(entry.first); }) != 0)
    context_.kernel.review_arrivals();
  if (!context_.is_first()) {
    end();
    return timer_.cancel();
  }
  if (sought_.empty()) return timer_.set_within(settling_patience);
  note_coordinators();
  // A silent lead must not put off the search for those that have been lost since.
  if (!is_asking_all_ && context_.roster.last_loss() > begun_in_) return end();
  if (!is_asking_all_) return;
  if (std::exchange(last_round_in_, 0) != 0) awaited_.clear();
  std::erase_if(awaited_, is_dead);
  ask_new_members();
  timer_.set_within(0ms);
}

// LostJobs does the rest.
void LeaderSearch::on_settled() {
  begun_in_ = context_.view();
  end();
}

void LeaderSearch::begin() {
  if (!context_.is_first() || context_.barrier.is_settled() || context_.roster.last_loss() <= begun_in_)
    return;
  if (!is_loaded_()) return timer_.set(load_period);
  begun_in_ = context_.view();
  ++search_;
  for (const JobId job : record_table_.current()) {
    const RecordTable::Entry* entry = record_table_.find(job);
    if (entry != nullptr && !entry->record().status) sought_.insert(job);
  }
  if (!sought_.empty()) note_coordinators();
  for (const JobId job : sought_) follow_leads(job, {context_.kernel.tracker_of(leader_of(job))});
}

void LeaderSearch::follow_leads(JobId job, const std::vector<NodeId>& nodes) {
  if (is_asking_all_ || !sought_.contains(job)) return;
  for (const NodeId node : nodes) {
    if (!context_.roster.is_up(node)) continue;
    const Incarnation lead = leads_[job].emplace_back(context_.roster.incarnation_of(node));
    if (asked_.insert(lead).second) ask(lead, 0);
  }
}

bool LeaderSearch::has_run_out_of_leads() const {
  const auto is_awaited = [this](Incarnation node) { return awaited_.contains(node); };
  return std::ranges::any_of(sought_,
                             [&](JobId job) { return std::ranges::none_of(leads_.at(job), is_awaited); });
}

void LeaderSearch::ask(Incarnation node, ViewNumber last_round_in) {
  awaited_.insert(node);
  context_.post.send(node, Ask{search_, last_round_in, sought_}, Urgency::prompt, Bearing::none());
}

void LeaderSearch::note_coordinators() {
  for (const NodeId node : context_.coordinators()) {
    if (context_.roster.is_up(node)) coordinators_.insert(context_.roster.incarnation_of(node));
  }
}

void LeaderSearch::ask_new_members() {
  for (const Member& member : context_.roster.view().members) {
    const Incarnation node{member.node, member.since};
    if (asked_.insert(node).second) ask(node, 0);
  }
}

void LeaderSearch::advance() {
  if (sought_.empty()) return begin();
  if (!is_asking_all_ && !has_run_out_of_leads()) return;
  if (!std::exchange(is_asking_all_, true)) ask_new_members();
  if (!awaited_.empty()) return;
  if (last_round_in_ == 0) {
    last_round_in_ = context_.view();
    for (const Incarnation node : coordinators_) {
      if (context_.roster.is_alive(node)) ask(node, last_round_in_);
    }
    return;
  }
  if (!is_loaded_()) return timer_.set(load_period);  // A coordinator that has died may have stored a status.
  for (const JobId job : sought_) {
    if (knows_status(job) || record_table_.find(job) == nullptr) continue;
    RARE("a first process is found to be lost before the view has settled");
    submitter_.submit({.id = job, .status = Status::node_failure()});
  }
  end();
}

void LeaderSearch::narrow() {
  narrow_timer_.cancel();
  for (const Incarnation node : asked_)
    context_.post.send(node, Narrow{sought_}, Urgency::prompt, Bearing::none());
}

void LeaderSearch::end() {
  if (asked_.empty()) return;
  sought_.clear();
  narrow();
  leads_.clear();
  is_asking_all_ = false;
  asked_.clear();
  awaited_.clear();
  coordinators_.clear();
  last_round_in_ = 0;
  timer_.set(0ms);  // More nodes may have died meanwhile.
}

}  // namespace vproc::ledger
