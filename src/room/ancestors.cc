#include "room/ancestors.h"

#include "base/callbacks.h"

namespace vproc::room {
namespace {

constexpr Duration review_period = 1s;  // Nothing announces that a drain has parted a family.
constexpr Duration review_after_arrival = 100ms, rest_after_refusal = 5s;
// A review looks at all that wait here. It must leave most of the time to a drain that brings 100,000.
constexpr Duration rest_for_each = 10us;
// 20,000 real wrappers would take all the memory or PIDs of the script's machine.
constexpr std::size_t most_programs_taken = 2048;

}  // namespace

struct Ancestors::Offer {
  static constexpr std::string_view name = "TakeBackAncestor";
  Pid process;
  bool is_program = false;
};

struct Ancestors::Outcome {
  static constexpr std::string_view name = "AncestorTakenBack";
  Pid process;
  bool has_moved = false;
};

Ancestors::Ancestors(const Roster& roster, Timers& timers, Post& post, Kernel& kernel)
    : roster_(roster), timers_(timers), post_(post), kernel_(kernel), review_timer_(timers, [this] {
        review();
      }) {
  post.on<Offer>([this](Incarnation from, const Offer& offer) { on(from, offer); });
  post.on<Outcome>([this](Incarnation, const Outcome& outcome) { on(outcome); });
  add_listener(kernel.hooks().moved, [this](const Vproc& process, NodeId) {
    if (!Kernel::waits_for_need(process)) return;
    kernel_.note_need(process);
    waiting_.insert(process.pid());
    review_timer_.set_within(review_after_arrival + rest_for_each * std::ssize(waiting_));
  });
}

void Ancestors::gather_for(const Vproc& need) {
  kernel_.note_need(need);
  const Pid parent = need.ppid();
  if (parent == leader_of(need.job().id) || kernel_.find(parent) == nullptr) return;
  if (waiting_.insert(parent).second) look_at(parent);
  review_timer_.set_within(review_period);
}

void Ancestors::look_at(Pid parent) {
  const Vproc* resident = kernel_.find(parent);
  if (resident == nullptr || resident->job().place == PlacePolicy::here) return;
  if (Kernel::waits_for_need(*resident)) kernel_.note_need(*resident);  // Its parent may have come after it.
  const Vproc& eldest = kernel_.eldest_ancestor_here(*resident);
  const NodeId to = kernel_.node_of_parent(eldest);
  if (to == roster_.here() || !roster_.accepts_work(to) || Kernel::is_interrupted(eldest)) return;
  const auto [errand, is_new] = errands_.try_emplace(eldest.pid(), Errand{roster_.incarnation_of(to)});
  errand->second.parents.insert(parent);
  if (is_new)
    post_.send(to,
               Offer{eldest.pid(), kernel_.pproc_of(*kernel_.find(eldest.pid())).kind() == HostKind::native});
}

void Ancestors::on(Incarnation from, const Offer& offer) {
  if (offer.is_program && programs_taken_.size() + programs_coming_ >= most_programs_taken)
    return post_.send(from, Outcome{offer.process});
  programs_coming_ += offer.is_program ? 1 : 0;
  const auto moved = [this, from, offer](const MoveResult& result) {
    programs_coming_ -= offer.is_program ? 1 : 0;
    if (result && offer.is_program) programs_taken_.insert(offer.process);
    review_timer_.set_within(review_period);
    post_.send(from, Outcome{offer.process, result.has_value()});
  };
  kernel_.migrate(offer.process, roster_.self(), MovePurpose::to_parent, false, moved);
}

void Ancestors::on(const Outcome& outcome) {
  const auto errand = errands_.find(outcome.process);
  if (errand == errands_.end()) return;
  errand->second.retry_at = timers_.now() + rest_after_refusal;
  if (!outcome.has_moved) return;
  const auto done = errands_.extract(errand);
  for (const Pid parent : done.mapped().parents) look_at(parent);
}

void Ancestors::review() {
  std::erase_if(programs_taken_, [this](Pid program) { return kernel_.find(program) == nullptr; });
  std::erase_if(errands_, [this](const auto& entry) {
    return entry.second.retry_at <= timers_.now() || !roster_.is_alive(entry.second.to);
  });
  std::erase_if(waiting_, [this](Pid pid) {
    const Vproc* process = kernel_.find(pid);
    return process == nullptr || !Kernel::waits_for_need(*process);
  });
  for (const Pid parent : waiting_) look_at(parent);
  if (!waiting_.empty() || !errands_.empty() || !programs_taken_.empty()) review_timer_.set(review_period);
}

}  // namespace vproc::room
