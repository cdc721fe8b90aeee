#include "sim/trial/churn.h"

#include <algorithm>

namespace vproc::sim {
namespace {

constexpr int nodes = 14;  // Enough that some have always served their probation.
constexpr std::size_t sound_nodes = 5;
constexpr Duration no_wait = 2s;            // Going round a silent relay takes up to 1 s.
constexpr Duration verdict = 4500ms;        // From a node's silence, on the slowest clock.
constexpr Duration listing_patience = 20s;  // As `vp ps` has.

}  // namespace

void Churn::adapt(ClusterOptions& options) {
  options.nodes = nodes;
  options.obituary_percent = std::min(options.obituary_percent, 20);
  options.weather.skew = std::min<Duration>(options.weather.skew, 10ms);
  options.node.kernel.serials = KernelOptions().serials;
}

Churn::Churn(Testbed& testbed, Clients& clients, Improviser& improviser)
    : testbed_(testbed), clients_(clients), improviser_(improviser), sound_(cluster_.view().coordinators) {
  for (const NodeId node : cluster_.nodes()) {
    if (std::ranges::count(sound_, node) == 0)
      (sound_.size() < sound_nodes ? sound_ : frail_).push_back(node);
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
  demand("the start of a job", no_wait, [=, this](const Clients::Done& done) {
    clients_.start_job(random_.pick(sound_), root_uid, [=](const Process& started) {
      *leader = &started;
      done(std::nullopt);
    });
  });
  await_answers();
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
  for (const auto& [what, call] : calls) {
    demand(what, no_wait, call);
    await_answers();
  }
}

// Only those whose trackers stay are promised a bound.
void Churn::use_random_jobs() {
  std::vector<JobId> jobs;
  for (const Process& process : world_.processes()) {
    if (process.parent == nullptr && std::ranges::count(sound_, process.pid.origin()) != 0)
      jobs.push_back(process.job);
  }
  demand_in_five_verdicts("a listing of the cluster", Scope::cluster(), list(Scope::cluster()), false);
  for (const JobId job : jobs) {
    demand_in_five_verdicts("the listing of a job", Scope::of(job), list(Scope::of(job)), false);
    demand_in_five_verdicts("a signal to a job", Scope::of(job),
                            kill(Scope::of(job), random_.one_of({0, SIGUSR1, SIGCONT, SIGKILL})), true);
  }
  await_answers();
}

// A listing, or a signal that finds nobody, may have to ask after any process. The tracker of a PID is lost
// with the node where that process was born.
void Churn::demand_in_five_verdicts(const char* what, Scope scope, const Call& call, bool is_signal) {
  const auto is_answered = demand(what, 20 * verdict, call);
  cluster_.after(5 * verdict, lifetime_.guard([=, this] {
    const std::vector<Process*>& all = world_.candidates(scope);
    const auto lives = [this](const Process* process) { return world_.surely_lives(*process); };
    const auto has_frail_tracker = [this](const Process* process) {
      return std::ranges::count(frail_, process->pid.origin()) != 0;
    };
    const bool asks_after_pids = !is_signal || std::ranges::none_of(all, lives);
    PROMISE(world_, *is_answered || (asks_after_pids && std::ranges::any_of(all, has_frail_tracker)),
            "Progress: {} took over five verdicts, though its trackers stayed", what);
  }));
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

// The call is made once, and must have a final answer in time.
std::shared_ptr<const bool> Churn::demand(const char* what, Duration limit, const Call& call) {
  const auto is_answered = std::make_shared<bool>();
  ++unanswered_;
  call(lifetime_.guard([=, this](std::optional<Error> error) {
    PROMISE(world_, !error || !is_retryable(*error), "Progress: {} failed while nodes kept failing", what);
    *is_answered = true;
    --unanswered_;
  }));
  cluster_.after(limit, lifetime_.guard([=, this] {
    PROMISE(world_, *is_answered, "Progress: {} took over {} ms while nodes kept failing", what, limit / 1ms);
  }));
  return is_answered;
}

void Churn::await_answers() {
  cluster_.run_until([this] { return unanswered_ == 0 || world_.violation(); }, 1h);
}

}  // namespace vproc::sim
