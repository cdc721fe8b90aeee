#include "native/move/restore.h"

#include <linux/membarrier.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <bit>
#include <fstream>

#include "native/move/furnishing.h"
#include "native/move/layout.h"

namespace vproc::native {
namespace {

using procfs::Mapping;

constexpr Address end_of_user_space = 0x7ffffffff000;
constexpr Address room_for_vdso = 1 << 20;
constexpr Duration longest_wait_for_clock = 1s;
constexpr int thread_flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM;

// What to add to a reading of the source daemon's monotonic clock, for one of ours. Between machines, the
// wall clock is all that the two have in common.
Duration clock_shift(const Snapshot& snapshot) {
  const Clocks& then = snapshot.clocks;
  if (snapshot.platform.boot == Platform::here().boot)
    return procfs::clock_offset(procfs::self) - then.daemons_offset;
  return read_clock(CLOCK_MONOTONIC) - std::max(read_clock(CLOCK_REALTIME) - then.real, 0ns) - then.daemons;
}

// For the scratch mapping, and for the vDSO on its way: room that neither address space uses, far from
// where a heap or a stack could grow.
Address place_for_scratch(Mappings taken, const Mappings& also_taken) {
  taken.insert(taken.end(), also_taken.begin(), also_taken.end());
  return find_gap(std::move(taken), Address{1} << 45, Injector::scratch_size + room_for_vdso);
}

template <class Measure>
std::vector<std::pair<std::string, Address>> kernel_layout(const Mappings& mappings, Measure measure) {
  std::vector<std::pair<std::string, Address>> layout;
  for (const Mapping& mapping : mappings) {
    if (mapping.is_kernels()) layout.emplace_back(mapping.name, std::invoke(measure, mapping));
  }
  return layout;
}

void add_advice(CallTable& table, const Mapping& mapping) {
  for (const int advice : mapping.advice)
    table.add("madvise", SYS_madvise, mapping.start, mapping.size(), advice);
  // Only what may be read can be brought in at once.
  const int how = mapping.locks_on_fault || (mapping.protection & PROT_READ) == 0 ? MLOCK_ONFAULT : 0;
  if (mapping.is_locked) table.add("locking its memory", SYS_mlock2, mapping.start, mapping.size(), how);
}

// The original may have registered for these, and would take EPERM for a fault. With one thread it costs
// nothing.
void add_barriers(CallTable& table) {
  static const long supported = std::max(syscall(SYS_membarrier, MEMBARRIER_CMD_QUERY, 0, 0), 0L);
  for (const int command :
       {MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE,
        MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ}) {
    if ((supported & command) != 0) table.add("membarrier", SYS_membarrier, command, 0, 0);
  }
}

// The kernel gives out the lowest free key. Each thread's rights to them are among its registers.
void add_protection_keys(CallTable& table, std::uint32_t keys) {
  const auto end = static_cast<int>(std::bit_width(keys));
  for (int key = 1; key < end; ++key) table.add_whole("its protection keys", key, SYS_pkey_alloc, 0, 0);
  for (int key = 1; key < end; ++key) {
    if ((keys >> key & 1) == 0) table.add("its protection keys", SYS_pkey_free, key);
  }
}

// The contents of nameless files are not among the memory that an outline tells of.
void require_memory_for_files(const Mappings& mappings) {
  std::uint64_t bytes = 0;
  for (const Mapping& mapping : mappings) bytes += mapping.is_copied_whole ? mapping.size() : 0;
  if (bytes >= worth_copying_ahead) require_memory(bytes);
}

class Restoration {
 public:
  Restoration(Process& process, const Blueprint& blueprint)
      : process_(process),
        blueprint_(blueprint),
        snapshot_(*blueprint.snapshot),
        leader_(process.threads().front()->tracee),
        clock_shift_(clock_shift(snapshot_)),
        fresh_(procfs::mappings(leader_.tid())),
        scratch_(place_for_scratch(fresh_, snapshot_.mappings)),
        injector_(leader_, fresh_) {}

  Task run() {
    if (snapshot_.is_copied_ahead) throw Refusal("its image came without its memory");
    require_memory_for_files(snapshot_.mappings);
    co_await begin();
    CallTable table = injector_.new_table();
    add_clearing(table);
    const Looks looks =
        add_rearrangement(table, {}, snapshot_.mappings, procfs::lowest_free_descriptor(leader_.tid()));
    add_file_reads(table);
    add_actions(table);
    co_await injector_.run(leader_, table);
    note_files(table, looks);
    check_files();
    if (size_of(snapshot_.own_pages) != snapshot_.first_pages.size() ||
        !Memory(leader_.tid()).write(snapshot_.own_pages, snapshot_.first_pages.data()))
      throw Refusal("its memory could not be copied");
    if (snapshot_.has_more_pages) co_await receive_pages();
    if (snapshot_.tape) co_await play_tape(process_, *snapshot_.tape);
    co_await finish();
  }

  Task run_ahead(std::function<Task(Injector&)> furnish) {
    co_await begin();
    CallTable table = injector_.new_table();
    add_clearing(table);
    co_await injector_.run(leader_, table);
    const auto outlined_vdso = kernel_layout(snapshot_.mappings, &Mapping::start);
    co_await receive_pages();

    co_await furnish(injector_);
    if (!snapshot_.is_copied_ahead) throw Refusal("its image does not belong to the memory that came ahead");
    check_files();
    if (kernel_layout(snapshot_.mappings, &Mapping::start) != outlined_vdso)
      throw Refusal("it has moved its vDSO");
    clock_shift_ = clock_shift(snapshot_);
    table = injector_.new_table();
    add_actions(table);
    add_wait_for_clock(table);
    if (blueprint_.descriptors.nameless.empty())
      Furnishing::add_limits(table, leader_.tid(), blueprint_.setting.limits);
    co_await injector_.run(leader_, table);
    co_await finish();
  }

 private:
  Task begin() {
    if (injector_.vdso_hash() != snapshot_.vdso_hash ||
        kernel_layout(fresh_, &Mapping::size) != kernel_layout(snapshot_.mappings, &Mapping::size)) {
      throw Refusal("the destination runs another kernel (its vDSO differs)");
    }
    co_await Injector::park(leader_);
    co_await injector_.map_scratch(leader_, scratch_);
  }

  Task receive_pages() {
    Services& services = process_.services();
    std::optional<PageReceiver>& receiver = process_.self().receiver;
    receiver.emplace(services.daemon, services.agent.workers(), process_.self().key(), leader_.tid());
    const std::function<Task(const ChunkHead&)> obey = std::bind_front(&Restoration::rearrange, this);
    co_await receiver->receive(obey);
    receiver.reset();
  }

  Task rearrange(const ChunkHead& head) {
    for (const Mapping& mapping : head.mappings) {
      if (mapping.start < scratch_ + Injector::scratch_size && scratch_ < mapping.end)
        throw Refusal("it has just mapped memory where its copy was being worked on");
      next_layout_.push_back(mapping);
    }
    CallTable table = injector_.new_table();
    Looks looks;
    if (head.ends_layout) {
      require_memory_for_files(next_layout_);
      looks = add_rearrangement(table, layout_, next_layout_, procfs::lowest_free_descriptor(leader_.tid()));
      layout_ = std::exchange(next_layout_, {});
    }
    for (const Extent& extent : head.dropped)
      table.add("madvise", SYS_madvise, extent.start, extent.size, MADV_DONTNEED);
    if (!table.empty()) co_await injector_.run(leader_, table);
    note_files(table, looks);
  }

  // The copy's clock was set from the outline. If the two machines disagree about the time of day, it may not
  // yet have reached what the original's last showed.
  void add_wait_for_clock(CallTable& table) const {
    const Duration lead = procfs::clock_offset(leader_.tid()) - procfs::clock_offset(procfs::self);
    const Duration behind = clock_lead_for(snapshot_) - lead;
    if (behind >= longest_wait_for_clock) throw Refusal("its monotonic clock would run backward there");
    if (behind > 0ns) table.add("nanosleep", SYS_nanosleep, table.put(timespec{0, behind.count()}), 0);
  }

  Task finish() {
    if (!blueprint_.descriptors.nameless.empty()) {
      CallTable table = injector_.new_table();
      add_filling(table, blueprint_.descriptors.nameless, snapshot_.window);
      // Only now, since the files may be larger, or more, than the program may write.
      Furnishing::add_limits(table, leader_.tid(), blueprint_.setting.limits);
      co_await injector_.run(leader_, table);
      write_own_pages(leader_.tid(), blueprint_.descriptors.nameless);
    }
    for (std::size_t i = 1; i < snapshot_.threads.size(); ++i) co_await clone_thread(snapshot_.threads[i].id);
    for (std::size_t i = snapshot_.threads.size(); i-- > 0;) {
      CallTable table = injector_.new_table();
      Tracee& tracee = process_.threads()[i]->tracee;
      add_thread_state(table, tracee, snapshot_.threads[i]);
      if (i == 0) add_process_state(table);
      co_await injector_.run(tracee, table);
    }
    for (const auto& [fd, poller] : blueprint_.descriptors.event_files<Poller>())
      check_targets(leader_.tid(), fd, *poller);
    arm_timer_files(leader_.tid(), snapshot_.timer_files);
    co_await injector_.unmap_scratch(leader_);
    for (std::size_t i = 0; i < snapshot_.threads.size(); ++i) {
      co_await Injector::park(process_.threads()[i]->tracee);
      set_registers(*process_.threads()[i], snapshot_.threads[i]);
    }
    process_.signals().carry_on(snapshot_.gate);
  }

  void add_actions(CallTable& table) const {
    add_barriers(table);
    add_protection_keys(table, blueprint_.traits.protection_keys);
    // Before any signal is queued, since setting an action can discard one.
    for (int signal = 1; signal <= max_signal; ++signal) {
      const Snapshot::Action& action = snapshot_.actions.at(signal - 1);
      if (action != Snapshot::Action{})
        table.add("sigaction", SYS_rt_sigaction, signal, table.put(action), 0, sizeof(SignalMask));
    }
  }

  void note_files(const CallTable& table, const Looks& looks) {
    if (looks.empty()) return;
    const Identifier files(leader_.tid());
    for (const auto& [file, at] : looks) opened_.emplace(file, files.in(table, at));
  }

  // A file server may give a new file the number of one that has gone, so the version counts too.
  void check_files() const {
    for (const Mapping& mapping : snapshot_.mappings) {
      if (!mapping.is_file()) continue;
      const auto original = snapshot_.mapped_files.find({mapping.name, mapping.inode});
      const auto [first, last] = opened_.equal_range({mapping.name, mapping.inode});
      const auto will_do = [&](const auto& ours) {
        return ours.second.is_like(original->second) && ours.second.has_version_of(original->second);
      };
      if (original == snapshot_.mapped_files.end() || first == last || !std::all_of(first, last, will_do))
        refuse_other_file(mapping.name);
    }
  }

  // Leaves only the vDSO, where the original has it. That goes in two steps, since its old and new places may
  // overlap.
  void add_clearing(CallTable& table) {
    const auto move = [&](Address from, Address to, Address size) {
      table.add("moving the vDSO", SYS_mremap, from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, to);
    };
    Address aside = scratch_ + Injector::scratch_size, end = aside;
    for (const Mapping& mapping : fresh_) {
      if (mapping.is_kernels()) move(mapping.start, std::exchange(end, end + mapping.size()), mapping.size());
    }
    table.add("munmap", SYS_munmap, 0, scratch_);
    table.add("munmap", SYS_munmap, end, end_of_user_space - end);

    for (const Mapping& mapping : snapshot_.mappings) {
      if (!mapping.is_kernels()) continue;
      move(std::exchange(aside, aside + mapping.size()), mapping.start, mapping.size());
      if (mapping.name == "[vdso]") injector_.vdso_moved_to(mapping.start);
    }
  }

  // A page that the process has changed in a file's mapping is first read from the file. The copy does that
  // itself, so that we need not wait for a file server as we write the page.
  void add_file_reads(CallTable& table) const {
    constexpr int populate_read = 22;  // MADV_POPULATE_READ, since Linux 5.14.
    auto mapping = snapshot_.mappings.begin();
    for (const Extent& extent : snapshot_.own_pages) {
      while (mapping != snapshot_.mappings.end() && mapping->end <= extent.start) ++mapping;
      if (mapping != snapshot_.mappings.end() && mapping->is_file() && (mapping->protection & PROT_READ) != 0)
        table.add(mapping->name, SYS_madvise, extent.start, extent.size, populate_read);
    }
  }

  Task clone_thread(std::uint32_t id) {
    const Tracer::Birth expected(process_.services().tracer());
    leader_.watch_exit(true);  // For robust mutexes.
    auto clone = RemoteCall::to(SYS_clone, thread_flags);
    co_await injector_.call(leader_, clone);
    if (leader_.last_stop().kind != Stop::Kind::cloned)
      throw Refusal("the destination cannot start its threads");
    Tracee& thread = process_.add_thread(id, leader_.last_stop().child).tracee;
    co_await thread.next_stop();
    co_await Injector::finish_call(leader_);
  }

  void add_thread_state(CallTable& table, const Tracee& tracee, const ThreadImage& image) const {
    stack_t stack = image.signal_stack.value;
    stack.ss_flags &= ~SS_ONSTACK;
    table.add("sigaltstack", SYS_sigaltstack, table.put(stack), 0);
    table.add("naming a thread", SYS_prctl, PR_SET_NAME, table.put_bytes(image.name));
    table.add("set_tid_address", SYS_set_tid_address, image.cleared_at_exit);
    table.add("setpriority", SYS_setpriority, PRIO_PROCESS, 0,
              std::max(image.niceness, getpriority(PRIO_PROCESS, 0)));
    const auto& [policy, priority, processors, io_priority, personality] = image.scheduling;
    if (io_priority != 0)
      table.add("its I/O priority", SYS_ioprio_set, io_priority_of_thread, 0, io_priority);
    if (personality != 0) table.add("its personality", SYS_personality, personality);
    if (const auto& [mode, nodes] = image.memory_policy; mode != 0)
      table.add("its memory policy", SYS_set_mempolicy, mode, table.put(nodes), MemoryPolicy::most_nodes + 1);
    if (policy != SCHED_OTHER)
      table.add("its scheduling policy", SYS_sched_setscheduler, 0, policy, table.put(sched_param{priority}));
    if (!processors.empty())
      table.add("its processors", SYS_sched_setaffinity, 0, processors.size(), table.put_bytes(processors));
    if (image.robust_list.start != 0)
      table.add("set_robust_list", SYS_set_robust_list, image.robust_list.start, image.robust_list.size);
    if (image.rseq.start != 0)
      table.add("rseq", SYS_rseq, image.rseq.start, image.rseq.size, 0, image.rseq_signature);
    for (const auto& [info] : image.pending) {
      table.add("a pending signal", SYS_rt_tgsigqueueinfo, leader_.tid(), tracee.tid(), info.si_signo,
                table.put(info));
    }
  }

  void add_process_state(CallTable& table) const {
    for (const auto& [info] : snapshot_.pending) {
      table.add("a pending signal", SYS_rt_sigqueueinfo, leader_.tid(), info.si_signo, table.put(info));
    }
    for (const Mapping& mapping : snapshot_.mappings) {
      if (!mapping.is_kernels()) add_advice(table, mapping);
    }
    prctl_mm_map layout = snapshot_.layout.value;
    layout.auxv = std::bit_cast<__u64*>(table.put_bytes(snapshot_.auxiliary_vector));
    layout.auxv_size = snapshot_.auxiliary_vector.size();
    layout.exe_fd = ~0U;  // Left as it is, and so no privilege is needed.
    table.add("the destination's kernel cannot restore processes", SYS_prctl, PR_SET_MM, PR_SET_MM_MAP,
              table.put(layout), sizeof layout);
    for (const auto& [fd, poller] : blueprint_.descriptors.event_files<Poller>())
      add_targets(table, leader_.tid(), fd, *poller);
    add_posix_timers(table, process_, snapshot_.posix_timers);
    for (const int fd : blueprint_.descriptors.close_on_exec)
      table.add("fcntl", SYS_fcntl, fd, F_SETFD, FD_CLOEXEC);
    const Duration elapsed = read_clock(CLOCK_MONOTONIC) - (snapshot_.clocks.daemons + clock_shift_);
    add_timers(table, snapshot_, elapsed);
    // It was noted by the wall clock of another machine.
    const timeval left = snapshot_.timers.at(ITIMER_REAL).value.it_value;
    if (process_.accounts.alarm && timerisset(&left)) {
      process_.accounts.alarm->due =
          read_clock(CLOCK_REALTIME) +
          std::min<Duration>(left.tv_sec * 1s + left.tv_usec * 1us, Alarm::never / 2) - elapsed;
    }
  }

  void set_registers(Thread& thread, const ThreadImage& image) const {
    if (!thread.tracee.set_extended_state(image.extended_state))
      throw Refusal("the destination's CPU cannot take its registers");
    thread.tracee.set_registers(image.registers.value);
    thread.tracee.set_blocked(image.blocked);
    thread.before_moves = image.used;
    thread.progress = image.progress;
    thread.wants_trap = image.wants_trap;
    thread.progress.wakes_at += clock_shift_;
    thread.mark_parked();
  }

  Process& process_;
  const Blueprint& blueprint_;
  const Snapshot& snapshot_;
  Tracee& leader_;
  Duration clock_shift_;
  const Mappings fresh_;
  const Address scratch_;
  Injector injector_;
  Mappings layout_, next_layout_;  // While memory is copied ahead.
  std::multimap<MappedFile, FileIdentity>
      opened_;  // What the copy has mapped for each of the original's files.
};

}  // namespace

void require_memory(std::uint64_t bytes) {
  std::ifstream file("/proc/meminfo");
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const std::uint64_t free = (procfs::field(text, "MemAvailable:") + procfs::field(text, "SwapFree:")) << 10;
  if (!text.empty() && bytes > free)
    throw Refusal(
        fmt::format("it holds {} MiB, and the destination has only {} free", bytes >> 20, free >> 20));
}

Duration clock_lead_for(const Snapshot& snapshot) {
  return snapshot.clocks.own_offset - snapshot.clocks.daemons_offset - clock_shift(snapshot);
}

void add_timers(CallTable& table, const Snapshot& snapshot, Duration elapsed) {
  for (std::size_t which = 0; which < snapshot.timers.size(); ++which) {
    itimerval timer = snapshot.timers.at(which).value;
    if (!timerisset(&timer.it_value) && !timerisset(&timer.it_interval)) continue;
    if (which == ITIMER_REAL) {
      // It reads as zero while its signal is pending, and starts again when that is taken. The other two read
      // so only when they have been stopped.
      if (!timerisset(&timer.it_value)) timer.it_value = timer.it_interval;
      const Duration left = timer.it_value.tv_sec * 1s + timer.it_value.tv_usec * 1us - elapsed;
      const auto microseconds = std::max<std::int64_t>(left / 1us, 1);
      timer.it_value = {microseconds / 1'000'000, microseconds % 1'000'000};
    }
    table.add("setitimer", SYS_setitimer, which, table.put(timer), 0);
  }
}

Task restore(Process& process, const Blueprint& blueprint) {
  Restoration restoration(process, blueprint);
  co_await restoration.run();
}

Task restore_ahead(Process& process, const Blueprint& blueprint, std::function<Task(Injector&)> furnish) {
  Restoration restoration(process, blueprint);
  co_await restoration.run_ahead(std::move(furnish));
}

}  // namespace vproc::native
