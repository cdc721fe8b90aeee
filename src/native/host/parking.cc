// Parking is a move whose memory goes by way of a file, the *tape*. In between, the process is a stand-in
// that no agent knows of, with the rest of its image and its streams. Whichever stand-in has the tape when
// the process runs again, or ends, removes it.
#include <fmt/core.h>

#include <numeric>
#include <random>

#include "files/own_tapes.h"
#include "files/real_files.h"
#include "native/host/stand_in.h"

namespace vproc::stand_in {
namespace {

// A job's TMPDIR is shared, and is removed with the job. Only on a single machine is /var/tmp writable
// without one.
std::string choose_tape(const Vproc& process, std::string_view cluster) {
  std::random_device random;
  const Job& job = process.job();
  const std::string start = job.tmpdir.empty() ? files::own_tapes_of(cluster, job.id)
                                               : fmt::format("{}/{}", job.tmpdir, files::tape_prefix);
  return fmt::format("{}{}-{:08x}{:08x}", start, process.pid().number, random(), random());
}

}  // namespace

Pproc::Freeze StandIn::park() {
  if (!is_unstarted() && state_.order != bridge::Order::freeze && !objection_to_leaving()) {
    run_again();
    state_.tape = tape_.path = choose_tape(*self_, services_->cluster);
  }
  return freeze(no_node);
}

void StandIn::on(const bridge::Taping& /*progress*/) {
  if (move_waits_since_) await_move_step();
}

std::unique_ptr<Pproc> StandIn::shed() {
  permit_.reset();
  if (is_unstarted()) return nullptr;
  Image image = *std::exchange(image_, std::nullopt);
  image.cpu_us = footprint_.cpu_us;
  image.tape = tape_;
  for (const bridge::IoKey key : unanswered_) image.unanswered.push_back(ios_->take(key));
  return std::make_unique<StandIn>(services_, std::move(image));
}

Pproc::Freeze StandIn::unpark() {
  if (tape_.path.empty()) return {};
  if (!is_unstarted()) return freeze_state();
  const auto agent = has_permit() ? JobAgent::of(services_, self_->job()) : tl::unexpected(too_many_agents);
  if (!agent) return {Freeze::State::refused, std::string(describe_errno(agent.error()))};
  Image kept{command_, image_->origin, image_->streams};
  unanswered_.resize(image_->unanswered.size());
  std::iota(unanswered_.begin(), unanswered_.end(), 1);
  state_.order = bridge::Order::prepare;
  start();
  if (is_unstarted()) {
    state_.order = bridge::Order::run;
  } else {
    image_ = std::move(kept);
  }
  return {Freeze::State::not_yet};
}

void StandIn::remove_tape() {
  state_.tape.clear();
  if (tape_.path.empty()) return;
  services_->files.tend(self_->job(), local::Unlink{std::exchange(tape_, {}).path}, [](const auto&) {});
}

}  // namespace vproc::stand_in
