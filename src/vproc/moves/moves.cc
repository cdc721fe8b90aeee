#include "vproc/moves/moves.h"

#include "base/invariant.h"
#include "vproc/moves/pins.h"

namespace vproc {
namespace {

constexpr Duration watch_interval = 100ms;
constexpr Duration usual_stop = 200ms;  // Most jobs have ended this long after a Ctrl-C.

request::Answer about_node(Error error, NodeId node, std::string_view what) {
  return {error, fmt::format("node {} {}", number_of(node), what)};
}

bool would_leave_its_room(const Resident& process, MovePurpose purpose) {
  return process.is_tenant() && purpose < MovePurpose::to_room;
}

// A proposal only spares a process a freeze in vain. The destination has just granted this one its room, and
// may still refuse its image.
bool has_been_invited(const Resident& process, const request::Move& request) {
  return request.purpose == MovePurpose::to_room && !request.is_to_thing && process.is_tenant() &&
         process.extras->tenancy->is_on_its_way && process.pproc->kind() != HostKind::native;
}

// A real program may be frozen for as long as its memory takes to copy, which could use up its grace. The
// grace ends in its death, so a move waits, and then finds it gone.
bool is_in_its_grace(const Resident& process) {
  return process.presence[Resident::in_job]->is_interrupted && process.pproc->kind() == HostKind::native;
}

bool was_just_interrupted(const Resident& process, Instant now) {
  const Presence& job = *process.presence[Resident::in_job];
  return job.is_interrupted && now < job.interrupted_at + usual_stop;
}

bool is_waiting_to_go_to(const Resident& process, NodeId node) {
  if (!process.extras || !process.extras->call) return false;
  const auto* move = std::get_if<Call::Migrate>(&process.extras->call->what);
  return move != nullptr && move->process == process.pv.pid && move->to == node;
}

}  // namespace

Moves::Moves(const Roster& roster, Timers& timers, Post& post, const KernelHooks& hooks, Claims& claims,
             HandOffs& hand_offs, const Presences& presences, Scheduler& scheduler,
             const ParentLinks& parent_links, const Residents& residents, const InFlight& in_flight,
             Debts& debts, Courier& courier, Parents& parents, const ActiveWaves& active_waves,
             RowGate& row_gate, LargeImages& large_images, Departures& departures)
    : roster_(roster),
      timers_(timers),
      post_(post),
      hooks_(hooks),
      claims_(claims),
      hand_offs_(hand_offs),
      presences_(presences),
      scheduler_(scheduler),
      parent_links_(parent_links),
      residents_(residents),
      in_flight_(in_flight),
      debts_(debts),
      courier_(courier),
      parents_(parents),
      active_waves_(active_waves),
      row_gate_(row_gate),
      large_images_(large_images),
      departures_(departures),
      queue_(post, roster, timers),
      watch_(timers, [this] { give_up_on_silent_nodes(); }) {
  post.on<move::Reply>([this](Incarnation, const move::Reply& reply) { on(reply); });
}

std::optional<request::Answer> Moves::objection(const Resident& process, const request::Move& request) const {
  if (!may_control(request.caller, process.job().uid)) return request::Answer{Error::not_permitted};
  const bool is_for_attempt =
      request.is_by_hand && !process.is_tenant() && process.pproc && process.pproc->attempt() != 0;
  if (request.to == roster_.here() && !is_for_attempt) return request::Answer{};
  const Member* member = roster_.find(request.to);
  if (member == nullptr) return about_node(Error::no_such_node, request.to, "is not up");
  if (request.since != 0 && request.since != member->since)
    return about_node(Error::unavailable, request.to, "has started again");
  if (member->draining && !request.is_to_thing) return about_node(Error::refused, request.to, "is draining");
  if (!member->takes_work) return about_node(Error::refused, request.to, "takes no work");
  if (member->capacity.is_transient && !process.is_tenant() && request.purpose != MovePurpose::to_holder)
    return about_node(Error::refused, request.to, "is transient, and runs only needs");
  // A program that waits for its own move, as at its start, would otherwise spend its whole grace waiting.
  if (is_in_its_grace(process) && is_waiting_to_go_to(process, request.to))
    return request::Answer{Error::refused, "its job has been interrupted, and is about to end"};
  return std::nullopt;
}

void Moves::begin(Resident& process, const request::Move& request, ReturnAddress back) {
  const Pvproc& pv = process.pv;
  const bool is_busy = moves_.contains(pv.pid) || !process.state.is(Stage::settled);
  const auto answer = objection(process, request);
  if (is_busy || (!answer && !queue_.is_next(pv.pid, back))) {
    RARE("move waits its turn");
    if (may_control(request.caller, process.job().uid))
      queue_.join(pv.pid, back, is_waiting_to_go_to(process, request.to));
    return courier_.bounce(back);
  }
  queue_.leave(pv.pid, back);
  if (answer) return courier_.answer(back, *answer);
  if (roster_.is_suspect(request.to) || is_in_its_grace(process)) return courier_.bounce(back);
  // The user is waiting for it to end, and its children's exits would have to chase it. Nor should
  // the asker's next tries compete with those exits.
  if (was_just_interrupted(process, timers_.now()) && !is_waiting_to_go_to(process, request.to))
    return courier_.bounce(back, no_node, Urgency::lazy);
  // A subreaper would ignore the report of this move until it has the process in its table.
  if (process.awaits_adoption) return courier_.bounce(back);
  if (would_leave_its_room(process, request.purpose) || (request.is_by_hand && process.pproc->attempt() != 0))
    return move_with_need(process, request, back);

  const move::Attempt attempt = ++last_attempt_;
  process.moving_to = roster_.incarnation_of(request.to);
  moves_[pv.pid] = {back, process.moving_to, attempt};
  watch_.set_within(watch_interval);
  const auto consented = [this, pid = pv.pid, attempt] { consent(pid, attempt); };
  const bool heeds_ties = hooks_.ties != nullptr && !request.force && !roster_.is_on_this_machine(request.to);
  const bool checks_ties = heeds_ties && hooks_.ties->may_keep(process);
  moves_[pv.pid].heeds_ties = heeds_ties;
  moves_[pv.pid].purpose = request.purpose;
  moves_[pv.pid].is_to_thing = request.is_to_thing;
  process.pproc->expect_move(request.force);
  if (checks_ties) ++moves_[pv.pid].consents_left;
  if (has_been_invited(process, request)) {
    --moves_[pv.pid].consents_left;
  } else {
    post_.send(request.to, move::Propose{pv.pid, attempt, request.is_to_thing}, Urgency::prompt,
               Bearing::none());
  }
  parents_.report(process, consented);
  const HandOffs::Names names = moves_[pv.pid].names = hand_offs_.name(pv.pid, pv.job, request.to);
  claims_.confirm(unconfirmed_origins(process) | hand_offs_.unconfirmed_origins(names), consented);
  if (checks_ties) hooks_.ties->check(process, unless_tied(pv.pid, [consented](Resident&) { consented(); }));
}

void Moves::move_with_need(Resident& tenant, const request::Move& request, ReturnAddress back) {
  if (request.purpose != MovePurpose::asked || hooks_.room == nullptr)
    return courier_.answer(back, {Error::refused, "it has been granted room"});
  hooks_.room->move(tenant, request.to, request.force, courier_.answerer(back), request.is_to_thing);
}

TieKeeper::OnChecked Moves::unless_tied(Pid pid, std::function<void(Resident&)> go_on) {
  return [this, pid, attempt = moves_.at(pid).attempt, go_on = std::move(go_on)](const std::string& reason) {
    Resident* process = moving(pid, attempt);
    if (process == nullptr) return;
    if (reason.empty()) return go_on(*process);
    RARE("tied process stays");
    abandon(*process,
            {Error::refused, fmt::format("it is tied to machine {}: {}", roster_.machine(), reason)});
    process->pproc->on_found_tied();
  };
}

NodeSet Moves::unconfirmed_origins(const Resident& process) const {
  NodeSet origins = presences_.unconfirmed_origins(process.presence);
  if (!process.children) return origins;
  for (const auto& entry : process.children->entries()) {
    origins |= presences_.unconfirmed_origins(std::array{entry.group, entry.session});
  }
  return origins;
}

Resident* Moves::moving(Pid pid, move::Attempt attempt) const {
  const auto move = moves_.find(pid);
  return move != moves_.end() && move->second.attempt == attempt ? residents_.find(pid) : nullptr;
}

void Moves::consent(Pid pid, move::Attempt attempt) {
  Resident* process = moving(pid, attempt);
  if (process == nullptr || --moves_.at(pid).consents_left != 0) return;
  if (is_pinned(*process, in_flight_, active_waves_) || process->must_wait_to_be_saved())
    return postpone(*process);
  Move& move = moves_.at(pid);
  if (std::exchange(move.has_shown_rows, true)) return freeze(*process);
  // Last, since the confirmation of its arrival may have brought a listing.
  ++move.consents_left;
  row_gate_.show(*process, [this, pid, attempt] { consent(pid, attempt); });
}

void Moves::freeze(Resident& process) {
  Move& move = moves_.at(process.pv.pid);
  // The process may have been granted room since the move began.
  if (would_leave_its_room(process, move.purpose)) return postpone(process);
  move.step = Move::Step::freezing;
  process.state.become(Stage::frozen, process.pv.pid);
  advance(process);
}

void Moves::advance(Resident& process) {
  Move& move = moves_.at(process.pv.pid);
  if (move.step != Move::Step::freezing) return;
  debts_.add_debt_of_act(process);
  debts_.add_last_debt(process);
  if (debts_.holds_up(process, Debts::IfStalled::pass)) return;
  if (debts_.forbids_move(process, roster_.is_draining(roster_.here()))) return postpone(process);
  const Pproc::Freeze freeze = process.pproc->freeze(move.to.node);
  if (freeze.state == Pproc::Freeze::State::not_yet || !process.state.is(Stage::frozen)) return;
  if (freeze.state == Pproc::Freeze::State::refused) return refuse(process, freeze.reason);
  if (freeze.state == Pproc::Freeze::State::outlined && move.purpose != MovePurpose::trial)
    return copy_ahead(process);
  if (!move.heeds_ties || !hooks_.ties->may_keep(process)) return send_image(process);
  move.step = Move::Step::releasing;
  const auto released = [this, to = move.to.node](Resident& frozen) {
    // A call that had stalled is in flight again if its client has come back meanwhile.
    if (frozen.pproc->freeze(to).state == Pproc::Freeze::State::not_yet) return postpone(frozen);
    send_image(frozen);
  };
  hooks_.ties->release(process, unless_tied(process.pv.pid, released));
}

void Moves::send_image(Resident& process) {
  Move& move = moves_.at(process.pv.pid);
  if (move.purpose == MovePurpose::trial) return abandon(process, {});
  const NodeId to = move.to.node;
  if (move.step != Move::Step::copying) move.step = Move::Step::preparing;
  const Scheduler::Stopwatch stopwatch(scheduler_, process.job());
  std::string image;
  Writer out(image);
  if (auto on_abort = hooks_.saving(process.pv.job, [&] { process.pproc->save(out, to); }))
    move.on_abort = std::move(on_abort);
  if (move.step != Move::Step::copying && debts_.holds_up_image(process)) return postpone(process);
  std::size_t marks = process.extras ? process.extras->marks.size() : 0;  // They go with the commit.
  for (const Presence* presence : process.presence) marks += presence->marks.size();
  move.image = process.charge_for_image(image.size() + marks * sizeof(RequestId));
  if (!large_images_.is_large(image)) return post_image(process, image);
  // The process outlasts the sending, since `undo` cancels that.
  move.sent_ahead = large_images_.send(move.to, std::move(image),
                                       [this, &process](LargeImages::Number) { post_image(process, {}); });
}

void Moves::post_image(const Resident& process, std::string_view image) {
  Move& move = moves_.at(process.pv.pid);
  post_.send(move.to.node,
             move::Image{move.attempt, process.pv, process.job(), process.pproc->kind(), image,
                         std::exchange(move.sent_ahead, 0), move.has_outline, move.is_to_thing},
             Urgency::prompt, Bearing::of(process.pv.job));
  if (move.step != Move::Step::copying) return;
  move.has_outline = true;
  move.image = {};
}

void Moves::copy_ahead(Resident& process) {
  RARE("memory is copied ahead");
  Move& move = moves_.at(process.pv.pid);
  move.step = Move::Step::copying;
  send_image(process);
  process.state.become(Stage::settled, process.pv.pid);
  process.pproc->copy_ahead(std::bind_front(&Moves::on_copying, this, process.pv.pid, move.attempt));
  scheduler_.wake(process);
  // The freeze may have shown ties that were not known, and the copy would be in vain.
  if (move.heeds_ties && hooks_.ties->may_keep(process))
    hooks_.ties->check(process, unless_tied(process.pv.pid, [](Resident&) {}));
}

void Moves::on_copying(Pid pid, move::Attempt attempt, Pproc::Copying how) {
  Resident* process = moving(pid, attempt);
  if (process == nullptr) return;
  if (how == Pproc::Copying::spoilt) return postpone(*process);
  moves_.at(pid).has_caught_up = true;
  // A child may have changed group since the move began.
  claims_.confirm(unconfirmed_origins(*process), [this, pid, attempt] {
    if (Resident* still = moving(pid, attempt)) freeze_after_copy(*still);
  });
}

// To put the move off would waste the copy, so a process that cannot go just now is looked at again by the
// watch.
void Moves::freeze_after_copy(Resident& process) {
  const Move& move = moves_.at(process.pv.pid);
  if (move.step != Move::Step::copying || !move.has_outline) return;
  if (is_pinned(process, in_flight_, active_waves_) || process.must_wait_to_be_saved() ||
      roster_.is_suspect(move.to.node))
    return;
  freeze(process);
}

void Moves::on_exec(Resident& process) {
  const auto move = moves_.find(process.pv.pid);
  if (move == moves_.end()) return;
  if (move->second.step == Move::Step::copying || move->second.has_outline) postpone(process);
}

void Moves::on(const move::Reply& reply) {
  Resident* process = moving(reply.pid, reply.attempt);
  if (process == nullptr) return;
  if (reply.refusal) return refuse(*process, *reply.refusal);
  const Move::Step step = moves_.at(process->pv.pid).step;
  if (step == Move::Step::asking) return consent(process->pv.pid, reply.attempt);
  if (step != Move::Step::preparing) return;
  const auto go_on = std::bind_front(&Moves::commit_once_confirmed, this, reply.pid, reply.attempt);
  if (const auto holdings = hooks_.unconfirmed_holdings(process->pv.job)) return holdings(go_on);
  go_on();
}

void Moves::commit_once_confirmed(Pid pid, move::Attempt attempt) {
  Resident* process = moving(pid, attempt);
  if (process == nullptr) return;
  // A child may have changed group since the move began.
  if (is_pinned(*process, in_flight_, active_waves_) || unconfirmed_origins(*process).any())
    return postpone(*process);
  if (!process->extras) return commit(*process);
  NodeSet origins;
  for (const auto& [child, deposit] : process->extras->deposits) {
    for (const Pid id : deposit.ids_with(child)) {
      if (!moves_.at(pid).deposit_claims.insert(id).second) continue;
      claims_.hold({id, Role::deposit});
      origins.set(number_of(id.origin()));
    }
  }
  if (origins.none()) return commit(*process);
  claims_.confirm(origins, [this, pid, attempt] { commit_once_confirmed(pid, attempt); });
}

void Moves::release_deposit_claims(const Move& move) {
  for (const Pid id : move.deposit_claims) claims_.release({id, Role::deposit}, Urgency::prompt);
}

void Moves::commit(Resident& process) {
  Move move = std::move(moves_.extract(process.pv.pid).mapped());
  courier_.remember(process.pv.pid, move.to.node);
  const bool is_for_start =
      process.state.hold() != ProcessState::Hold::none || process.pproc->is_being_placed();
  queue_.hand_over(process.pv.pid, move.to);
  departures_.send(move.to, {.attempt = move.attempt, .is_for_start = is_for_start}, {&process},
                   [this, back = move.back, under_way = std::make_shared<Charge>(std::move(move.image))] {
                     courier_.answer(back, {});
                   });
  release_deposit_claims(move);
}

std::optional<ReturnAddress> Moves::undo(Resident& process) {
  if (moves_.empty()) return std::nullopt;
  const auto entry = moves_.extract(process.pv.pid);
  if (!entry) return std::nullopt;
  const Move& move = entry.mapped();
  process.moving_to = {};
  release_deposit_claims(move);
  if (move.step != Move::Step::asking) {
    RARE("frozen process is thawed");
    if (process.state.is(Stage::frozen)) process.state.become(Stage::settled, process.pv.pid);
    process.pproc->thaw();
    scheduler_.wake(process);
    if (move.sent_ahead != 0) large_images_.cancel(move.to, move.sent_ahead);
    post_.send(move.to, move::Abort{move.attempt}, Urgency::prompt, Bearing::none());
    if (move.on_abort) move.on_abort(move.to);
  }
  if (!process.state.has_died()) parents_.report(process);
  return move.back;
}

void Moves::abandon(Resident& process, const request::Answer& answer) {
  if (const auto back = undo(process)) courier_.answer(*back, answer);
}

void Moves::refuse(Resident& process, const std::string& reason) {
  process.pproc->on_refused(reason);
  abandon(process, {Error::refused, reason});
}

void Moves::postpone(Resident& process) {
  const Urgency urgency = was_just_interrupted(process, timers_.now()) ? Urgency::lazy : Urgency::prompt;
  if (const auto back = undo(process)) courier_.bounce(*back, no_node, urgency);
}

// The process runs on, rather than wait frozen for a silent node. But load alone can make a node a suspect,
// and must fail no call, so the move is tried again until that node speaks or has its verdict.
void Moves::give_up_on_silent_nodes() {
  const Roster& roster = roster_;
  std::vector<std::pair<Resident*, NodeId>> stuck;
  std::vector<std::pair<Pid, move::Attempt>> copied;
  std::vector<Resident*> stalled;
  for (const auto& [pid, move] : moves_) {
    Resident* process = residents_.find(pid);
    const NodeId parent_node = parent_links_.node_of(process->pv.parent.pid);
    if (process->pproc->has_move_stalled()) {
      stalled.push_back(process);
    } else if (move.step == Move::Step::copying && roster.is_alive(move.to)) {
      if (move.has_caught_up) copied.emplace_back(pid, move.attempt);
    } else if (!roster.is_alive(move.to) || roster.is_suspect(move.to.node)) {
      stuck.emplace_back(process, move.to.node);
    } else if (move.step == Move::Step::asking && roster.is_up(parent_node) &&
               roster.is_suspect(parent_node)) {
      stuck.emplace_back(process, parent_node);
    }
  }
  for (const auto& [process, node] : stuck) {
    RARE("move gives up on a silent node");
    if (roster.is_alive(process->moving_to)) {
      postpone(*process);
    } else {
      abandon(*process, about_node(Error::unavailable, node, "is not answering"));
    }
  }
  for (Resident* process : stalled)
    abandon(*process, {Error::unavailable, "its job's agent on one of the two nodes is not answering"});
  for (const auto& [pid, attempt] : copied) on_copying(pid, attempt, Pproc::Copying::caught_up);
  if (!moves_.empty()) watch_.set(watch_interval);
}

void Moves::on_view() { give_up_on_silent_nodes(); }

}  // namespace vproc
