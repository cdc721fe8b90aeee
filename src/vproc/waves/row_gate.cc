#include "vproc/waves/row_gate.h"

#include "base/invariant.h"
#include "base/wait_group.h"

namespace vproc {

struct RowGate::Show {
  static constexpr std::string_view name = "ShowRows";
  std::uint64_t token;
  RequestId wave;
  ListFindings found;
};
struct RowGate::Seen {
  static constexpr std::string_view name = "RowsSeen";
  std::uint64_t token;
};

RowGate::RowGate(const Roster& roster, Post& post, ActiveWaves& active_waves)
    : roster_(roster), post_(post), active_waves_(active_waves) {
  post.on<Show>([this](Incarnation from, Show&& show) {
    active_waves_.add_findings(show.wave, {.details = std::move(show.found)});
    post_.send(from, Seen{show.token}, Urgency::prompt, Bearing::none());
  });
  post.on<Seen>([this](Incarnation, Seen seen) {
    if (const auto unseen = unseen_.extract(seen.token)) unseen.mapped().done();
  });
}

void RowGate::show(const Resident& process, std::function<void()> done) {
  show(process, process.unlisted_up_to, std::move(done));
}

void RowGate::show_again(const Resident& process, std::function<void()> done) {
  show(process, active_waves_.latest(), std::move(done));
}

void RowGate::show(const Resident& process, std::uint64_t up_to, std::function<void()> done) {
  const WaitGroup seen(std::move(done));
  for (auto& [wave, found] : active_waves_.listings_of(process, up_to)) {
    RARE("a process waits until a lister has its row");
    unseen_[++last_token_] = {wave.started_on, seen.add()};
    active_waves_.introduce(wave.started_on.node, wave.id);
    post_.send(wave.started_on, Show{last_token_, wave.id, std::move(found)}, Urgency::prompt,
               Bearing::of(process.pv.job));
  }
  seen.close();
}

// By post, so that no move goes on in the middle of a change of view.
void RowGate::on_view() {
  for (const auto& [token, unseen] : unseen_) {
    if (!roster_.is_alive(unseen.lister)) post_.send(roster_.here(), Seen{token});
  }
}

}  // namespace vproc
