#include "sim/probe/probe.h"

#include "base/callbacks.h"

namespace vproc::sim {

Probe::Probe(Testbed& testbed, Node& node, Image image)
    : testbed_(testbed),
      node_(node),
      image_(image),
      alarm_(node.timers(), [this] { self_->wake(); }),
      hesitation_(node.timers(), [this] { self_->wake(); }),
      handler_(node.timers(), [this] { self_->wake(); }) {}

Probe::~Probe() {
  if (self_ == nullptr) return;
  auto& copies = testbed_.copies_[pid_];
  copies.erase(std::ranges::find(copies, this));
  if (copies.empty()) testbed_.copies_.erase(pid_);
}

void Probe::bind(Vproc& self) {
  self_ = &self;
  pid_ = self.pid();
  testbed_.copies_[pid_].push_back(this);
  if (on_birth_) std::exchange(on_birth_, {})(self);
  if (const auto* sleep = image_.action ? std::get_if<act::Sleep>(&*image_.action) : nullptr) {
    alarm_.set(sleep->span);
  }
}

void Probe::wake_if_idle() {
  if (!image_.action) self_->wake();
}

Process& Probe::appear() {
  Process& me = process();
  me.has_handlers = testbed_.quirks_.slow_handler_percent != 0;
  model().lives.see(me, *self_, incarnation());
  return me;
}

void Probe::trace(std::string_view what, std::string_view detail) const {
  Cluster& cluster = testbed_.cluster();
  if (cluster.options().trace)
    cluster.trace("n{} {} {}{}", number_of(incarnation().node), name_of(pid_), what, detail);
}

void Probe::run() {
  Process& me = appear();
  PROMISE(model().world, !stopped_, "{} ran between stop and resume", name_of(pid_));
  model().lives.run(me, image_.steps++);
  model().kills.check_nothing_owed(me);
  if (!take_signals(me) || me.is_dying()) return;

  const bool tracing = testbed_.cluster().options().trace;
  const bool fresh = !image_.action;
  if (fresh) {
    const Action next = testbed_.director_.next(me);
    if (std::holds_alternative<act::Idle>(next)) return;
    if (tracing) trace(describe(next));
    image_.action = next;
    start(me, next);
  }
  const Action action = *image_.action;
  const auto outcome = advance(me, action);
  if (!outcome) return;
  if (tracing && !(fresh && describe(*outcome) == "ok")) trace(describe(action), " = " + describe(*outcome));
  image_.action.reset();
  testbed_.director_.done(me, action, *outcome);
  self_->wake();
}

bool Probe::take_signals(Process& process) {
  Random& random = testbed_.cluster().random();
  if (handler_.is_set()) return false;
  // A host may be about to fork when a signal comes.
  if (self_->has_signal() && !process.is_dying() && random.percent(testbed_.quirks_.hesitate_percent)) {
    self_->wake();
    return true;
  }
  while (const auto info = self_->take_signal()) {
    model().kills.take(process, *info);
    testbed_.director_.caught(process, *info);
    if (!random.percent(testbed_.quirks_.slow_handler_percent)) continue;
    handler_.set(random.any_scale(400ms, 8));
    process.has_dawdled |= handler_.remaining() > 100ms;
    return false;
  }
  const bool held_up = process.is_dying() || process.inbox.stopped() != Inbox::Stopped::no;
  PROMISE(model().world, held_up || !process.inbox.has_signal(),
          "Signals: {} cannot take a signal that reached it", name_of(pid_));
  return true;
}

bool Probe::is_handling_signals() const {
  return testbed_.quirks_.slow_handler_percent != 0 && (handler_.is_set() || self_->has_signal());
}

void Probe::start(Process& process, const Action& action) {
  std::visit(Overloaded{
                 [&](const act::Sleep& sleep) { alarm_.set(sleep.span); },
                 [&](const act::Signal& kill) {
                   const SignalInfo info{static_cast<std::uint8_t>(kill.signal), pid_.number, process.uid};
                   image_.call = model().kills.begin(&process, {kill.target, info}).value;
                   trace("calls it #", std::to_string(image_.call));
                   self_->kill(kill.target, kill.signal, image_.call);
                 },
                 [&](const act::SetGroup& set) {
                   image_.call = model().groups.begin_setpgid(process, set.pid, set.pgid);
                   self_->setpgid(set.pid, set.pgid);
                 },
                 [&](const act::NewSession&) {
                   image_.call = model().groups.begin_setsid(process);
                   self_->setsid();
                 },
                 [&](const act::Move& move) {
                   const Pid target = move.pid == 0 ? pid_ : Pid{move.pid};
                   image_.call = model().moves.begin(process.uid, target, move.to).index;
                   self_->migrate(move.pid, move.to);
                 },
                 [&](const act::Inspect& inspect) {
                   image_.call = model().world.tick();
                   self_->inspect(inspect.pid);
                 },
                 [&](const act::GetPpid&) {
                   image_.call = model().world.tick();
                   image_.view = node_.roster().view().number;
                   self_->ask_for_ppid();
                 },
                 [&](const act::Subreap& change) {
                   image_.call = model().adoptions.begin_change(process, change.is_subreaper);
                   self_->set_subreaper(change.is_subreaper);
                 },
                 [&](const act::AskIfOrphaned&) {
                   image_.call = model().world.tick();
                   self_->ask_if_orphaned();
                 },
                 [](const auto&) {},
             },
             action);
}

std::optional<Outcome> Probe::advance(Process& process, const Action& action) {
  using Progress = std::optional<Outcome>;
  return std::visit(Overloaded{
                        [&](const act::Sleep&) { return alarm_.is_set() ? Progress() : Outcome{}; },
                        [&](const act::Fork& what) { return fork(process, what); },
                        [&](const act::Exec& what) -> Progress { return exec(process, what); },
                        [&](const act::Wait& what) { return wait(process, what); },
                        [&](const act::Exit& exit) -> Progress {
                          model().lives.exit(process, Status::exited(exit.code));
                          self_->exit(Status::exited(exit.code));
                          return Outcome{};
                        },
                        [&](const act::Handle& handle) -> Progress {
                          model().lives.set_disposition(process, handle.signal, handle.disposition);
                          self_->set_disposition(handle.signal, handle.disposition);
                          return Outcome{};
                        },
                        [&](const act::WatchParent&) -> Progress {
                          self_->set_parent_death_signal(parent_death_signal);
                          return Outcome{};
                        },
                        [&](const act::Block& block) -> Progress {
                          process.inbox.set_blocked(block.mask);
                          self_->set_blocked(block.mask);
                          return Outcome{};
                        },
                        [&](const auto&) { return take_result(process, action); },
                    },
                    action);
}

std::optional<Outcome> Probe::fork(Process& process, const act::Fork& fork) {
  auto child = std::make_unique<Probe>(testbed_, node_, Image{});
  child->on_birth_ = [&](const Vproc& born) {
    Process& added = model().lives.fork(process, born, fork.options);
    model().kills.fork(process, added);
    Adoptions::fork(process, added);
  };
  const auto forked = self_->fork(std::move(child), fork.options);
  if (forked && fork.options.group == ForkOptions::Group::join) {
    model().groups.forked_into_group(model().world.at((*forked)->pid()));
    model().orphanings.note_debts(process.job);
  }
  if (forked) return Outcome{.child = (*forked)->pid()};
  model().lives.fail_to_fork(process, fork.options, forked.error());
  if (!is_retryable(forked.error())) return Outcome{.call = {forked.error()}};
  // No script can retry a fork, so a host waits to be woken, and tries again.
  PROMISE(model().world, !node_.kernel().is_ready(), "{} could not fork on a node that is ready",
          name_of(pid_));
  return std::nullopt;
}

Outcome Probe::exec(Process& process, const act::Exec& exec) {
  process.inbox.exec();
  process.has_execed = true;
  self_->exec(exec.new_host ? std::make_unique<Probe>(testbed_, node_, Image{image_.steps}) : nullptr);
  return {};
}

std::optional<Outcome> Probe::wait(Process& process, const act::Wait& wait) {
  const auto answer = self_->wait(wait.what);
  model().lives.wait(process, wait.what, answer);
  model().adoptions.wait(process, wait.what, answer);
  if (!answer) return Outcome{.call = {answer.error()}};
  if (!*answer) return wait.hang ? std::nullopt : std::optional(Outcome{});
  const Status status = (*answer)->status;
  if (status.is_final() && status != Status::node_failure()) {
    model().orphanings.check_hung_up(process.job);
    model().kills.witness(process, model().world.at((*answer)->pid));
  }
  return Outcome{.waited = *answer};
}

std::optional<Outcome> Probe::take_result(Process& process, const Action& action) {
  const auto result = self_->take_result();
  if (!result) return std::nullopt;
  const std::optional<Error> error = result->error;
  const std::uint64_t call = image_.call;
  Model& checks = model();
  std::visit(
      Overloaded{
          [&](const act::Signal&) {
            checks.end_kill(checks.kills.at(call), error ? fail(*error) : Result<>());
          },
          [&](const act::SetGroup&) {
            checks.groups.end_setpgid(process, call, error);
            checks.orphanings.note_debts(process.job);
          },
          [&](const act::NewSession&) { checks.groups.end_setsid(process, call, error); },
          [&](const act::Move&) { checks.moves.end(checks.moves.at(call), error); },
          [&](const act::Inspect& inspect) { checks.groups.end_inspect(inspect.pid, call, *result); },
          [&](const act::GetPpid&) { checks.lives.check_parent(process, result->ppid, call, image_.view); },
          [&](const act::Subreap&) { checks.adoptions.end_change(process, call); },
          [&](const act::AskIfOrphaned&) { checks.orphanings.end_ask(process, call, *result); },
          [](const auto&) {},
      },
      action);
  return Outcome{.call = *result};
}

void Probe::stop() {
  trace("stops");
  model().lives.stop(appear());
  stopped_ = true;
}

void Probe::resume() {
  trace("resumes");
  stopped_ = false;
}

bool Probe::finish() {
  Process& me = appear();
  PROMISE(model().world, me.is_dying(), "{} was ended without cause", name_of(pid_));
  if (hesitates()) return false;
  trace("has finished");
  model().lives.finish(me);
  return true;
}

Pproc::Freeze Probe::freeze(NodeId to) {
  appear();
  trace("freezes for n", std::to_string(number_of(to)));
  return consider_move();
}

void Probe::save(Writer& image, NodeId to) {
  trace("is saved for n", std::to_string(number_of(to)));
  const Member* member = node_.roster().find(to);
  model().moves.save(appear(), {to, member != nullptr ? member->since : 0});
  Image saved = image_;
  if (auto* sleep = saved.action ? std::get_if<act::Sleep>(&*saved.action) : nullptr)
    sleep->span = alarm_.remaining();
  image(saved);
}

void Probe::thaw() {
  trace("thaws");
  model().moves.thaw(appear());
}

Pproc::Freeze Probe::prepare() { return consider_move(); }

Pproc::Freeze Probe::consider_move() {
  if (hesitates()) return {Freeze::State::not_yet};
  if (!testbed_.cluster().random().percent(testbed_.quirks_.refuse_percent)) return {};
  model().moves.refuse(process());
  return {Freeze::State::refused, "the probe says no"};
}

bool Probe::hesitates() {
  if (hesitation_.is_set()) return true;
  Random& random = testbed_.cluster().random();
  has_hesitated_ = !has_hesitated_ && random.percent(testbed_.quirks_.hesitate_percent);
  if (has_hesitated_) hesitation_.set(random.any_scale(20ms));
  return has_hesitated_;
}

}  // namespace vproc::sim
