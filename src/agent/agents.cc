#include "agent/agents.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>

#include "os/self.h"

namespace vproc::agent {
namespace {

constexpr Duration sweep_period = 250ms;
constexpr Duration line_period = 5ms;  // Nothing announces that an agent has become idle.
constexpr int agents_idle_sweeps = 4;
constexpr int spawners_idle_sweeps = 8;
// Thousands of shells may write in one turn, so a long backlog alone proves nothing against an agent.
constexpr std::size_t long_backlog = 4 * largest_message;
constexpr int deaf_agents_sweeps = 20;
constexpr std::size_t most_unsent = 1 << 30;

// The last quarter of our descriptors is kept from agents, so that they cannot cut the node off from its
// peers.
bool is_reserved(const os::Fd& fd) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && static_cast<rlim_t>(fd.get()) >= limit.rlim_cur / 4 * 3;
}

std::size_t most_agents(const UserLimits& limits, Purpose purpose) {
  const std::size_t spare = limits.agents / 16 + 1;
  if (purpose == Purpose::programs) return SIZE_MAX;
  return limits.agents + (purpose == Purpose::files ? spare : 2 * spare);
}

bool is_idle(const std::shared_ptr<AgentLink>& link) { return link.use_count() == 1 && link->backlog() == 0; }

AgentLink::Loss failure_to_start(int error) {
  return {is_no_answer(error) ? error : agent_lost,
          fmt::format("it could not be started: {}", describe_errno(error))};
}

std::string reason_for(Channel::Failure failure) {
  if (failure == Channel::Failure::nonsense) return "it sent a message that made no sense";
  return failure == Channel::Failure::unread ? "it stopped reading its messages"
                                             : "it was killed, or crashed";
}

}  // namespace

void AgentLink::kill(pid_t real_pid) {
  if (agents_ != nullptr && agents_->spawner_) agents_->spawner_->send(KillProgram{job_.id, real_pid});
}

void AgentLink::lose(Loss loss) {
  if (agents_ == nullptr) return;
  Agents& agents = *agents_;
  loss.was_in_use = weak_from_this().use_count() > 1;
  auto self = shared_from_this();
  end(std::move(loss));
  agents.links_.erase(job_.id);
  agents.unstarted_.erase(job_.id);
  agents.announce_loss(std::move(self));
}

void AgentLink::end(Loss loss) {
  agents_ = nullptr;
  loss_ = std::move(loss);
  if (tripwire_) shutdown(tripwire_.get(), SHUT_RDWR);
  tripwire_ = os::Fd();
  channel_->close();
  in_process_.reset();
}

Agents::Agents(boost::asio::io_context& loop, Deliver deliver, UserLimits limits, int lifeline)
    : loop_(loop),
      deliver_(std::move(deliver)),
      limits_(limits),
      lifeline_(lifeline),
      permits_(limits.agents),
      line_timer_(loop),
      sweep_timer_(loop) {
  on<NotStarted>([](AgentLink& link, NotStarted report) { link.lose(failure_to_start(report.error)); });
  on<Chores>([](AgentLink& link, Chores chores) { link.has_chores_ = chores.has_any; });
}

Agents::Agents(boost::asio::io_context& loop, Deliver deliver, InProcess in_process)
    : Agents(loop, std::move(deliver), UserLimits{}) {
  in_process_ = std::move(in_process);
}

Agents::~Agents() {
  links_.merge(unstarted_);
  for (const auto& [job, link] : std::exchange(links_, {})) link->end({agent_lost, "its node has stopped"});
}

OrErrno<std::shared_ptr<AgentLink>> Agents::of(const Job& job, Purpose purpose) {
  if (const auto known = links_.find(job.id); known != links_.end()) {
    known->second->idle_sweeps_ = 0;
    known->second->last_asked_ = ++requests_;
    return known->second;
  }
  const auto [entry, is_new] = unstarted_.try_emplace(job.id);
  if (is_new) {
    entry->second.reset(new AgentLink(*this, job));
    entry->second->channel_ = Channel::unconnected(loop_, hooks_for(*entry->second));
    if (greet_) greet_(*entry->second);
  }
  std::shared_ptr<AgentLink> link = entry->second;
  if (!is_new && purpose == Purpose::files) return link;
  const OrErrno<bool> started = lines_.contains({job.uid, purpose}) ? false : try_to_start(link, purpose);
  if (!started) return tl::unexpected(started.error());
  if (!*started) {
    lines_[{job.uid, purpose}].push_back(job.id);
    start_waiting_later();
  }
  return link;
}

// False if it must wait. After an error it is lost.
OrErrno<bool> Agents::try_to_start(const std::shared_ptr<AgentLink>& link, Purpose purpose) {
  if (thin_out(link->job().uid, limits_.agents - 1) >= most_agents(limits_, purpose)) return false;
  auto [ours, theirs] = os::socket_pair(SOCK_STREAM);
  OrErrno<void> started;
  if (!ours || is_reserved(theirs)) {
    started = tl::unexpected(ours ? ENFILE : errno);
    if (!links_.empty()) {
      thin_out(std::nullopt, links_.size() - 1);
      return false;
    }
  } else if (in_process_) {
    start_in_process(*link, std::move(theirs));
  } else {
    started = start_process(*link, std::move(theirs));
  }
  if (!started) {
    link->lose(failure_to_start(started.error()));
    return tl::unexpected(started.error());
  }
  link->channel_->connect(std::move(ours));
  link->last_asked_ = ++requests_;
  links_.insert(unstarted_.extract(link->job().id));
  if (!in_process_) sweep_later();
  return true;
}

void Agents::start_waiting() {
  will_start_waiting_ = false;
  for (auto& [key, line] : lines_) {
    for (; !line.empty(); line.pop_front()) {
      const auto first = unstarted_.find(line.front());
      if (first == unstarted_.end()) continue;
      if (first->second.use_count() == 1) {
        unstarted_.extract(first).mapped()->end({agent_lost, "it was not wanted"});
      } else if (!try_to_start(std::shared_ptr(first->second), key.second).value_or(true)) {
        break;
      }
    }
  }
  std::erase_if(lines_, [](const auto& entry) { return entry.second.empty(); });
  if (!lines_.empty()) start_waiting_later();
}

void Agents::start_waiting_later() {
  if (std::exchange(will_start_waiting_, true)) return;
  line_timer_.expires_after(line_period);
  const auto step = lifetime_.guard([this] { start_waiting(); });
  line_timer_.async_wait(lifetime_.guard([this, step](const auto&) { deliver_(step); }));
}

// Works towards having only `wanted` agents, of one user's or in all, and gives how many there are at most.
// Idle ones end at once. Then those that were asked for longest ago are made idle, if they can be.
std::size_t Agents::thin_out(std::optional<Uid> user, std::size_t wanted) {
  if (links_.size() <= wanted) return links_.size();
  std::vector<Links::iterator> running;
  for (auto entry = links_.begin(); entry != links_.end(); ++entry) {
    if (!user || entry->second->job().uid == *user) running.push_back(entry);
  }
  std::ranges::sort(running, {}, [](Links::iterator entry) {
    return std::pair(!is_idle(entry->second), entry->second->last_asked_);
  });
  std::size_t left = running.size(), leaving = 0;
  for (const Links::iterator entry : running) {
    if (left - leaving <= wanted) break;
    bool may_end = false;
    if (is_idle(entry->second)) {
      links_.extract(entry).mapped()->end({agent_lost, "it was idle"});
      --left;
    } else if (!permits_.is_granted(entry->first)) {
      let_go_(entry->first, may_end);
    }
    leaving += may_end ? 1 : 0;
  }
  return left;
}

std::shared_ptr<AgentLink> Agents::find(JobId job) const {
  const auto found = links_.find(job);
  return found == links_.end() || found->second->loss() ? nullptr : found->second;
}

// The spawner has made that group the owner of the tripwire.
std::map<pid_t, JobId> Agents::groups() const {
  std::map<pid_t, JobId> jobs;
  for (const auto& [job, link] : links_) {
    f_owner_ex owner{};
    if (fcntl(link->tripwire_.get(), F_GETOWN_EX, &owner) == 0) jobs[owner.pid] = job;
  }
  return jobs;
}

OrErrno<void> Agents::start_process(AgentLink& link, os::Fd agents_end) {
  if (!spawner_) {
    auto started =
        SpawnerLink::start(loop_, lease_deadline_, lifeline_, farm_tmp_, [this] { lose_spawner(); });
    if (!started) return tl::unexpected(started.error());
    spawner_ = std::move(*started);
    sweep_later();
  }
  auto [ours, theirs] = os::socket_pair(SOCK_STREAM);
  if (!ours) return tl::unexpected(errno);
  os::Fd copy(fcntl(ours.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return tl::unexpected(errno);
  std::vector<os::Fd> descriptors;
  descriptors.push_back(std::move(agents_end));
  descriptors.push_back(std::move(theirs));
  descriptors.push_back(std::move(copy));
  spawner_->send(setting_for(link.job()), std::move(descriptors));
  link.tripwire_ = std::move(ours);
  return {};
}

void Agents::start_in_process(AgentLink& link, os::Fd agents_end) {
  struct Whole {
    std::unique_ptr<Agent> agent;
    std::shared_ptr<void> parts;
  };
  const auto whole = std::make_shared<Whole>();
  const auto let_node_run = [this, &link] {
    link.channel_->receive();
    in_process_->take_turn();
    link.channel_->flush();
  };
  whole->agent = std::make_unique<Agent>(
      loop_, link.job(), std::move(agents_end),
      Agent::Surroundings{.on_end = [] {}, .let_node_run = let_node_run, .helper = in_process_->helper});
  whole->parts = in_process_->make_parts(*whole->agent);
  link.in_process_ = whole;
  link.agent_in_process_ = whole->agent.get();
}

void AgentLink::keep_in_step() {
  if (in_process_ == nullptr) return;
  channel_->flush();
  agent_in_process_->channel().take_urgent();
}

// The channel is closed before its link can be destroyed, and then calls no hook.
Channel::Hooks Agents::hooks_for(AgentLink& link) {
  return {.deliver = deliver_,
          .message =
              [this, &link](Kind kind, std::string_view bytes) {
                const auto held = link.shared_from_this();
                try {
                  return handlers_.handle(link, kind, bytes);
                } catch (const std::exception& error) {  // No error in one job's call may end the daemon.
                  link.dismiss(fmt::format("its node could not serve it: {}", error.what()));
                  return true;
                }
              },
          .failed = [&link](Channel::Failure failure) { link.dismiss(reason_for(failure)); },
          .most_unsent = most_unsent};
}

void Agents::lose_spawner() {
  while (!links_.empty()) links_.begin()->second->dismiss("the node's spawner was killed");
  spawner_.reset();
}

// By way of the loop, so that no listener runs inside whoever dismissed the agent.
void Agents::announce_loss(std::shared_ptr<AgentLink> link) {
  boost::asio::post(loop_, lifetime_.guard([this, link = std::move(link)] {
    deliver_(lifetime_.guard([this, link] {
      for (const auto& listener : listeners_) listener(*link);
    }));
  }));
}

void Agents::renew_lease(Duration deadline) {
  lease_deadline_ = deadline;
  if (spawner_) spawner_->renew_lease(deadline);
}

void Agents::sweep_later() {
  sweeps_without_agents_ = links_.empty() ? sweeps_without_agents_ + 1 : 0;
  if (will_sweep_) return;
  will_sweep_ = true;
  sweep_timer_.expires_after(sweep_period);
  sweep_timer_.async_wait(lifetime_.guard([this](const auto&) { sweep(); }));
}

void Agents::dismiss_the_deaf() {
  const bool are_frozen = os::boot_time() >= lease_deadline_;
  std::vector<std::shared_ptr<AgentLink>> deaf;
  for (const auto& [job, link] : links_) {
    const std::uint64_t written = link->channel_->bytes_written();
    const bool has_read = std::exchange(link->written_by_last_sweep_, written) != written;
    link->deaf_sweeps_ =
        are_frozen || has_read || link->backlog() < long_backlog ? 0 : link->deaf_sweeps_ + 1;
    if (link->deaf_sweeps_ >= deaf_agents_sweeps) deaf.push_back(link);
  }
  for (const auto& link : deaf) link->dismiss(reason_for(Channel::Failure::unread));
}

void Agents::sweep() {
  will_sweep_ = false;
  dismiss_the_deaf();
  for (const auto& [job, link] : links_) {
    link->idle_sweeps_ = is_idle(link) && !link->has_chores_ ? link->idle_sweeps_ + 1 : 0;
    if (link->idle_sweeps_ > agents_idle_sweeps) link->end({agent_lost, "it was idle"});
  }
  std::erase_if(links_, [](const auto& entry) { return entry.second->loss().has_value(); });
  if (links_.empty() && sweeps_without_agents_ >= spawners_idle_sweeps) {
    if (keeps_spawner_) return;
    spawner_.reset();
  }
  if (spawner_) sweep_later();
}

}  // namespace vproc::agent
