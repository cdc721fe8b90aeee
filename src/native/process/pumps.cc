#include "native/process/pumps.h"

#include <sys/stat.h>

#include "native/process/process.h"

namespace vproc::native {
namespace {

using Clock = std::chrono::steady_clock;
using pump_end::Content;
using pump_end::Taken;

constexpr std::size_t most_pumps = 1024;
// To wait for an open pump's bytes would wake the agent at each write, so it looks at intervals.
constexpr Duration shortest_pause = 50us, longest_pause = 4ms;
constexpr Duration patience =
    100ms;  // A writer that must wait longer does so in a trapped call, which listings show.
constexpr Duration patience_with_home = 1s;    // Each writer that gives up adds to the work of a busy one.
constexpr Duration patience_with_writer = 1s;  // Its bytes may be on a file server that has stalled.
constexpr Duration turn = 2ms;  // For a writer to wake in, before its pump makes way for another.
constexpr Duration watch_time = 2ms, watch_review = 20ms;
constexpr Duration first_look = 5ms, rarest_look = 1s;
constexpr int most_empty_openings = 3;

static_assert(pump_end::bulk_capacity == bridge::largest_write_behind);

// A pump is plugged when it has overdrawn by up to three times its capacity, and plugging and halting take up
// to five more. Exact credit leaves half of a pipe for that.
std::size_t capacity_for(const Flow& flow) {
  if (flow.is_exact) return PIPE_BUF;
  return flow.is_bulk() ? pump_end::bulk_capacity : pump_end::first_capacity;
}

Duration pause_after(const Taken& taken, std::size_t capacity, Duration last) {
  if (taken.size() >= capacity / 2) return {};
  return taken.size() >= capacity / 4 ? last / 2 : last;
}

}  // namespace

Duration Pumps::Pump::quiet() const { return Clock::now() - std::max(since, last_passed); }

// A program that writes only now and then gains little by an open pump, and would hear late that its reader
// has gone.
Duration Pumps::Pump::idle_life() const {
  return is_terminal() || streak >= Flow::least_streak || empty_openings != 0 || was_full ? Flow::lull
                                                                                          : 500us;
}

Pumps::Pumps(Services& services) : services_(services), timer_(services.agent.loop()) {
  if (!services.agent.is_fenced()) return;
  bell_.emplace(services.agent.loop(), [this] {
    hear_bell();
    tend_all();
  });
}

Pumps::Pump* Pumps::find(PumpId id) {
  const auto found = pumps_.find(id);
  return found == pumps_.end() ? nullptr : &found->second;
}

bool Pumps::could_serve(const Stream& stream) const {
  const bool is_pipe = RemoteStreams::type_of(stream) == S_IFIFO && !stream->is_readable();
  return bell_ && (is_pipe || stream->is_terminal()) && services_.outflow.may_write_behind(*stream);
}

RealFd Pumps::open(Process& program, const Stream& stream, int flags) {
  RealFd theirs;
  const Pump* pump =
      stream->is_terminal() ? share_terminal(stream, flags, theirs) : add_pipe(stream, flags, theirs);
  if (pump == nullptr) return RealFd();
  program.pumps.held.insert(pump->id);
  return theirs;
}

Pumps::Pump* Pumps::add_pipe(const Stream& stream, int flags, RealFd& theirs) {
  const auto proxy =
      pumps_.size() < most_pumps ? services_.proxies.open_apart(stream, flags, theirs) : nullptr;
  if (proxy == nullptr || !theirs.leaves_plenty(2) || !bell_->connect(proxy->our_end()) ||
      !pump_end::plug(proxy->our_end()).has_plugged)
    return nullptr;
  hear_bell();  // The plug has rung it.
  Pump& pump = add(*proxy);
  pump.has_plug = true;
  return &pump;
}

// It has no bell, and so is open from the start. A terminal has no reader that could have gone.
Pumps::Pump* Pumps::share_terminal(const Stream& stream, int flags, RealFd& theirs) {
  Pump* pump = find(terminal_);
  if (pump != nullptr && (pump->proxy->stream() != stream || pump->is_retired)) return nullptr;
  theirs = services_.proxies.open(stream, Direction::out, flags);
  const auto proxy = services_.proxies.behind(procfs::self, theirs.get());
  const auto flow = services_.outflow.flow_of(stream);
  if (proxy == nullptr || proxy->path().empty() || flow == nullptr) return nullptr;
  if (pump != nullptr) return pump;
  pump = &add(*proxy);
  terminal_ = pump->id;
  pump->state = State::open;
  pump->flow = flow;
  flowing_.insert(pump->id);
  rest(*pump);
  return pump;
}

Pumps::Pump& Pumps::add(Proxy& proxy) {
  proxy.pump = ++last_id_;
  proxy.set_pumping(true);
  return pumps_[proxy.pump] = {
             .id = proxy.pump, .proxy = &proxy, .end = proxy.our_end(), .unused_since = Clock::now()};
}

void Pumps::forget(const Proxy& proxy) {
  if (flowing_.contains(proxy.pump) && proxy.pump == terminal_) {
    Pump& terminal = pumps_.at(terminal_);
    send(terminal, pump_end::empty_terminal(terminal.end));
  }
  flowing_.erase(proxy.pump);
  pumps_.erase(proxy.pump);
}

// ---- Taking bytes out

void Pumps::sweep() {
  for (auto next = flowing_.begin(); next != flowing_.end();) {
    const PumpId id = *next;
    sweep(pumps_.at(id));
    next = flowing_.upper_bound(id);
  }
}

void Pumps::sweep(Pump& pump) {
  if (!pump.is_stuck && pump_end::look_into(pump.end) == Content::bytes) take(pump);
}

bool Pumps::hold_up(const Process& process) {
  return std::ranges::any_of(process.pumps.held, [this](PumpId id) {
    if (!flowing_.contains(id)) return false;
    Pump& pump = pumps_.at(id);
    sweep(pump);
    if (pump.state == State::open && !pump.is_stuck && pump.quiet() >= pump.idle_life()) shut(pump);
    return pump.is_stuck;
  });
}

void Pumps::after_sweep(std::function<void()> then) {
  sweep();
  const auto is_in_the_way = [this](PumpId id) {
    return pumps_.at(id).is_stuck && holders_of(pumps_.at(id)).hold_kernel_pipe();
  };
  if (std::ranges::none_of(flowing_, is_in_the_way)) return then();
  held_up_.push_back(std::move(then));
}

// Sweeps would let writers by for ever, so a pump that has overdrawn its allowance is shut.
void Pumps::take(Pump& pump) {
  if (pump.is_terminal()) return take_from_terminal(pump);
  const std::size_t capacity = pump.flow ? capacity_for(*pump.flow) : PIPE_BUF;
  const auto empty = [capacity](int end) {
    Taken taken = pump_end::empty_pipe(end);
    if (taken.was_full && taken.size() < capacity / 2) pump_end::widen(end, capacity);
    return taken;
  };
  operate(pump, empty, [this, capacity](Pump& emptied, const Taken& taken) {
    if (emptied.state != State::open) return;
    if (std::cmp_greater(-emptied.flow->allowed, 2 * capacity)) return plug(emptied);
    emptied.pause = pause_after(taken, capacity, emptied.pause);
  });
}

// An interruption ends a write where it is, and frees the terminal's lock.
void Pumps::take_from_terminal(Pump& pump) {
  Taken taken = pump_end::empty_terminal(pump.end);
  if (taken.was_full ||
      (taken.size() >= pump_end::terminals_step && holders_of(pump).may_be_cut_short(*pump.proxy))) {
    pump.unfinished = std::move(taken.runs.front());
    return halt(pump);
  }
  send(pump, taken);
  if (std::cmp_greater(-pump.flow->allowed, 4 * pump_end::terminal_capacity)) return halt(pump);
  pump.pause = pause_after(taken, pump_end::terminal_capacity, pump.pause);
}

// `then` is called at once, unless the pipe's lock is stuck.
void Pumps::operate(Pump& pump, std::function<Taken(int)> work, Then then) {
  const auto taken = std::make_shared<Taken>();
  const auto is_late = std::make_shared<bool>(false);
  const auto call = [work = std::move(work), end = pump.end, taken] { *taken = work(end); };
  const auto done = [this, &pump, taken, is_late, then = std::move(then)] {
    pump.is_stuck = false;
    send(pump, *taken);
    then(pump, *taken);
    if (!*is_late) return;
    tend_after(pump, shortest_pause);
    release_holders(pump);
  };
  pump.is_stuck = true;
  pump.proxy->leave_loop();  // So the pump is not forgotten meanwhile.
  services_.agent.prompt_calls().run(pump.proxy->inode().number, call, lifetime_.guard(done));
  *is_late = true;
}

void Pumps::release_holders(const Pump& pump) {
  holders_of(pump).wake();
  for (auto& held : std::exchange(held_up_, {})) after_sweep(std::move(held));
}

void Pumps::send(Pump& pump, const Taken& taken) {
  if (taken.size() == 0) return;
  const Instant now = Clock::now();
  const bool is_in_chorus = pump.last_passed == Instant() && !pump.is_terminal() && flowing_.size() > 1;
  pump.streak = now - std::exchange(pump.last_passed, now) > Flow::lull ? 1 : pump.streak + 1;
  pump.empty_openings = 0;
  pump.was_full = taken.was_full;
  bridge::WroteBehind output{.stream = RemoteStreams::key_of(pump.proxy->stream()),
                             .is_paged = taken.is_paged};
  holders_of(pump).name_in(output);
  Flow uncounted;  // A stranger may write to a pump that has no flow.
  for (const std::string& run : taken.runs) {
    output.data = run;
    if (!run.empty()) services_.outflow.send(pump.flow ? *pump.flow : uncounted, output);
  }
  if (pump.flow && !is_in_chorus) services_.outflow.wish_if_due(*pump.flow);
  if (!is_in_chorus) return services_.agent.channel().flush();
  flush_at_ =
      std::min(flush_at_, now + longest_pause);  // With the bytes of the others that have just opened.
  set_timer(flush_at_);
}

// ---- States

void Pumps::enter(Pump& pump, State state, Duration pause) {
  pump.state = state;
  pump.since = Clock::now();
  tend_after(pump, pause);
}

void Pumps::tend_after(Pump& pump, Duration pause) {
  pump.pause = pause;
  pump.tend_at = Clock::now() + pause;
  set_timer(pump.tend_at);
}

void Pumps::set_timer(Instant at) {
  if (at >= timer_at_) return;
  timer_at_ = at;
  timer_.expires_at(at);
  timer_.async_wait(lifetime_.guard([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    timer_at_ = Instant::max();
    tend_all();
  }));
}

void Pumps::tend_all() {
  const Instant now = Clock::now();
  for (auto& [id, pump] : pumps_) {
    if (pump.tend_at <= now) tend(pump);
    set_timer(pump.tend_at);
  }
  if (flush_at_ > now) return set_timer(flush_at_);
  flush_at_ = Instant::max();
  services_.agent.channel().flush();
}

void Pumps::tend(Pump& pump) {
  pump.tend_at = Instant::max();
  if (pump.is_stuck && !pump.is_terminal()) return;
  switch (pump.state) {
    case State::plugged: return tend_plugged(pump);
    case State::asking: return tend_asking(pump);
    case State::open: return tend_open(pump);
    case State::halting: return tend_halting(pump);
    case State::watched: return tend_watched(pump);
  }
}

void Pumps::hear_bell() {
  const Bell::Rings rings = bell_->take();
  for (auto& [id, pump] : pumps_) {
    const auto own = rings.by_end.find(pump.end);
    if (own == rings.by_end.end() && !rings.is_short) continue;
    pump.rings += rings.is_short ? 1 : own->second;
    if (pump.state == State::plugged) tend_after(pump, {});
  }
}

// A writer rings only once. If the pump was opened and plugged again before it had a processor, it sleeps on
// unheard.
void Pumps::tend_plugged(Pump& pump) {
  const PumpHolders::Sleeper sleeper =
      pump.rings > 0 ? PumpHolders::Sleeper::found : holders_of(pump).seek_sleeper(pump.proxy->inode());
  if (sleeper == PumpHolders::Sleeper::found) return ask(pump);
  if (sleeper == PumpHolders::Sleeper::possible)
    tend_after(pump, std::clamp(4 * pump.pause, first_look, rarest_look));
}

// On a farm, each write to a pipe may have to wait until its writer's files have been flushed.
bool Pumps::awaits_flush(const Pump& pump) const {
  return services_.circles.is_due(pump.proxy->inode(), Sweep::flush);
}

// Programs that start together tend to greet together. A check for each would be more than the one home of
// thousands can answer, so a first write waits a little for those of the programs that have just started.
Duration Pumps::time_to_gather(const Pump& first_used) const {
  constexpr Duration youth = 500ms, for_each = 5ms, longest = 100ms;
  const Instant now = Clock::now();
  const auto may_join = [&](const auto& entry) {
    const Pump& other = entry.second;
    return other.unused_since && now - *other.unused_since < youth &&
           other.proxy->stream() == first_used.proxy->stream();
  };
  return std::min(for_each * std::ranges::count_if(pumps_, may_join), longest);
}

void Pumps::ask(Pump& pump) {
  const bool is_first_use = std::exchange(pump.unused_since, std::nullopt).has_value();
  pump.flow = services_.outflow.flow_of(pump.proxy->stream());
  if (pump.flow == nullptr || awaits_flush(pump)) return halt(pump);
  const bool has_only_made_way = Clock::now() - pump.last_passed < pump.idle_life() && pump.flow->allowed > 0;
  const Duration delay = is_first_use ? time_to_gather(pump) : Duration();
  pump.awaited_check = has_only_made_way ? 0 : services_.outflow.check(*pump.flow, delay);
  enter(pump, State::asking, delay);
}

void Pumps::on_allowance(const Flow& flow) {
  for (auto& [id, pump] : pumps_) {
    const bool is_waiting = pump.state == State::asking ||
                            (pump.state == State::open && (pump.lacks_allowance || flow.is_refused));
    if (pump.flow.get() == &flow && is_waiting) tend_after(pump, {});
  }
}

void Pumps::tend_asking(Pump& pump) {
  Flow& flow = *pump.flow;
  const Instant now = Clock::now();
  services_.outflow.check_if_due(flow);
  if (flow.sent_check < pump.awaited_check && now < flow.check_due_at)
    return tend_after(pump, flow.check_due_at - now);
  const Duration waited = now - pump.since;
  if (flow.answered_check < pump.awaited_check && waited < patience_with_home)
    return tend_after(pump, patience_with_home - waited);
  if (flow.passed_check < pump.awaited_check || flow.is_refused || awaits_flush(pump)) return halt(pump);
  if (!make_way_for(pump)) {
    if (pump.state == State::asking) tend_after(pump, shortest_pause);
    if (waited >= patience_with_home) halt(pump);
    return;
  }
  if (!flow.suits_pump()) return halt(pump);
  holders_of(pump).hold_kernel_pipe();  // That cannot be seen once they have ended.
  const auto unplug = [capacity = capacity_for(flow)](int end) {
    pump_end::widen(end, capacity);
    pump_end::unplug(end);
    return Taken{};
  };
  pump.has_plug = false;
  ++pump.empty_openings;
  flowing_.insert(pump.id);
  enter(pump, State::open, shortest_pause);
  operate(pump, unplug, [](Pump&, const Taken&) {});
}

// Plugs those that must not be open beside it. The terminal cannot be plugged, so that halts this one
// instead.
bool Pumps::make_way_for(Pump& pump) {
  sweep();
  bool is_free = true;
  for (const PumpId id : std::set(flowing_)) {
    Pump& other = pumps_.at(id);
    const bool shares_overdraft = other.flow == pump.flow && pump.flow->is_exact;
    if (flowing_.size() < bridge::most_open_pumps && !shares_overdraft &&
        !holders_of(pump).may_influence(holders_of(other)))
      continue;
    if (other.is_terminal()) halt(pump);
    const bool has_had_turn = other.empty_openings == 0 || Clock::now() - other.since >= turn;
    if (!other.is_terminal() && other.state == State::open && !other.is_stuck && has_had_turn) plug(other);
    is_free &= !flowing_.contains(id);
  }
  return is_free;
}

void Pumps::tend_open(Pump& pump) {
  Flow& flow = *pump.flow;
  const Content content = pump_end::look_into(pump.end);
  const Duration quiet = pump.quiet();
  pump.lacks_allowance = content == Content::bytes && flow.allowed <= (pump.is_terminal() ? -PIPE_BUF : 0);
  if (flow.is_refused || (pump.lacks_allowance && quiet >= patience)) return halt(pump);
  if (content == Content::end || (content == Content::nothing && quiet >= pump.idle_life()))
    return pump.is_terminal() ? rest(pump) : plug(pump);
  if (pump.lacks_allowance) services_.outflow.wish_if_due(flow);
  if (content == Content::bytes && !pump.lacks_allowance) take(pump);
  if (pump.state == State::open) tend_after(pump, std::clamp(2 * pump.pause, shortest_pause, longest_pause));
}

void Pumps::rest(Pump& terminal) {
  terminal.proxy->rejoin_loop();
  terminal.proxy->await_bytes(lifetime_.guard([this, id = terminal.id] {
    Pump* pump = find(id);
    if (pump == nullptr || pump->state != State::open) return;
    if (pump_end::look_into(pump->end) != Content::end) pump->proxy->leave_loop();
    enter(*pump, State::open, {});
  }));
}

// A writer whom no look would find, since it is none of this agent's programs, gets a few more chances.
void Pumps::plug(Pump& pump) {
  hear_bell();
  pump.rings = 0;
  pump.proxy->set_pumping(true);
  operate(pump, pump_end::plug, [this](Pump& plugged, const Taken& taken) {
    plugged.has_plug = taken.has_plugged;
    if (taken.has_plugged) flowing_.erase(plugged.id);
    if (plugged.state == State::halting) return;
    hear_bell();
    const bool may_have_sleeper =
        taken.was_full || (plugged.empty_openings > 0 && plugged.empty_openings < most_empty_openings);
    plugged.rings = plugged.rings > taken.own_rings || may_have_sleeper ? 1 : 0;
    // A poll may have begun while the pipe's lock was stuck.
    const bool is_polled = plugged.state == State::watched && !plugged.proxy->pollers.empty();
    enter(plugged, State::plugged, plugged.rings > 0 ? Duration() : first_look);
    if (!taken.has_plugged || is_polled || plugged.is_nonblocking || plugged.is_retired) return halt(plugged);
    plugged.flow.reset();
    plugged.proxy->rejoin_loop();
  });
}

void Pumps::shut(Pump& pump) {
  if (pump.is_terminal()) return;
  if (pump.state == State::open && pump.is_stuck) halt(pump);
  if (pump.state == State::open) plug(pump);
  if (pump.state == State::asking) pump.awaited_check = services_.outflow.check(*pump.flow);
  pump.last_passed = {};
}

void Pumps::shut_pipes() {
  for (auto& [id, pump] : pumps_) {
    if (pump.proxy->stream()->kind() == Description::Kind::pipe) shut(pump);
  }
}

void Pumps::shut(const Process& holder) {
  for (const PumpId id : holder.pumps.held) {
    if (Pump* pump = find(id)) shut(*pump);
  }
}

// ---- Falling back on traps

// The plug stays until they have stopped, since a writer that wakes to find room heeds no interruption.
void Pumps::halt(Pump& pump) {
  if (pump.state == State::halting || pump.state == State::watched) return;
  enter(pump, State::halting, shortest_pause);
  if (pump.is_terminal()) {
    pump.is_stuck = true;
    pump.proxy->leave_loop();
    pump_end::pause_terminal(pump.end, true);  // Or another writer could follow one that we have cut short.
  }
  pump.interruptions = holders_of(pump).interrupt();
  if (pump.is_terminal()) pump_end::pause_terminal(pump.end, false);
}

void Pumps::tend_halting(Pump& pump) {
  // A thread that the kernel keeps for a moment in a write to the terminal may yet be cut short.
  const auto may_be_writing = [&] {
    return pump.is_terminal() && Clock::now() - pump.since < patience_with_writer &&
           holders_of(pump).seek_sleeper(pump.proxy->inode()) != PumpHolders::Sleeper::none;
  };
  if (!pump.interruptions.are_over() || may_be_writing())
    return tend_after(pump, std::clamp(2 * pump.pause, shortest_pause, longest_pause));
  if (pump.is_terminal()) return finish_terminal(pump);
  const auto make_ordinary = [has_plug = pump.has_plug](int end) {
    if (has_plug) pump_end::unplug(end);
    return pump_end::narrow(end);
  };
  operate(pump, make_ordinary, [this](Pump& halted, const Taken&) { begin_to_watch(halted); });
}

// The part of a write that has been cut short is dropped, and that write is made again as a whole.
void Pumps::finish_terminal(Pump& pump) {
  Taken taken = pump_end::empty_terminal(pump.end);
  std::string& bytes = taken.runs.front();
  bytes.insert(0, std::exchange(pump.unfinished, {}));
  bytes.resize(bytes.size() - holders_of(pump).undo_last_write(*pump.proxy, bytes));
  pump.is_stuck = false;
  send(pump, taken);
  begin_to_watch(pump);
  release_holders(pump);
}

void Pumps::begin_to_watch(Pump& pump) {
  pump.has_plug = false;
  pump.empty_openings = 0;
  pump.last_passed = {};
  flowing_.erase(pump.id);
  enter(pump, State::watched, pump.is_terminal() ? watch_review : watch_time);
  pump.proxy->rejoin_loop();
  pump.proxy->set_pumping(false);
}

void Pumps::tend_watched(Pump& pump) {
  if (pump.is_retired || pump.is_nonblocking) return;
  if (!pump.proxy->is_at_rest()) return tend_after(pump, watch_review);
  const bool is_busy = !pump.is_terminal() && pump.flow && pump.flow->is_busy() && pump.flow->suits_pump() &&
                       !awaits_flush(pump);
  if (!is_busy && !pump.is_terminal() && Clock::now() - pump.since < watch_time)
    return tend_after(pump, watch_time);
  if (pump.is_terminal() && (pump.flow->allowed <= 0 || pump.flow->is_refused)) {
    services_.outflow.check(*pump.flow);
    return tend_after(pump, watch_review);
  }
  const auto is_rival = [&](PumpId id) { return holders_of(pump).may_influence(holders_of(pumps_.at(id))); };
  if (pump.is_terminal() && std::ranges::any_of(flowing_, is_rival)) return tend_after(pump, watch_review);
  holders_of(pump).forget_steps();
  if (is_busy) pump.last_passed = Clock::now();
  if (!pump.is_terminal()) return plug(pump);
  pump.proxy->set_pumping(true);
  pump.proxy->leave_loop();
  pump.last_passed = pump.flow->last_write;
  flowing_.insert(pump.id);
  enter(pump, State::open, shortest_pause);
}

void Pumps::watch(const Proxy& proxy) {
  Pump* pump = find(proxy.pump);
  if (pump == nullptr) return;
  halt(*pump);
  pump->since = Clock::now();
}

void Pumps::note_trapped_write(const Proxy& proxy) {
  if (Pump* pump = find(proxy.pump); pump != nullptr && pump->state == State::watched)
    pump->since = Clock::now();
}

void Pumps::note_mode(const Proxy& proxy, bool is_nonblocking) {
  Pump* pump = find(proxy.pump);
  if (pump == nullptr || pump->is_terminal() ||
      std::exchange(pump->is_nonblocking, is_nonblocking) == is_nonblocking)
    return;
  halt(*pump);
  tend_after(*pump, shortest_pause);
}

void Pumps::retire(const Proxy& proxy) {
  watch(proxy);
  if (Pump* pump = find(proxy.pump)) pump->is_retired = true;
}

void Pumps::retire_terminal() {
  if (const Pump* pump = find(terminal_)) retire(*pump->proxy);
}

// A write that has waited long must be one that a signal can end.
void Pumps::note_interruption(const Process& process) {
  for (const PumpId id : std::set(process.pumps.held)) {
    Pump* held = find(id);
    if (held != nullptr && held->state == State::asking && Clock::now() - held->since >= patience)
      halt(*held);
  }
  Pump* pump = process.pumps.is_untrapped(terminal_) ? find(terminal_) : nullptr;
  if (pump == nullptr) return;
  if (Clock::now() - pump->last_passed < patience || pump_end::look_into(pump->end) == Content::bytes)
    halt(*pump);
}

bool Pumps::must_step(const Process& process) const {
  return !process.pumps.are_watched && !process.traits.watched.is_all &&
         std::ranges::any_of(process.pumps.held, [this](PumpId id) {
           const auto pump = pumps_.find(id);
           return pump != pumps_.end() && pump->second.state >= State::halting;
         });
}

bool Pumps::must_catch(const Proxy& proxy) const {
  const auto pump = pumps_.find(proxy.pump);
  return pump != pumps_.end() && pump->second.state != State::open;
}

}  // namespace vproc::native
