#include "sim/trial/improviser.h"

#include "vproc/process/pvproc.h"

namespace vproc::sim {
namespace {

constexpr Uid artist{1000}, rival{1001};
constexpr std::array catchable{SIGUSR1, SIGUSR2, SIGINT, SIGTERM, SIGHUP, SIGCHLD};

}  // namespace

void Improviser::take_charge(Testbed& testbed, Clients& clients) {
  testbed_ = &testbed;
  clients_ = &clients;
  choices_ = {&Improviser::sleep, &Improviser::sleep, &Improviser::fork, &Improviser::fork};
  weigh(choices_, &Improviser::sleep, 4);
  weigh(choices_, &Improviser::fork, 4);
  weigh(choices_, &Improviser::move, 5);
  weigh(choices_, &Improviser::signal, 4);
  weigh(choices_, &Improviser::wait, 3);
  weigh(choices_, &Improviser::exit, 2);
  weigh(choices_, &Improviser::regroup, 2);
  for (const Choice rare :
       {&Improviser::exec, &Improviser::handle, &Improviser::block, &Improviser::inquire}) {
    weigh(choices_, rare, 1);
  }
  signals_.assign(4, SIGUSR1);
  for (const int signal : {0, SIGUSR2, SIGINT, SIGTERM, SIGKILL, SIGSTOP, SIGTSTP, SIGCONT, SIGCONT}) {
    weigh(signals_, signal, 1);
  }
  population_ = random().one_of({3, 6, 12, 30});
  pace_ = random().one_of<Duration>({1ms, 5ms, 100ms});
  bursts_on_view_change_ = 6;
}

void Improviser::dwell_on_job_control() {
  choices_.resize(std::min<std::size_t>(choices_.size(), 4));
  for (const Choice often : {&Improviser::fork_into_group, &Improviser::switch_groups, &Improviser::signal})
    weigh(choices_, often, 5);
  for (const Choice seldom : {&Improviser::sleep, &Improviser::regroup, &Improviser::exit, &Improviser::wait,
                              &Improviser::move, &Improviser::inquire}) {
    weigh(choices_, seldom, 2);
  }
  for (const Choice rare : {&Improviser::exec, &Improviser::handle}) weigh(choices_, rare, 1);
  signals_ = {SIGUSR1, SIGSTOP, SIGCONT};
  for (const int signal : {SIGSTOP, SIGTSTP, SIGCONT}) weigh(signals_, signal, 3);
  for (const int signal : {0, SIGTERM, SIGKILL}) weigh(signals_, signal, 1);
  population_ = random().one_of({4, 6, 10});
  own_id_percent_ = random().one_of({0, 30, 80});
}

void Improviser::dwell_on_subreapers() {
  choices_ = {&Improviser::sleep, &Improviser::fork, &Improviser::fork, &Improviser::fork, &Improviser::exit};
  for (const Choice often :
       {&Improviser::fork, &Improviser::move, &Improviser::wait, &Improviser::exit, &Improviser::subreap})
    weigh(choices_, often, 2);
  for (const Choice rare : {&Improviser::sleep, &Improviser::signal, &Improviser::regroup,
                            &Improviser::handle, &Improviser::inquire})
    weigh(choices_, rare, 1);
  signals_ = {0, SIGUSR1, SIGUSR1, SIGTERM, SIGKILL};
  population_ = random().one_of({6, 12, 30});
  subreapers_left_ = PvprocExtras::most_subreapers;
}

void Improviser::burst() {
  burst_is_due_ = false;
  if (silent_) return;
  budget_ = random().between(10, 80);
  const std::vector<Process*> processes = living();
  for (const Process* process : processes) testbed_->wake(*process);
  if (processes.size() < 2 || random().percent(15)) {
    const NodeId via = birthplaces_.empty() ? no_node : random().pick(birthplaces_);
    clients_->start_job(via, random().percent(80) ? artist : rival, [this](const Process& leader) {
      if (random().percent(50)) clients_->await_job_end(no_node, leader.job);
    });
  }
  for (int calls = random().one_of({0, 1, 3, 10}); calls > 0; --calls) {
    testbed_->cluster().after(random().any_scale(4 * pace_, 5), [this] { call_from_outside(); });
  }
}

void Improviser::fall_silent() {
  silent_ = true;
  budget_ = 0;
}

void Improviser::quiz() {
  for (const Process* process : living()) {
    quizzed_.insert(process->pid);
    testbed_->wake(*process);
  }
}

// Recovery is when most can go wrong.
void Improviser::view_changed() {
  if (testbed_ == nullptr || burst_is_due_ || bursts_on_view_change_ == 0 || !random().percent(30)) return;
  burst_is_due_ = true;
  --bursts_on_view_change_;
  testbed_->cluster().after(random().any_scale(2ms), [this] { burst(); });
}

Action Improviser::next(const Process& process) {
  if (winding_down_) return childless_.contains(process.pid) ? exit(process) : act::Wait{};
  if (quizzed_.erase(process.pid) != 0) return act::AskIfOrphaned{};
  if (budget_ <= 0) return act::Idle{};
  // Most jobs catch the commonest signal, so that they live to count it.
  if (process.parent == nullptr && process.steps == 1) return act::Handle{SIGUSR1};
  if (process.parent == nullptr && process.steps == 2 && subreapers_left_ > 0) return subreap(process);
  --budget_;
  return (this->*random().pick(choices_))(process);
}

void Improviser::done(const Process& process, const Action& action, const Outcome& outcome) {
  const auto* wait = std::get_if<act::Wait>(&action);
  if (winding_down_ && wait != nullptr && wait->what.kind == WaitFor::Kind::any && outcome.call.error) {
    childless_.insert(process.pid);
  }
}

Action Improviser::sleep(const Process&) { return act::Sleep{random().any_scale(pace_, 6)}; }

Action Improviser::fork(const Process& process) {
  if (living().size() >= population_) return random().percent(30) ? exit(process) : sleep(process);
  if (!birthplaces_.empty() && std::ranges::count(birthplaces_, process.home.node) == 0)
    return act::Move{0, random().pick(birthplaces_)};
  act::Fork fork{.options = {.place = random().percent(60), .node = testbed_->cluster().any_node()}};
  if (random().percent(25)) {
    fork.options.group = ForkOptions::Group::lead;
  } else if (!process.children.empty() && random().percent(20)) {
    fork.options.group = ForkOptions::Group::join;
    fork.options.join = random().pick(process.children)->group.latest().number;
  }
  return fork;
}

Action Improviser::exec(const Process&) { return act::Exec{random().percent(50)}; }

Action Improviser::exit(const Process& process) {
  if (!winding_down_ && process.parent == nullptr && random().percent(70)) return sleep(process);
  return act::Exit{random().between(0, 255)};
}

Action Improviser::wait(const Process& process) {
  act::Wait wait{.hang = random().percent(40)};
  const Process& child =
      process.children.empty() || random().percent(10) ? anyone() : *random().pick(process.children);
  wait.what.kind = random().one_of({WaitFor::Kind::any, WaitFor::Kind::child, WaitFor::Kind::group});
  wait.what.number = wait.what.kind == WaitFor::Kind::group ? child.group.latest().number : child.pid.number;
  wait.what.stopped = random().percent(30);
  wait.what.continued = random().percent(20);
  wait.what.peek = random().percent(10);
  return wait;
}

Action Improviser::signal(const Process& process) {
  return act::Signal{any_scope(anyone(&process)), random().pick(signals_)};
}

Action Improviser::handle(const Process&) {
  using enum Disposition;
  const int signal = random().pick(catchable);
  const Disposition ignoring = signal == SIGINT && random().percent(50) ? ignored_in_background : ignored;
  return act::Handle{signal, random().one_of({caught, caught, caught, default_action, ignoring})};
}

Action Improviser::block(const Process&) {
  SignalMask mask = 0;
  for (int count = random().between(0, 2); count > 0; --count) mask |= bit_of(random().pick(catchable));
  return act::Block{mask};
}

Action Improviser::regroup(const Process& process) {
  if (random().percent(20)) return act::NewSession{};
  const bool of_child = !process.children.empty() && random().percent(40);
  return act::SetGroup{of_child ? random().pick(process.children)->pid.number : 0,
                       random().percent(40) ? 0 : anyone(&process).group.latest().number};
}

Action Improviser::fork_into_group(const Process& process) {
  Action action = fork(process);
  auto* born = std::get_if<act::Fork>(&action);
  if (born == nullptr) return action;
  const bool joins = !process.children.empty() && random().percent(60);
  born->options.group = joins ? ForkOptions::Group::join : ForkOptions::Group::lead;
  if (joins) born->options.join = random().pick(process.children)->group.latest().number;
  return action;
}

// Into a group that a relative leads or once led, and out of one's own to start a session.
Action Improviser::switch_groups(const Process& process) {
  if (process.group.latest() != process.pid && random().percent(25)) return act::NewSession{};
  const Process* relative = &process;
  for (int steps = random().between(0, 2); steps > 0; --steps) {
    const bool up = relative->parent != nullptr && (relative->children.empty() || random().percent(50));
    if (up || !relative->children.empty())
      relative = up ? relative->parent : random().pick(relative->children);
  }
  const bool of_child = !process.children.empty() && random().percent(30);
  return act::SetGroup{of_child ? random().pick(process.children)->pid.number : 0,
                       (random().percent(50) ? relative->pid : relative->group.latest()).number};
}

Action Improviser::move(const Process& process) {
  return act::Move{random().percent(50) ? 0 : anyone(&process).pid.number, testbed_->cluster().any_node()};
}

Action Improviser::inquire(const Process& process) {
  if (random().percent(40)) return act::AskIfOrphaned{};
  const Process& whom = anyone(&process);
  return &whom == &process ? Action(act::GetPpid{}) : act::Inspect{whom.pid.number};
}

Action Improviser::subreap(const Process& process) {
  if (process.has_been_subreaper)
    return random().percent(20) ? Action(act::Subreap{!process.may_adopt}) : sleep(process);
  if (subreapers_left_ == 0) return sleep(process);
  --subreapers_left_;
  return act::Subreap{};
}

void Improviser::call_from_outside() {
  if (silent_ || testbed_->world().processes().empty()) return;
  const Process& target = anyone();
  const Uid user = random().one_of({target.uid, target.uid, target.uid, root_uid, rival});
  const int kind = random().between(0, 9);
  if (kind < 4) return clients_->migrate(no_node, user, {target.pid.number}, testbed_->cluster().any_node());
  if (kind < 6) {
    return clients_->list(no_node, random().percent(50) ? Scope::cluster() : any_scope(target),
                          random().percent(30) && !wants_whole_listings_);
  }
  Kill request{any_scope(target),
               {.signal = static_cast<std::uint8_t>(random().pick(signals_)), .uid = user}};
  request.interrupt = request.target.kind == Scope::Kind::job && request.info.signal == SIGINT;
  clients_->kill(no_node, request, random().one_of<Duration>({300us, 20ms, 1s, 1s}));
}

std::vector<Process*> Improviser::living() const {
  std::vector<Process*> found;
  for (Process& process : testbed_->world().processes()) {
    if (process.finished == never && !testbed_->cluster().is_dead(process.home)) found.push_back(&process);
  }
  return found;
}

// Usually a relative of `near` or some other living process, but at times one that is long gone.
const Process& Improviser::anyone(const Process* near) const {
  if (near != nullptr && random().percent(40)) {
    if (!near->children.empty() && random().percent(60)) return *random().pick(near->children);
    return near->parent != nullptr && random().percent(60) ? *near->parent : *near;
  }
  const std::vector<Process*> processes = living();
  if (processes.empty() || random().percent(20)) return random().pick(testbed_->world().processes());
  return *random().pick(processes);
}

Scope Improviser::any_scope(const Process& member) const {
  using enum Scope::Kind;
  Scope scope = random().one_of<Scope>({{process, member.pid},
                                        {process, member.pid},
                                        {group, member.group.latest()},
                                        {group, member.group.latest()},
                                        {session, member.session.latest()},
                                        {job, leader_of(member.job)}});
  if (own_id_percent_ != 0 && random().percent(own_id_percent_))
    scope = {random().one_of({group, group, session}), member.pid};
  if (random().percent(50)) scope.id.birth = 0;  // As a user would type it.
  return scope;
}

}  // namespace vproc::sim
