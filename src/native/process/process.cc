#include "native/process/process.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <span>

#include "base/invariant.h"
#include "native/calls/calls.h"
#include "native/move/departure.h"
#include "native/move/setting.h"
#include "native/move/shell_exec.h"
#include "native/move/startup.h"
#include "native/process/sharers.h"
#include "native/process/surroundings.h"

namespace vproc::native {
namespace {

constexpr Duration vfork_patience = 5s, vfork_look_interval = 100ms;  // A move is given up after 10 s.

constexpr std::array process_listers{"/ps",  "/pgrep",  "/pkill",   "/pidwait",
                                     "/top", "/pstree", "/killall", "/killall5"};
constexpr int cannot_execute = 126;
constexpr int most_respites = 24;
constexpr Duration respite = 1ms, longest_starvation = 1s;
constexpr Pproc::Freeze::State not_yet = Pproc::Freeze::State::not_yet;

// The kernel closes the memory of a program that its user may not read, even to its tracer.
std::string_view objection_to_program(const Tracee& tracee) {
  const Registers registers = tracee.registers();
  if (!registers.is_64_bit()) return "is a 32-bit program, and those cannot run in a job";
  if (char byte = 0; geteuid() != 0 && !tracee.read_at_once(registers.rsp, {&byte, 1}) && errno == EPERM)
    return "may be executed but not read, so it cannot run in a job: give its user the right to read it";
  return {};
}

}  // namespace

Process::Process(Services& services, std::unique_ptr<Blueprint> blueprint)
    : cut_connections(services.timers),
      services_(&services),
      wake_timer_(services.timers, [this] { self_->wake(); }),
      signals_(*this) {
  if (blueprint) startup_ = std::make_unique<Startup>(*this, std::move(blueprint));
}

Process::~Process() {
  if (departure_ && freezing_ && is_running()) departure_->hang_up();
  kill_real();
  for (const auto& thread : threads_) services_->directory.remove_thread(thread->tracee.tid());
  services_->processes.erase(self_);
}

void Process::bind(Vproc& self) {
  self_ = &static_cast<RemoteVproc&>(self);
  services_->processes[self_] = this;
  group_.emplace(self_->strand(), [this] { return is_memory_contended(); });
}

bool Process::is_memory_contended() const {
  if (startup_ || departure_ || is_killed_) return false;
  return threads_.size() > 1 || lineage.shares_state || (lineage.loan && lineage.loan->is_contended);
}

void Process::take_signals_while_waiting() {
  if (startup_ || !owns_signals_ || is_killed_ || !is_running()) return;
  if (!threads_.front()->tracee.is_reaped()) signals_.deliver();
}

void Process::kill_real() {
  if (!is_running() || is_sent_kill_) return;
  is_sent_kill_ = true;
  open_files.abandon();
  if (!threads_.front()->tracee.is_reaped()) kill(real_pid(), SIGKILL);
}

// As Linux does, we raise the soft limit by a second with each SIGXCPU.
void Process::hold_to_time_limit() const {
  Usage used = accounts.before_moves;
  rlimit limit{};
  if (used == Usage{} || !is_settled() || freezing_ || threads_.front()->tracee.is_reaped() ||
      prlimit(real_pid(), RLIMIT_CPU, nullptr, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY)
    return;
  used.add(time_used_by(real_pid()));
  const std::uint64_t seconds = (used.user_us + used.system_us) / (1s / 1us);
  if (seconds < limit.rlim_cur) return;
  const int signal = seconds >= limit.rlim_max ? SIGKILL : SIGXCPU;
  ++limit.rlim_cur;
  if (signal == SIGXCPU) prlimit(real_pid(), RLIMIT_CPU, &limit, nullptr);
  kill(real_pid(), signal);
}

void Process::run() {
  INVARIANT(!freezing_, "program {} is run while it is frozen", self_->pid().number);
  if (std::exchange(stopped_, false)) {
    signals_.carry_on(signals_.state());
    open_files.catch_up();
  }
  if (startup_) startup_->begin();
  if (!std::exchange(owns_signals_, true)) signals_.take_over();
  if (startup_ && !take_over_from_startup()) return;
  if (end_ && may_report_end()) self_->exit(end_->status);
  revise_will();
  if (end_) return;
  pace();
  advance();
  if (!is_killed_) outside_stop.on_run();
  hurry(false);
  if (accounts.uncompared && !is_placing() && !stopped_ && !departure_ && !is_killed_ && can_ask())
    return compare_program();
  if (accounts.known_as == Accounts::KnownAs::executed_clone && !stopped_ && !departure_ && can_ask()) {
    accounts.known_as = Accounts::KnownAs::child;
    errand_ = Errand::reporting_exec;
    ask([this] { self_->report_exec(); });
  }
  if (traits.role == Role::to_be_managed && !stopped_ && !departure_ && can_ask() &&
      open_files.flush_to_leave()) {
    traits.role = Role::ordinary;
    if (!become_shell(*this)) self_->wake();
  }
}

// A managed shell can go to a machine that has the right program, and execute it anew there. For a confined
// process, the path may not mean what it does to the agent.
void Process::compare_program() {
  if (comparison_ == Comparison::asked) return;
  if (accounts.uncompared->is_missing) {
    comparison_ = Comparison::asked;
    return execute_elsewhere(*this, *accounts.uncompared);
  }
  NodeId& resolved_on = accounts.uncompared->resolved_on;
  if (resolved_on != no_node && resolved_on != self_->node()) comparison_ = Comparison::differs;  // It may.
  if (comparison_ == Comparison::unasked && !services_->is_on_jobs_model) {
    const std::string directory = procfs::read_link(real_pid(), "cwd");
    compared_ = {self_->key(), directory, directory, accounts.uncompared->path};
    for (const std::string& entry : procfs::strings_in(real_pid(), "environ")) {
      if (entry.starts_with("PWD=/")) compared_.logical_directory = entry.substr(entry.find('/'));
    }
    comparison_ = services_->file_comparisons.is_alike(compared_) ? Comparison::alike : Comparison::asked;
    if (comparison_ == Comparison::asked) return services_->daemon.tell(compared_);
  }
  if (std::exchange(comparison_, Comparison::unasked) == Comparison::differs && is_unconfined(*this)) {
    comparison_ = Comparison::asked;
    return execute_elsewhere(*this, *accounts.uncompared);
  }
  resolved_on = no_node;
  if (seat_) return take_seat(*std::exchange(seat_, std::nullopt));
  accounts.uncompared.reset();
  self_->wake();
}

void Process::on_compared(bool is_alike) {
  if (is_alike) services_->file_comparisons.note_alike(compared_);
  comparison_ = is_alike ? Comparison::alike : Comparison::differs;
  self_->wake();
}

bool Process::may_report_end() { return !services_->pumps.hold_up(*this) && open_files.flush_to_leave(); }

void Process::pace() {
  const bool was_paused = throttle_.is_paused();
  const auto next = throttle_.pace(self_->sender ? self_->sender->share() : 1, services_->timers.now());
  if (next) wake_within(*next);
  if (throttle_.is_paused() && !was_paused) hold_threads();
}

// A nameless file that is not mapped shows only once it has been moved.
std::uint64_t Process::move_cost() const {
  const std::uint64_t shared = procfs::field(procfs::read(real_pid(), "status"), "\nRssShmem:") << 10;
  return procfs::own_memory(real_pid()) + accounts.copied_again + std::max(shared, accounts.nameless_bytes);
}

void Process::give_rest(std::unique_ptr<Blueprint> rest) {
  if (startup_) startup_->give_rest(std::move(rest));
}

bool Process::take_over_from_startup() {
  if (!startup_->is_done()) return false;
  if (!startup_->failure().empty()) {
    if (const auto status = startup_->report_failure()) self_->exit(*status);
    return false;
  }
  if (startup_->blueprint().stage == Blueprint::Stage::unstarted) check_program();
  if (const auto& snapshot = startup_->blueprint().snapshot) {
    for (const procfs::Mapping& mapping : snapshot->mappings) {
      if (mapping.shared && (mapping.protection & PROT_WRITE) != 0)
        testator.add_file({mapping.name, mapping.inode});
    }
  }
  startup_.reset();
  open_files.note_start();
  if (cut_connections.reset_soon()) complain("has been moved, and must connect to its licence server again");
  set_child_handling(traits.children);
  return true;
}

void Process::complain(std::string_view predicate) {
  const bool is_new = complaints_.emplace(predicate).second;
  if (!is_new) return;
  const std::string name = procfs::read(real_pid(), "comm");
  self_->add_notice(
      {.text = fmt::format("{} {}", name.substr(0, name.find('\n')), predicate), .forbids_success = false});
}

void Process::tell_of_database(const std::string& path) {
  self_->add_notice(
      {.text = fmt::format("a process was kept out of {}, a database in WAL mode, since it could "
                           "not go to the machine where that is open",
                           path),
       .forbids_success = true});
}

// Not before, since a program may try again, and get in.
void Process::give_up_databases() {
  for (const std::string& path : std::exchange(accounts.refused_databases, {})) tell_of_database(path);
}

// A program that has just been executed, and has not begun.
void Process::check_program() {
  if (const std::string_view objection = objection_to_program(threads_.front()->tracee); !objection.empty()) {
    complain(objection);
    is_killed_ = true;
    kill_real();
    return self_->exit(Status::exited(cannot_execute));
  }
  const std::string& program = binary();
  const auto is_one_of = [&](const auto& names) {
    return std::ranges::any_of(names, [&](const char* name) { return program.ends_with(name); });
  };
  if (services_->agent.proc_root() < 0 && !traits.is_in_pid_namespace && is_one_of(process_listers)) {
    if (traits.role == Role::ordinary) traits.role = Role::lists_processes;
    complain(
        "sees only this machine's processes, under PIDs that mean nothing in a job: use `vp ps` and `vp "
        "kill`");
  }
  if (procfs::program_wants_other_rights(real_pid(), static_cast<uid_t>(self_->job().uid)))
    complain("is a set-user-ID program, and ran without that privilege");
}

void Process::advance() {
  if (is_killed_ || (departure_ && departure_->is_working())) return;
  if (!freezing_) departure_.reset();

  if (awaited_reply_ && (*awaited_reply_ = self_->take_result())) {
    awaited_reply_.reset();
    errand_ = Errand::none;
  }
  signals_.deliver();
  if (!is_killed_) calls::make_up_for_interrupt(*this);
  if (is_killed_) return;
  for (std::size_t i = 0; i < threads_.size(); ++i) threads_[i]->advance();  // A clone adds to them.
  signals_.deliver();
  if (!is_killed_) calls::make_up_for_interrupt(*this);
}

bool Process::is_busy() const {
  return !stopped_ && std::ranges::any_of(threads_, [](const auto& thread) {
    return procfs::status(thread->tracee.tid()).state == 'R';
  });
}

bool Process::may_be_writing() const {
  return !startup_ && std::ranges::any_of(threads_, [](const auto& thread) {
    return !thread->is_in_hand() && procfs::status(thread->tracee.tid()).state == 'R';
  });
}

void Process::stop() {
  stopped_ = true;
  hurry(false);
  hold_threads();
}

void Process::look_around() {
  const auto& places = services_->places;
  if (!places || !is_running() || startup_ || departure_ || may_be_executing()) return;
  self_->note(surroundings_of(*this, *places));
}

void Process::hold_threads() {
  if (startup_) return;
  for (const auto& thread : threads_) thread->hold();
}

void Process::leave_kernel(const std::shared_ptr<void>& token) {
  if (startup_) return;
  for (const auto& thread : threads_) thread->leave_kernel(token);
}

// The others of its group may be run first, and it must not see their ends through a pipe of the kernel's.
void Process::on_signalled(const SignalInfo& info) {
  throttle_.end_pause();
  if (startup_ || (!is_in_hand() && !signals_.could_be_noticed(info.signal))) return;
  for (const auto& thread : threads_) {
    if (info.audience != SignalInfo::Audience::process) thread->note_signal_to_many(info);
    if (!thread->is_in_hand()) thread->hold();
  }
}

void Process::hurry(bool hurried) {
  if (hurried == boost_.has_value()) return;
  if (hurried) {
    boost_.emplace();
  } else {
    boost_.reset();
  }
  for (const auto& thread : threads_) set_hurried(thread->tracee.tid(), hurried);
}

// The core knows whether the group is orphaned, and tells the parent. `run` follows when it is over.
void Process::stop_by(int signal) {
  stop();
  owns_signals_ = false;
  self_->set_disposition(signal, Disposition::default_action);
  self_->raise({.signal = static_cast<std::uint8_t>(signal), .uid = self_->job().uid});
}

void Process::stay_stopped() {
  for (const auto& thread : threads_) thread->stop_taking_lock();
  outside_stop.on_stopped_step();
}

void Process::end_if_fatal(int signal) {
  if (is_killed_ || (!departure_ && !is_settled())) return;
  if (((departure_ ? fatal_at_departure_ : signals_.fatal_signals()) & bit_of(signal)) != 0) kill_by(signal);
}

std::optional<Status> Process::real_end() const {
  if (!end_) return std::nullopt;
  return killed_by_ != 0 && end_->status == Status::killed(SIGKILL) ? Status::killed(killed_by_)
                                                                    : end_->status;
}

void Process::kill_by(int signal) {
  killed_by_ = signal;
  is_killed_ = true;
  kill_real();
  self_->exit(Status::killed(signal));
}

bool Process::finish() {
  give_up_databases();
  for (const auto& bytes : std::exchange(undelivered, {})) {
    if (!bytes->empty())
      self_->add_notice(
          {"a program has ended without the input that its failed read or splice had taken from a pipe, and "
           "other readers may have missed that"});
  }
  services_->inflow.close(self_->key());
  if (is_running()) {
    kill_real();
    return false;
  }
  first_openings.clear();
  std::erase_if(orphaned_calls_, [](const Io& io) { return !io.holds_up(); });
  if (!open_files.flush_after_end() || !orphaned_calls_.empty()) return false;
  services_->own_terminals.on_exit(self_->pid());
  if (end_) accounts.before_moves.add(end_->usage);
  self_->add_usage(accounts.before_moves);
  return true;
}

Pproc::Freeze Process::freeze(NodeId /*to*/) {
  if (startup_ && !startup_->has_begun()) return {};
  if (startup_) startup_->begin();
  if (startup_ && !startup_->is_done()) return {not_yet};
  if (startup_ && !startup_->failure().empty()) return {Freeze::State::refused, startup_->failure()};
  if (end_) return {not_yet};
  if (startup_) take_over_from_startup();
  if (traits.role == Role::lists_processes)
    return {Freeze::State::refused, "it is listing this machine's processes"};
  if (!freezing_ && has_own_terminal())
    return {Freeze::State::refused, "its session has a terminal of this node's"};
  if (std::string why = traits.why_pinned(); !why.empty() && !freezing_)
    return {Freeze::State::refused, std::move(why)};
  if (lineage.shares_state)
    return {Freeze::State::refused, "it shares memory or descriptors with another process"};
  if (is_stuck_before_exec()) return {Freeze::State::refused, "it is held up between vfork and exec"};
  if (lends_to_stuck_child())
    return {Freeze::State::refused, "it waits in vfork for a child that has not executed a program"};
  if (lineage.loan || clones_under_way != 0) wake_within(vfork_look_interval);

  if (!freezing_) {
    throttle_ = {};
    advance();
    // The last attempt may still be putting things back, and a vfork's child is about to execute a program.
    if (departure_ || lineage.loan || is_killed_ || is_in_respite()) return {not_yet};
    const bool could_be_disturbed = !is_placing() && !stopped_ && !is_in_hand() && !may_be_executing();
    if (std::string why = could_be_disturbed ? obstacle_before_stop(*this) : ""; !why.empty())
      return {Freeze::State::refused, std::move(why)};
    freezing_ = true;
    revise_will();
    services_->inflow.close(self_->key());
    hurry(!is_placing());
    hold_threads();
  }
  if (!departure_) {
    advance();
    if (!std::ranges::all_of(threads_, &Thread::is_parked) || (awaited_reply_ && !is_placing()))
      return await_parking();
    if (!open_files.flush_to_leave()) return {not_yet};
    look_around();
    fatal_at_departure_ = signals_.fatal_signals();
    departure_ = std::make_unique<Departure>(*this, is_placing());
  }
  if (departure_->is_working() ||
      std::ranges::any_of(threads_, [](const auto& thread) { return thread->unanswered.holds_up(); }))
    return {not_yet};
  if (departure_->may_refusal_pass() && !is_placing() && !stopped_ && respites_.given < most_respites)
    return give_respite();
  if (!departure_->refusal().empty()) return {Freeze::State::refused, departure_->refusal()};
  return {};
}

// Only `run` ends a stop, and that is not called until a freeze is over. A child may also block, as in
// opening a FIFO.
bool Process::is_stuck_before_exec() const {
  return lineage.loan && (stopped_ || services_->timers.now() - lineage.loan->since > vfork_patience);
}

bool Process::lends_to_stuck_child() const {
  return clones_under_way != 0 && std::ranges::any_of(services_->processes, [this](const auto& entry) {
           return entry.second->is_stuck_before_exec() && entry.second->lineage.loan->lender == self_->pid();
         });
}

// A program may have a file in /proc open for only a moment.
Pproc::Freeze Process::give_respite() {
  const int given = respites_.given + 1;
  thaw();
  respites_ = {given, services_->timers.now() + given * respite, time_used_by(real_pid())};
  self_->wake();
  return {not_yet};
}

// A respite is of no use until the process has had a processor.
bool Process::is_in_respite() {
  if (respites_.given == 0) return false;
  const Duration over = services_->timers.now() - respites_.until;
  const bool has_run = !is_busy() || time_used_by(real_pid()) != respites_.used;
  if (over >= 0ns && (has_run || over >= longest_starvation)) return false;
  wake_within(respite);
  return true;
}

// A leader that has ended before the other threads never parks, and nothing reports its end.
Pproc::Freeze Process::await_parking() {
  const auto others = std::span(threads_).subspan(1);
  if (others.empty() || !std::ranges::all_of(others, &Thread::is_parked)) return {not_yet};
  if (procfs::status(real_pid()).state == 'Z' && procfs::status(others[0]->tracee.tid()).state == 't') {
    return {Freeze::State::refused, "its first thread has ended"};
  }
  wake_within(10ms);
  return {not_yet};
}

bridge::Image Process::image() const {
  INVARIANT(startup_ || (freezing_ && departure_ && !departure_->is_working()),
            "the image of program {} is taken while it may run", self_->pid().number);
  bridge::Image image = (startup_ ? startup_->blueprint() : departure_->blueprint()).image(threads_);
  image.fatal_signals |=
      fatal_at_departure_;  // An outline, or a program that is being placed, has no threads.
  return image;
}

void Process::thaw() {
  respites_ = {};
  open_files.stay();
  freezing_ = false;
  hurry(false);
  signals_.carry_on(signals_.state());
}

Pproc::Freeze Process::prepare() {
  INVARIANT(startup_ != nullptr, "a copy of program {} has run before its commit", self_->pid().number);
  if (startup_->blueprint().stage == Blueprint::Stage::unstarted) return {};
  hurry(startup_->is_original_frozen());
  startup_->begin();
  if (!startup_->is_done()) return {not_yet};
  return startup_->failure().empty() ? Freeze{} : Freeze{Freeze::State::refused, startup_->failure()};
}

bool Process::is_settled() const { return is_running() && !departure_ && (!startup_ || startup_->is_done()); }

bool Process::has_own_terminal() const {
  return traits.terminals.had_own && services_->own_terminals.of_session(self_->sid().number) != nullptr;
}

std::uint32_t Process::own_pid() const {
  if (traits.is_in_pid_namespace) return threads_.front()->id;
  return traits.role == Role::lists_processes ? real_pid() : self_->pid().number;
}

const std::string& Process::binary() const {
  if (binary_.empty()) binary_ = procfs::read_link(real_pid(), "exe");
  return binary_;
}

Thread* Process::find_thread(std::int64_t id) const {
  const auto found = std::ranges::find_if(threads_, [id](const auto& thread) { return thread->id == id; });
  return found == threads_.end() ? nullptr : found->get();
}

Thread& Process::add_thread(std::uint32_t id, pid_t tid) {
  services_->regulars->dismiss(tid);  // One that moved away may have had that ID.
  services_->directory.add_thread({.pid = self_->pid().number,
                                   .before_moves = accounts.before_moves,
                                   .is_confined = traits.pins.contains(PinScope::right)},
                                  is_running() ? real_pid() : tid, {id, tid});
  return *threads_.emplace_back(std::make_unique<Thread>(*this, id, tid));
}

// The leader's end is reported last. A thread that ends while all are parked has been killed with the rest.
void Process::on_thread_ended(Thread& thread, const Stop& end) {
  const bool is_leader = &thread == threads_.front().get();
  if (departure_) departure_->cancel();
  if (startup_) startup_->on_ended();
  if (!is_leader) retire(thread);
  while (is_leader && !threads_.empty()) retire(*threads_.back());
  if (is_leader) end_ = end;
  if (is_leader) open_files.abandon();
  if (is_leader && !(startup_ && startup_->could_not_execute()) && may_report_end()) self_->exit(end.status);
  self_->wake();
}

void Process::retire(Thread& thread) {
  services_->regulars->dismiss(thread.tracee.tid());
  services_->directory.remove_thread(thread.tracee.tid());
  for (Io* io : {&thread.io, &thread.unanswered}) {
    if (io->in_flight()) orphaned_calls_.push_back(std::move(*io));
  }
  std::erase_if(threads_, [&](const auto& entry) { return entry.get() == &thread; });
}

bool Process::holds_kernel_pipe() {
  const auto is_kernel_pipe = [this](int fd) {
    const auto inode = procfs::inode_behind(real_pid(), fd);
    return inode && inode->type == S_IFIFO && services_->proxies.find(*inode) == nullptr;
  };
  if (lineage.shares_state) return true;
  if (!lineage.holds_kernel_pipe) {
    if (!is_running() || startup_ || may_be_executing()) return true;
    const std::vector<int> open = procfs::numbers_in(real_pid(), "fd");
    lineage.holds_kernel_pipe = open.empty() || std::ranges::any_of(open, is_kernel_pipe);
  }
  return *lineage.holds_kernel_pipe;
}

std::set<Direction> Process::ends_held_of(const procfs::Inode& pipe) const {
  std::set<Direction> ends;
  const bool has_seen = look_at_descriptors(*this, [&](pid_t tid, int fd) {
    if (procfs::inode_behind(tid, fd) != pipe) return;
    const auto access =
        procfs::field(procfs::read(tid, fmt::format("fdinfo/{}", fd)), "flags:", 8) & O_ACCMODE;
    if (access != O_WRONLY) ends.insert(Direction::in);
    if (access != O_RDONLY) ends.insert(Direction::out);
  });
  if (!has_seen) ends = {Direction::in, Direction::out};
  return ends;
}

std::unique_ptr<Process> Process::make_child(std::uint64_t clone_flags) {
  if (threads_.size() == 1 && !lineage.shares_state) procfs::note_still(real_pid());
  lineage.holds_kernel_pipe.reset();
  services_->inflow.close(self_->key());
  auto child = std::make_unique<Process>(*services_, nullptr);
  child->traits = traits;
  if (accounts.script && !accounts.script->was_opened) child->accounts.script = accounts.script;
  child->pumps = {.held = pumps.held, .are_watched = pumps.are_watched};
  child->owed = {.trapped = owed.trapped, .traps_all = owed.traps_all};
  child->traits.outputs = std::min(traits.outputs, OutputState::recalled);
  services_->circles.join_by_pipes(*this);
  child->circle = circle;
  child->testator.inherit_files(testator);
  child->binary_ = binary_;
  if (detour == nullptr) detour = std::make_shared<Detour>();
  child->detour = detour;
  child->open_files.note_fork(open_files);
  child->first_openings.inherit(first_openings);
  first_openings.drop_closed();
  child->shared_ranges.listed = shared_ranges.listed;
  child->signals_.maybe_ignored = signals_.maybe_ignored;
  child->traits.role = Role::ordinary;
  child->traits.pins.erase(PinScope::process);
  Lineage& born = child->lineage;
  born.is_forked = true;
  if ((clone_flags & CLONE_VFORK) != 0)
    born.loan = {self_->pid(), services_->timers.now(), is_memory_contended()};
  born.shares_state =
      (clone_flags & (CLONE_FILES | CLONE_FS)) != 0 || ((clone_flags & CLONE_VM) != 0 && !born.loan);
  lineage.shares_state |= born.shares_state;
  seats.before_fork();
  if (services_->places) {
    born.parents_binary = binary();
    // A child that may be placed inherits what this finds.
    if (seats.offer() != self_->node() || self_->job().place == PlacePolicy::random) look_around();
  }
  return child;
}

// The IDs of a PID namespace are not unique on the machine.
void Process::revise_will() {
  if (!testator.has_files() || traits.is_in_pid_namespace) return;
  std::vector<std::uint32_t> ids;
  for (const auto& thread : threads_) {
    if (std::cmp_not_equal(thread->id, thread->tracee.tid())) ids.push_back(thread->id);
  }
  testator.set_threads(freezing_ ? std::vector<std::uint32_t>() : std::move(ids));
}

void Process::on_executed() {
  testator.forget_files();
  while (threads_.size() > 1) retire(*threads_.back());
  procfs::note_still(real_pid());
  binary_.clear();
  detour.reset();
  threads_.front()->io = {};
  threads_.front()->unanswered = {};
  threads_.front()->wants_trap = false;
  threads_.front()->awaited_signals = 0;
  services_->inflow.close(self_->key());
  services_->pumps.shut(*this);
  give_up_databases();
  open_files.mapped().release_unwritten();
  traits.own_answers = {};
  traits.hints.advice = false;
  traits.pins.erase(PinScope::program);
  traits.devices = {};
  traits.protection_keys = 0;
  traits.overwritten_library_pages.clear();
  accounts.copied_again = 0;
  accounts.has_first_thread_left = threads_.front()->is_exiting = false;
  traits.command = bridge::command_line(procfs::strings_in(real_pid(), "cmdline"));
  const bool waits_for_room = is_need(*this) || !under_job_need(*this).empty();
  traits.role = waits_for_room || runs_vsh(*this) ? Role::to_be_managed : Role::ordinary;
  self_->note_exec();
  if (accounts.known_as == Accounts::KnownAs::clone) accounts.known_as = Accounts::KnownAs::executed_clone;
  if (traits.has_changed_user) self_->set_user(procfs::user_ids(real_pid()));  // The saved one has changed.
  signals_.reset();
  services_->owed_pipes.on_executed(*this);
  calls::forget_posix_timers(*this);
  check_program();
  if (is_killed_) return;
  set_child_handling({.ignored = traits.children.ignored});

  const Lineage before = std::exchange(lineage, {});
  calls::settle_interrupts(*this, before);
  const NodeId seat = accounts.has_set_timer || has_own_terminal() ? self_->node() : seats.own();
  const bool may_differ = services_->places && !traits.is_in_pid_namespace &&
                          (!services_->is_on_jobs_model || seat != self_->node());
  if (may_differ && traits.role != Role::to_be_managed) accounts.uncompared = execution_of(*this);
  if (accounts.uncompared && !services_->is_on_jobs_model) accounts.uncompared->resolved_on = self_->node();
  if (!before.missing_program.empty()) {
    accounts.uncompared = {.path = before.missing_program, .is_missing = true};
    return;
  }
  const bool is_tied = services_->places && note_program(before, seat != self_->node() && !waits_for_room);
  if (is_tied || seat == self_->node() || stopped_ || freezing_ || !can_ask()) return;
  if (waits_for_room) return;  // It waits beside its parent.
  if (accounts.uncompared && accounts.uncompared->resolved_on != no_node) {
    seat_ = seat;
  } else {
    take_seat(seat);
  }
}

void Process::take_seat(NodeId seat) {
  errand_ = Errand::placing;
  ask([&] { self_->migrate(0, seat); });
}

// True if it is plain already that the program should start here.
bool Process::note_program(const Lineage& before, bool may_leave) {
  const ties::Places& places = *services_->places;
  Executed program{.environment = procfs::strings_in(real_pid(), "environ"),
                   .is_parents_binary = binary() == before.parents_binary};
  if (traits.role != Role::to_be_managed) program.arguments = procfs::strings_in(real_pid(), "cmdline");
  if (!program.arguments.empty()) program.arguments.erase(program.arguments.begin());
  self_->note(std::move(program));
  if (!may_leave) return true;
  return surroundings_of(*this, places, true).ties();
}

void Process::set_child_handling(const ChildHandling& handling) {
  traits.children = handling;
  if (traits.is_in_pid_namespace) return self_->set_child_flags(true, true);  // It waits in the kernel.
  self_->set_child_flags(handling.no_stop_signals, handling.no_zombies || handling.ignored);
}

bool Process::can_ask() const {
  return !awaited_reply_ &&
         std::ranges::none_of(threads_, [](const auto& thread) { return thread->io.awaits_core(); });
}

Process::Reply Process::ask(const std::function<void()>& start_call) {
  awaited_reply_ = std::make_shared<Reply::element_type>();
  start_call();
  self_->wake();
  return awaited_reply_;
}

// What a background process may do to the terminal depends on signals that the core is not told about.
std::optional<IoResult> Process::poll_terminal(Thread& thread) {
  if (!can_ask() && !thread.io.awaits_core()) return std::nullopt;
  // A process that is held is sent no signal, and its call would bring one after another.
  const bool is_kept_back = is_held_back() && (self_->pending() & (bit_of(SIGTTIN) | bit_of(SIGTTOU))) != 0;
  if (is_kept_back || signals_.state().sent == SIGTTIN || signals_.state().sent == SIGTTOU)
    thread.io.interrupt();
  const procfs::ThreadStatus status = procfs::status(thread.tracee.tid());
  self_->set_blocked((status.ignored | status.blocked) & (bit_of(SIGTTIN) | bit_of(SIGTTOU)));
  auto result = services_->streams.poll(thread.io, *self_);
  self_->set_blocked(0);
  return result;
}

}  // namespace vproc::native
