#include "vproc/core.h"

#include <functional>

namespace vproc {
namespace {

// Every way in which a part reaches one above it.
void connect_events(Core& core) {
  core.tracker.claimed.connect([&core](const Claim& claim, NodeId node) {
    core.reviews.on_claimed(claim);
    if (claim.role != Role::job) return;
    core.job_ends.on_joined(job_led_by(claim.id), node);
    core.job_sizes.on_joined(job_led_by(claim.id), node);
  });
  core.tracker.emptied.connect([&core](const Claim& claim) {
    core.reviews.on_emptied(claim);
    if (claim.role != Role::job) return;
    core.job_ends.on_emptied(job_led_by(claim.id));
    core.job_sizes.on_emptied(job_led_by(claim.id));
  });
  core.tracker.recovered.connect([&core] {
    core.forks.on_recovered();
    core.hooks.ready();
  });
  core.presences.created.connect(std::bind_front(&ActiveWaves::mark_active, &core.active_waves));
  core.presences.idle.connect(std::bind_front(&ActiveWaves::on_idle, &core.active_waves));
  core.presences.leaving.connect(std::bind_front(&ActiveWaves::on_leaving, &core.active_waves));
  core.scheduler.arriving_copy_woken.connect(std::bind_front(&Arrivals::wake, &core.arrivals));
  core.group_roles.updated.connect(std::bind_front(&ActiveWaves::on_standing, &core.active_waves));
  core.seeker.found.connect(
      [&core](const std::vector<Scope>& scopes, NodeId node, Seeker::Broadcast broadcast) {
        core.courier.on_found(scopes, node);
        core.resolver.on_found(scopes, node, broadcast);
      });
  core.courier.request_arrived.connect(std::bind_front(&Dispatcher::dispatch, &core.dispatcher));
  core.parents.parent_ended.connect(std::bind_front(&Signals::on_parent_ended, &core.signals));
  core.exits.died.connect([&core](Resident& process, Stage before) {
    core.moves.abandon(process, {Error::no_such_process});
    if (before == Stage::newborn) core.newborns.keep(process);
  });
  core.signals.interrupted.connect(std::bind_front(&Moves::postpone, &core.moves));
  core.active_waves.hang_up_arrived.connect(std::bind_front(&Reviews::on_hang_up, &core.reviews));
  core.children.child_ended.connect(std::bind_front(&Calls::on_child_ended, &core.calls));
  core.launches.wait_ended.connect(std::bind_front(&Newborns::look_again, &core.newborns));
  core.arrivals.arrived.connect(std::bind_front(&Calls::restart_if_lost, &core.calls));
}

void on_view(Core& core, const ViewChange& change) {
  // Trackers are known, and claims repeated to them, before anything else is sent.
  core.tracker.on_view(change);
  core.hand_offs.on_view();
  core.claims.on_view();
  // Then what was under way is asked again, restarted or given up.
  core.debts.on_view();
  core.kept_jobs.on_view(change);
  core.courier.on_view(change);
  core.resolver.on_view();
  core.active_waves.on_view();
  if (change.died.any()) core.in_flight.on_verdict();
  core.row_gate.on_view();
  core.wave_tree.on_view(change);
  core.wave_sender.on_view(change);
  core.calls.on_view(change);
  core.large_images.on_view();
  core.full_nodes.on_view(change);
  core.arrivals.on_view();
  core.moves.on_view();
  // Then parents and children find out who has been lost.
  core.children.on_view(change);
  core.parents.on_view(change);
  // Last, what trackers keep for one view only is begun afresh.
  core.orphaned_groups.on_view();
  core.reviews.on_view();
  core.job_ends.on_view();
  core.job_sizes.on_view();
}

}  // namespace

void Core::connect() {
  residents.make = std::bind_front(&SystemCalls::make_resident, &system_calls);
  connect_events(*this);
  roster.on_change([this](const ViewChange& change) { on_view(*this, change); });
  barrier.on_settled([this] { tracker.on_settled(); });
}

}  // namespace vproc
