#include "sim/trial/churn.h"

#include <algorithm>
#include <set>

#include "base/invariant.h"
#include "vproc/tracking/tracker.h"

namespace vproc::sim {
namespace {

constexpr int nodes = 14;  // Enough that some have always served their probation.
constexpr std::size_t sound_nodes = 5;
constexpr Duration no_wait = 2s;      // Going round a silent relay takes up to 1 s.
constexpr Duration verdict = 4500ms;  // From a node's silence, on the slowest clock.
constexpr Duration longest_watch = 20 * verdict;
constexpr Duration listing_patience = 20s;  // As `vp ps` has.

}  // namespace

void Churn::adapt(ClusterOptions& options) {
  options.nodes = nodes;
  options.obituary_percent = std::min(options.obituary_percent, 20);
  options.weather.skew = std::min<Duration>(options.weather.skew, 10ms);
  options.node.kernel.serials = KernelOptions().serials;
}

std::vector<NodeId> Churn::sound_nodes_of(const Cluster& cluster) {
  std::vector<NodeId> sound = cluster.view().coordinators;
  for (const NodeId node : cluster.nodes()) {
    if (sound.size() < sound_nodes && std::ranges::count(sound, node) == 0) sound.push_back(node);
  }
  return sound;
}

Churn::Churn(Testbed& testbed, Clients& clients, Improviser& improviser)
    : testbed_(testbed), clients_(clients), improviser_(improviser), sound_(sound_nodes_of(cluster_)) {
  for (const NodeId node : cluster_.nodes()) {
    if (std::ranges::count(sound_, node) == 0) frail_.push_back(node);
  }
}

void Churn::run(Duration before_demands) {
  start_job();  // For the improviser, so that some job has a tracker that stays.
  improviser_.burst();
  testbed_.run_for(random_.any_scale(1s));
  fail_next();
  testbed_.run_for(before_demands);
  use_random_jobs();
  improviser_.fall_silent();
  use_untouched_job();
}

void Churn::fail_next() {
  std::vector<NodeId> members = frail_;
  std::erase_if(members, [this](NodeId node) { return cluster_.node(node) == nullptr; });
  if (!members.empty()) {
    improviser_.burst();
    const NodeId victim = random_.pick(members);
    cluster_.after(random_.any_scale(20ms), lifetime_.guard([=, this] { cluster_.crash(victim); }));
    cluster_.after(random_.between(5s, 8s), lifetime_.guard([=, this] { cluster_.restart(victim); }));
  }
  cluster_.after(random_.between(1s, 3500ms), lifetime_.guard([this] { fail_next(); }));
}

const Process* Churn::start_job() {
  const auto leader = std::make_shared<const Process*>();
  demand_at_once("the start of a job", [=, this](const Clients::Done& done) {
    clients_.start_job(random_.pick(sound_), root_uid, [=](const Process& started) {
      *leader = &started;
      done(std::nullopt);
    });
  });
  return *leader;
}

void Churn::use_untouched_job() {
  const Process* leader = start_job();
  if (leader == nullptr) return;
  const Scope job = Scope::of(leader->job);
  const std::vector<std::pair<const char*, Call>> calls{
      {"the move of an untouched job",
       [=, this](const auto& done) {
         clients_.migrate(random_.pick(sound_), root_uid, leader->pid, random_.pick(sound_), done);
       }},
      {"the listing of an untouched job", list(job)},
      {"the kill of an untouched job", kill(job, SIGKILL)},
      {"a probe for its process", kill(Scope::of(leader->pid), 0)},
      {"a probe for that job", kill(job, 0)}};
  for (const auto& [what, call] : calls) demand_at_once(what, call);
}

void Churn::use_random_jobs() {
  std::vector<JobId> jobs;
  for (const Process& process : world_.processes()) {
    if (process.parent == nullptr && std::ranges::count(sound_, process.pid.origin()) != 0)
      jobs.push_back(process.job);
  }
  demand_in_five_verdicts({"a listing of the cluster", Scope::cluster()}, list(Scope::cluster()));
  for (const JobId job : jobs) {
    const Scope scope = Scope::of(job);
    demand_in_five_verdicts({"the listing of a job", scope}, list(scope));
    const int signal = random_.one_of({0, SIGUSR1, SIGCONT, SIGKILL});
    demand_in_five_verdicts({"a signal to a job", scope, signal}, kill(scope, signal));
  }
  await_answers();
}

// "While its trackers stay, other work waits for at most five verdicts in a row."
void Churn::demand_in_five_verdicts(Work work, const Call& call) {
  work.began = cluster_.now();
  work.began_at = world_.tick();
  work.is_answered = make(work.what, call);
  cluster_.after(5 * verdict, lifetime_.guard([=, this] { judge(work); }));
}

void Churn::judge(const Work& work) {
  if (*work.is_answered) return;
  const Duration waited = cluster_.now() - std::max(work.began, last_change_of_tracker(work));
  PROMISE(world_, waited < 5 * verdict, "Progress: {} took over five verdicts, though its trackers stayed",
          work.what);
  if (work.signal) {
    RARE("a signal outlasts five verdicts, since a tracker has changed");
  } else {
    RARE("a listing outlasts five verdicts, since a tracker has changed");
  }
  // Its trackers may never stay. It must still be answered once the failures stop.
  if (cluster_.now() - work.began >= longest_watch) return stop_awaiting(*work.is_answered);
  if (!world_.violation()) cluster_.after(5 * verdict - waited, lifetime_.guard([=, this] { judge(work); }));
}

// A signal that reaches a member needs only its job's tracker, unless it must wait for parents to hear of it.
// Any other work may have to ask after a member, a member's parent or a member's group.
Duration Churn::last_change_of_tracker(const Work& work) const {
  const std::vector<Process*> members = world_.possible_members(work.scope, work.began_at);
  const auto lives = [this](const Process* member) { return world_.surely_lives(*member); };
  std::set<NodeId> origins;
  if (work.scope != Scope::cluster()) origins.insert(work.scope.id.origin());
  if (!work.signal || work.signal == SIGCONT || std::ranges::none_of(members, lives)) {
    for (const Process* member : members) {
      origins.insert({member->pid.origin(), member->group.latest().origin()});
      if (member->parent != nullptr) origins.insert(member->parent->pid.origin());
    }
  }
  Duration latest{};
  for (const NodeId origin : origins) {
    const auto& [tracker, since] = tenures_.at(origin);
    latest = std::max(latest, cluster_.is_dead(tracker) ? cluster_.now() : since);
  }
  return latest;
}

void Churn::note_trackers() {
  const View& view = cluster_.view();
  if (std::exchange(noted_in_, view.number) == view.number) return;
  const auto find = [&](NodeId node) { return std::ranges::find(view.members, node, &Member::node); };
  for (const NodeId origin : cluster_.nodes()) {
    const auto member =
        find(find(origin) != view.members.end() ? origin : Tracker::choose_surrogate(view, origin));
    const Incarnation tracker{member->node, member->since};
    if (tenures_[origin].tracker != tracker) tenures_[origin] = {tracker, cluster_.now()};
  }
}

Churn::Call Churn::list(Scope scope) {
  return [=, this](const Clients::Done& done) {
    clients_.list(
        random_.pick(sound_), scope, false,
        [=](const Result<Listing>& listing) {
          done(listing ? std::nullopt : std::optional(listing.error()));
        },
        listing_patience);
  };
}

Churn::Call Churn::kill(Scope scope, int signal) {
  return [=, this](const Clients::Done& done) {
    const SignalInfo info{.signal = static_cast<std::uint8_t>(signal), .uid = root_uid};
    clients_.kill(random_.pick(sound_), {scope, info}, 1min, done);
  };
}

// The call is made once, and must have a final answer.
std::shared_ptr<bool> Churn::make(const char* what, const Call& call) {
  const auto is_answered = std::make_shared<bool>();
  ++unanswered_;
  call(lifetime_.guard([=, this](std::optional<Error> error) {
    if (*is_answered) return;
    PROMISE(world_, !error || !is_retryable(*error), "Progress: {} failed while nodes kept failing", what);
    stop_awaiting(*is_answered);
  }));
  return is_answered;
}

void Churn::stop_awaiting(bool& is_answered) {
  is_answered = true;
  --unanswered_;
}

// "Work that had nothing on a failed node, its trackers included, does not wait for it."
void Churn::demand_at_once(const char* what, const Call& call) {
  cluster_.after(no_wait, lifetime_.guard([=, this, is_answered = make(what, call)] {
    PROMISE(world_, *is_answered, "Progress: {} took over {} ms while nodes kept failing", what,
            no_wait / 1ms);
  }));
  await_answers();
}

void Churn::await_answers() {
  const auto is_over = [this] {
    note_trackers();
    return unanswered_ == 0 || world_.violation();
  };
  cluster_.run_until(is_over, 1h);
}

}  // namespace vproc::sim
