#include "observe/events.h"

#include "base/callbacks.h"

namespace vproc::observe {
namespace {

constexpr Duration suspicion_pace = 250ms;

}  // namespace

struct Events::Interest {
  static constexpr std::string_view name = "EventInterest";
  bool wanted;
};
struct Events::News {
  static constexpr std::string_view name = "EventNews";
  Event event;
};

Events::Events(Roster& roster, Timers& timers, Post& post, Kernel& kernel)
    : roster_(roster), post_(post), suspicion_poll_(timers, [this] { compare_nodes(); }) {
  using enum Event::Kind;
  add_listener(kernel.hooks().moved, [this](const Vproc& process, NodeId from) {
    ++arrivals_;
    publish({moved, roster_.here(), from, process.pid().number, process.job().id.number});
  });
  add_listener(kernel.hooks().lost, std::bind_front(&Events::tell_of_loss, this));
  add_listener(kernel.hooks().leader_exited, [this](const LeaderExit& exit) {
    tell_of_leaders_end(exit.job, roster_.here(), exit.status);
  });
  post.on<Interest>([this](Incarnation from, Interest interest) {
    if (interest.wanted) watchers_.insert(from.node);
    if (!interest.wanted) watchers_.erase(from.node);
  });
  post.on<News>([this](Incarnation, const News& news) { tell_listeners(news.event); });
  roster.on_change([this](const ViewChange& change) {
    std::erase_if(watchers_, [&](NodeId node) { return change.has_died(node); });
    if (!listeners_.empty()) compare_nodes();
  });
}

std::uint64_t Events::watch(Listener listener) {
  if (listeners_.empty()) {
    standings_ = standings();
    for (const Member& member : roster_.view().members) post_.send(member.node, Interest{true});
    suspicion_poll_.set(suspicion_pace);
  }
  listeners_[++last_token_] = std::move(listener);
  return last_token_;
}

void Events::unwatch(std::uint64_t token) {
  if (listeners_.erase(token) == 0 || !listeners_.empty()) return;
  for (const Member& member : roster_.view().members) post_.send(member.node, Interest{false}, Urgency::lazy);
  suspicion_poll_.cancel();
}

void Events::tell_of_leaders_end(JobId job, NodeId node, Status status) {
  publish({.kind = Event::Kind::leader_ended,
           .node = node,
           .pid = job.number,
           .job = job.number,
           .status = status});
}

void Events::tell_of_loss(Pid process, JobId job, NodeId node) {
  ++losses_;
  publish({.kind = Event::Kind::lost, .node = node, .pid = process.number, .job = job.number});
}

void Events::publish(const Event& event) {
  for (const NodeId watcher : watchers_) post_.send(watcher, News{event}, Urgency::lazy);
}

void Events::tell_listeners(const Event& event) const {
  for (const auto& [token, listener] : listeners_) listener(event);
}

std::map<NodeId, Events::Standing> Events::standings() const {
  std::map<NodeId, Standing> nodes;
  for (const Member& member : roster_.view().members) {
    nodes[member.node] = {member.since, member.draining, roster_.is_suspect(member.node)};
  }
  return nodes;
}

void Events::compare_nodes() {
  using enum Event::Kind;
  std::map<NodeId, Standing> before = std::exchange(standings_, standings());
  std::erase_if(before, [&](const auto& entry) {
    const bool died = !roster_.is_alive({entry.first, entry.second.since});
    if (died) tell_listeners({node_down, entry.first});
    return died;
  });
  const auto kind_of = [](const Standing& is) {
    return is.suspect ? node_suspect : is.draining ? node_draining : node_up;
  };
  for (const auto& [node, standing] : standings_) {
    const auto was = before.find(node);
    if (was == before.end()) post_.send(node, Interest{true});
    if (was == before.end() || kind_of(was->second) != kind_of(standing))
      tell_listeners({kind_of(standing), node});
  }
  suspicion_poll_.set(suspicion_pace);
}

}  // namespace vproc::observe
