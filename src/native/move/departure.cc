#include "native/move/departure.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "native/move/restore.h"
#include "native/move/setting.h"
#include "native/move/thread_image.h"

namespace vproc::native {
namespace {

constexpr std::uint64_t pages_in_image = 1 << 20;
constexpr std::size_t pages_scanned_at_once = 1 << 16;

// Nobody depends on a file with an untied name, such as a JVM's counters, so the program can do with a copy
// of its own. Gives the memory to copy.
std::vector<Extent> unshare_untied(std::vector<procfs::Mapping>& mappings, const ties::Places& places) {
  std::vector<Extent> copies;
  for (procfs::Mapping& mapping : mappings) {
    const bool is_in_use = (mapping.protection & (PROT_READ | PROT_WRITE)) == (PROT_READ | PROT_WRITE);
    if (!mapping.shared || !is_in_use || !places.is_local(mapping.name) || !places.is_untied(mapping.name))
      continue;
    mapping = {.start = mapping.start, .end = mapping.end, .protection = mapping.protection};
    copies.push_back({mapping.start, mapping.size()});
  }
  return copies;
}

void check_mapping(const procfs::Mapping& mapping) {
  const bool is_deleted = mapping.name.ends_with(" (deleted)");
  if (mapping.shared && (is_deleted || !mapping.is_file() || (mapping.protection & PROT_WRITE) != 0)) {
    throw Refusal(fmt::format("it has shared memory ({})", mapping.name));
  }
  const bool is_plain = mapping.name.empty() || mapping.name == "[heap]" || mapping.name == "[stack]" ||
                        mapping.name.starts_with("[anon:") || mapping.is_kernels() || mapping.is_file();
  if (is_deleted || !is_plain) throw Refusal(fmt::format("it has mapped {}", mapping.name));
}

// A network file system shows other machines what has been written only after a close, of any copy.
void add_flushes(CallTable& table, const DescriptorImage& descriptors, int spare) {
  for (const DescriptorImage::Open& open : descriptors.opens) {
    const auto* file = std::get_if<FileAtPath>(&open.source);
    if (file == nullptr || (file->flags & O_ACCMODE) == O_RDONLY) continue;
    table.add(file->path, SYS_dup2, open.numbers.front(), spare);
    table.add(file->path, SYS_close, spare);
  }
}

// What only a thread itself can find out.
class ThreadQuestions {
 public:
  explicit ThreadQuestions(CallTable& table)
      : stack_(table.put(stack_t{})), cleared_(table.put(Address{})), used_(table.put(rusage{})) {
    table.add("sigaltstack", SYS_sigaltstack, 0, stack_);
    table.add("this kernel cannot save threads", SYS_prctl, PR_GET_TID_ADDRESS, cleared_);
    table.add("getrusage", SYS_getrusage, RUSAGE_THREAD, used_);
  }
  void note(const CallTable& table, ThreadImage& image) const {
    image.signal_stack = {table.get<stack_t>(stack_)};
    image.cleared_at_exit = table.get<Address>(cleared_);
    image.used.add(usage_in(table.get<rusage>(used_)));
  }

 private:
  Address stack_, cleared_, used_;
};

Clocks read_clocks(pid_t pid) {
  return {read_clock(CLOCK_REALTIME), read_clock(CLOCK_MONOTONIC), procfs::clock_offset(procfs::self),
          procfs::clock_offset(pid)};
}

}  // namespace

Departure::Departure(Process& process, bool has_just_executed)
    : process_(process),
      leader_(process.threads().front()->tracee),
      turn_timer_(process.services().timers, [this] { next_turn_.notify(); }),
      task_(capture(has_just_executed)) {
  task_->start();
}

void Departure::cancel() {
  task_.reset();
  offer_.reset();
  refusal_ = "it has been killed";
}

Task Departure::capture(bool has_just_executed) {
  try {
    blueprint_.setting = capture_setting(process_, has_just_executed);
    blueprint_.stage = has_just_executed ? Blueprint::Stage::executed : Blueprint::Stage::running;
    blueprint_.descriptors = capture_descriptors(process_, has_just_executed, blueprint_.streams);
    blueprint_.traits = process_.traits;
    blueprint_.accounts = process_.accounts;
    if (has_just_executed) {
      if (!pending_signals(leader_, true).empty() || !pending_signals(leader_, false).empty())
        throw Refusal("it has signals pending");
      blueprint_.accounts.before_moves.add(time_used_by(leader_.tid()));
      blueprint_.local_program = local_program_of(process_);
    } else {
      co_await capture_state(blueprint_.snapshot.emplace());
    }
  } catch (const Refusal& refusal) {
    refusal_ = refusal.what();
  }
  process_.self().wake();
}

Task Departure::capture_state(Snapshot& snapshot) {
  const auto& threads = process_.threads();
  co_await Injector::park(leader_);  // It may still be inside execve.
  snapshot.mappings = procfs::mappings(leader_.tid());
  const std::vector<Extent> copies =
      unshare_untied(snapshot.mappings, process_.services().places.value_or(ties::Places::usual()));
  std::ranges::for_each(snapshot.mappings, check_mapping);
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
    co_await ask_other_threads(injector, snapshot);
    co_await ask_process(injector, snapshot);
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

  co_await find_own_pages(snapshot);
  snapshot.own_pages.insert(snapshot.own_pages.end(), copies.begin(), copies.end());
  Pages pages(leader_, snapshot.own_pages);
  snapshot.first_pages.resize(std::min(pages.size(), pages_in_image));
  if (!pages.read(0, snapshot.first_pages)) throw Refusal("its memory cannot be read");
  offer_.emplace(process_.self().pages(), std::move(pages));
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
  add_flushes(table, blueprint_.descriptors, procfs::lowest_free_descriptor(leader_.tid()));
  const std::map<std::string, Address> files = add_file_checks(table, snapshot.mappings);
  const Address actions = table.put(snapshot.actions), used = table.put(rusage{});
  for (int signal = 1; signal <= max_signal; ++signal) {
    table.add("sigaction", SYS_rt_sigaction, signal, 0, actions + (signal - 1) * sizeof(Snapshot::Action),
              sizeof(SignalMask));
  }
  table.add("getrusage", SYS_getrusage, RUSAGE_SELF, used);
  const std::size_t brk = table.add("brk", SYS_brk, 0);
  // The timers stand still while we look at the pending signals, so that an expiry is seen exactly once.
  const Address timers = table.put(snapshot.timers), disarmed = table.put(itimerval{});
  for (std::size_t which = 0; which < snapshot.timers.size(); ++which) {
    table.add("setitimer", SYS_setitimer, which, disarmed, timers + which * sizeof(itimerval));
  }
  co_await injector.run(leader_, table);

  questions.note(table, snapshot.threads.front());
  for (const auto& [path, at] : files) snapshot.mapped_files[path] = version_in(table, at);
  snapshot.actions = table.get<decltype(snapshot.actions)>(actions);
  snapshot.timers = table.get<decltype(snapshot.timers)>(timers);
  snapshot.layout.value.brk = table.result(brk);
  snapshot.clocks = read_clocks(leader_.tid());
  blueprint_.accounts.before_moves.add(usage_in(table.get<rusage>(used)));
  snapshot.pending = pending_signals(leader_, true);
  for (std::size_t i = 0; i < snapshot.threads.size(); ++i) {
    snapshot.threads[i].pending = pending_signals(process_.threads()[i]->tracee, false);
  }

  table = injector.new_table();
  add_timers(table, snapshot, {});
  if (!table.empty()) co_await injector.run(leader_, table);
}

// Those that are present or swapped out, and are not a file's.
Task Departure::find_own_pages(Snapshot& snapshot) {
  constexpr std::uint64_t exists = std::uint64_t{3} << 62, is_files = std::uint64_t{1} << 61;
  const RealFd page_map = RealFd::open(procfs::path(leader_.tid(), "pagemap"), O_RDONLY);
  std::vector<Extent>& extents = snapshot.own_pages;
  std::vector<std::uint64_t> entries;
  for (const procfs::Mapping& mapping : snapshot.mappings) {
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
