#include "vproc/moves/arrivals.h"

#include "base/invariant.h"
#include "base/wait_group.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

// Stands in for a newborn whose image could not be read, just long enough for it to be reported killed.
class Unreadable final : public Pproc {
  HostKind kind() const override { return HostKind::probe; }
  std::string command() const override { return "<unreadable>"; }
  void bind(Vproc& /*self*/) override {}
  void run() override {}
  void save(Writer& /*image*/, NodeId /*to*/) override {}
};

}  // namespace

Arrivals::Arrivals(const Roster& roster, Timers& timers, Post& post, const KernelOptions& options,
                   const KernelHooks& hooks, const Hosts& hosts, Claims& claims, Users& users,
                   const Presences& presences, Scheduler& scheduler, Residents& residents, const Debts& debts,
                   Parents& parents, Exits& exits, ActiveWaves& active_waves, Children& children,
                   LargeImages& large_images, FullNodes& full_nodes, Launches& launches,
                   JobNotices& job_notices)
    : roster_(roster),
      timers_(timers),
      post_(post),
      options_(options),
      hooks_(hooks),
      hosts_(hosts),
      claims_(claims),
      users_(users),
      presences_(presences),
      scheduler_(scheduler),
      residents_(residents),
      debts_(debts),
      parents_(parents),
      exits_(exits),
      active_waves_(active_waves),
      children_(children),
      large_images_(large_images),
      full_nodes_(full_nodes),
      launches_(launches),
      job_notices_(job_notices),
      timer_(timers, [this] { prepare_all(); }) {
  post.on<move::Propose>([this](Incarnation from, const move::Propose& proposal) {
    post_.send(from, move::Reply{proposal.pid, proposal.attempt, refusal(proposal.is_to_thing)},
               Urgency::prompt, Bearing::none());
  });
  post.on<move::Image>([this](Incarnation from, const move::Image& image) { on(from, image); });
  post.on<move::Abort>([this](Incarnation from, const move::Abort& abort) {
    arriving_.erase({from, abort.attempt});
  });
  post.on<move::Commit>([this](Incarnation from, move::Commit&& commit) { on(from, std::move(commit)); });
}

std::optional<std::string> Arrivals::refusal(bool is_to_thing) const {
  const NodeId here = roster_.here();
  if (roster_.is_draining(here) && (!is_to_thing || hooks_.is_sealed()))
    return fmt::format("node {} is draining", number_of(here));
  if (residents_.size() >= options_.max_residents) return fmt::format("node {} is full", number_of(here));
  return std::nullopt;
}

std::unique_ptr<Pproc> Arrivals::restore(HostKind kind, Reader& image, NodeId from,
                                         KernelHooks::Confirm& holdings) {
  const auto host = hosts_.find(kind);
  std::unique_ptr<Pproc> pproc;
  const auto read = [&] { pproc = host->second->restore(image, from); };
  if (host != hosts_.end() && image.ok()) holdings = hooks_.watch_holdings(std::ref(read));
  if (pproc == nullptr) image.reject();
  return image.ok() ? std::move(pproc) : nullptr;
}

void Arrivals::on(Incarnation from, const move::Image& message) {
  const std::string sent_ahead = large_images_.take(from, message.sent_ahead);
  Reader image(message.sent_ahead != 0 ? sent_ahead : message.image);
  if (message.follows_outline) return complete(from, message, image);
  move::Reply refused{message.pv.pid, message.attempt, refusal(message.is_to_thing)};
  if (const auto error = users_.refusal(users_.of(message.job.uid), residents_.size())) {
    refused.refusal = fmt::format("on node {}, {}", number_of(roster_.here()), describe(*error));
    return post_.send(from, refused);
  }
  const Scheduler::Stopwatch stopwatch(scheduler_, message.job);
  KernelHooks::Confirm holdings;
  std::unique_ptr<Pproc> pproc = restore(message.host, image, from.node, holdings);
  if (pproc == nullptr) refused.refusal = "the destination cannot read its image";
  if (refused.refusal) return post_.send(from, refused);

  auto copy = residents_.make(message.pv, std::make_shared<const Job>(message.job));

  copy->pproc = std::move(pproc);
  copy->pproc->bind(*copy);
  arriving_[{from, message.attempt}] = {std::move(copy), std::move(holdings)};
  unprepared_.insert({from, message.attempt});
  prepare_all();
}

// If the copy is gone, its refusal is on the way to the source.
void Arrivals::complete(Incarnation from, const move::Image& message, Reader& rest) {
  const auto arriving = arriving_.find({from, message.attempt});
  if (arriving == arriving_.end()) return;
  const Scheduler::Stopwatch stopwatch(scheduler_, message.job);
  Resident& copy = *arriving->second.copy;
  copy.pv = message.pv;
  std::optional<std::string> refused = refusal(message.is_to_thing);
  const auto read = [&] {
    if (!copy.pproc->complete(rest, from.node)) refused = "the destination cannot read its image";
  };
  if (!refused) arriving->second.holdings = hooks_.watch_holdings(std::ref(read));
  if (!refused) return prepare_all();
  post_.send(from, move::Reply{message.pv.pid, message.attempt, refused});
  arriving_.erase(arriving);
}

bool Arrivals::has_agreed_to(Pid process) const {
  return std::ranges::any_of(arriving_, [&](const auto& entry) {
    return entry.second.copy->pv.pid == process && !unprepared_.contains(entry.first);
  });
}

void Arrivals::prepare_all() {
  absl::erase_if(unprepared_, [this](const Key& key) {
    const auto arriving = arriving_.find(key);
    if (arriving == arriving_.end()) return true;
    const Resident& copy = *arriving->second.copy;
    if (copy.pv.pid == leader_of(copy.pv.job) && hooks_.shuts_out_leader(copy.pv.job)) return false;
    const Pproc::Freeze state = copy.pproc->prepare();
    if (state.state == Pproc::Freeze::State::not_yet) return false;
    const auto refused =
        state.state == Pproc::Freeze::State::frozen ? std::nullopt : std::optional(state.reason);
    post_.send(key.first, move::Reply{copy.pv.pid, key.second, refused}, Urgency::prompt, Bearing::none());
    if (refused) arriving_.erase(arriving);
    return true;
  });
}

std::unique_ptr<Resident> Arrivals::copy_for(Incarnation from, const move::Commit& commit,
                                             const move::Parcel& parcel, Reader& images,
                                             KernelHooks::Confirm& holdings) {
  const auto job = commit.jobs.find(parcel.pv.job);
  if (job == commit.jobs.end() || job->second.id != job->first) return nullptr;
  if (residents_.find(Pid{parcel.pv.pid.number}) != nullptr) return nullptr;
  if (commit.attempt != 0) {
    auto prepared = arriving_.extract({from, commit.attempt});
    if (!prepared) return nullptr;
    holdings = std::move(prepared.mapped().holdings);
    prepared.mapped().copy->pv = parcel.pv;
    return std::move(prepared.mapped().copy);
  }
  const Presence* known = presences_.find(Scope::of(parcel.pv.job));
  auto copy =
      residents_.make(parcel.pv, known != nullptr ? known->job : std::make_shared<const Job>(job->second));

  copy->pproc = restore(parcel.host, images, from.node, holdings);
  if (copy->pproc == nullptr) {
    copy->pproc = std::make_unique<Unreadable>();
  }
  copy->pproc->bind(*copy);
  return copy;
}

void Arrivals::on(Incarnation from, move::Commit&& commit) {
  const bool placement = commit.attempt == 0;
  const std::string sent_ahead = large_images_.take(from, commit.sent_ahead);
  if (commit.sent_ahead != 0) commit.images = sent_ahead;
  std::optional<Scheduler::Stopwatch> stopwatch;
  if (commit.images.size() > User::small_image && commit.jobs.size() == 1) {
    stopwatch.emplace(scheduler_, commit.jobs.begin()->second);
  }
  Reader images(commit.images);
  NodeSet origins;
  std::vector<Pid> pids;
  pids.reserve(commit.parcels.size());
  std::vector<KernelHooks::Confirm> unconfirmed;
  for (move::Parcel& parcel : commit.parcels) {
    KernelHooks::Confirm holdings;
    std::unique_ptr<Resident> copy = copy_for(from, commit, parcel, images, holdings);
    if (holdings) unconfirmed.push_back(std::move(holdings));
    PROTOCOL_INVARIANT(copy != nullptr,
                       "node {} commits process {}, which is here already or was never prepared",
                       number_of(from.node), parcel.pv.pid.number);
    if (copy == nullptr) continue;
    Resident& process = residents_.admit(std::move(copy), parcel.parent);
    ++process.unconfirmed_arrivals;
    pids.push_back(process.pv.pid);
    if (dynamic_cast<const Unreadable*>(process.pproc.get()) != nullptr)
      exits_.begin(process, Status::killed(SIGKILL));
    unpack(process, parcel, commit);
    origins |= origins_to_confirm(process, from.node);
    if (placement) launches_.expect_children_of(process);
    if (process.is_orphan()) unconfirmed.push_back(hooks_.await_orphans_known);
    if (!placement || process.pv.changes != 0) parents_.report(process);
    if (!placement) {
      parents_.announce(process);
      if (hooks_.moved && !commit.is_for_start) hooks_.moved(process, from.node);
    } else if (parents_.is_in_doubt(process.pv.parent.pid)) {
      RARE("child is placed across a view change");
      parents_.check_alive(process.pv.parent.pid);
    }
  }
  if (placement) {
    for (const auto& [id, job] : commit.jobs) full_nodes_.on_placed(from.node, job.uid);
  }
  // The marks go into the presences last. Otherwise an arrival would look as if it had had our waves.
  for (const auto& [scope, marks] : commit.marks) {
    if (Presence* presence = presences_.find(scope)) presence->marks.merge(marks);
    active_waves_.age_marks_later();
  }

  std::vector<std::function<void()>> once_landed;
  for (const auto& [id, job] : commit.jobs) {
    if (auto then = hooks_.landing(from, id)) once_landed.push_back(std::move(then));
  }
  land_when_confirmed(from, commit, std::move(pids), origins, unconfirmed, std::move(once_landed));
}

// The source lets go of its claims and descriptors when it hears this, and the processes may move on.
void Arrivals::land_when_confirmed(Incarnation source, const move::Commit& commit, std::vector<Pid> pids,
                                   const NodeSet& origins, const std::vector<KernelHooks::Confirm>& others,
                                   std::vector<std::function<void()>> once_landed) {
  std::vector<std::pair<NodeId, Claims::Sequence>> claimed;
  for (const NodeId origin : nodes_in(origins)) claimed.emplace_back(origin, claims_.sequence(origin));
  const WaitGroup confirmed([this, source, token = commit.token, bearing = commit.bearing(),
                             pids = std::move(pids), claimed = std::move(claimed),
                             once_landed = std::move(once_landed)] {
    for (const auto& [origin, sequence] : claimed) {
      INVARIANT(claims_.is_confirmed(origin, sequence),
                "a move lands before the tracker of origin {} has our claims", number_of(origin));
    }
    for (const Pid pid : pids) {
      Resident* process = residents_.find(pid);
      if (process == nullptr) continue;
      --process->unconfirmed_arrivals;
      process->unlisted_up_to = active_waves_.latest();
    }
    post_.send(source, move::Landed{token}, launches_.awaits(source.node) ? Urgency::lazy : Urgency::prompt,
               bearing);
    for (const auto& then : once_landed) then();
  });
  for (const auto& confirm : others) confirm(confirmed.add());
  claims_.confirm(origins, confirmed.add());
  confirmed.close();
}

// Our claim on a PID that the source itself tracks needs no confirmation: it gets there ahead of Landed,
// and if this node dies first the source makes a ghost of its own.
// A place in a node set always does, since the confirmation is what brings us the active waves.
NodeSet Arrivals::origins_to_confirm(const Resident& process, NodeId source) const {
  NodeSet origins = presences_.unconfirmed_origins(process.presence);
  if (process.group_roles != 0) origins.set(number_of(process.pv.pgid.origin()));
  const auto note = [&](Pid pid) {
    if (pid.origin() != source) origins.set(number_of(pid.origin()));
  };
  note(process.pv.pid);
  if (process.extras) {
    for (const auto& [child, deposit] : process.extras->deposits)
      std::ranges::for_each(deposit.ids_with(child), note);
  }
  if (!process.children) return origins;
  for (const auto& entry : process.children->entries()) {
    note(entry.child.pid);
    origins |= presences_.unconfirmed_origins(std::array{entry.group, entry.session});
  }
  return origins;
}

void Arrivals::unpack(Resident& process, move::Parcel& parcel, const move::Commit& commit) {
  debts_.adopt(process, parcel.backlog);
  job_notices_.adopt(process, parcel.notices);
  if (process.debt != 0) debts_.backlogs().note_arrival(process.pv.job, process.debt);
  if (parcel.extras) {
    process.ensure_extras() = std::move(*parcel.extras);
    if (process.extras->alarm) process.extras->alarm->shift(timers_.now().time_since_epoch());
    process.extras->marks.charge_to(process.memory());
    if (process.undertaking() != nullptr) process.undertaking()->charge_to(process.memory());
    if (process.is_tenant() && hooks_.room != nullptr) hooks_.room->on_entered(process);
    active_waves_.age_marks_later();
    if (process.has_ties() && hooks_.ties != nullptr) hooks_.ties->watch();
  }
  for (const SignalInfo& info : parcel.signals) {
    if (!process.signals) process.signals = std::make_unique<PendingSignals>(process.memory());
    if (is_signal(info.signal)) process.signals->push(info);
  }
  active_waves_.enrol(process, parcel.children, commit.latecomers);
  static const Marks none;
  active_waves_.on_arrival(process, [&](Scope scope) -> const Marks& {
    const auto marks = commit.marks.find(scope);
    return marks == commit.marks.end() ? none : marks->second;
  });
  if (!parcel.children.empty()) process.child_table().usage = std::move(parcel.children_usage);
  children_.adopt(process, parcel.children);
  arrived(process);
}

void Arrivals::on_view() {
  absl::erase_if(arriving_, [&](const auto& entry) { return !roster_.is_alive(entry.first.first); });
}

}  // namespace vproc
