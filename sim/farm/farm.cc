#include "sim/farm/farm.h"

#include "base/invariant.h"
#include "room/matcher.h"

namespace vproc::sim {

struct Farm::Layers {
  Layers(Disk& disk, Node& node, std::unique_ptr<KeptLauncher> made)
      : keepers(std::move(made)),
        files(disk, disk, std::bind_front(&Node::submit, &node)),
        streams(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), files),
        shell(node.timers(), streams, node.room(), nullptr, {.keepers = keepers.get()}) {}

  std::unique_ptr<KeptLauncher> keepers;
  MemoryFiles files;
  Streams streams;
  ShellHost shell;
};

Farm::Farm(const ClusterOptions& options, std::function<void(Node&)> watch, MakeKeepers make_keepers)
    : watch_(std::move(watch)),
      make_keepers_(std::move(make_keepers)),
      cluster_(options, [this](Node& node) { return equip(node); }) {}

std::shared_ptr<Farm::Layers> Farm::equip(Node& node) {
  auto layers = std::make_shared<Layers>(disk_, node, make_keepers_(node));
  node.kernel().add_host(HostKind::shell, layers->shell);
  node.kernel().hooks().leader_exited = [this](const LeaderExit& exit) { statuses_[exit.job] = exit.status; };
  node.room().matcher().settings_of = [this](JobId job) { return settings_[job]; };
  watch_(node);
  return layers;
}

void Farm::submit(Shot shot, std::function<void(JobId)> started) {
  const NodeId at = shot.node;
  cluster_.on(at, [this, shot = std::move(shot), started = std::move(started)](Node& node) {
    auto leader = cluster_.layers<Layers>(shot.node).shell.start(
        {.arguments = {"vsh", "-c", shot.script}, .directory = "/tmp", .niceness = shot.niceness});
    const Result<Vproc*> process = node.kernel().start_job({.uid = shot.user,
                                                            .is_detached = shot.attempt != 0,
                                                            .attempt = shot.attempt,
                                                            .receipts = shot.attempt != 0 ? "/receipts" : "",
                                                            .account = shot.account,
                                                            .may_overlap = shot.attempt != 0},
                                                           std::move(leader));
    if (!process) return;
    settings_[(*process)->job().id].priority.value = shot.priority;
    started((*process)->job().id);
  });
}

JobId Farm::start(Shot shot) {
  JobId job;
  submit(std::move(shot), [&](JobId started) { job = started; });
  INVARIANT(cluster_.run_until([&] { return job != JobId{}; }, 10s), "a simulated job does not start");
  return job;
}

void Farm::signal(Scope target, int signal, NodeId through) {
  const RequestId id{std::uint64_t{1} << 63 | ++kills_, 1};
  cluster_.on(through, [=](Node& node) {
    const Kill kill{target, {.signal = static_cast<std::uint8_t>(signal)}, /*interrupt=*/signal == SIGINT};
    node.kernel().kill(id, kill, [](Result<>) {});
  });
}

void Farm::set(const std::string& key, const std::string& value) {
  cluster_.on(NodeId{1}, [=, this](Node& node) {
    cluster_.membership(NodeId{1}).set_setting(key, value, node.roster().view().number);
  });
  const auto is_set = [&] {
    const auto found = cluster_.view().settings.find(key);
    return found == cluster_.view().settings.end() ? value.empty() : found->second == value;
  };
  INVARIANT(cluster_.run_until(is_set, 1h) && cluster_.await_ready(1h), "a simulated setting is not made");
}

void Farm::set_count(const std::string& name, std::uint32_t count) {
  set(std::string(room::count_prefix) + name, std::to_string(count));
}

void Farm::set_share(const std::string& account, std::uint32_t weight) {
  set(std::string(room::share_prefix) + account, room::Share{weight}.as_stored());
}

void Farm::steer(JobId job, const room::SettingsChange& change) {
  settings_[job].apply(change, settings_[job].revision() + 1);
  for (const NodeId coordinator : cluster_.view().coordinators)
    cluster_.on(coordinator, [job](Node& node) { node.room().matcher().reread_settings(job); });
}

void Farm::each_process(const std::function<void(Node&, Vproc&)>& visit) const {
  for (const NodeId id : cluster_.nodes()) {
    Node* node = cluster_.node(id);
    if (node == nullptr || cluster_.is_dead(node->roster().self())) continue;
    for (Vproc* process : node->kernel().residents()) visit(*node, *process);
  }
}

}  // namespace vproc::sim
