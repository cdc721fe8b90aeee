#include "native/host/stand_in.h"

#include <climits>

#include "base/invariant.h"
#include "likeness/likeness.h"
#include "native/host/routing.h"

namespace vproc::stand_in {
namespace {

using bridge::Order;

// How long an agent has to end a program before the spawner is asked to kill it, and then how long before the
// program counts as gone. It may be blocked in the kernel, but it cannot run again.
constexpr Duration finish_patience = 1s;
// Programs start no faster than their agent reads, so that the daemon need not hold many copies of each.
constexpr std::size_t longest_backlog = 4 << 20;
constexpr Duration start_delay = 50ms;
constexpr Duration seek_delay = std::chrono::microseconds(200);

constexpr Duration look_interval = 500ms;  // However often the process is listed.

constexpr std::size_t longest_refusal = 4 << 10;

bridge::SignalHandling handling_of(const Vproc& self) {
  bridge::SignalHandling handling{.blocked = self.blocked()};
  for (int signal = 1; signal <= max_signal; ++signal) handling.set(signal, self.disposition(signal));
  return handling;
}

std::size_t size_of(const bridge::Origin& origin) {
  const auto* launch = std::get_if<bridge::Launch>(&origin);
  if (launch == nullptr) return std::get<std::string>(origin).size();
  std::size_t bytes = launch->script.or_blank().text.size();
  for (const auto* strings : {&launch->arguments, &launch->environment}) {
    for (const std::string& string : *strings) bytes += sizeof string + string.size();
  }
  return bytes;
}

bool is_own_end(Status status) {
  const bool is_by_signal = status.kind == Status::Kind::killed || status.kind == Status::Kind::dumped_core;
  return is_by_signal ? is_signal(status.code) : status.kind == Status::Kind::exited;
}

}  // namespace

StandIn::StandIn(std::shared_ptr<Services> services, Image image)
    : services_(std::move(services)),
      command_(image.command),
      image_(std::move(image)),
      tape_(image_->tape),
      footprint_{image_->cpu_us},
      timer_(services_->node.timers(), [this] { on_timer(); }) {}

StandIn::StandIn(const StandIn& parent, bridge::Key key)
    : is_without_pipes(parent.is_without_pipes),
      services_(parent.services_),
      command_(parent.command_),
      state_{.process = key},
      own_debt_(parent.own_debt_),
      timer_(services_->node.timers(), [this] { on_timer(); }) {}

StandIn::~StandIn() {
  if (agent_ == nullptr) return;
  announce_leaving();
  set_footprint({});
  if (!is_gone_ || has_asked_spawner_) agent_->link().send(bridge::State{state_.process, Order::forget});
  agent_->remove(state_.process);
  services_->started.erase(self_);
}

void StandIn::bind(Vproc& self) {
  self_ = &self;
  if (is_unstarted() && image_->source.node == no_node)
    charge_image();  // An arriving copy has no account yet.
}

void StandIn::charge_image() { charge_ = Charge(&self_->memory(), size_of(image_->origin)); }

void StandIn::join(std::shared_ptr<JobAgent> agent, bridge::Key key) {
  INVARIANT(agent_ == nullptr, "program {} is started twice", self_->pid().number);
  agent_ = std::move(agent);
  permit_.reset();
  state_.process = key;
  ios_.emplace(services_->streams, *agent_, *self_);
  agent_->add(key, *this);
  services_->started[self_] = this;
  route_signals(*services_);
}

// The node's cores bound the number of jobs that hold room here, and those that are queued may wait for them.
bool StandIn::has_permit() {
  agent::Permits& permits = services_->agents.permits();
  if (!permit_) {
    permit_ = Kernel::tenancy_of(*self_) != nullptr ? permits.take(self_->job())
                                                    : permits.ask(self_->job(), [this] { timer_.set(0s); });
  }
  return permits.is_granted(self_->job().id);
}

std::optional<std::string> StandIn::waits_for() const {
  if (!permit_ || services_->agents.permits().is_granted(self_->job().id)) return std::nullopt;
  return "waiting until its user has fewer jobs running programs on this node";
}

void StandIn::start() {
  if (state_.order == Order::run && !charge_.has_account()) charge_image();
  if (!has_permit()) {
    if (state_.order == Order::run) return;
    image_.reset();
    return fail_to_start(too_many_agents);
  }
  auto agent = JobAgent::of(services_, self_->job());
  if (agent && (*agent)->link().backlog() > longest_backlog) return timer_.set(start_delay);
  const bool is_frame = Kernel::tenancy_of(*self_) != nullptr;
  if (state_.order == Order::run && !services_->streams.fetch_own_files(image_->streams, is_frame))
    return timer_.set(seek_delay);
  if (!services_->streams.prepare_for_program(self_->job().id, image_->streams))
    return timer_.set(seek_delay);
  Image image = *std::exchange(image_, std::nullopt);
  charge_ = {};
  if (!agent) return fail_to_start(agent.error());
  join(std::move(*agent), services_->new_key());
  peer_ = image.source;
  send_start(std::move(image));
}

void StandIn::send_start(Image image) {
  services_->streams.owe_inflows(self_->job().id);
  is_without_pipes = std::ranges::none_of(image.streams, [](const Stream& stream) {
    return stream != nullptr && stream->kind() == Description::Kind::pipe;
  });
  is_outline_ = image.is_outline;
  if (state_.order == Order::prepare && !is_outline_ && !boost_) boost_.emplace();
  bridge::Start start{state_.process, self_->pid(), self_->node(), handling_of(*self_),
                      std::move(image.origin)};
  likeness::Likeness* likeness = services_->hooks.likeness;
  start.is_model = likeness == nullptr || likeness->comparer().is_beyond_doubt(self_->job());
  start.may_get_receipt = services_->node.kernel().awaiting_receipt(self_->pid()) != nullptr;
  if (!start.is_model) start.tags = likeness->comparer().tags_that_count(*self_);
  std::map<Stream, std::uint64_t> numbers;
  for (std::size_t i = 0; i < image.streams.size(); ++i) numbers[image.streams[i]] = i + 1;
  // A call that was set aside alone knows how far it has got, so its stream must not be lent.
  std::set<Stream> in_use;
  for (Io& io : image.unanswered) {
    const Stream stream = io.stream();
    start.unanswered.push_back(numbers[stream]);
    if (start.unanswered.back() == 0) continue;
    in_use.insert(stream);
    ios_->add(start.unanswered.size(), std::move(io));
  }
  start.alarm = Kernel::exchange_alarm(*self_, std::nullopt);
  if (start.alarm) start.alarm->shift(-services_->node.timers().now().time_since_epoch());
  start.has_spread = !services_->unspread_jobs.contains(self_->job().id);
  start.places = services_->places;
  start.may_copy_ahead = services_->may_copy_ahead;
  start.has_way_back = services_->node.room().has_way_back(*self_);
  start.uses_job_control = Kernel::uses_job_control(*self_);
  start.is_tenant = Kernel::tenancy_of(*self_) != nullptr;
  if (start.is_tenant) start.counted = Kernel::tenancy_of(*self_)->counted.or_blank();
  for (const Stream& stream : image.streams)
    start.streams.emplace_back(agent_->grant(stream),
                               in_use.contains(stream) ? bridge::Loan{} : agent_->lend(stream));
  agent_->link().send(start);
  owes_state_ = true;
  send_state();
}

void StandIn::fail_to_start(int error) {
  if (may_act() && services_->node.room().put_back(*self_, error)) {
    state_.order = Order::finish;  // What else the agent has sent must not change the process that now waits.
    return;
  }
  const std::string why = fmt::format("a program could not be started: {}", describe_errno(error));
  if (state_.order == Order::run)
    services_->node.kernel().add_notice(self_->job().id,
                                        {.text = why, .forbids_success = false, .nodes = {self_->node()}});
  end(Status::exited(126), why);
}

void StandIn::on_agent_lost() {
  end(Status::killed(SIGKILL), fmt::format("its agent was lost: {}", agent_->link().loss()->why));
}

// The first cause of death wins. A copy that has not run does not exit: it is refused, or ends when it is
// first run.
void StandIn::end(Status status, std::string why) {
  if (is_gone_) return;
  is_gone_ = true;
  refusal_ = std::move(why);
  if (state_.order != Order::prepare) self_->exit(status);
  self_->wake();
}

bool StandIn::may_act() const { return !is_gone_ && state_.order != Order::finish && !is_in_transit(); }

void StandIn::send_state() {
  if (is_gone_) return;
  const Told now{state_.order, state_.freezes, state_.copying, self_->must_yield(), self_->pending()};
  if (now == told_ && !owes_state_ && !state_.result && state_.ios.empty()) return;
  state_.must_yield = now.must_yield;
  state_.next_signal = Kernel::next_signal(*self_);
  agent_->link().send(state_);
  told_ = now;
  owes_state_ = false;
  state_.result.reset();
  state_.ios.clear();
  state_.wants_look = false;
  state_.wants_weight = false;
  state_.wants_halted = false;
}

void StandIn::weigh() {
  if (agent_ == nullptr || is_gone_) return;
  weight_.reset();
  state_.wants_weight = true;
  owes_state_ = true;
  send_state();
}

// Time never goes back.
void StandIn::set_footprint(Footprint latest) {
  latest = {std::max(latest.cpu_us, footprint_.cpu_us), std::min(latest.memory, most_memory)};
  const Footprint before = std::exchange(footprint_, latest);
  const auto& metered = services_->node.kernel().hooks().metered;
  if (!metered || (latest.cpu_us == before.cpu_us && latest.memory == before.memory)) return;
  metered(*self_, latest.cpu_us - before.cpu_us, static_cast<std::int64_t>(latest.memory - before.memory));
}

// A copy that has yet to land is charged nothing, since its original still counts.
void StandIn::on(const bridge::Metered& reading) {
  if (may_act()) set_footprint(reading.footprint);
  move_cost_ = std::min(reading.move_cost, most_memory);
  anonymous_memory_ = std::min(reading.anonymous_memory, most_memory);
}

void StandIn::on(const bridge::Weighed& reading) {
  weight_ = {std::min(reading.weight.anonymous, most_memory), std::min(reading.weight.shared, most_memory)};
  for (const auto& [inode, bytes] : reading.weight.files) {
    if (weight_->files.size() < Weight::most_files) weight_->files[inode] = std::min(bytes, most_memory);
  }
}

// A refusal is forgotten when what probably caused it has gone.
void StandIn::on(const bridge::Stays& stays) {
  if (!obstacle_.empty()) last_refusal_.clear();
  obstacle_ = stays.why.substr(0, Notices::max_text);
}

void StandIn::look_around() {
  const Instant now = services_->node.timers().now();
  if (agent_ == nullptr || state_.order != Order::run || now < next_look_) return;
  next_look_ = now + look_interval;
  state_.wants_look = true;
  owes_state_ = true;
  send_state();
}

// The core runs no real program that has a debt, so it is told of one only when the program cannot run
// anyway.
void StandIn::take_on_debt() { Kernel::add_debt(*self_, debt()); }

void StandIn::on_intake_ended(Debt debt) {
  add_own_debt(debt);
  if (is_ready_) take_on_debt();
  self_->wake();
}

// SIGKILL does not wait for a silent client. Nor does a move: the program makes its call again afterwards.
bool StandIn::may_start_call() {
  const auto* kill = std::get_if<bridge::call::Kill>(&queued_call_->what);
  const Backlogs::Standing standing = agent_->await(debt_of_call_, *self_);
  if (standing != Backlogs::Standing::stalled) return standing == Backlogs::Standing::safe;
  if (kill != nullptr && kill->signal == SIGKILL) return true;
  if (state_.order == Order::freeze) {
    queued_call_.reset();
    state_.result = Vproc::CallResult{.error = Error::interrupted};
  }
  return false;
}

// The core takes one call at a time from a process, and calls on a terminal make some of their own.
void StandIn::serve() {
  if (queued_call_ && !awaits_result_ && !ios_->awaits_core() && may_start_call()) {
    awaits_result_ = true;
    start_call(*std::exchange(queued_call_, std::nullopt));
  }
  if (awaits_result_) {
    state_.result = self_->take_result();
    awaits_result_ = !state_.result;
    is_being_placed_ &= awaits_result_;
  }
  state_.ios = ios_->advance(awaits_result_);
  owes_state_ |= std::exchange(awaits_child_, false);
  send_state();
}

void StandIn::run() {
  INVARIANT(state_.order != Order::finish, "program {} is run after its end", self_->pid().number);
  end_stopping();
  run_again();
  if (is_gone_) return self_->exit(Status::killed(SIGKILL));
  if (!is_unstarted()) {
    announce();
    serve();
  } else if (!awaits_placement()) {
    start();
  }
}

void StandIn::announce() {
  if (is_announced_ || real_pid_ <= 0 || !services_->hooks.running) return;
  is_announced_ = true;
  services_->hooks.running(*self_, real_pid_);
}

void StandIn::announce_leaving() {
  if (std::exchange(is_announced_, false) && services_->hooks.leaving) services_->hooks.leaving(*self_);
}

void StandIn::stop() {
  run_again();
  is_busy_ = false;
  if (agent_ != nullptr) send_state();
}

// A program runs on until its agent has heard of the stop, and may write meanwhile.
void StandIn::once_stopped(std::function<void()> then) {
  const bool may_run = state_.order == Order::run || (state_.order == Order::freeze && !is_ready_);
  if (agent_ == nullptr || is_gone_ || !may_run) return then();
  once_stopped_ = std::move(then);
  asks_again_ = awaits_halted_;
  if (!awaits_halted_) ask_if_halted();
}

void StandIn::ask_if_halted() {
  awaits_halted_ = true;
  state_.wants_halted = true;
  owes_state_ = true;
  send_state();
}

void StandIn::on(const bridge::Halted& /*halted*/) {
  awaits_halted_ = false;
  if (std::exchange(asks_again_, false)) return ask_if_halted();
  on_woken_while_stopped();
}

void StandIn::on_woken_while_stopped() {
  if (!once_stopped_ || awaits_halted_ || ios_->has_output_in_flight()) return;
  if (self_->must_yield()) take_on_debt();
  end_stopping();
}

void StandIn::end_stopping() {
  if (once_stopped_) std::exchange(once_stopped_, nullptr)();
}

// The wake brings the State for which the agent then waits.
void StandIn::on_signalled(const SignalInfo& info) {
  services_->streams.owe_inflows(self_->job().id);
  owes_state_ = true;
  if (info.signal == SIGCONT || info.is_interrupt) state_.overtaken = 0;
  if ((info.signal == SIGSTOP || info.signal == SIGKILL) && !self_->must_yield()) {
    state_.overtaken = self_->pending();
    if (is_ready_) end_if_overtaken();
  }
  if (info.child || !may_act()) return;
  agent_->link().send(bridge::Hold{state_.process, info});
  agent_->link().keep_in_step();
  self_->wake();
}

// Only while it is frozen. At other times its agent sees to that.
void StandIn::end_if_overtaken() {
  const std::optional<NextSignal> next = Kernel::next_signal(*self_);
  if (next && (bit_of(next->info.signal) & state_.overtaken & fatal_signals()) != 0)
    self_->exit(Status::killed(next->info.signal));
}

bool StandIn::finish() {
  remove_tape();
  if (agent_ == nullptr) return true;
  announce_leaving();
  if (state_.order != Order::finish && services_->hooks.ending) services_->hooks.ending(*self_);
  state_.order = Order::finish;
  state_.ios = ios_->abandon();
  send_state();
  if (!is_gone_ && !timer_.is_set()) timer_.set(finish_patience);
  if (!is_gone_ || ios_->holds_up() || awaits_intake()) return false;
  if (!has_last_debt_) take_on_debt();
  has_last_debt_ = true;
  if (services_->streams.holds_up_exit(*self_)) return false;
  return !services_->streams.unlocks_hold_up_exit(*self_);
}

// An agent that did not even end the program will not end its loan either.
bool StandIn::awaits_intake() const {
  return agent_->is_borrowing_for(state_.process) && !has_asked_spawner_;
}

void StandIn::on_timer() {
  self_->wake();
  if (is_gone_ || state_.order != Order::finish) return;
  is_gone_ = std::exchange(has_asked_spawner_, true);
  if (!is_gone_) {
    if (real_pid_ > 0) agent_->link().kill(real_pid_);
    agents_answers_ = agent_->ask_for_answer();
  } else if (!has_sent_all_output_ && agent_->may_hold_output(agents_answers_)) {
    // The agent can say what was lost only when it answers again, and the job's status may be told by then.
    self_->add_notice(
        {"a program was killed while its agent was not answering, so its last output may be missing"});
  }
}

Pproc::Freeze StandIn::freeze_state() const {
  if (refusal_) return {Freeze::State::refused, *refusal_};
  if (!is_ready_ || ios_->holds_up() || agent_->is_borrowing_for(state_.process))
    return {Freeze::State::not_yet};
  return {is_outline_ ? Freeze::State::outlined : Freeze::State::frozen};
}

std::optional<std::string> StandIn::objection_to_leaving() const {
  likeness::Likeness* likeness = services_->hooks.likeness;
  return likeness != nullptr ? likeness->own_mounts().objection_to_leaving(self_->job().id) : std::nullopt;
}

Pproc::Freeze StandIn::freeze(NodeId to) {
  INVARIANT(state_.order != Order::finish, "program {} is frozen after its end", self_->pid().number);
  if (is_ready_ && !ios_->holds_up()) end_stopping();
  if (auto objection = objection_to_leaving()) return {Freeze::State::refused, std::move(*objection)};
  if (is_unstarted()) return {};
  if (is_gone_) return {Freeze::State::refused, "it has ended"};
  if (state_.order != Order::freeze) {
    run_again();
    announce_leaving();
    state_.order = Order::freeze;
    state_.destination = to;
    const Roster& roster = services_->node.roster();
    if (is_move_forced_ || to == no_node || roster.is_draining(roster.here()))
      state_.cuttable = services_->reconnects;
    ++state_.freezes;
    await_move_step();
    boost_.emplace();
  }
  if (!is_ready_ && !refusal_) serve();
  return freeze_state();
}

void StandIn::save(Writer& image, NodeId /*to*/) {
  INVARIANT(is_unstarted() || (state_.order == Order::freeze && is_ready_),
            "program {} is saved while it may run", self_->pid().number);
  if (!is_unstarted()) await_move_step();
  std::vector<const Io*> calls;
  calls.reserve(unanswered_.size());
  for (const bridge::IoKey key : unanswered_) calls.push_back(&ios_->get(key));
  for (const Io& call : image_->unanswered) calls.push_back(&call);  // If it is parked.
  image_->cpu_us = footprint_.cpu_us;
  image_->tape.fatal_signals = fatal_signals();
  image_->save(image, services_->streams, {self_->node(), state_.process, transfer()}, calls);
  if (!is_unstarted()) image_->origin = std::string();  // Only its streams are needed until the copy lands.
}

void StandIn::thaw() {
  run_again();
  state_.copying = 0;
  on_copied_ = nullptr;
  move_waits_since_.reset();
  chunks_wanted_ = 0;
}

// Also for a copy that has landed. The agent hears of it with the next State, which the core's wake brings.
void StandIn::run_again() {
  if (state_.order == Order::run || is_unstarted()) return;
  state_.order = Order::run;
  state_.cuttable.clear();
  remove_tape();
  refusal_.reset();
  is_ready_ = false;
  unanswered_.clear();
  image_.reset();
  boost_.reset();
  is_outline_ = false;
  chunks_wanted_ = 0;
}

Pproc::Freeze StandIn::prepare() {
  INVARIANT(is_unstarted() || state_.order == Order::prepare,
            "a copy of program {} has run before its commit", self_->pid().number);
  if (is_unstarted() && (std::holds_alternative<bridge::Launch>(image_->origin) || !tape_.path.empty()))
    return {};
  if (is_unstarted()) {
    state_.order = Order::prepare;
    start();
  }
  return freeze_state();
}

bool StandIn::complete(Reader& rest, NodeId from) {
  auto image = Image::restore(rest, services_->streams, from);
  if (!image || image->is_outline || !is_outline_) return false;
  command_ = image->command;
  footprint_.cpu_us = image->cpu_us;
  tape_.fatal_signals = image->tape.fatal_signals;
  send_start(std::move(*image));
  return true;
}

void StandIn::on(const bridge::Facts& facts) {
  real_pid_ = facts.real_pid;
  if (real_pid_ > 0) services_->node.room().close_way_back(*self_);
  if (state_.order == Order::run) announce();
  // The core asks whether a process is busy only once it has seen it so after a run.
  if (facts.is_busy && !is_busy_) self_->wake();
  is_busy_ = facts.is_busy;
}

void StandIn::on(bridge::PollIo poll) {
  if (is_in_transit()) return agent_->reject("a call of a frozen process");
  ios_->on(std::move(poll), debt());
  self_->wake();
}

void StandIn::on(const bridge::DropIo& drop) {
  if (is_ready_) return;  // The image needs it until the copy has landed.
  ios_->drop(drop.io);
  if (queued_call_) self_->wake();
}

void StandIn::on(const bridge::Exit& exit) {
  if (!is_own_end(exit.status)) return agent_->reject("an impossible exit status");
  has_sent_all_output_ = true;
  if (is_gone_ || state_.order == Order::prepare) return;
  const auto& was_killed_for_memory = services_->hooks.was_killed_for_memory;
  const bool is_unexplained = exit.status == Status::killed(SIGKILL) && state_.order != Order::finish;
  if (!is_unexplained) return self_->exit(exit.status);
  if (!was_killed_for_memory || !was_killed_for_memory(*self_)) {
    if (!Kernel::has_died(*self_) && (!exit.is_in_pid_namespace || services_->oom_kills.take_one()))
      self_->note_signal(SIGKILL, SignalNews::from_machine);
    return self_->exit(exit.status);
  }
  self_->add_notice({.text = command_.substr(0, command_.find(' ')) +
                             " was killed for memory: it outgrew the memory of its need",
                     .forbids_success = false,
                     .nodes = {self_->node()}});
  self_->exit(Status::out_of_memory());
}

void StandIn::on(const bridge::AddUsage& more) {
  if (state_.order == Order::prepare) return;  // A parked process's next copy will have used the same.
  self_->add_usage(more.usage);
  set_footprint({more.usage.user_us + more.usage.system_us});
}

void StandIn::on(bridge::AddNotice notice) {
  notice.text = notice.text.substr(0, Notices::max_text);
  if (!is_in_transit() && agent_->admit_notice(notice.text))
    self_->add_notice({std::move(notice.text), notice.forbids_success});
}

// What a program made just before it was killed is still its parent's.
void StandIn::on(bridge::Note note) {
  if (may_act() || (state_.order == Order::finish && !is_gone_)) self_->note(std::move(note.news));
}

void StandIn::on(const bridge::Compare& question) {
  likeness::Likeness* likeness = services_->hooks.likeness;
  if (likeness == nullptr || likeness->comparer().is_beyond_doubt(self_->job()))
    return agent_->link().send(bridge::Compared{.process = question.process, .is_model = true});
  if (!comparison_.expired()) return agent_->reject("questions without awaiting the answers");
  const auto asker = std::make_shared<std::weak_ptr<agent::AgentLink>>(agent_->link().weak_from_this());
  comparison_ = asker;
  const auto answer = [asker, key = question.process, pid = self_->pid(),
                       &kernel = services_->node.kernel()](const likeness::Verdict& verdict) {
    if (Vproc* misled = verdict.is_in_wrong_folder ? kernel.find(pid) : nullptr) {
      misled->add_notice({"a program was not run in the folder that it had entered, since " + verdict.why});
      return misled->exit(Status::exited(126));
    }
    if (const auto link = asker->lock())
      link->send(bridge::Compared{key, verdict.kind == likeness::Verdict::Kind::alike});
  };
  likeness::Question asked = likeness::Question::about(
      {question.directory.substr(0, PATH_MAX), question.directory.substr(0, PATH_MAX)}, question.path, {});
  asked.entered_by = question.logical_directory.substr(0, PATH_MAX);
  likeness->comparer().compare(*self_, asked, answer);
}

void StandIn::on(const bridge::CompareFile& question) {
  using Outcome = bridge::FileCompared::Outcome;
  using Kind = likeness::Verdict::Kind;
  constexpr long most_under_way = 1 << 16;  // One for each thread.
  likeness::Likeness* likeness = services_->hooks.likeness;
  if (likeness == nullptr || likeness->comparer().is_beyond_doubt(self_->job()))
    return agent_->link().send(bridge::FileCompared{question.process, question.use, Outcome::alike, true});
  if (file_comparisons_.use_count() > most_under_way || question.use.path.size() > PATH_MAX)
    return agent_->reject("too many questions about files");
  const likeness::Tags tags = likeness->comparer().tags_that_count(*self_);
  const auto answer = [=, counted = file_comparisons_, asker = agent_->link().weak_from_this(),
                       pid = self_->pid(),
                       &kernel = services_->node.kernel()](const likeness::Verdict& verdict) {
    Vproc* user = kernel.find(pid);
    const auto link = asker.lock();
    if (user == nullptr || link == nullptr) return;
    if (verdict.kind == Kind::differs && question.may_leave && likeness->send_away(*user, verdict, false))
      return user->exit(Status::exited(likeness::Likeness::stuck_status));
    const Outcome outcome = verdict.kind == Kind::alike     ? Outcome::alike
                            : verdict.is_program_extra      ? Outcome::extra_program
                            : verdict.kind == Kind::differs ? Outcome::differs
                                                            : Outcome::unknown;
    link->send(bridge::FileCompared{
        question.process, question.use, outcome, false, tags,
        likeness->comparer().served_folder_of(user->job().id, ties::normal_path(question.use.path))});
  };
  likeness->comparer().compare(*self_, likeness::Question::about(question.use), answer);
}

void StandIn::on(const bridge::ChangesFile& change) {
  if (likeness::Likeness* likeness = services_->hooks.likeness)
    likeness->comparer().note_change(self_->job().id, change.path.substr(0, PATH_MAX));
}

void StandIn::on(const bridge::WantMarks& question) {
  likeness::Likeness* likeness = services_->hooks.likeness;
  if (likeness == nullptr || !marks_wanted_.expired() || question.wanted.item.path.size() > PATH_MAX)
    return agent_->reject("too many questions about files");
  const auto asker = std::make_shared<std::weak_ptr<agent::AgentLink>>(agent_->link().weak_from_this());
  marks_wanted_ = asker;
  likeness->marks().fetch(*self_, question.wanted, [asker, question](const likeness::Marks& marks) {
    if (const auto link = asker->lock())
      link->send(bridge::MarksGiven{question.process, question.wanted.is_for_tags, marks});
  });
}

// An honest agent has given the status already.
void StandIn::on(const bridge::Finished& finished) {
  if (finished.real_end && is_own_end(*finished.real_end)) real_end_ = finished.real_end;
  end(Status::killed(SIGKILL), "it has ended");
}

void StandIn::on(bridge::MoveReply reply) {
  const bool is_moving = state_.order == Order::freeze || state_.order == Order::prepare;
  if (!is_moving || reply.freezes != state_.freezes || is_ready_ || refusal_) return;
  const bool is_out_of_turn = is_outline_ || (reply.image.is_outline && state_.copying != 0);
  if (is_out_of_turn && !reply.refusal) return agent_->reject("a move's steps out of order");
  self_->wake();
  if (reply.refusal) {
    refusal_ = reply.refusal->substr(0, longest_refusal);
    return;
  }
  if (state_.order == Order::freeze) {
    Image image{command_, std::move(reply.image.body)};
    for (const bridge::StreamKey key : reply.image.streams) image.streams.push_back(agent_->stream(key));
    // Each call is saved once, or a short list could make a long image.
    std::vector<bridge::IoKey> calls = reply.image.unanswered;
    std::erase(calls, 0);
    std::ranges::sort(calls);
    if (std::ranges::count(image.streams, nullptr) != 0 || std::ranges::adjacent_find(calls) != calls.end() ||
        std::max(image.streams.size(), reply.image.unanswered.size()) > bridge::most_descriptors) {
      return agent_->reject("a damaged image");
    }
    is_outline_ = image.is_outline = reply.image.is_outline;
    image_ = std::move(image);
    tape_.fatal_signals = reply.image.fatal_signals;
    unanswered_ = std::move(reply.image.unanswered);
    move_waits_since_.reset();  // Until it is saved, the move waits for its ties or its debt.
    take_on_debt();
    end_if_overtaken();
  }
  is_ready_ = true;
}

}  // namespace vproc::stand_in
