#include "sim/shells/shell_cluster.h"

#include <algorithm>
#include <deque>

#include "base/invariant.h"
#include "ties/locality.h"

namespace vproc::sim {

struct ShellCluster::Layers {
  Layers(ShellCluster& farm, Node& node)
      : disk_timer(node.timers(),
                   [this] {
                     for (const auto& callback : std::exchange(disk_answers, {})) callback();
                   }),
        files(farm.disk, farm.own_disk(node.roster().here()),
              [this, &farm](std::function<void()> callback) {
                disk_answers.push_back(std::move(callback));
                disk_timer.set_within(farm.cluster_.random().any_scale(2ms));
              }),
        streams(node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), files),
        locality(farm.machines_ == Machines::alike
                     ? nullptr
                     : std::make_unique<ties::Locality>(
                           node.roster(), node.timers(), node.post(), node.barrier(), node.kernel(), files,
                           ties::Places{.local = {std::string(MemoryFiles::local_place)},
                                        .at_home = {std::string(MemoryFiles::file_at_home)}})),
        shell(node.timers(), streams, node.room(), nullptr, with_locality(farm.shell_options_)) {
    files.is_home_of = [&node](const Job& job) { return job.submitted_on == node.roster().machine(); };
  }

  ShellOptions with_locality(ShellOptions options) const {
    options.locality = locality.get();
    return options;
  }

  std::vector<std::function<void()>> disk_answers;
  Timer disk_timer;
  MemoryFiles files;
  Streams streams;
  std::unique_ptr<ties::Locality> locality;
  ShellHost shell;
  std::weak_ptr<Connection> connection;
  std::unique_ptr<Attachment> attachment;
};

struct ShellCluster::Connection {
  NodeId node{};
  std::array<std::deque<std::string>, 2> frames;  // On their way, by Direction as the client sees it.
};

ShellCluster::ShellCluster(const ClusterOptions& options, const ShellOptions& shell, Machines machines)
    : shell_options_(shell),
      machines_(machines),
      nodes_per_machine_(options.nodes_per_machine),
      cluster_(options, [this](Node& node) { return equip(node); }),
      client_(devices, [this](std::string frame) { carry(connection_, Direction::out, std::move(frame)); }) {}

ShellCluster::~ShellCluster() = default;

std::shared_ptr<ShellCluster::Layers> ShellCluster::equip(Node& node) {
  auto layers = std::make_shared<Layers>(*this, node);
  node.kernel().add_host(HostKind::shell, layers->shell);
  KernelHooks& hooks = node.kernel().hooks();
  hooks.place = [this, &node](const auto&...) {
    return cluster_.random().pick(node.roster().view().members).node;
  };
  hooks.moved = [this](const Vproc&, NodeId) { ++moves_; };
  hooks.noticed = [this](JobId, const Notice& notice, const auto&...) { notices_.add(notice); };
  hooks.leader_exited = [this, &streams = layers->streams](const LeaderExit& exit) {
    if (exit.job == job_) status_ = exit.status;
    streams.leader_exited(exit);
  };
  layers->streams.hooks().locate_client = [this](JobId, const auto& done) { done(place_); };
  return layers;
}

Disk& ShellCluster::own_disk(NodeId node) { return own_disks_[(number_of(node) - 1) / nodes_per_machine_]; }

Streams& ShellCluster::streams(NodeId node) const { return cluster_.layers<Layers>(node).streams; }

void ShellCluster::start(std::string script, NodeId node) {
  const auto make_shell = [&](Streams&, ShellHost& shell, Descriptors descriptors) {
    return shell.start(
        {.arguments = {"vsh", "-c", script}, .directory = "/tmp", .descriptors = std::move(descriptors)});
  };
  start(make_shell, node);
}

void ShellCluster::start(const MakeLeader& make_leader, NodeId node) {
  INVARIANT(cluster_.await_ready(), "the simulated cluster does not start");
  cluster_.on(node, [&](Node& here) {
    auto& layers = cluster_.layers<Layers>(node);
    auto leader =
        make_leader(layers.streams, layers.shell, layers.streams.client_descriptors(client_.layout()));
    const Job job{.uid = Uid{1000}, .submitted_on = here.roster().machine()};
    job_ = here.kernel().start_job(job, std::move(leader)).value()->job().id;
    reconnect(node, Attaching::first);
  });
  cluster_.run_until([&] { return job_ != JobId{}; }, 10s);
}

void ShellCluster::start_another(std::string script, NodeId node) {
  INVARIANT(cluster_.await_ready(), "the simulated cluster does not start");
  cluster_.on(node, [this, node, script = std::move(script)](Node& here) {
    ShellHost& shell = cluster_.layers<Layers>(node).shell;
    auto leader = shell.start({.arguments = {"vsh", "-c", script}, .directory = "/tmp"});
    INVARIANT(here.kernel().start_job({.uid = Uid{1000}}, std::move(leader)).has_value(),
              "a job does not start");
  });
}

void ShellCluster::reconnect(NodeId node, Attaching attaching) {
  disconnect(ClientPlace::State::attached);
  place_.node = node;
  connection_ = std::make_shared<Connection>(Connection{node});
  cluster_.on(node, [this, node, attaching, weak = std::weak_ptr(connection_)](Node&) {
    if (weak.expired()) return;
    auto& layers = cluster_.layers<Layers>(node);
    layers.connection = weak;
    layers.attachment = layers.streams.attach(
        job_, [this, weak](std::string frame) { carry(weak.lock(), Direction::in, std::move(frame)); },
        attaching);
  });
}

void ShellCluster::disconnect(ClientPlace::State state) {
  place_.state = state;
  if (connection_ == nullptr) return;
  const NodeId node = std::exchange(connection_, nullptr)->node;
  cluster_.after(cluster_.random().any_scale(20ms), [this, node] {
    cluster_.on(node, [this, node](Node&) {
      if (auto& layers = cluster_.layers<Layers>(node); layers.connection.expired())
        layers.attachment.reset();
    });
  });
}

void ShellCluster::carry(const std::shared_ptr<Connection>& connection, Direction direction,
                         std::string frame) {
  if (connection == nullptr) return;
  connection->frames[static_cast<int>(direction)].push_back(std::move(frame));
  const Duration stop = direction == Direction::in ? std::max(client_wakes_ - cluster_.now(), 0ns) : 0ns;
  cluster_.after(stop + cluster_.random().any_scale(1ms, 6),
                 [this, direction, weak = std::weak_ptr(connection)] {
                   if (weak.expired()) return;
                   auto& frames = connection_->frames[static_cast<int>(direction)];
                   const std::string oldest = std::move(frames.front());
                   frames.pop_front();
                   if (direction == Direction::in) return void(client_.receive(oldest));
                   cluster_.on(connection_->node, [this, weak, oldest](Node& node) {
                     auto& layers = cluster_.layers<Layers>(node.roster().here());
                     if (!weak.expired() && layers.connection.lock() == weak.lock())
                       layers.attachment->receive(oldest);
                   });
                 });
}

void ShellCluster::repeat(Duration mean_gap, std::function<void(Node&)> action) {
  cluster_.after(cluster_.random().between(0ns, 2 * mean_gap), [=, this] {
    if (is_over_) return;
    cluster_.on(cluster_.any_node(), action);
    repeat(mean_gap, action);
  });
}

void ShellCluster::shuffle(Duration mean_gap) {
  repeat(mean_gap, [this](Node& node) { cluster_.move_someone(node); });
}

void ShellCluster::shuffle_homes(Duration mean_gap) {
  repeat(mean_gap, [this](Node& node) {
    streams(node.roster().here()).evacuate([this] { return cluster_.any_node(); });
  });
}

void ShellCluster::signal(Scope target, int signal) {
  const RequestId id{std::uint64_t{1} << 63 | ++kills_, 1};
  cluster_.on(place_.node, [=](Node& node) {
    node.kernel().kill(id, {target, {.signal = static_cast<std::uint8_t>(signal)}}, [](Result<>) {});
  });
}

bool ShellCluster::has_processes() const {
  return std::ranges::any_of(cluster_.nodes(), [&](NodeId id) {
    Node* node = cluster_.node(id);
    return node != nullptr && !cluster_.is_dead(node->roster().self()) && node->kernel().resident_count() > 0;
  });
}

// A process on its way between nodes is resident on neither, so the job has ended only if none turns up.
bool ShellCluster::finish(Duration limit) {
  const Duration deadline = cluster_.now() + limit;
  const auto is_quiet = [&] { return !has_processes() && client_.is_flushed(); };
  while (!is_over_ && cluster_.run_until(is_quiet, deadline - cluster_.now())) {
    is_over_ = !cluster_.run_until([&] { return !is_quiet(); }, status_ ? 1s : 15s);
  }
  return is_over_;
}

std::map<std::string, std::size_t> ShellCluster::leftovers() {
  disconnect(ClientPlace::State::gone);
  cluster_.run_for(25s);
  std::map<std::string, std::size_t> left;
  for (const NodeId id : cluster_.nodes()) {
    if (cluster_.node(id) == nullptr) continue;
    const auto& locality = cluster_.layers<Layers>(id).locality;
    if (locality != nullptr && locality->size() > 0) left["ties"] += locality->size();
    for (const auto& [table, size] : streams(id).census()) {
      if (size > 0) left[table] += size;
    }
  }
  return left;
}

}  // namespace vproc::sim
