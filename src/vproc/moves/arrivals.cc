#include "vproc/moves/arrivals.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "vproc/core.h"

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

Arrivals::Arrivals(Core& core) : core_(core), timer_(core.timers, [this] { prepare_all(); }) {
  Post& post = core.post;
  post.on<move::Propose>([this](Incarnation from, const move::Propose& proposal) {
    core_.post.send(from, move::Verdict{proposal.pid, proposal.attempt, refusal()});
  });
  post.on<move::Image>([this](Incarnation from, const move::Image& image) { on(from, image); });
  post.on<move::Abort>([this](Incarnation from, const move::Abort& abort) {
    arriving_.erase({from, abort.attempt});
  });
  post.on<move::Commit>([this](Incarnation from, move::Commit&& commit) { on(from, std::move(commit)); });
  core.roster.on_change([this](const ViewChange&) {
    absl::erase_if(arriving_, [&](const auto& entry) { return !core_.roster.is_alive(entry.first.first); });
  });
}

std::optional<std::string> Arrivals::refusal() const {
  const NodeId here = core_.roster.here();
  if (core_.roster.is_draining(here)) return fmt::format("node {} is draining", number_of(here));
  if (core_.residents.size() >= core_.options.max_residents)
    return fmt::format("node {} is full", number_of(here));
  return std::nullopt;
}

std::unique_ptr<Pproc> Arrivals::restore(HostKind kind, Reader& image, NodeId from,
                                         KernelHooks::Confirm& holdings) {
  const auto host = core_.hosts.find(kind);
  std::unique_ptr<Pproc> pproc;
  const auto read = [&] { pproc = host->second->restore(image, from); };
  if (host != core_.hosts.end() && image.ok()) holdings = core_.hooks.watch_holdings(std::ref(read));
  if (pproc == nullptr) image.reject();
  return image.ok() ? std::move(pproc) : nullptr;
}

void Arrivals::on(Incarnation from, const move::Image& message) {
  const std::string sent_ahead = core_.large_images.take(from, message.sent_ahead);
  Reader image(message.sent_ahead != 0 ? sent_ahead : message.image);
  if (message.follows_outline) return complete(from, message, image);
  move::Verdict refused{message.pv.pid, message.attempt, refusal()};
  if (const auto error = core_.users.refusal(core_.users.of(message.job.uid), core_.residents.size())) {
    refused.refusal = fmt::format("on node {}, {}", number_of(core_.roster.here()), describe(*error));
    return core_.post.send(from, refused);
  }
  const Scheduler::Stopwatch stopwatch(core_.scheduler, message.job);
  KernelHooks::Confirm holdings;
  std::unique_ptr<Pproc> pproc = restore(message.host, image, from.node, holdings);
  if (pproc == nullptr) refused.refusal = "the destination cannot read its image";
  if (refused.refusal) return core_.post.send(from, refused);

  auto copy = std::make_unique<Resident>(core_, message.pv, std::make_shared<const Job>(message.job));
  copy->residency = Residency::arriving;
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
  const Scheduler::Stopwatch stopwatch(core_.scheduler, message.job);
  Resident& copy = *arriving->second.copy;
  copy.pv = message.pv;
  std::optional<std::string> refused = refusal();
  const auto read = [&] {
    if (!copy.pproc->complete(rest, from.node)) refused = "the destination cannot read its image";
  };
  if (!refused) arriving->second.holdings = core_.hooks.watch_holdings(std::ref(read));
  if (!refused) return prepare_all();
  core_.post.send(from, move::Verdict{message.pv.pid, message.attempt, refused});
  arriving_.erase(arriving);
}

void Arrivals::prepare_all() {
  absl::erase_if(unprepared_, [this](const Key& key) {
    const auto arriving = arriving_.find(key);
    if (arriving == arriving_.end()) return true;
    const Resident& copy = *arriving->second.copy;
    const Pproc::Freeze state = copy.pproc->prepare();
    if (state.state == Pproc::Freeze::State::not_yet) return false;
    const auto refused =
        state.state == Pproc::Freeze::State::frozen ? std::nullopt : std::optional(state.reason);
    core_.post.send(key.first, move::Verdict{copy.pv.pid, key.second, refused});
    if (refused) arriving_.erase(arriving);
    return true;
  });
}

std::unique_ptr<Resident> Arrivals::copy_for(Incarnation from, const move::Commit& commit,
                                             const move::Parcel& parcel, Reader& images,
                                             KernelHooks::Confirm& holdings) {
  const auto job = commit.jobs.find(parcel.pv.job);
  if (job == commit.jobs.end() || job->second.id != job->first) return nullptr;
  if (core_.residents.find(Pid{parcel.pv.pid.number}) != nullptr) return nullptr;
  if (commit.attempt != 0) {
    auto prepared = arriving_.extract({from, commit.attempt});
    if (!prepared) return nullptr;
    holdings = std::move(prepared.mapped().holdings);
    prepared.mapped().copy->pv = parcel.pv;
    return std::move(prepared.mapped().copy);
  }
  const Presence* known = core_.presences.find(Scope::of(parcel.pv.job));
  auto copy = std::make_unique<Resident>(
      core_, parcel.pv, known != nullptr ? known->job : std::make_shared<const Job>(job->second));
  copy->residency = Residency::arriving;
  copy->pproc = restore(parcel.host, images, from.node, holdings);
  if (copy->pproc == nullptr) {
    copy->pproc = std::make_unique<Unreadable>();
    copy->dying = Status::killed(SIGKILL);
  }
  copy->pproc->bind(*copy);
  return copy;
}

void Arrivals::on(Incarnation from, move::Commit&& commit) {
  const bool placement = commit.attempt == 0;
  const std::string sent_ahead = core_.large_images.take(from, commit.sent_ahead);
  if (commit.sent_ahead != 0) commit.images = sent_ahead;
  std::optional<Scheduler::Stopwatch> stopwatch;
  if (commit.images.size() > User::small_image && commit.jobs.size() == 1) {
    stopwatch.emplace(core_.scheduler, commit.jobs.begin()->second);
  }
  Reader images(commit.images);
  NodeSet origins;
  std::vector<KernelHooks::Confirm> unconfirmed;
  for (move::Parcel& parcel : commit.parcels) {
    KernelHooks::Confirm holdings;
    std::unique_ptr<Resident> copy = copy_for(from, commit, parcel, images, holdings);
    if (holdings) unconfirmed.push_back(std::move(holdings));
    if (copy == nullptr) continue;  // No correct peer sends such a thing.
    Resident& process = core_.residents.admit(std::move(copy), parcel.parent);
    unpack(process, parcel, commit);
    origins |= origins_to_confirm(process, from.node);
    if (process.is_orphan()) unconfirmed.push_back(core_.hooks.await_orphans_known);
    if (!placement || process.pv.changes != 0) core_.parents.report(process);
    if (!placement) {
      core_.parents.announce(process);
      if (core_.hooks.moved && !commit.is_for_start) core_.hooks.moved(process, from.node);
    } else if (core_.parents.is_in_doubt(process.pv.parent.pid)) {
      RARE("child is placed across a view change");
      core_.parents.check_alive(process.pv.parent.pid);
    }
  }
  if (placement) {
    for (const auto& [id, job] : commit.jobs) core_.full_nodes.on_placed(from.node, job.uid);
  }
  // Only now: had they gone into the presences first, an arrival would look as if it had had our waves.
  for (const auto& [scope, marks] : commit.marks) {
    if (Presence* presence = core_.presences.find(scope)) presence->marks.merge(marks);
    core_.waves.age_marks_later();
  }

  const auto confirmed = after_all(unconfirmed.size() + 1, [this, from, ticket = commit.ticket] {
    core_.post.send(from, move::Landed{ticket});
  });
  for (const auto& confirm : unconfirmed) confirm(confirmed);
  core_.claims.confirm(origins, confirmed);
}

// Our claim on a PID that the source itself tracks needs no confirmation: it gets there ahead of Landed.
// A place in a node set always does, since the confirmation is what brings us the active waves.
NodeSet Arrivals::origins_to_confirm(const Resident& process, NodeId source) const {
  NodeSet origins = core_.presences.unconfirmed_origins(process.presence);
  if (process.group_roles != 0) origins.set(number_of(process.pv.pgid.origin()));
  const auto note = [&](Pid pid) {
    if (pid.origin() != source) origins.set(number_of(pid.origin()));
  };
  note(process.pv.pid);
  if (!process.children) return origins;
  for (const auto& entry : process.children->entries()) {
    note(entry.child.pid);
    origins |= core_.presences.unconfirmed_origins(std::array{entry.group, entry.session});
  }
  return origins;
}

void Arrivals::unpack(Resident& process, move::Parcel& parcel, const move::Commit& commit) {
  core_.debts.adopt(process, parcel.backlog);
  if (parcel.more) {
    process.extras() = std::move(*parcel.more);
    if (process.is_tenant() && core_.hooks.room != nullptr) core_.hooks.room->on_entered(process);
    core_.waves.age_marks_later();
    if (process.has_ties() && core_.hooks.ties != nullptr) core_.hooks.ties->watch();
  }
  for (const SignalInfo& info : parcel.signals) {
    if (!process.signals) process.signals = std::make_unique<PendingSignals>(process.memory());
    if (is_signal(info.signal)) process.signals->push(info);
  }
  static const Marks none;
  core_.waves.on_arrival(process, [&](Scope scope) -> const Marks& {
    const auto marks = commit.marks.find(scope);
    return marks == commit.marks.end() ? none : marks->second;
  });
  if (!parcel.children.empty()) process.child_table().usage = std::move(parcel.children_usage);
  core_.children.adopt(process, parcel.children);
  core_.calls.restart_if_lost(process);
}

}  // namespace vproc
