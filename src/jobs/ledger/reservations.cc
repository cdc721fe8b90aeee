#include "jobs/ledger/reservations.h"

#include "jobs/ledger/in_steps.h"

namespace vproc::ledger {

struct Reservations::Ask {
  static constexpr std::string_view name = "AskIfJobsReserved";
  ViewNumber term;
};
struct Reservations::InForce {
  static constexpr std::string_view name = "JobsReserved";
  ViewNumber term;
};

Reservations::Reservations(Context& context, const std::function<void(std::function<void()>)>& await_load)
    : context_(context), timer_(context.timers, [this] { release_some(); }) {
  context.on<Ask>([this, await_load](NodeId from, Ask ask) {
    const auto answer = [this, asker = context_.roster.incarnation_of(from), ask] {
      context_.post.send(asker, InForce{ask.term});
    };
    await_load([this, answer] { context_.kernel.await_claims(answer); });
  });
  context.on<InForce>([this](NodeId from, InForce) {
    if (context_.is_everyone(in_force_.set(context_.seat_of(from)))) release_some();
  });
}

void Reservations::on_new_term() {
  in_force_.reset();
  timer_.cancel();
  if (!kept_.empty()) context_.tell_coordinators(Ask{context_.term()});
}

void Reservations::release_some() {
  for (std::size_t left = jobs_in_a_step; left > 0 && !kept_.empty(); --left) {
    context_.kernel.unreserve(kept_.back());
    kept_.pop_back();
  }
  if (!kept_.empty()) timer_.set(between_steps);
}

}  // namespace vproc::ledger
