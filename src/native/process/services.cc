#include "native/process/services.h"

#include <boost/asio/post.hpp>

#include "files/same_file.h"
#include "native/process/open_logs.h"
#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {

Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

// A message may cross the end of its process, and is then dropped.
template <class Message>
auto Services::to_process() {
  return [this](Message message) {
    if (RemoteVproc* process = find(message.process)) process->on(std::move(message));
  };
}

Services::Services(agent::Agent& agent, files::FileServer& files)
    : agent(agent),
      daemon(agent.channel()),
      streams(daemon, files),
      proxies(agent.loop(), daemon),
      zygote(agent),
      files_(files),
      alarm_(agent.loop()) {
  Tracer::block_sigchld();
  directory.jobs_boot_time = agent.job().clock.zero;
  directory.translate_link = std::bind_front(&Proxies::translate_link, &proxies);
  directory.on_link_to_stream = std::bind_front(&Services::expect_proxy, this);
  files.on_lock = lifetime_.guard([this](int fd, int how, int& error) {
    error = unlisted_locks.note_served(fd, how);
    const auto file = procfs::inode_behind(procfs::self, fd);
    if (shared_paths() != nullptr && file) locked_shared_files.insert(*file);
  });
  files.may_hold = [this](const local::TestLock& test) {
    return may_have_flock(test) || may_have_flock(test);  // One look can miss it.
  };
  files.find_watcher = std::bind_front(&CloseWatchers::find_for, &close_watchers);
  files.after_sweep = [this](Sweep sweep, int pipe, std::function<void()> then) {
    if (sweep == Sweep::flush) then = std::bind_front(&Pumps::after_sweep, &pumps, std::move(then));
    if (shared_paths() == nullptr || processes.empty()) return then();
    circles.after(sweep, procfs::inode_behind(procfs::self, pipe).value_or(procfs::Inode{}), std::move(then));
  };
  // Its readers see the end only when we let go of the stream.
  proxies.on_last_close = [this](const Proxy& proxy) {
    pumps.forget(proxy);
    circles.after(Sweep::flush, proxy.inode(), [stream = proxy.stream()] {});
  };
  proxies.on_hang_up = std::bind_front(&Pumps::forget, &pumps);
  agent::Channel& channel = agent.channel();
  channel.on_urgent<bridge::Start>([this](bridge::Start start) {
    if (!places) places = std::move(start.places);
    note_if_on_model(start.is_model);
    if (start.has_spread) shared_watches.note_spread();
    if (!start.is_model) file_comparisons.note_start(start.process, start.tags);
    if (start.uses_job_control) outflow.note_job_control();
    may_copy_ahead = start.may_copy_ahead;
    auto& process = vprocs_[start.process];
    if (!process) process = std::make_unique<RemoteVproc>(*this, start.process);
    process->on(std::move(start));
  });
  channel.on<bridge::Spread>([this](const bridge::Spread&) { shared_watches.note_spread(); });
  channel.on<bridge::StrayTaken>([this](const bridge::StrayTaken& taken) { proxies.on(taken); });
  channel.on<bridge::FileNamed>(std::bind_front(&Services::check_name, this));
  channel.on<bridge::KeeperFound>([this](const bridge::KeeperFound& found) { streams.on(found); });
  channel.on_urgent<bridge::State>(to_process<bridge::State>());
  channel.on_urgent<bridge::Hold>(to_process<bridge::Hold>());
  channel.on<bridge::TerminalSignalled>(
      [this](const bridge::TerminalSignalled&) { own_terminals.on_signalled(); });
  channel.on<bridge::Compared>([this](const bridge::Compared& answer) {
    note_if_on_model(answer.is_model);
    const auto process = processes.find(find(answer.process));
    if (process != processes.end()) process->second->on_compared(answer.is_alike);
  });
  channel.on_urgent<bridge::DoubtPipe>([this](const bridge::DoubtPipe& doubt) {
    pipes_in_doubt.add({doubt.descriptor});
    turn_soon();
  });
  channel.on_urgent<bridge::OwePipe>([this](const bridge::OwePipe& news) {
    owed_pipes.on(news);
    turn_soon();
  });
  channel.on<bridge::FindPipeUsers>(std::bind_front(&Services::find_users, this));
  channel.on<bridge::RecallOutputs>(std::bind_front(&LentOutputs::on, &lent_outputs));
  channel.on<bridge::DescribeLog>(
      [this](const bridge::DescribeLog& question) { describe_log(*this, question); });
  channel.on<bridge::WantChunk>([this](const bridge::WantChunk& want) {
    RemoteVproc* process = find(want.process);
    if (process != nullptr && process->sender) process->sender->on(want);
  });
  channel.on<bridge::Chunk>([this](const bridge::Chunk& chunk) {
    RemoteVproc* process = find(chunk.process);
    if (process != nullptr && process->receiver) process->receiver->on(chunk);
  });
}

Services::~Services() { regulars->dismiss_all(); }

Tracer& Services::tracer() {
  if (tracer_) return *tracer_;
  if (const auto kept = agent.start_keeper(); !kept)
    throw FailedStart(fmt::format("cannot start a process: {}", describe_errno(kept.error())), kept.error());
  return tracer_.emplace(agent.loop(), [this] { turn_soon(); });
}

void Services::listen_to(RealFd listener) {
  if (!listener) throw Refusal("the job's agent is out of descriptors");
  tracer_->listeners().add(std::move(listener));
}

RemoteVproc* Services::find(bridge::Key process) const {
  const auto found = vprocs_.find(process);
  return found == vprocs_.end() ? nullptr : found->second.get();
}

void Services::check_name(const bridge::FileNamed& answer) {
  if (shared_paths() == nullptr || !answer.path.starts_with('/') || !proxies.seeks_name(answer))
    return proxies.on(answer);
  agent.workers().run(
      std::hash<std::string>()(answer.path),
      [shared = shared_paths(), answer] { return files::present_name(*shared, answer.path, answer.inode); },
      lifetime_.guard([this, id = answer.id](const OrErrno<std::string>& path) {
        proxies.on(bridge::FileNamed{id, path.value_or("")});
      }));
}

const ties::Places& Services::local_places() const {
  static const ties::Places usual = ties::Places::usual();
  return places ? *places : usual;
}

bool Services::may_be_shared(std::string_view path) const {
  const auto is_in = [&](const std::string& place) { return mounts::is_at_or_below(path, place); };
  return shared_paths() && std::ranges::none_of(shared_paths()->mounts().declared().own, is_in);
}

// One that ties nobody is not relied on between machines either.
bool Services::is_fifo_to_neighbour(pid_t tid, int fd) const {
  if (!files_.has_neighbours() || procfs::inode_behind(tid, fd).value_or(procfs::Inode{}).type != S_IFIFO)
    return false;
  const std::string path = procfs::read_link(tid, fmt::format("fd/{}", fd));
  return path.starts_with('/') && !local_places().is_untied(path);
}

// A program that is starting may be about to get an end. One that runs may be giving its end another number,
// so we look twice.
void Services::find_users(const bridge::FindPipeUsers& question) {
  const auto pipe = procfs::inode_behind(procfs::self, question.descriptor);
  std::set<Direction> ends;
  std::vector<bridge::Key> readers;
  for (const auto& [self, process] : processes) {
    std::set<Direction> held;
    if (!pipe || process->is_starting()) held = {Direction::in, Direction::out};
    for (int look = 0; look < 2 && held.size() < 2; ++look) held.merge(process->ends_held_of(*pipe));
    if (pipe && held.contains(Direction::in)) readers.push_back(process->self().key());
    ends.merge(held);
  }
  const bool has_leavers = question.is_about_leavers && pipes_in_doubt.has_leavers();
  if (question.is_about_leavers) proxies.drop_closed_files();
  daemon.tell(bridge::PipeUsers{question.id, ends.contains(Direction::in), ends.contains(Direction::out),
                                has_leavers, std::move(readers)});
}

// The thread's opens may not be trapped.
void Services::expect_proxy(pid_t tid) const {
  if (proxies.empty()) return;
  for (const auto& [self, process] : processes) {
    for (const auto& thread : process->threads()) {
      if (thread->tracee.tid() != tid || process->is_starting()) continue;
      thread->may_hold_unwatched_proxy = true;
      if (!thread->is_in_hand()) thread->hold();
    }
  }
}

bool Services::appends_to_cache(pid_t tid, int fd) const {
  const auto file = near_logs.empty() ? std::nullopt : procfs::inode_behind(tid, fd);
  return file && near_logs.contains(*file) && (procfs::flags_of(tid, fd) & (O_APPEND | O_DSYNC)) == O_APPEND;
}

RemoteVproc& Services::add_child() {
  const bridge::Key key = 2 * children_++ + 1;
  return *vprocs_.emplace(key, std::make_unique<RemoteVproc>(*this, key)).first->second;
}

void Services::forget(bridge::Key process) {
  file_comparisons.forget(process);
  pid_files.forget_holder(process);
  if (const auto real = processes.find(find(process)); real != processes.end())
    pipes_in_doubt.note_leaver(*real->second);
  vprocs_.erase(process);
}

void Services::queue_step(bridge::Key process) {
  runnable_.push_back(process);
  turn_soon();
}

void Services::wake(bridge::Key process) const {
  if (RemoteVproc* found = find(process)) found->wake();
}

std::shared_ptr<void> Services::make_token(std::function<void()> then) {
  const std::function<void()> call = lifetime_.guard([this, then = std::move(then)] {
    then();
    turn_soon();
  });
  return {this, [&loop = agent.loop(), call](const void*) { boost::asio::post(loop, call); }};
}

std::set<procfs::Inode> Services::open_files() const {
  std::set<procfs::Inode> files;
  for (const int fd : files_.descriptors()) {
    if (const auto file = procfs::inode_behind(procfs::self, fd)) files.insert(*file);
  }
  for (const auto& [self, process] : processes) {
    look_at_descriptors(*process, [&](pid_t tid, int fd) {
      if (const auto file = procfs::inode_behind(tid, fd)) files.insert(*file);
    });
  }
  return files;
}

// One look can miss a descriptor that is getting another number. A name may have " (deleted)" after it
// although the file server still has that file.
bool Services::may_have_flock(const local::TestLock& test) const {
  bool may_have = false;
  const auto look = [&](pid_t tid, int fd) {
    if (may_have) return;
    if (test.inode == 0 && !procfs::read_link(tid, fmt::format("fd/{}", fd)).starts_with(test.path)) return;
    const auto file = procfs::inode_behind(tid, fd);
    if (test.inode != 0 && (!file || file->number != test.inode)) return;
    may_have = !file || unlisted_locks.has(*file, UnlistedLocks::open_file) ||
               procfs::read(tid, fmt::format("fdinfo/{}", fd)).find(" FLOCK ") != std::string::npos;
  };
  for (const int fd : files_.descriptors()) look(procfs::self, fd);
  return std::ranges::any_of(processes,
                             [&](const auto& entry) { return !look_at_descriptors(*entry.second, look); }) ||
         may_have;
}

void Services::turn_soon() {
  if (!std::exchange(will_turn_, true)) boost::asio::post(agent.loop(), lifetime_.guard([this] { turn(); }));
}

// A process gets one step in a turn, and the event loop runs between any two turns.
void Services::turn() {
  timers.set_now(std::chrono::steady_clock::now());
  unseen_looks.review();
  removed_files.adopt();
  if (!unseen_looks.are_mounts_exact()) plain_locks->clear();
  if (proxies.has_folders() || proxies.may_have_guessed_wrong()) regulars->dismiss_all();
  if (tracer_) tracer_->dispatch();
  timers.fire_due();
  for (const bridge::Key key : std::exchange(runnable_, {})) {
    RemoteVproc* process = find(key);
    if (process != nullptr && !process->step()) forget(key);
  }
  procfs::forget_all_still();
  agent.channel().flush_if_due();
  will_turn_ = false;
  if (!runnable_.empty() || (tracer_ && tracer_->has_news())) turn_soon();
  if (tracer_ && !will_turn_) tracer_->await_expected(agent.channel().descriptor());
  set_alarm();
}

// An alarm that is too early stays: one idle turn costs less than moving it after every call.
void Services::set_alarm() {
  const std::optional<Instant> deadline = timers.next_deadline();
  if (!deadline || (alarm_at_ && *alarm_at_ <= *deadline)) return;
  alarm_at_ = deadline;
  alarm_.expires_at(*deadline);
  alarm_.async_wait(lifetime_.guard([this](const boost::system::error_code& cancelled) {
    if (cancelled) return;
    alarm_at_.reset();
    turn_soon();
  }));
}

}  // namespace vproc::native
