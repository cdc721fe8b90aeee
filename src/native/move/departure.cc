#include "native/move/departure.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "base/errnos.h"
#include "native/move/layout.h"
#include "native/move/page_reader.h"
#include "native/move/restore.h"
#include "native/move/setting.h"
#include "native/move/thread_image.h"
#include "native/process/sharers.h"
#include "os/close_watches.h"
#include "os/timer_interrupts.h"

namespace vproc::native {
namespace {

constexpr std::uint64_t pages_in_image = 1 << 20;
constexpr std::size_t pages_scanned_at_once = 1 << 16;
constexpr Duration search_patience = 2s, search_look_interval = 2ms;

// Nobody depends on a file with an untied name, such as a JVM's counters, so the program can do with a copy
// of its own.
void unshare_untied(Mappings& mappings, const ties::Places& places) {
  for (procfs::Mapping& mapping : mappings) {
    const bool is_in_use = (mapping.protection & (PROT_READ | PROT_WRITE)) == (PROT_READ | PROT_WRITE);
    if (!mapping.shared || !is_in_use || !places.is_untied(mapping.name)) continue;
    mapping = {.start = mapping.start,
               .end = mapping.end,
               .protection = mapping.protection,
               .is_copied_whole = true};
  }
}

// Marks as locked those of `brief` that were a moment ago. False if that does not account for all that a copy
// needs to know.
bool complete(Mappings& brief, const Mappings& were_locked, const Process& process) {
  std::uint64_t locked = 0;
  for (const procfs::Mapping& was : were_locked) {
    const auto is = std::ranges::lower_bound(brief, was.start, {}, &procfs::Mapping::start);
    if (is == brief.end() || is->start != was.start || is->end != was.end) return false;
    is->is_locked = true;
    is->locks_on_fault = was.locks_on_fault;
    locked += is->size();
  }
  const std::string status = procfs::read(process.real_pid(), "status");
  const auto stack = std::ranges::find(brief, "[stack]", &procfs::Mapping::name);
  return !process.traits.hints.advice && procfs::field(status, "\nVmLck:") << 10 == locked &&
         stack != brief.end() && procfs::field(status, "\nVmStk:") << 10 == stack->size();
}

Looks add_looks(CallTable& table, const Mappings& mappings) {
  Looks looks;
  for (const procfs::Mapping& mapping : mappings) {
    if (!mapping.is_file()) continue;
    const auto [look, is_new] = looks.try_emplace({mapping.name, mapping.inode});
    if (is_new) look->second = Identifier::add_look(table, mapping.name, AT_FDCWD, mapping.name);
  }
  return looks;
}

std::vector<int> nameless_among(const DescriptorImage& descriptors) {
  std::vector<int> numbers;
  for (std::size_t file = 0; file < descriptors.nameless.size(); ++file) {
    if (const auto fd = descriptors.number_of_nameless(file)) numbers.push_back(*fd);
  }
  return numbers;
}

// A network file system shows other machines what has been written only after a close, of any copy. Gives the
// path that each close is for, by its place in the table.
std::map<std::size_t, std::string> add_flushes(CallTable& table, const DescriptorImage& descriptors,
                                               int spare) {
  std::map<std::size_t, std::string> closes;
  for (const DescriptorImage::Open& open : descriptors.opens) {
    const auto* file = std::get_if<FileAtPath>(&open.source);
    if (file == nullptr || (file->flags & O_ACCMODE) == O_RDONLY) continue;
    table.add(file->path, SYS_dup2, open.numbers.front(), spare);
    closes[table.add(file->path, SYS_close, spare)] = file->path;
  }
  return closes;
}

// The regular file that the original's end will close as a writer, if `open` is of one.
const FileAtPath* written_file(const DescriptorImage::Open& open) {
  const auto* file = std::get_if<FileAtPath>(&open.source);
  const bool is_regular = file != nullptr && open.identity && S_ISREG(open.identity->mode);
  return is_regular && (file->flags & O_ACCMODE) != O_RDONLY ? file : nullptr;
}

// What only a thread itself can find out.
class ThreadQuestions {
 public:
  explicit ThreadQuestions(CallTable& table)
      : stack_(table.put(stack_t{})),
        cleared_(table.put(Address{})),
        used_(table.put(rusage{})),
        policy_(table.put(MemoryPolicy{})) {
    static const bool has_policies = syscall(SYS_get_mempolicy, nullptr, nullptr, 0, nullptr, 0) == 0;
    if (has_policies) {
      table.add("get_mempolicy", SYS_get_mempolicy, policy_, policy_ + offsetof(MemoryPolicy, nodes),
                MemoryPolicy::most_nodes, 0, 0);
    }
    table.add("sigaltstack", SYS_sigaltstack, 0, stack_);
    table.add("this kernel cannot save threads", SYS_prctl, PR_GET_TID_ADDRESS, cleared_);
    table.add("getrusage", SYS_getrusage, RUSAGE_THREAD, used_);
  }
  void note(const CallTable& table, ThreadImage& image) const {
    image.signal_stack = {table.get<stack_t>(stack_)};
    image.cleared_at_exit = table.get<Address>(cleared_);
    image.memory_policy = table.get<MemoryPolicy>(policy_);
    image.used.add(usage_in(table.get<rusage>(used_)));
  }

 private:
  Address stack_, cleared_, used_, policy_;
};

bool is_still_in_a_move(const DescriptorImage& descriptors, int fd) {
  return std::ranges::any_of(descriptors.opens, [fd](const DescriptorImage::Open& open) {
    const auto* file = std::get_if<EventFile>(&open.source);
    const bool is_still = std::holds_alternative<DescriptorImage::PipeEnd>(open.source) ||
                          std::holds_alternative<DescriptorImage::SocketEnd>(open.source) ||
                          std::holds_alternative<CutSocket>(open.source) ||
                          (file != nullptr && std::holds_alternative<EventCounter>(file->state));
    return is_still && std::ranges::count(open.numbers, fd) != 0;
  });
}

Clocks read_clocks(pid_t pid) {
  return {read_clock(CLOCK_REALTIME), read_clock(CLOCK_MONOTONIC), procfs::clock_offset(procfs::self),
          procfs::clock_offset(pid)};
}

}  // namespace

Departure::Departure(Process& process, bool has_just_executed)
    : process_(process),
      freeze_(process.self().freezes()),
      tape_(process.self().tape()),
      leader_(process.threads().front()->tracee),
      files_(leader_.tid()),
      turn_timer_(process.services().timers, [this] { next_turn_.notify(); }),
      task_(capture(has_just_executed)) {
  task_->start();
}

void Departure::hang_up() const {
  if (is_working() || !refusal_.empty() || leader_.is_reaped()) return;
  for (const DescriptorImage::Open& open : blueprint_.descriptors.opens) {
    if (std::holds_alternative<CutSocket>(open.source))
      shutdown(RealFd::borrow(leader_.tid(), open.numbers.front()).get(), SHUT_RDWR);
  }
}

void Departure::cancel() {
  task_.reset();
  refusal_ = "it has been killed";
}

Task Departure::capture(bool has_just_executed) {
  try {
    if (const std::string why = process_.traits.why_pinned(); !why.empty()) throw Refusal(why);
    if (leader_.is_really_stopped() || process_.outside_stop.is_shared_with_core())
      throw Refusal("it has been stopped through its real PID");
    if (is_open_in_proc(process_)) throw PassingRefusal("another program has one of its files in /proc open");
    if (has_just_executed) check_memory_policy(leader_.tid());
    blueprint_.setting = capture_setting(process_, has_just_executed);
    blueprint_.program = files_.behind("exe");
    blueprint_.directory = files_.behind("cwd");
    blueprint_.stage = has_just_executed ? Blueprint::Stage::executed : Blueprint::Stage::running;
    if (!has_just_executed) machines_data_ = MachinesData(process_);
    co_await capture_files(has_just_executed);
    blueprint_.traits = process_.traits;
    blueprint_.accounts = process_.accounts;
    blueprint_.accounts.nameless_bytes = 0;
    if (has_just_executed) {
      if (!pending_signals(leader_, true).empty() || !pending_signals(leader_, false).empty())
        throw Refusal("it has signals pending");
      blueprint_.accounts.before_moves.add(time_used_by(leader_.tid()));
      blueprint_.name = procfs::read(leader_.tid(), "comm");
    } else {
      blueprint_.traits.devices = process_.traits.devices.on_leaving(
          leader_.tid(), process_.services().local_places(), nameless_among(blueprint_.descriptors));
      co_await capture_state(blueprint_.snapshot.emplace());
    }
  } catch (const Refusal& refusal) {
    refusal_ = refusal.what();
    may_pass_ = dynamic_cast<const PassingRefusal*>(&refusal) != nullptr;
  }
  process_.self().wake();
}

// Few files are watched, and many programs write none. So the search comes only once one is to be closed.
Task Departure::capture_files(bool has_just_executed) {
  const auto take = [&](const CloseWatchers::Inodes& watched) {
    blueprint_.descriptors =
        capture_descriptors(process_, has_just_executed, files_, machines_data_, watched, blueprint_.streams);
  };
  take({});
  if (std::ranges::none_of(blueprint_.descriptors.opens, written_file)) co_return;
  Services& services = process_.services();
  const auto found = std::make_shared<std::optional<CloseWatchers::Inodes>>();
  services.close_watchers.search([found](const CloseWatchers::Inodes& inodes) { *found = inodes; });
  for (const Instant until = services.timers.now() + search_patience;
       !*found && services.timers.now() < until;) {
    turn_timer_.set(search_look_interval);
    co_await next_turn_.wait();
    require_freeze();
  }
  const CloseWatchers::Inodes watched = found->value_or(CloseWatchers::Inodes{os::any_inode});
  const auto is_watched = [&](const DescriptorImage::Open& open) {
    const FileAtPath* file = written_file(open);
    return file != nullptr && services.close_watchers.may_watch(watched, file->path, open.identity->inode);
  };
  if (std::ranges::any_of(blueprint_.descriptors.opens, is_watched)) take(watched);
}

Task Departure::capture_state(Snapshot& snapshot) {
  const auto& threads = process_.threads();
  co_await Injector::park(leader_);  // It may still be inside execve.
  if (should_copy_ahead()) co_await outline(snapshot);
  if (blueprint_.stage == Blueprint::Stage::outlined) co_return;
  const bool has_copied_ahead = snapshot.is_copied_ahead = process_.self().is_copying_ahead();
  snapshot.mappings = read_mappings();
  NamelessCapture nameless = make_movable(snapshot.mappings);
  nameless.note_written_library_pages(blueprint_.traits.overwritten_library_pages);
  if (has_copied_ahead && !nameless.is_needed()) finish_copying(snapshot, {});
  read_timer_files(snapshot.timer_files);
  Window window;
  Injector injector(leader_, snapshot.mappings);
  snapshot.platform = Platform::here();
  snapshot.vdso_hash = injector.vdso_hash();
  snapshot.layout = {read_layout(leader_.tid())};
  snapshot.auxiliary_vector = procfs::read(leader_.tid(), "auxv");
  snapshot.gate = process_.signals().state();
  for (const auto& thread : threads) {
    snapshot.threads.push_back(look_at(*thread));
    thread->tracee.set_blocked(~SignalMask{0});
  }

  std::exception_ptr failure;
  try {
    co_await injector.map_scratch(leader_, 0);
    co_await ask_about_edges(injector);
    co_await ask_other_threads(injector, snapshot);
    co_await ask_process(injector, snapshot);
    if (nameless.is_needed()) co_await ask_about_files(injector, nameless, snapshot, window);
  } catch (const Refusal&) {
    failure = std::current_exception();
  }
  co_await injector.unmap_scratch(leader_);
  for (std::size_t i = 0; i < threads.size(); ++i) {
    Tracee& tracee = threads[i]->tracee;
    co_await Injector::park(tracee);
    tracee.set_registers(snapshot.threads[i].registers.value);
    tracee.set_blocked(snapshot.threads[i].blocked);
    make_call_restartable(tracee, snapshot.threads[i]);
  }
  if (failure) std::rethrow_exception(failure);

  if (!has_copied_ahead) {
    std::vector<Extent> own_pages;
    co_await find_own_pages(snapshot.mappings, own_pages);
    if (tape_.empty()) {
      send_pages(snapshot, std::move(window), own_pages);
    } else {
      const auto pages =
          std::make_shared<PageReader>(leader_.tid(), snapshot.mappings, std::move(window), own_pages);
      snapshot.tape = Tape{tape_};
      co_await write_tape(process_, freeze_, blueprint_.descriptors, pages, *snapshot.tape);
    }
  } else if (nameless.is_needed()) {
    finish_copying(snapshot, std::move(window));
  }
}

// A sender that outlived its move would be taken for the next one's.
void Departure::require_freeze() const {
  if (!process_.self().is_frozen_for(freeze_)) throw Refusal("its move has been given up");
}

void Departure::finish_copying(Snapshot& snapshot, Window window) {
  std::optional<PageSender>& sender = process_.self().sender;
  require_freeze();
  if (!sender) throw Refusal("its move has been given up");
  const std::uint64_t size = procfs::own_memory(leader_.tid());
  blueprint_.accounts.copied_again = std::max(sender->bytes_sent(), size) - size;
  sender->finish(snapshot.mappings, std::move(window));
}

void Departure::read_timer_files(TimerFiles& files) const {
  const auto seems_disarmed = [](const auto& entry) { return !entry.second.countdown.due; };
  for (const auto& [fd, timer] : blueprint_.descriptors.event_files<TimerFile>())
    files[fd] = read_timer_file(leader_.tid(), fd);
  if (std::ranges::none_of(files, seems_disarmed)) return;
  if (!leader_.strand().call_on_thread(os::await_timer_interrupts))
    throw Refusal("it has a timerfd that may have expired, and this machine cannot tell");
  for (auto& entry : files) {
    if (seems_disarmed(entry)) read_again(leader_.tid(), entry.first, entry.second);
  }
}

Task Departure::ask_about_files(Injector& injector, NamelessCapture& nameless, Snapshot& snapshot,
                                Window& window) {
  CallTable table = injector.new_table();
  nameless.add_questions(table);
  if (!table.empty()) co_await injector.run(leader_, table);
  for (const NamelessCapture::Edge& edge : nameless.edges()) {
    CallTable probe = injector.new_table();
    edge.add_probe(probe, injector.spare_pages());
    co_await injector.run(leader_, probe);
    edge.check(leader_.tid(), injector.spare_pages());
  }
  window = nameless.finish(table, snapshot.mappings);
  snapshot.window = window.place;
  blueprint_.accounts.nameless_bytes = window.place.size;
}

bool Departure::should_copy_ahead() const {
  return tape_.empty() && process_.services().may_copy_ahead && !process_.self().sender &&
         procfs::own_memory(leader_.tid()) >= worth_copying_ahead && WriteTracker::is_supported();
}

Mappings Departure::read_mappings() const {
  const std::optional<PageSender>& sender = process_.self().sender;
  Mappings mappings;
  if (sender) mappings = procfs::brief_mappings(leader_.tid());
  if (!sender || !complete(mappings, sender->locked(), process_)) mappings = procfs::mappings(leader_.tid());
  return mappings;
}

NamelessCapture Departure::make_movable(Mappings& mappings) {
  unshare_untied(mappings, process_.services().local_places());
  machines_data_.detach(mappings);
  NamelessCapture nameless(process_, blueprint_.descriptors, mappings);
  for (const procfs::Mapping& mapping : mappings) {
    const bool is_view = mapping.shared && mapping.name.empty();
    if (const auto objection = objection_to(mapping); objection && !is_view) throw Refusal(*objection);
    if (mapping.shared && mapping.is_file() && may_be_made_writable(leader_.tid(), mapping))
      throw Refusal(fmt::format("it has shared memory ({})", mapping.name));
  }
  return nameless;
}

// Has the process make a userfaultfd, and takes it. One that cannot is left to be frozen for the whole move.
Task Departure::outline(Snapshot& snapshot) {
  Mappings mappings = procfs::brief_mappings(leader_.tid());
  make_movable(mappings);
  const Injector injector(leader_, mappings);
  const ThreadImage before = look_at(*process_.threads().front());
  leader_.set_blocked(~SignalMask{0});
  RealFd faults;
  std::exception_ptr failure;
  try {
    auto make = RemoteCall::to(SYS_userfaultfd, WriteTracker::flags);
    co_await injector.call(leader_, make);
    if (make.result >= 0) {
      faults = RealFd::borrow(leader_.tid(), static_cast<int>(make.result));
      auto close = RemoteCall::to(SYS_close, make.result);
      co_await injector.call(leader_, close);
    }
  } catch (const Refusal&) {
    failure = std::current_exception();
  }
  co_await Injector::park(leader_);
  leader_.set_registers(before.registers.value);
  leader_.set_blocked(before.blocked);
  if (failure) std::rethrow_exception(failure);

  WriteTracker tracker(leader_.tid(), std::move(faults));
  if (!tracker) co_return;
  require_freeze();
  process_.self().sender.emplace(process_.services(), process_.self(), leader_.tid(), std::move(tracker));
  blueprint_.stage = Blueprint::Stage::outlined;
  blueprint_.descriptors = {};
  blueprint_.streams.clear();
  blueprint_.memory = procfs::own_memory(leader_.tid());
  snapshot.platform = Platform::here();
  snapshot.vdso_hash = injector.vdso_hash();
  snapshot.clocks = read_clocks(leader_.tid());
  snapshot.mappings = std::move(mappings);
}

// A small process's memory all goes in its image, which saves a round trip.
void Departure::send_pages(Snapshot& snapshot, Window window, std::span<const Extent> extents) {
  std::uint64_t size = 0;
  for (; !extents.empty() && size + extents.front().size <= pages_in_image; extents = extents.subspan(1)) {
    snapshot.own_pages.push_back(extents.front());
    size += extents.front().size;
  }
  snapshot.first_pages.resize(size);
  if (!Memory(leader_.tid(), window).read(snapshot.own_pages, snapshot.first_pages.data()))
    throw Refusal("its memory cannot be read");
  snapshot.has_more_pages = !extents.empty();
  if (!snapshot.has_more_pages) return;
  require_freeze();
  process_.self().sender.emplace(process_.services(), process_.self(), leader_.tid(), snapshot.mappings,
                                 std::move(window), extents);
}

// The copy is not to report an edge again. But it must report one that comes during the move, and so the
// target must be one that only the process itself can change.
Task Departure::ask_about_edges(Injector& injector) {
  for (DescriptorImage::Open& open : blueprint_.descriptors.opens) {
    auto* file = std::get_if<EventFile>(&open.source);
    Poller* poller = file != nullptr ? std::get_if<Poller>(&file->state) : nullptr;
    if (poller == nullptr) continue;
    co_await find_reported_edges(injector, leader_, open.numbers.front(), *poller);
    for (const Poller::Target& target : poller->targets) {
      if (target.is_reported && !is_still_in_a_move(blueprint_.descriptors, target.open_as))
        throw PassingRefusal(
            fmt::format("epoll has reported an edge of descriptor {}, which is still ready", target.open_as));
    }
  }
}

Task Departure::ask_other_threads(Injector& injector, Snapshot& snapshot) {
  for (std::size_t i = 1; i < snapshot.threads.size(); ++i) {
    CallTable table = injector.new_table();
    const ThreadQuestions questions(table);
    co_await injector.run(process_.threads()[i]->tracee, table);
    questions.note(table, snapshot.threads[i]);
  }
}

// For what only the process itself can find out. It also looks at the files, since that may block.
Task Departure::ask_process(Injector& injector, Snapshot& snapshot) {
  CallTable table = injector.new_table();
  const ThreadQuestions questions(table);
  const auto closes =
      add_flushes(table, blueprint_.descriptors, procfs::lowest_free_descriptor(leader_.tid()));
  const Looks looks = add_looks(table, snapshot.mappings);
  const Address actions = table.put(snapshot.actions), used = table.put(rusage{});
  for (int signal = 1; signal <= max_signal; ++signal) {
    table.add("sigaction", SYS_rt_sigaction, signal, 0, actions + (signal - 1) * sizeof(Snapshot::Action),
              sizeof(SignalMask));
  }
  table.add("getrusage", SYS_getrusage, RUSAGE_SELF, used);
  const std::size_t brk = table.add("brk", SYS_brk, 0);
  PosixTimerReader posix_timers(process_, table);
  // The timers stand still while we look at the pending signals, so that an expiry is seen exactly once.
  const Address timers = table.put(snapshot.timers), disarmed = table.put(itimerval{});
  for (std::size_t which = 0; which < snapshot.timers.size(); ++which) {
    table.add("setitimer", SYS_setitimer, which, disarmed, timers + which * sizeof(itimerval));
  }
  try {
    co_await injector.run(leader_, table);
  } catch (const Refusal&) {
    // A file server may give such an error only once, so the program's own close may now succeed.
    for (const auto& [close, path] : closes) {
      if (table.result(close) >= 0) continue;
      process_.self().add_notice({fmt::format("bytes that were written to {} could not be stored: {}", path,
                                              describe_errno(static_cast<int>(-table.result(close))))});
    }
    throw;
  }

  questions.note(table, snapshot.threads.front());
  if (const auto word = process_.threads().front()->word_to_clear)
    snapshot.threads.front().cleared_at_exit = *word;
  snapshot.actions = table.get<decltype(snapshot.actions)>(actions);
  snapshot.timers = table.get<decltype(snapshot.timers)>(timers);
  snapshot.layout.value.brk = table.result(brk);
  snapshot.clocks = read_clocks(leader_.tid());
  blueprint_.accounts.before_moves.add(usage_in(table.get<rusage>(used)));
  snapshot.pending = pending_signals(leader_, true);
  for (std::size_t i = 0; i < snapshot.threads.size(); ++i) {
    snapshot.threads[i].pending = pending_signals(process_.threads()[i]->tracee, false);
  }
  posix_timers.note(table);
  const auto is_sent_again = [&](const Raw<siginfo_t>& signal) { return posix_timers.absorb(signal.value); };
  std::erase_if(snapshot.pending, is_sent_again);
  for (ThreadImage& thread : snapshot.threads) std::erase_if(thread.pending, is_sent_again);
  snapshot.posix_timers = std::move(posix_timers.timers);

  CallTable rearming = injector.new_table();
  add_timers(rearming, snapshot, {});
  if (!rearming.empty()) co_await injector.run(leader_, rearming);
  if (posix_timers.would_lose_overruns)
    throw PassingRefusal("the signal of a timer on its processor time is pending");
  note_mapped_files(table, looks, snapshot);
}

// Only root may look at a mapped file itself. Its path tells of it if that still leads to its inode.
void Departure::note_mapped_files(const CallTable& table, const Looks& looks, Snapshot& snapshot) const {
  for (const auto& [file, at] : looks) {
    const auto& [path, inode] = file;
    const FileIdentity& found = snapshot.mapped_files[file] = files_.in(table, at);
    if (found.inode != inode) throw Refusal(fmt::format("it has mapped {}, which has been replaced", path));
    if (process_.services().once_locked.contains({found.device, inode, S_IFREG}))
      throw Refusal(fmt::format("it may hold a lock on {}, which it has mapped", path));
  }
}

// Those that are present or swapped out, and are not a file's.
Task Departure::find_own_pages(const Mappings& mappings, std::vector<Extent>& extents) {
  constexpr std::uint64_t exists = std::uint64_t{3} << 62, is_files = std::uint64_t{1} << 61;
  const RealFd page_map = RealFd::open(procfs::path(leader_.tid(), "pagemap"), O_RDONLY);
  std::vector<std::uint64_t> entries;
  for (const procfs::Mapping& mapping : mappings) {
    if (mapping.is_copied_whole) extents.push_back({mapping.start, mapping.size()});
    if (!mapping.has_own_pages || mapping.is_kernels()) continue;
    for (Address at = mapping.start; at < mapping.end;) {
      entries.resize(std::min<std::size_t>((mapping.end - at) / page_size, pages_scanned_at_once));
      const auto size = static_cast<ssize_t>(entries.size() * sizeof entries[0]);
      if (pread(page_map.get(), entries.data(), size,
                static_cast<off_t>(at / page_size * sizeof entries[0])) != size) {
        throw Refusal("its page map cannot be read");
      }
      for (const std::uint64_t entry : entries) {
        if ((entry & exists) != 0 && (entry & is_files) == 0) {
          const bool adjoins =
              at != mapping.start && !extents.empty() && extents.back().start + extents.back().size == at;
          (adjoins ? extents.back() : extents.emplace_back(Extent{at, 0})).size += page_size;
        }
        at += page_size;
      }
      if (entries.size() < pages_scanned_at_once) continue;
      turn_timer_.set(0ms);
      co_await next_turn_.wait();
    }
  }
}

}  // namespace vproc::native
