#include "sim/trial/trial.h"

#include <algorithm>

#include "sim/cluster/faults.h"
#include "sim/probe/rest.h"
#include "sim/trial/churn.h"
#include "sim/trial/improviser.h"

namespace vproc::sim {
namespace {

// Three of the promises hold only under certain faults, so some runs keep to those.
enum class Climate : std::uint8_t {
  calm,     // "Without a fault, load slows a call and never fails it."
  stalls,   // "A stall of the whole cluster, or of etcd, kills nobody."
  crashes,  // "Its processes are reported dead within 10 seconds."
  chaos,
  sickness,  // One sick node holds up only the jobs that have something there.
  churn,  // "Work that had nothing on a failed node does not wait for it. Other work waits for at most five
          // verdicts."
};

bool has_subreapers(std::uint64_t seed) { return seed >= subreaper_seeds && seed < sick_node_seeds; }

ClusterOptions draw_options(Random& random, Climate climate) {
  ClusterOptions options{
      .nodes = random.one_of({2, 3, 3, 4, 4, 5, 5, 6, 9}), .seed = random.next(), .balancing = false};
  if (climate == Climate::crashes) options.nodes = std::max(options.nodes, 3);
  if (climate == Climate::sickness) options.nodes = std::max(options.nodes, 6);
  options.obituary_percent = std::array{0, 0, 50, 100}.at(options.seed / 8 % 4);
  options.drift_ppm = random.one_of({0, 100, 40'000});
  options.weather.jitter = random.one_of<Duration>({20us, 300us, 3ms});
  options.weather.straggle_percent = random.one_of({0, 0, 5, 25});
  options.weather.straggle = random.one_of<Duration>({5ms, 50ms});
  options.weather.skew = random.one_of<Duration>({0ms, 0ms, 10ms, 100ms});
  options.weather.repeat_percent = random.one_of({0, 0, 5});
  if (climate == Climate::chaos) options.weather.loss_percent = random.one_of({0, 0, 0, 1, 5});
  options.node.slices_per_turn = random.one_of({1, 4, 256});
  options.node.links.piece_size = random.one_of({48, 60'000, 60'000});
  if (options.seed % 2 == 0)
    options.node.links.grid = {.width = 2 + options.seed / 2 % 2, .least_machines = 0};
  if (options.seed % 11 == 0) options.node.links.probes = {.at_once = 8, .each = 5ms};
  options.node.kernel.fanout = random.one_of({2, 2, 32});
  if (options.seed % 2 == 0 || options.seed % 8 == 1) {
    options.node.kernel.most_machines = 0;
  } else {
    options.nodes_per_machine = static_cast<int>(options.seed % 8 + 1) / 2;  // From 2 to 4, behind gateways.
  }
  if (random.percent(35)) options.node.kernel.serials = random.between(3, 10);
  if (options.seed % 4 == 0) options.node.kernel.image_window = 4;  // Every image is sent ahead.
  if (random.percent(10)) options.node.kernel.signal_queue = random.between(1, 4);
  if (climate == Climate::chaos && options.seed % 7 < 2) options.settling_delay = 6s;
  if (climate == Climate::churn) Churn::adapt(options);
  return options;
}

class RandomTrial {
 public:
  RandomTrial(const ClusterOptions& options, Climate climate, const Quirks& quirks)
      : climate_(climate), testbed_(options, improviser_, quirks) {}

  Violation run(std::uint64_t seed) {
    if (!cluster_.await_ready()) return "Liveness: the cluster did not start";
    const View first_view = cluster_.view();
    improviser_.take_charge(testbed_, clients_);
    if (seed >= job_control_seeds && seed < subreaper_seeds) improviser_.dwell_on_job_control();
    if (seed >= busy_seeds) improviser_.ask_for_whole_listings();
    if (has_subreapers(seed)) improviser_.dwell_on_subreapers();
    if (climate_ == Climate::churn && seed % 4 == 1) improviser_.dwell_on_job_control();
    if (climate_ == Climate::churn && seed % 4 == 2) improviser_.dwell_on_subreapers();
    // Then all trackers stay, and nothing excuses a wait of over five verdicts.
    if (climate_ == Climate::churn && seed / 4 % 2 == 1)
      improviser_.keep_births_on(Churn::sound_nodes_of(cluster_));
    const Duration span = random_.one_of<Duration>({20ms, 300ms, 3s, 10s});
    improviser_.burst();
    for (int bursts = random_.between(1, 6); bursts > 0; --bursts) {
      cluster_.after(random_.between(0s, span), [this] { improviser_.burst(); });
    }
    if (climate_ != Climate::calm) world_.allow_faults();
    if (seed >= busy_seeds) hold_up_nodes(span);
    suffer(span);

    faults_.stop();
    improviser_.fall_silent();
    for (const NodeId node : cluster_.nodes()) testbed_.set_draining(node, false);
    Rest rest(testbed_, clients_);
    rest.settle();
    if (climate_ == Climate::calm || climate_ == Climate::stalls) {
      PROMISE(world_, cluster_.view().members == first_view.members,
              "Node failure: a healthy node was expelled");
    }
    improviser_.quiz();
    testbed_.run_for(100ms);
    const bool gently = random_.percent(60);
    if (gently) improviser_.wind_down();
    rest.end_jobs(gently ? SIGCONT : SIGKILL);
    rest.check_nothing_left();
    return world_.violation();
  }

 private:
  void suffer(Duration span) {
    switch (climate_) {
      case Climate::calm: return testbed_.run_for(span);
      case Climate::stalls: return stall(span);
      case Climate::crashes: return crash_a_minority(span);
      case Climate::sickness: return work_beside_a_sick_node(span);
      case Climate::churn: return Churn(testbed_, clients_, improviser_).run(span);
      case Climate::chaos:
        if (cluster_.options().nodes >= 5 && cluster_.options().seed % 5 == 0) return trickle(span);
        if (random_.percent(15)) drain_a_node(span);
        faults_.spread(random_.one_of({1, 1, 2, 3, 5, 8}), span);
        return testbed_.run_for(span + random_.one_of<Duration>({0s, 6s, 12s}));
    }
  }

  // Any node may have a parent to tell of a crash. Where that is timed, none is held up for long.
  void hold_up_nodes(Duration span) {
    const Duration longest = climate_ == Climate::crashes ? 200ms : 12s;
    for (int count = random_.between(1, 6); count > 0; --count) {
      cluster_.after(random_.any_scale(span, 6),
                     [=, this] { cluster_.hold_up(cluster_.any_node(), random_.between(0s, longest)); });
    }
  }

  // Each node crashes before the verdict on the last, so that no view settles.
  void trickle(Duration span) {
    testbed_.run_for(random_.any_scale(span, 10));
    for (int crashes = random_.between(2, 6); crashes > 0; --crashes) {
      const NodeId victim = cluster_.any_node();
      improviser_.burst();
      testbed_.run_for(random_.any_scale(20ms));
      cluster_.crash(victim);
      cluster_.after(random_.between(4s, 9s), [=, this] {
        if (cluster_.has_crashed(victim)) cluster_.restart(victim);
      });
      testbed_.run_for(random_.between(1s, 3500ms));
    }
    testbed_.run_for(9s);
  }

  void drain_a_node(Duration span) {
    const NodeId node = cluster_.any_node();
    cluster_.after(random_.between(0s, span), [=, this] { testbed_.set_draining(node, true); });
  }

  void stall(Duration span) {
    testbed_.run_for(random_.any_scale(span, 6));
    const Duration length = random_.between(1s, 30s);
    const bool whole_cluster = random_.percent(70);
    if (!whole_cluster || random_.percent(50)) cluster_.stall_store(length);
    for (const NodeId node : whole_cluster ? cluster_.nodes() : std::vector<NodeId>{}) {
      cluster_.after(random_.any_scale(50ms), [=, this] { cluster_.pause(node); });
      cluster_.after(length + random_.any_scale(50ms), [=, this] { cluster_.resume(node); });
    }
    testbed_.run_for(length + span);
  }

  void crash_a_minority(Duration span) {
    testbed_.run_for(random_.any_scale(span, 10));
    const std::vector<NodeId> coordinators = cluster_.view().coordinators;
    std::size_t spare_coordinators = (coordinators.size() - 1) / 2;
    for (int victims = random_.between(1, 3); victims > 0; --victims) {
      const NodeId victim = cluster_.any_node();
      if (std::ranges::count(coordinators, victim) != 0) {
        if (spare_coordinators == 0) continue;
        --spare_coordinators;
      }
      cluster_.crash(victim);
    }
    std::vector<const Process*> doomed;
    for (const Process& process : world_.processes()) {
      if (process.parent != nullptr && cluster_.is_dead(process.home)) doomed.push_back(&process);
    }
    // An obituary needs no lease to run out.
    const bool is_announced = cluster_.options().obituary_percent == 100;
    const Duration limit = is_announced ? 3s : 10s;
    testbed_.run_for(limit);
    for (const Process* process : doomed) {
      // A subreaper that wants no zombies takes a lost process and drops it at once.
      const bool was_dropped =
          process->lost_in != 0 && process->adopted_at != never && process->may_be_discarded();
      const bool excused = was_dropped || !world_.is_at_risk(*process) || process->finished != never ||
                           !world_.surely_lives(*process->parent);
      PROMISE(world_, excused || process->reported, "Node failure: {} was not reported dead within {} s",
              name_of(process->pid), limit / 1s);
    }
  }

  // The fault lasts until a job that keeps away from that node has begun, moved, been listed and been ended.
  void work_beside_a_sick_node(Duration span) {
    testbed_.run_for(random_.any_scale(span, 6));
    const NodeId sick = cluster_.any_node();
    std::vector<NodeId> sound = cluster_.nodes();
    std::erase(sound, sick);
    // A view that changes must settle without the sick node.
    const NodeId bystander = random_.pick(sound);
    faults_.cripple(sick);
    if (std::ranges::count(cluster_.view().coordinators, bystander) == 0) {
      std::erase(sound, bystander);
      testbed_.run_for(random_.any_scale(8s, 6));
      cluster_.crash(bystander);
    }
    testbed_.run_for(span);
    improviser_.fall_silent();

    const NodeId via = random_.pick(sound);
    const auto leader = std::make_shared<const Process*>();
    demand("start", [&](const Clients::Done& done) {
      clients_.start_job(via, root_uid, [=](const Process& started) {
        *leader = &started;
        done(std::nullopt);
      });
    });
    if (world_.violation()) return;
    const Process& job = **leader;
    const Scope scope = Scope::of(job.job);
    demand("move",
           [&](const auto& done) { clients_.migrate(via, root_uid, job.pid, random_.pick(sound), done); });
    demand("listing", [&](const auto& done) {
      clients_.list(via, scope, false, [=](const Result<Listing>& listing) {
        done(listing ? std::nullopt : std::optional(listing.error()));
      });
    });
    demand("Ctrl-C", [&](const auto& done) {
      clients_.kill(via, {scope, {.signal = SIGINT, .uid = root_uid}, true}, 1min, done);
    });
    demand("end", [&](const auto& done) {
      clients_.kill(via, {scope, {.uid = root_uid}}, 1min, [=](std::optional<Error> error) {
        if (error == Error::no_such_process) done(std::nullopt);
      });
    });
  }

  // Makes the call, and again every few seconds, until it succeeds.
  void demand(const char* what, const std::function<void(const Clients::Done&)>& call) {
    constexpr Duration limit = 20s;
    const auto has_succeeded = std::make_shared<bool>();
    for (const Duration end = cluster_.now() + limit; !*has_succeeded && !world_.violation();) {
      PROMISE(world_, cluster_.now() < end,
              "Liveness: a sick node held up the {} of a job that has nothing there", what);
      call([=](std::optional<Error> error) { *has_succeeded |= !error; });
      cluster_.run_until([&] { return *has_succeeded || world_.violation(); }, 2s);
    }
  }

  Climate climate_;
  Improviser improviser_;
  Testbed testbed_;
  Cluster& cluster_ = testbed_.cluster();
  World& world_ = testbed_.world();
  Random& random_ = cluster_.random();
  Clients clients_{testbed_};
  Faults faults_{cluster_};
};

}  // namespace

Violation run_random_trial(std::uint64_t seed, bool trace) {
  Random random(seed);
  const int draw = random.between(0, 99);
  const Climate climate = seed >= churn_seeds && seed < busy_seeds        ? Climate::churn
                          : seed >= sick_node_seeds && seed < churn_seeds ? Climate::sickness
                          : draw < 8                                      ? Climate::calm
                          : draw < 12                                     ? Climate::stalls
                          : draw < 22                                     ? Climate::crashes
                                                                          : Climate::chaos;
  ClusterOptions options = draw_options(random, climate);
  options.trace = trace;
  if (climate == Climate::sickness) options.node.kernel.serials = KernelOptions().serials;
  if (trace) {
    constexpr std::array climates{"calm", "stalls", "crashes", "chaos", "sickness", "churn"};
    fmt::print("seed {}: {}, {} nodes, {} PIDs each, queues of {}, fanout {}, {}% loss\n", seed,
               climates.at(static_cast<std::size_t>(climate)), options.nodes, options.node.kernel.serials,
               options.node.kernel.signal_queue, options.node.kernel.fanout, options.weather.loss_percent);
  }
  const Quirks quirks{.hesitate_percent = random.one_of({0, 0, 30}),
                      .refuse_percent = random.one_of({0, 0, 15}),
                      .slow_handler_percent = random.one_of({0, 0, 30}),
                      .with_ledger = random.percent(50)};
  return RandomTrial(options, climate, quirks).run(seed);
}

}  // namespace vproc::sim
