#include "native/remote/remote_vproc.h"

#include "native/move/blueprint.h"

namespace vproc::native {
namespace {

using bridge::Order;

// Listings and the balancer learn whether a program is busy soon after it has done something that we see, and
// otherwise at intervals.
constexpr Duration busy_delay = 20ms;
constexpr Duration busy_interval = 250ms;
constexpr Duration first_look_at_frame = 100ms;  // It takes 50 calls, and a brief frame has ended by then.

// For the memory of a process that has been killed, which we may still have to read for its robust mutexes.
constexpr Duration memory_patience = 200ms;

constexpr std::size_t largest_image = agent::largest_message - (2 << 20);

}  // namespace

RemoteVproc::RemoteVproc(Services& services, bridge::Key key)
    : services_(services),
      key_(key),
      busy_timer_(services.timers, [this] { look_if_busy(); }),
      wait_timer_(services.timers, [this] { wake(); }),
      strand_(services.agent.workers(), [this] { wake(); }),
      meter_(services.agent.workers(), services.agent.channel()),
      ios_(services.daemon, key) {}

RemoteVproc::~RemoteVproc() = default;

void RemoteVproc::adopt(std::unique_ptr<Process> process) {
  process_ = std::move(process);
  process_->bind(*this);
}

void RemoteVproc::on(bridge::Start start) {
  is_tenant_ = start.is_tenant;
  if (is_tenant_ && process_ == nullptr) first_look_ = std::chrono::steady_clock::now() + first_look_at_frame;
  counted_ = start.counted;
  has_way_back_ = start.has_way_back;
  may_get_receipt_ = start.may_get_receipt;
  pid_ = start.pid;
  node_ = start.node;
  handling_ = sent_handling_ = start.handling;
  awaits_state_ = true;
  std::vector<Stream> streams;
  streams.reserve(start.streams.size());
  for (const auto& [grant, loan] : start.streams) streams.push_back(services_.streams.accept(grant, loan));
  std::vector<Io> unanswered;
  unanswered.reserve(start.unanswered.size());
  for (const std::uint64_t stream : start.unanswered)
    unanswered.push_back(Io::arrived(ios_, stream == 0 ? nullptr : streams.at(stream - 1)));
  auto blueprint = Blueprint::from(std::move(start.origin), std::move(streams), std::move(unanswered));
  if (blueprint && start.alarm) {
    blueprint->accounts.alarm = start.alarm;
    blueprint->accounts.alarm->shift(std::chrono::system_clock::now().time_since_epoch());
  }
  if (process_) return process_->give_rest(std::move(blueprint));
  if (blueprint) adopt(std::make_unique<Process>(services_, std::move(blueprint)));
}

void RemoteVproc::on(bridge::State state) {
  order_ = state.order;
  freezes_ = state.freezes;
  copying_ = state.copying;
  destination_ = state.destination;
  cuttable_ = std::move(state.cuttable);
  tape_ = std::move(state.tape);
  must_yield_ = state.must_yield;
  owes_halted_ |= state.wants_halted;
  pending_ = state.next_signal ? bit_of(state.next_signal->info.signal) | state.next_signal->others : 0;
  next_signal_ = state.signals_taken == signals_taken_ ? state.next_signal : std::nullopt;
  overtaken_ = state.overtaken;
  if (state.result) result_ = std::move(state.result);
  for (bridge::IoNews& news : state.ios) ios_.on(std::move(news), services_.streams);
  wants_look_ |= state.wants_look;
  if (state.wants_look) first_look_ = {};
  if (state.wants_weight) send_weight();
  fruitless_wait_.reset();
  is_childless_ = false;
  may_have_news_of_children_ = true;
  awaits_state_ = has_had_sigkill_;
  wake();
}

void RemoteVproc::on(const bridge::Hold& hold) {
  awaits_state_ = true;
  has_had_sigkill_ |= hold.info.signal == SIGKILL;
  if (process_) process_->on_signalled(hold.info);
}

void RemoteVproc::wake() {
  if (!std::exchange(is_queued_, true)) services_.queue_step(key_);
}

bool RemoteVproc::step() {
  is_queued_ = false;
  if (strand_.is_waiting()) attend_to_wait();
  if (!strand_.is_waiting() && !is_gone_ && !awaits_pump()) strand_.run([this] { is_gone_ = !advance(); });
  return strand_.is_waiting() || !is_gone_;
}

// As on Linux, a process that waits for a page can still be killed. We go on only once it has been, since its
// call then seems to have failed.
void RemoteVproc::attend_to_wait() {
  const bool is_ordered_to_end = order_ == Order::finish || order_ == Order::forget;
  if (awaits_state_ && !is_ordered_to_end) return;
  strand_.resume();
  if (!strand_.is_waiting() || process_ == nullptr) return;
  if (order_ == Order::run && !must_yield()) process_->take_signals_while_waiting();
  if (!is_ordered_to_end && !has_exited_) return;
  process_->kill_real();
  if (strand_.time_waited() < memory_patience) return wait_timer_.set_within(memory_patience);
  strand_.give_up();
}

// It can still be signalled and killed, which may be what frees the pump.
bool RemoteVproc::awaits_pump() {
  if (process_ == nullptr || order_ == Order::forget || !services_.pumps.hold_up(*process_)) return false;
  if (order_ == Order::finish || has_exited_) process_->kill_real();
  if (order_ == Order::run && !awaits_state_ && !must_yield()) process_->take_signals_while_waiting();
  return true;
}

bool RemoteVproc::advance() {
  identity_.reset();
  if (order_ == Order::forget) return false;
  if (frozen_for_ && (order_ != Order::freeze || *frozen_for_ != freezes_)) {
    frozen_for_.reset();
    process_->thaw();
  }
  if (sender && sender->transfer() != copying_ && sender->transfer() != frozen_for_) sender.reset();
  if (const auto token = sender ? sender->take_token() : nullptr) process_->leave_kernel(token);
  if (!has_exited_ && order_ != Order::finish && !awaits_state_) obey();
  if (is_shell_) return false;
  // Not earlier, since a State may come in the middle of a step.
  if (process_ && !has_exited_ && order_ != Order::prepare && next_signal_ &&
      (!next_signal_->info.form.is_for_first_thread || process_->threads().size() <= 1) &&
      (overtaken_ & bit_of(next_signal_->info.signal)) != 0)
    process_->end_if_fatal(next_signal_->info.signal);
  if (has_exited_ || order_ == Order::finish) return !finish();
  if (owes_halted_ && !awaits_state_) tell_if_halted();
  send_handling();
  send_facts(sent_facts_.is_busy);
  busy_timer_.set_within(std::max<Duration>(busy_delay, first_look_ - services_.timers.now()));
  return true;
}

// A thread that falls asleep in the kernel before it has stopped wakes nobody, hence the timer.
void RemoteVproc::tell_if_halted() {
  if (is_stopped_ && process_->may_be_writing()) return wait_timer_.set_within(busy_delay);
  owes_halted_ = false;
  services_.daemon.tell(bridge::Halted{key_});
}

void RemoteVproc::obey() {
  if (process_ == nullptr && order_ == Order::prepare)
    return conclude_move({Pproc::Freeze::State::refused, "the destination cannot read its image"});
  if (process_ == nullptr) return exit(Status::killed(SIGKILL));
  if (order_ == Order::run) return run();
  // A freeze may let the program run for a while.
  if (order_ == Order::freeze && must_yield_ && !std::exchange(is_stopped_, true)) process_->stop();
  if (order_ == Order::freeze && !frozen_for_) {
    frozen_for_ = freezes_;
    has_replied_ = false;
  }
  if (!has_replied_)
    conclude_move(order_ == Order::freeze ? process_->freeze(destination_) : process_->prepare());
}

void RemoteVproc::run() {
  const bool was_stopped = std::exchange(is_stopped_, must_yield_);
  if (!is_stopped_ && std::exchange(may_have_news_of_children_, false))
    services_.pid_files.look_at_children(key_);
  if (!is_stopped_) return process_->run();
  if (!was_stopped) process_->stop();
  process_->stay_stopped();
}

void RemoteVproc::conclude_move(const Pproc::Freeze& freeze) {
  if (freeze.state == Pproc::Freeze::State::not_yet) return;
  has_replied_ = true;
  bridge::MoveReply reply{key_, frozen_for_.value_or(0)};
  if (freeze.state == Pproc::Freeze::State::refused) {
    reply.refusal = freeze.reason;
  } else if (frozen_for_) {
    reply.image = process_->image();
  }
  if (reply.image.body.size() > largest_image || reply.image.streams.size() > bridge::most_descriptors) {
    reply.refusal = "it has too many mappings, threads or descriptors";
    reply.image = {};
  }
  send_handling();
  services_.daemon.tell(reply);
}

// The process goes first, so that the daemon has its streams back before it reports the exit.
bool RemoteVproc::finish() {
  sender.reset();
  if (process_ && !process_->finish()) {
    send_facts(false);
    return false;
  }
  const std::optional<Status> real_end = process_ ? process_->real_end() : std::nullopt;
  process_.reset();
  services_.proxies.send_strays();
  // A lock must be free, and a pipe broken, by the time that the exit is reported.
  services_.proxies.drop_closed_files();
  services_.daemon.tell(bridge::Finished{key_, real_end});
  return true;
}

void RemoteVproc::become_shell(Program program, SignalMask ignored, std::vector<SignalInfo> pending) {
  std::vector<Stream> streams;
  bridge::BecomeShell shell{
      key_, bridge::Launch::of(std::move(program), streams), {}, ignored, std::move(pending)};
  shell.blocked = process_->threads().front()->tracee.blocked();
  shell.alarm = process_->accounts.alarm;
  if (shell.alarm) shell.alarm->shift(-std::chrono::system_clock::now().time_since_epoch());
  for (const Stream& stream : streams) shell.streams.push_back(RemoteStreams::key_of(stream));
  send_handling();
  services_.daemon.tell(shell);
  is_shell_ = true;
}

void RemoteVproc::send_facts(bool is_busy) {
  const pid_t real_pid = process_ && process_->is_running() ? process_->real_pid() : 0;
  if (real_pid == sent_facts_.real_pid && is_busy == sent_facts_.is_busy) return;
  sent_facts_ = {key_, real_pid, is_busy};
  services_.daemon.tell(sent_facts_);
}

// All processes are looked at together, so that an agent of sleepers seldom wakes.
void RemoteVproc::look_if_busy() {
  if (process_ == nullptr) return;
  const bool has_run = process_->is_running() && meter_.has_run(process_->real_pid());
  if (has_run) process_->hold_to_time_limit();
  if (has_run) services_.unseen_looks.look_for_wait_at_fifo(*process_);
  const bool is_busy = (has_run || sent_facts_.is_busy) && process_->is_busy();
  // A program that has gone to sleep may be listed as it is now for a long time.
  if (std::exchange(wants_look_, false) || (sent_facts_.is_busy && !is_busy)) process_->look_around();
  send_facts(is_busy);
  const bool may_meter = services_.timers.now() >= next_metering_;
  if (may_meter) send_footprint();
  if (sent_facts_.is_busy || !process_->is_in_hand() || !may_meter || meter_.wants_another_look())
    busy_timer_.set(busy_interval - services_.timers.now().time_since_epoch() % busy_interval);
}

void RemoteVproc::send_footprint() {
  if (!process_->is_running()) return;
  next_metering_ = services_.timers.now() + busy_interval / 2;
  const Duration before = meter_.time();
  meter_.look(process_->real_pid(), process_->traits.given_files, services_.timers.now());
  if (meter_.time() == before) return;
  const Usage& elsewhere = process_->accounts.before_moves;
  const std::uint64_t cpu_us = elsewhere.user_us + elsewhere.system_us + meter_.time() / 1us;
  const std::uint64_t move_cost =
      meter_.resident_bytes() + process_->accounts.nameless_bytes < worth_copying_ahead
          ? 0
          : process_->move_cost();
  services_.daemon.tell(bridge::Metered{key_,
                                        {cpu_us, meter_.resident_bytes()},
                                        move_cost,
                                        process_->lineage.loan ? 0 : meter_.anonymous_bytes()});
  send_obstacle();
}

void RemoteVproc::send_obstacle() {
  if (process_->is_starting() || process_->is_freezing()) return;  // It may hold descriptors of ours.
  if (process_->may_be_executing()) return;
  std::string why = process_->traits.why_pinned();
  if (why.empty()) why = obstacle_among_descriptors(*process_);
  if (why.empty()) why = process_->seats.why_here();
  if (why == sent_obstacle_) return;
  sent_obstacle_ = why;
  services_.daemon.tell(bridge::Stays{key_, std::move(why)});
}

// A vfork's child has no memory of its own.
void RemoteVproc::send_weight() {
  const auto send = [this](const Weight& weight) {
    services_.daemon.tell(bridge::Weighed{key_, weight});
    wake();
  };
  if (process_ == nullptr || !process_->is_running() || process_->lineage.loan) return send({});
  meter_.weigh(process_->real_pid(), process_->traits.given_files, send);
}

}  // namespace vproc::native
