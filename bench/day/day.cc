#include "day.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/invariant.h"
#include "room/matcher.h"

namespace vproc::bench {
namespace {

using room::Amount;

constexpr int artists = 40, guest = artists, wrangler = guest + 1;
constexpr int users_of_large_account = 30;
constexpr double warm_up = 30;  // Median frames.
constexpr std::uint64_t gib = 1 << 30;
constexpr std::uint32_t wide = 32;
constexpr Duration shell_start =
    10ms;  // Room that comes and goes before a script has reached `need` is not for it.

Capacity capacity_of(NodeId node) {
  const std::uint32_t cores = std::array{16, 32, 32, 64}.at(number_of(node) % 4);
  return {cores, 4 * gib * cores};
}

double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

double quantile(std::vector<double> values, double fraction) {
  std::ranges::sort(values);
  return values.empty() ? NAN
                        : values[static_cast<std::size_t>(fraction * static_cast<double>(values.size() - 1))];
}

// No node fails in this day, and heartbeats would take nearly all of the time that it takes to simulate.
int slowdown_for(const DayOptions& options) { return static_cast<int>(std::max(options.frame / 2, 1.0)); }

class Day {
 public:
  explicit Day(const DayOptions& options)
      : options_(options),
        farm_({.nodes = options.nodes,
               .seed = options.seed,
               .capacity = capacity_of,
               .membership_slowdown = slowdown_for(options)},
              [this](Node& node) { watch(node); }),
        cluster_(farm_.cluster()),
        nodes_(options.nodes + 1) {
    for (const NodeId node : cluster_.nodes()) total_ = total_ + Amount::of(capacity_of(node));
    cluster_.observe([this](const sim::Sent& sent) {
      if (is_measuring_ && sent.name.find("Room") != std::string_view::npos) ++messages_;
    });
  }

  void run() {
    INVARIANT(cluster_.await_ready(10h), "the simulated farm does not start");
    licences_free_ = static_cast<int>(options_.licences * options_.nodes);
    if (licences_free_ != 0) farm_.set_count("lic", licences_free_);
    if (!options_.moves)
      farm_.set(std::string(balance::Settings::key), balance::Settings{.enabled = false}.as_stored());
    for (int shot = 0; shot < 2 * artists; ++shot) submit(shot % artists);
    run_for(warm_up);
    is_measuring_ = true;
    submit(guest);
    if (options_.is_steered) rush();
    run_for(options_.frames - warm_up);
    report();
  }

 private:
  struct Shot {
    int user;
    room::Need need;
    int waiting;
    Duration submitted{};
    int evicted = 0;  // Frames that are queued again, and are not among `waiting`.
  };
  struct Place {
    std::vector<Duration> freed;  // When room came free here that waiting work fitted.
    std::optional<Duration> kept_since;
    std::optional<std::pair<Duration, Duration>> last_kept;
  };
  struct User {
    std::uint64_t shots = 0;
    Amount running, licensed;
    double share = 0, licensed_share = 0;  // Summed over the samples.
    double licensed_all_day = 0;           // With the warm-up, for which a user may pay for hours.
  };

  void run_for(double frames) {
    constexpr int samples_per_frame = 20;
    for (int sample = 0; sample < frames * samples_per_frame; ++sample) {
      cluster_.run_for(std::chrono::duration_cast<Duration>(options_.frame * 1s / samples_per_frame));
      for (User& user : users_)
        user.licensed_all_day += std::max(cores_in(user.licensed), memory_in(user.licensed));
      if (is_measuring_) take_sample();
    }
  }

  void rush() {
    submit(wrangler);
    cluster_.after(std::chrono::duration_cast<Duration>(options_.frame * 10s), [this] { rush(); });
  }

  void take_sample() {
    ++samples_;
    for (User& user : users_) {
      user.share += std::max(cores_in(user.running), memory_in(user.running));
      user.licensed_share += std::max(cores_in(user.licensed), memory_in(user.licensed));
      cores_ += cores_in(user.running);
      memory_ += memory_in(user.running);
    }
    idle_licences_ += licences_free_;
  }

  double cores_in(Amount part) const {
    return static_cast<double>(part.cores) / static_cast<double>(total_.cores);
  }
  double memory_in(Amount part) const {
    return static_cast<double>(part.memory) / static_cast<double>(total_.memory);
  }

  // Each user keeps two shots waiting, of a size that follows Zipf's law. Of every ten users, one has frames
  // ten times as long, and one asks for twice the memory.
  void submit(int user) {
    std::mt19937_64 work(options_.seed << 40 | static_cast<std::uint64_t>(user) << 32 | users_[user].shots++);
    room::Need need{.cores = std::array{1U, 2U, 4U, 4U, 4U, 8U, 8U, 16U}.at(work() % 8)};
    const double each = std::array{1, 2, 3, 4, 6}.at(work() % 5);
    double memory = need.cores * (user % 10 == 9 ? 6.4 : each);
    if (work() % 20 == 0 || (options_.wide_users && user % 10 == 7)) {
      need.cores = wide;
      memory = 102;
    }
    need.memory = gib * std::clamp(std::lround(memory * options_.memory), 1L, 128L);
    if (options_.licences != 0 && work() % 2 == 0) need.counts["lic"] = 1;
    auto count = static_cast<int>(
        std::ceil(options_.backlog * static_cast<double>(total_.cores) / 8.56 / (user + 1) / need.cores));
    double median = options_.frame * (user % 10 == 8 ? 10 : 1);
    if (user == guest) {
      need = {4, 8 * gib};
      count = 1;
      median = options_.frame / 4;
    }
    sim::Farm::Shot shot{.user = Uid(1000 + user + (user == guest ? users_[user].shots : 0)),
                         .node = cluster_.any_node()};
    if (user == wrangler) {
      need = {8, 24 * gib};
      count = static_cast<int>(total_.cores / 10 / need.cores);
      shot.priority = 50;
    }
    if (options_.is_steered && user < users_of_large_account) shot.account = "large";
    const bool allows_eviction = options_.is_steered && user < artists && work() % 2 == 0;
    std::string lengths;
    std::lognormal_distribution<> length(std::log(median), 0.6);
    for (int frame = 0; frame < count; ++frame) lengths += fmt::format(" {:.2f}", length(work));
    shot.script = fmt::format("for t in{}; do need -c {} -m {} {} {} sleep $t & done; wait", lengths,
                              need.cores, need.memory, need.counts.empty() ? "" : "-r lic=1",
                              allows_eviction ? "--evict TERM:10" : "");
    farm_.submit(std::move(shot), [=, this](JobId job) {
      shots_[job] = {user, need, count, cluster_.now()};
      waiting_.insert(job);
      most_waiting_ = std::max(most_waiting_, all_waiting_ += count);
      if (user == guest) cluster_.after(shell_start, [this] { on_guest_queued(); });
    });
  }

  void watch(Node& node) {
    const NodeId id = node.roster().here();
    room::RoomHooks& hooks = node.room().hooks();
    hooks.began = [this, id](Vproc& process, const std::string&) { on_began(id, process.job().id); };
    hooks.ended = [this](Vproc& process, const std::string&, Status status) {
      on_ended(shots_.at(process.job().id), status);
    };
    hooks.entered = [this, id](Vproc&, HoldId, const room::Hold&) { on_entered(id); };
    hooks.released = [this, id](HoldId) { on_freed(id); };
    node.room().matcher().on_kept = [this](NodeId kept, bool is_kept) { on_kept(kept, is_kept); };
  }

  Place& place(NodeId node) { return nodes_[number_of(node)]; }

  bool fits(const room::Need& need, NodeId node) {
    const Amount free = Amount::of(capacity_of(node)) - cluster_.node(node)->room().holds().held();
    return !place(node).kept_since && free.covers(need.on(capacity_of(node))) &&
           (need.counts.empty() || licences_free_ > 0);
  }

  void note_guest_fit(const std::vector<NodeId>& nodes) {
    if (!is_guest_queued_ || guest_fitted_) return;
    if (std::ranges::any_of(nodes, [&](NodeId node) { return fits({4, 8 * gib}, node); }))
      guest_fitted_ = cluster_.now();
  }

  void on_guest_queued() {
    is_guest_queued_ = std::ranges::any_of(waiting_, [&](JobId job) { return shots_.at(job).user == guest; });
    note_guest_fit(cluster_.nodes());
  }

  void on_freed(NodeId node) {
    if (!is_measuring_) return;
    if (std::ranges::any_of(waiting_, [&](JobId job) { return fits(shots_.at(job).need, node); }))
      place(node).freed.push_back(cluster_.now());
    note_guest_fit({node});
  }

  void on_entered(NodeId node) {
    if (is_measuring_) ++entered_;
    for (const Duration freed : std::exchange(place(node).freed, {}))
      refills_.push_back(seconds(cluster_.now() - freed));
  }

  void on_kept(NodeId node, bool is_kept) {
    Place& kept = place(node);
    kept.freed.clear();
    if (!is_kept) kept.last_kept = {*kept.kept_since, cluster_.now()};
    kept.kept_since = is_kept ? std::optional(cluster_.now()) : std::nullopt;
  }

  void on_began(NodeId node, JobId job) {
    Shot& shot = shots_.at(job);
    users_[shot.user].running = users_[shot.user].running + shot.need.on({});
    if (!shot.need.counts.empty()) users_[shot.user].licensed = users_[shot.user].licensed + shot.need.on({});
    licences_free_ -= static_cast<int>(shot.need.counts.size());
    --all_waiting_;
    if (is_measuring_) ++begun_;
    const auto kept = std::exchange(place(node).last_kept, std::nullopt);
    if (is_measuring_ && kept && shot.need.cores == wide && cluster_.now() - kept->second < 1s)
      openings_.push_back(seconds(cluster_.now() - kept->first));
    if (shot.user == guest) is_guest_queued_ = false;
    if (shot.user == guest)
      guest_delays_.push_back(
          seconds(cluster_.now() - std::exchange(guest_fitted_, std::nullopt).value_or(cluster_.now())));
    if (shot.evicted != 0) {
      --shot.evicted;
      return;
    }
    if (--shot.waiting != 0) return;
    waiting_.erase(job);
    if (shot.user == wrangler) rushes_.push_back(seconds(cluster_.now() - shot.submitted));
    if (shot.user < artists) submit(shot.user);
  }

  void on_ended(Shot& shot, Status status) {
    if (status == Status::evicted()) {
      ++shot.evicted;
      ++all_waiting_;
      ++evictions_;
    }
    users_[shot.user].running = users_[shot.user].running - shot.need.on({});
    if (!shot.need.counts.empty()) users_[shot.user].licensed = users_[shot.user].licensed - shot.need.on({});
    licences_free_ += static_cast<int>(shot.need.counts.size());
    if (shot.user == guest)
      cluster_.after(std::chrono::duration_cast<Duration>(options_.frame * 0.25s), [this] { submit(guest); });
  }

  // How much more the best-served user has had than the worst of the same account.
  double spread_of(std::span<const double> shares) const {
    const auto within = [](std::span<const double> some) {
      return std::ranges::max(some) / std::ranges::min(some) - 1;
    };
    if (!options_.is_steered) return within(shares);
    return std::max(within(shares.first(users_of_large_account)),
                    within(shares.subspan(users_of_large_account)));
  }

  void report() {
    std::vector<double> shares;
    for (int user = 0; user < artists; ++user) shares.push_back(users_[user].share);
    const double span = (options_.frames - warm_up) * options_.frame;
    fmt::print(
        "nodes={} frame={} cores%={:.1f} memory%={:.1f} refill_p99_ms={:.1f} spread%={:.1f} "
        "newcomer_max_s={:.3f} "
        "newcomers={} opening_p50_s={:.0f} openings={} frames={} moves={} messages/s={:.0f} "
        "most_waiting={}",
        options_.nodes, options_.frame, 100 * cores_ / samples_, 100 * memory_ / samples_,
        1000 * quantile(refills_, 0.99), 100 * spread_of(shares), quantile(guest_delays_, 1),
        guest_delays_.size(), quantile(openings_, 0.5), openings_.size(), begun_, entered_ - begun_,
        static_cast<double>(messages_) / span, most_waiting_);
    if (options_.is_steered) {
      const double large = std::reduce(shares.begin(), shares.begin() + users_of_large_account);
      fmt::print(" large_account%={:.1f} rush_all_begun_max_s={:.2f} evictions={}",
                 100 * large / std::reduce(shares.begin(), shares.end(), users_[guest].share),
                 quantile(rushes_, 1), evictions_);
    }
    if (options_.licences != 0) {
      for (int user = 0; user < artists; ++user) shares[user] = users_[user].licensed_share;
      fmt::print(" licences%={:.1f} licensed_least/median={:.2f} licensed_most/median={:.2f}",
                 100 * (1 - idle_licences_ / samples_ / (options_.licences * options_.nodes)),
                 quantile(shares, 0) / quantile(shares, 0.5), quantile(shares, 1) / quantile(shares, 0.5));
      const double median = quantile(shares, 0.5);
      for (int user = 0; user < artists; ++user) shares[user] = users_[user].licensed_all_day;
      const double all_day_median = quantile(shares, 0.5);
      double least_of_owed = median;  // Among those who have no lead to pay for.
      for (int user = 0; user < artists; ++user) {
        if (users_[user].licensed_all_day <= all_day_median)
          least_of_owed = std::min(least_of_owed, users_[user].licensed_share);
      }
      fmt::print(" all_day_least/median={:.2f} owed_least/median={:.2f}",
                 quantile(shares, 0) / all_day_median, least_of_owed / median);
    }
    fmt::print("\n");
  }

  DayOptions options_;
  std::map<JobId, Shot> shots_;
  std::set<JobId> waiting_;
  std::array<User, wrangler + 1> users_{};
  Amount total_;
  bool is_measuring_ = false, is_guest_queued_ = false;
  int licences_free_ = 0;
  std::optional<Duration> guest_fitted_;
  std::vector<double> refills_, guest_delays_, openings_, rushes_;
  double samples_ = 0, cores_ = 0, memory_ = 0, idle_licences_ = 0;
  long begun_ = 0, entered_ = 0, messages_ = 0, all_waiting_ = 0, most_waiting_ = 0, evictions_ = 0;
  sim::Farm farm_;
  sim::Cluster& cluster_;
  std::vector<Place> nodes_;
};

}  // namespace

void run_day(const DayOptions& options) { Day(options).run(); }

}  // namespace vproc::bench
