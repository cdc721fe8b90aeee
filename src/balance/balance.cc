#include "balance/balance.h"

#include <algorithm>

#include "room/matcher.h"
#include "room/parking_lot.h"

namespace vproc::balance {
namespace {

constexpr Duration order_patience = 10s;

// A semaphore serves only its maker's family, who are tied to it themselves. Whoever uses a socket or a FIFO
// is taken to it, and admitted.
bool may_serve_others(const Things::value_type& tie) {
  const auto& [thing, bond] = tie;
  using enum Thing::Kind;
  return bond.use == Bond::Use::made && thing.kind != semaphore && thing.kind != socket && thing.kind != fifo;
}

}  // namespace

struct Balance::DrainOrder {
  static constexpr std::string_view name = "DrainOrder";
  std::uint64_t order;
  DrainWish wish;
  std::optional<DrainTurn> turn;
  std::optional<Uid> user;
};
struct Balance::DrainReport {
  static constexpr std::string_view name = "DrainReport";
  std::uint64_t order;
  std::optional<Error> error;
  DrainAnswer answer;
};

Balance::Balance(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
                 room::Room& room, const room::MemoryWatch& memory, Closing closing, std::uint64_t seed)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      room_(room),
      memory_(memory),
      closing_(std::move(closing)),
      placer_(roster, timers, seed),
      balancer_(roster, timers, post, *this),
      drain_(roster, timers, barrier, *this, placer_),
      deadline_(roster, timers, kernel, room, drain_) {
  kernel.hooks().place = [this](const Vproc& child, const Birth& birth) {
    return placer_.place(child.job().place, birth);
  };
  kernel.hooks().is_sealed = [this] { return drain_.is_sealed() || deadline_.has_begun_to_end_work(); };
  kernel.hooks().tied_process_ended = [this](Pid pid, std::function<void()> go_on) {
    drain_.move_company_of(pid, std::move(go_on));
  };
  kernel.hooks().crowded = [this] { return placer_.crowded(); };
  roster.on_change([this](const ViewChange&) {
    const Settings settings = Settings::in(roster_.view());
    balancer_.configure(settings);
    room_.matcher().allow_moves(settings.enabled);
    if (roster_.is_draining(roster_.here())) return;
    refuges_.clear();
    is_opening_ = false;
  });
  drain_.add_duty([this] {
    // A process that is still here at this stage has been named as stuck.
    const bool done = kernel_.is_dispensable() || kernel_.resident_count() > 0;
    return DrainProgress{done ? "" : "moves, signals and exit reports to finish"};
  });
  post.on<DrainOrder>([this](Incarnation from, const DrainOrder& order) { post_.send(from, answer(order)); });
  post.on<DrainReport>([this](Incarnation, DrainReport report) {
    if (report.error) return finish(report.order, fail(*report.error));
    finish(report.order, std::move(report.answer));
  });
}

Load Balance::measure(const LoadHints& hints) {
  placer_.set_crowded(hints.crowded.unpack());
  return balancer_.measure(hints);
}

std::vector<Resident> Balance::running() const {
  std::vector<Vproc*> processes = kernel_.running();
  std::erase_if(processes, [](const Vproc* process) { return Kernel::tenancy_of(*process) != nullptr; });
  std::vector<Resident> residents = describe(processes);
  std::ranges::sort(residents, {}, &Resident::pid);
  return residents;
}

std::vector<Resident> Balance::describe(const std::vector<Vproc*>& processes) const {
  std::vector<Resident> residents;
  residents.reserve(processes.size());
  for (Vproc* process : processes) {
    const bool leads = process->pgid() == group_led_by(process->pid());
    const bool pinned = process->job().place == PlacePolicy::here || Kernel::waits_for_need(*process);
    const bool is_tenant = Kernel::tenancy_of(*process) != nullptr;
    residents.push_back({.pid = process->pid(),
                         .pinned = pinned || (!is_tenant && room_.queue().has_any_of(process->job().id)),
                         .costly = leads || kernel_.pproc_of(*process).kind() == HostKind::native,
                         .bytes = kernel_.pproc_of(*process).move_cost(),
                         .is_tenant = is_tenant,
                         .job = process->job().id,
                         .is_anchor = is_anchor(*process)});
  }
  return residents;
}

// Under a deadline, whatever stayed with an anchor might be ended with it.
bool Balance::is_anchor(const Vproc& process) const {
  if (!roster_.is_draining(roster_.here()) || deadline_.is_set()) return false;
  const Ties* ties = Kernel::ties_of(process);
  return ties != nullptr && ties->things() != nullptr &&
         std::ranges::any_of(*ties->things(), may_serve_others);
}

// An anchor whose own things have all ended may have to stay with another.
void Balance::move(Pid pid, NodeId to, std::function<void(MoveResult)> done) {
  Vproc* process = kernel_.find(pid);
  TieKeeper* const keeper = kernel_.hooks().ties;
  if (process == nullptr || keeper == nullptr || !is_anchor(*process)) return send(pid, to, std::move(done));
  keeper->check(*process, [this, pid, to, done = std::move(done)](const std::string&) {
    const Vproc* checked = kernel_.find(pid);
    if (checked == nullptr || is_anchor(*checked)) return send(pid, to, done);
    done(tl::unexpected(MoveError{Error::unavailable}));
  });
}

void Balance::send(Pid pid, NodeId to, std::function<void(MoveResult)> done) {
  Vproc* process = kernel_.find(pid);
  if (process == nullptr) return done(tl::unexpected(MoveError{Error::no_such_process}));
  if (deadline_.has_signalled(pid))
    return done(tl::unexpected(MoveError{Error::refused, "it has been told to end"}));
  if (Kernel::tenancy_of(*process) != nullptr) return room_.move_away(*process, std::move(done));
  const bool is_queued = kernel_.pproc_of(*process).waits_for() || room::is_in_lot(*process);
  if (is_queued || Kernel::waits_for_need(*process)) {
    // The balancer may have chosen it before it began to wait.
    if (!roster_.is_draining(roster_.here()))
      return done(tl::unexpected(MoveError{Error::refused, "it stays with its script"}));
    to = refuge_for(*process, to);
  }
  if (is_queued) {
    const NodeId home = kernel_.node_of_parent(*process);
    return kernel_.migrate(pid, {roster_.accepts_work(home) ? home : to}, MovePurpose::to_parent, false,
                           std::move(done));
  }
  kernel_.migrate(root_uid, pid, to, std::move(done));
}

// A script and all that waits with it go to one node, or the loss of any of several would end its frames.
NodeId Balance::refuge_for(const Vproc& process, NodeId offered) {
  if (drain_.was_refused(process.pid())) return offered;
  NodeId& refuge = refuges_.try_emplace(process.job().id, offered).first->second;
  if (!roster_.accepts_work(refuge) || roster_.is_suspect(refuge)) refuge = offered;
  return refuge;
}

void Balance::order_drain(NodeId node, const DrainWish& wish, std::optional<DrainTurn> turn, Progress done,
                          std::optional<Uid> user) {
  if (!roster_.is_up(node)) return done(fail(Error::no_such_node));
  const std::uint64_t number = ++last_order_;
  Order& order = orders_[number];
  order.done = std::move(done);
  order.patience =
      std::make_unique<Timer>(timers_, [this, number] { finish(number, fail(Error::unavailable)); });
  order.patience->set(order_patience);
  post_.send(node, DrainOrder{number, wish, turn, user});
}

Balance::DrainReport Balance::answer(const DrainOrder& order) {
  const ViewNumber since = roster_.self().since;
  const Result<DrainWish> permitted = closing_.permit(order.wish, order.user);
  if (!permitted) return {order.order, permitted.error()};
  if (!order.turn)
    return {.order = order.order, .answer = {{since, turns_.next()}, {.waiting_for = "the order"}}};
  if (order.turn->since != since) return {order.order, Error::unavailable};
  if (!turns_.has_given(order.turn->number)) return {order.order, Error::invalid};
  const std::optional<DrainWish> wish = turns_.admit(order.turn->number, *permitted);
  if (!wish) return {order.order, Error::refused};
  closing_.note_order(*wish, order.user);
  return {.order = order.order, .answer = {*order.turn, obey(*wish)}};
}

DrainProgress Balance::obey(const DrainWish& wish) {
  // A wish to open cannot be taken back, since it may be in a view that is being stored.
  const bool opens = !wish.draining || is_opening_;
  closing_.set_draining(!opens);
  if (opens) {
    is_opening_ = roster_.is_draining(roster_.here());
    deadline_.cancel();
    if (closing_.set_drain_reason("") && !roster_.is_draining(roster_.here())) return {};
    return {.waiting_for = "the coordinators to open it to work"};
  }
  if (wish.deadline) deadline_.set(*wish.deadline);
  if (!wish.reason.empty() && !closing_.set_drain_reason(wish.reason))
    return {.waiting_for = "the coordinators to record the reason"};
  DrainProgress progress = drain_.progress();
  if (deadline_.is_set() && progress.waiting_for.empty() && kernel_.resident_count() != 0)
    progress.waiting_for = "what cannot move to end, as it must by the deadline";
  return progress;
}

void Balance::finish(std::uint64_t order, Result<DrainAnswer> progress) {
  if (const auto entry = orders_.extract(order)) entry.mapped().done(std::move(progress));
}

}  // namespace vproc::balance
