#include "history/informant.h"

#include <algorithm>

namespace vproc::history {
namespace {

constexpr Duration review_period = 15s;

}  // namespace

Informant::Informant(Roster& roster, Timers& timers, Post& post, Kernel& kernel, room::Room& room)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      room_(room),
      review_timer_(timers, [this] { review(); }),
      due_timer_(timers, [this] { testify(); }) {
  room.hooks().sent = std::bind_front(&Informant::on_sent, this);
  kernel.hooks().need_ended = [this](const Job& job, Pid pid, Incarnation host, Status status,
                                     const Usage& usage) {
    on_ended(job, {pid, host, status, room_.wall_time(), usage.user_us + usage.system_us});
  };
  roster.on_change([this](const ViewChange&) {
    if (roster_.last_loss() == roster_.view().number) review();
  });
}

void Informant::on_sent(Vproc& process, Incarnation host) {
  std::optional<Attempt> attempt = kernel_.pproc_of(process).next_attempt();
  if (!attempt) return;
  attempt->as_of = room_.wall_time();
  attempt->started = attempt->as_of;
  attempt->node = host.node;
  attempt->machine = room_.machine_of(host.node);
  notes_on(host).sent.add(timers_.now(),
                          {JobFacts::of(process.job()), roster_.view().number, std::move(*attempt)});
}

void Informant::on_ended(const Job& job, const progress::Testimony::End& end) {
  if (end.host == roster_.self()) return;
  if (!roster_.is_alive(end.host)) return testimony_on(JobFacts::of(job)).ends.push_back(end);
  notes_on(end.host).ends.add(timers_.now(), {JobFacts::of(job), end});
}

Informant::Notes& Informant::notes_on(Incarnation host) {
  if (!review_timer_.is_set()) review_timer_.set(review_period);
  return hosts_[host];
}

progress::Testimony& Informant::testimony_on(const JobFacts& job) {
  due_timer_.set_within(0s);
  return due_.try_emplace(job.id, Deposition{job}).first->second.testimony;
}

// While etcd is stalled, a silent node may wait for its verdict for any time.
void Informant::review() {
  std::erase_if(hosts_, [this](const auto& entry) {
    const auto& [host, notes] = entry;
    if (roster_.is_alive(host)) {
      return notes.sent.is_stale(timers_.now()) && notes.ends.is_stale(timers_.now()) &&
             !roster_.is_suspect(host.node);
    }
    for (const auto& [time, note] : notes.sent) {
      progress::Testimony& testimony = testimony_on(note.job);
      testimony.sent.push_back(note.attempt);
      testimony.hosts[host] = note.view;
    }
    for (const auto& [time, note] : notes.ends) testimony_on(note.job).ends.push_back(note.end);
    return true;
  });
  if (!hosts_.empty()) review_timer_.set_within(review_period);
}

void Informant::testify() {
  for (auto& [job, deposition] : std::exchange(due_, {})) {
    deposition.sent = room_.wall_time();
    for (const NodeId node : roster_.view().coordinators) {
      if (roster_.is_up(node)) post_.send(node, deposition, Urgency::prompt, Bearing::none());
    }
  }
}

}  // namespace vproc::history
