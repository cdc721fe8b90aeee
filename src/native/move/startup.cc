#include "native/move/startup.h"

#include <paths.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <cstring>
#include <filesystem>

#include "base/only_at_home.h"
#include "files/digests.h"
#include "native/calls/calls.h"
#include "native/move/restore.h"

namespace vproc::native {
namespace {

constexpr std::size_t most_watched_at_start = 64;  // Each has rules, and a filter's size is limited.

SignalMask ignored_by(const Vproc& self) {
  SignalMask ignored = 0;
  for (int signal = 1; signal <= max_signal; ++signal) {
    if (is_ignoring(self.disposition(signal))) ignored |= bit_of(signal);
  }
  return ignored;
}

Stream standard_error(const Blueprint& blueprint) {
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens) {
    const auto* end = std::get_if<DescriptorImage::StreamEnd>(&open.source);
    if (end != nullptr && end->stream < blueprint.streams.size() &&
        std::ranges::count(open.numbers, STDERR_FILENO) != 0) {
      return blueprint.streams[end->stream];
    }
  }
  return nullptr;
}

int agents_descriptor(const SpawnRequest::Open& open) {
  if (const auto* lent = std::get_if<LentFd>(&open.source)) return lent->fd;
  const auto* own = std::get_if<RealFd>(&open.source);
  return own != nullptr ? own->get() : -1;
}

// Whether the program may give up a shared file's lock by closing a descriptor that it starts with. Nothing
// here knows of a far file's locks, so any counts that is not only a standard stream. The closes of that are
// trapped by its number.
bool may_hold_lock(const Services& services, const SpawnRequest& request) {
  return services.shared_paths() != nullptr &&
         std::ranges::any_of(request.opens, [&](const SpawnRequest::Open& open) {
           const auto file = procfs::inode_behind(procfs::self, agents_descriptor(open));
           if (!file) return false;
           const auto proxy = services.proxies.find(*file);
           if (proxy == nullptr) return services.locked_shared_files.contains(*file);
           return proxy->carrier() == Carrier::far_file &&
                  std::ranges::any_of(open.numbers, [](int fd) { return fd > STDERR_FILENO; });
         });
}

bool appends_to_cache(const Services& services, pid_t pid) {
  return !services.near_logs.empty() && std::ranges::any_of(procfs::numbers_in(pid, "fd"), [&](int fd) {
    return services.appends_to_cache(pid, fd);
  });
}

// A program that a shell starts has only streams.
bool may_hold_file(const Blueprint& blueprint) {
  return blueprint.stage != Blueprint::Stage::unstarted ||
         std::ranges::count(blueprint.streams, S_IFREG, RemoteStreams::type_of) != 0;
}

// Of a process that has only just executed its program.
Task call_at_start(Tracee& tracee, RemoteCall call, std::string_view what = {}) {
  const Injector injector(tracee, procfs::brief_mappings(tracee.tid()));
  co_await Injector::park(tracee);
  const Registers at_start = tracee.registers();
  co_await injector.call(tracee, call);
  co_await Injector::park(tracee);
  tracee.set_registers(at_start);
  if (call.result < 0 && !what.empty())
    throw Refusal(fmt::format("its {}: {}", what, describe_errno(static_cast<int>(-call.result))));
}

Task restore_choices(Tracee& tracee, const Choices& choices) {
  for (const auto& [option, first, second, third, fourth] : choices.options) {
    const auto choose = RemoteCall::to(SYS_prctl, option, first, second, third, fourth);
    co_await call_at_start(tracee, choose, "launcher's prctl");
  }
  for (const auto& [mode, nodes] : choices.memory_policy) {
    const Address below_stack = tracee.registers().rsp - sizeof nodes;
    tracee.store(below_stack, nodes);
    const auto choose = RemoteCall::to(SYS_set_mempolicy, mode, below_stack, MemoryPolicy::most_nodes + 1);
    co_await call_at_start(tracee, choose, "memory policy");
  }
}

// The kernel has named the new process after its binary. `name` ends in a newline, as in /proc.
Task restore_name(Tracee& tracee, std::string name) {
  if (name.empty() || name == procfs::read(tracee.tid(), "comm")) co_return;
  name.back() = '\0';
  const Address below_stack = tracee.registers().rsp - name.size();
  if (!tracee.write_at_once(below_stack, name)) throw Refusal("it cannot be given its name");
  const auto set_name = RemoteCall::to(SYS_prctl, PR_SET_NAME, below_stack);
  co_await call_at_start(tracee, set_name);
}

Task restore_memory_settings(Tracee& tracee, const Setting& setting) {
  for (const auto& [name, text] : setting.in_proc) {
    const RealFd file = RealFd::open(procfs::path(tracee.tid(), name), O_WRONLY);
    if (write(file.get(), text.data(), text.size()) < 0)
      throw Refusal(fmt::format("its {}: {}", name, std::strerror(errno)));
  }
  const auto refuse_huge_pages = RemoteCall::to(SYS_prctl, PR_SET_THP_DISABLE, 1, 0, 0, 0);
  if (setting.refuses_huge_pages) co_await call_at_start(tracee, refuse_huge_pages);
}

// The copy has opened all these by their paths, and has run none of its program.
void check_files(pid_t copy, const Blueprint& blueprint) {
  if (blueprint.stage == Blueprint::Stage::unstarted) return;
  const Identifier files(copy);
  if (!files.behind("exe").is_like(blueprint.program)) refuse_other_file(blueprint.setting.path);
  if (!files.behind("cwd").is_like(blueprint.directory)) refuse_other_file(blueprint.setting.directory);
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens) {
    const auto* file = std::get_if<FileAtPath>(&open.source);
    if (file == nullptr || !open.identity || open.numbers.empty()) continue;
    const FileIdentity ours = files.behind(fmt::format("fd/{}", open.numbers.front()));
    const bool is_only_read = S_ISREG(ours.mode) && (file->flags & O_ACCMODE) == O_RDONLY;
    if (!(is_only_read ? ours.is_like(*open.identity) : ours.is(*open.identity)))
      refuse_other_file(file->path);
  }
}

void note_first_openings(Process& process, const Blueprint& blueprint) {
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens) {
    if (!open.first_opening) continue;
    if (*open.first_opening >= blueprint.streams.size() || open.numbers.empty())
      throw Refusal("its image is damaged");
    process.first_openings.add(open.numbers.front(), blueprint.streams[*open.first_opening]);
  }
}

// The alarm that a real program set before it became the managed process that has started this one.
Task restore_alarm(Tracee& tracee, Alarm alarm) {
  const Injector injector(tracee, procfs::brief_mappings(tracee.tid()));
  const SignalMask blocked = tracee.blocked();
  tracee.set_blocked(~SignalMask{0});
  co_await Injector::park(tracee);
  const Registers at_start = tracee.registers();
  const Duration until_due = std::max<Duration>(alarm.due - read_clock(CLOCK_REALTIME), 1us);
  const std::array<Alarm::OnProcessor, 3> timers{{{alarm.due < Alarm::never ? until_due : 0s, alarm.interval},
                                                  alarm.on_processor[0],
                                                  alarm.on_processor[1]}};
  for (int which = ITIMER_REAL; which <= ITIMER_PROF; ++which) {
    const Duration left = timers.at(which).left, interval = timers.at(which).interval;
    if (left <= 0s) continue;
    const itimerval setting{{interval / 1s, interval % 1s / 1us}, {left / 1s, left % 1s / 1us}};
    const Address below_stack = at_start.rsp - sizeof setting;
    if (!tracee.store(below_stack, setting)) throw Refusal("it cannot be given its alarm");
    auto set_timer = RemoteCall::to(SYS_setitimer, which, below_stack, 0);
    co_await injector.call(tracee, set_timer);
  }
  co_await Injector::park(tracee);
  tracee.set_registers(at_start);
  tracee.set_blocked(blocked);
}

// All that the new process opens before its calls are trapped.
std::vector<files::Route> routes_in(const Blueprint& blueprint) {
  using Aim = files::Route::Aim;
  const Setting& setting = blueprint.setting;
  std::vector<files::Route> routes{{setting.directory, Aim::open},
                                   {std::filesystem::path(setting.directory) / setting.path, Aim::run}};
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens) {
    if (const auto* file = std::get_if<FileAtPath>(&open.source)) routes.push_back({file->path, Aim::open});
  }
  if (!blueprint.snapshot) return routes;
  for (const procfs::Mapping& mapping : blueprint.snapshot->mappings) {
    if (mapping.is_file() && mapping.name != routes.back().path) routes.push_back({mapping.name, Aim::open});
  }
  return routes;
}

// Those of the original's files that may be known by their bytes, by their sizes.
std::multimap<std::uint64_t, Duration> digested_in(const Blueprint& blueprint) {
  std::multimap<std::uint64_t, Duration> times;
  const auto add = [&](const FileIdentity& file) {
    if (file.digest != 0) times.emplace(file.size, file.modified);
  };
  add(blueprint.program);
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens)
    add(open.identity.value_or(FileIdentity{}));
  if (!blueprint.snapshot) return times;
  for (const auto& [mapped, file] : blueprint.snapshot->mapped_files) add(file);
  return times;
}

// For Identifier, which reads nothing. Each machine may have installed the same bytes at another time.
void learn_digest(const files::Reached& file, const std::multimap<std::uint64_t, Duration>& originals) {
  struct stat ours {};
  if (originals.empty() || file.type != S_IFREG || !file.ends_on_own_disk ||
      stat(file.path.c_str(), &ours) != 0)
    return;
  const Duration modified = ours.st_mtim.tv_sec * 1s + ours.st_mtim.tv_nsec * 1ns;
  const auto [first, last] = originals.equal_range(ours.st_size);
  if (std::any_of(first, last, [&](const auto& original) { return original.second != modified; }))
    std::ignore = files::digest_of_file(file.path);
}

}  // namespace

Startup::Startup(Process& process, std::unique_ptr<Blueprint> blueprint)
    : process_(process), blueprint_(std::move(blueprint)) {
  process.traits = blueprint_->traits;
  process.accounts = blueprint_->accounts;
}

void Startup::begin() {
  woken_.notify();
  if (std::exchange(has_begun_, true)) return;
  task_.emplace(bring_up()).start();
}

Task Startup::walk_paths() {
  const auto shared = process_.services().shared_paths();
  if (shared == nullptr) co_return;
  const std::vector<files::Route> routes = routes_in(*blueprint_);
  const auto originals = digested_in(*blueprint_);
  const auto is_prompt = [&](const files::Route& route) {
    return files::walk_at_once(*shared, route).has_value();
  };
  if (originals.empty() && std::ranges::all_of(routes, is_prompt)) co_return;
  const auto work = [shared, routes, originals]() -> OrErrno<void> {
    for (const files::Route& route : routes) {
      const auto reached = files::walk(*shared, route);
      if (!reached) return tl::unexpected(reached.error());
      learn_digest(*reached, originals);
    }
    return {};
  };
  std::optional<OrErrno<void>> outcome;
  const Lifetime wait;
  process_.services().agent.workers().run(std::hash<std::string>()(blueprint_->setting.directory), work,
                                          wait.guard([this, &outcome](const OrErrno<void>& walked) {
                                            outcome = walked;
                                            process_.self().wake();
                                          }));
  while (!outcome) co_await woken_.wait();
  // It was placed here after its shell had found it. A placeholder hands it to a shell, which can go home.
  if (!*outcome && outcome->error() == only_at_home && blueprint_->stage == Blueprint::Stage::unstarted) {
    process_.accounts.uncompared = {.path = std::exchange(blueprint_->setting.path, _PATH_BSHELL),
                                    .is_missing = true};
    co_return;
  }
  if (!*outcome) throw FailedStart(std::string(describe_errno(outcome->error())), outcome->error());
}

Task Startup::bring_up() {
  try {
    // Before any wait, since the core forgets which signals are ignored as soon as the process is run.
    SpawnRequest request = prepare_request();
    co_await walk_paths();
    request.setting.path = blueprint_->setting.path;
    if (blueprint_->stage == Blueprint::Stage::outlined) {
      require_memory(blueprint_->memory);
      furnishing_.emplace(request);
    }
    spawned_.emplace(process_.services().agent.loop());
    co_await spawned_->start(process_.services().zygote, std::move(request));
    if (process_.services().zygote.lacks_jobs_clock()) {
      process_.self().add_notice({.text =
                                      "the job's programs do not share one monotonic clock, since a daemon "
                                      "cannot make a time namespace",
                                  .forbids_success = false});
    }
    Thread& leader = process_.add_thread(process_.self().pid().number, spawned_->pid());
    co_await leader.tracee.next_stop();
    while (leader.tracee.last_stop().kind != Stop::Kind::executed) {
      leader.tracee.resume();
      co_await leader.tracee.next_stop();
    }
    if (auto listener = spawned_->take_listener()) process_.services().listen_to(std::move(*listener));
    process_.filter_loan = spawned_->filter_loan();
    spawned_.reset();
    leader.mark_parked();
    if (char byte = 0; !leader.tracee.read_at_once(leader.tracee.registers().rsp, {&byte, 1})) {
      throw Refusal(
          "a program that may be executed but not read cannot run in a job: give its user the right to read "
          "it");
    }
    check_files(leader.tracee.tid(), *blueprint_);
    note_first_openings(process_, *blueprint_);
    process_.traits.devices.find_nameless(leader.tracee.tid());
    co_await restore_memory_settings(leader.tracee, blueprint_->setting);
    if (furnishing_) {
      const std::function<Task(Injector&)> furnish = std::bind_front(&Startup::furnish, this);
      co_await restore_ahead(process_, *blueprint_, furnish);
    } else if (blueprint_->snapshot) {
      co_await restore(process_, *blueprint_);
    } else {
      co_await restore_name(leader.tracee, blueprint_->name);
      if (blueprint_->stage == Blueprint::Stage::unstarted)
        co_await restore_choices(leader.tracee, process_.traits.choices);
      process_.accounts.has_set_timer |= process_.accounts.alarm.has_value();
      if (process_.accounts.alarm && blueprint_->stage == Blueprint::Stage::unstarted)
        co_await restore_alarm(leader.tracee, calls::pace_alarm(process_, *process_.accounts.alarm));
    }
    leader.may_hold_unwatched_proxy |= appends_to_cache(process_.services(), process_.real_pid());
    // A move gives the files new inodes, and nothing then says which of them were given.
    GivenFiles& given = process_.traits.given_files;
    if (process_.self().is_tenant() && (!given || !given->empty()))
      given = may_hold_file(*blueprint_) ? files_given_to(process_.real_pid()) : GivenFiles(std::in_place);
    for (std::size_t i = 0; i < blueprint_->unanswered.size(); ++i)
      process_.threads()[i]->unanswered = std::move(blueprint_->unanswered[i]);
  } catch (const FailedStart& failed) {
    failure_.message = failed.what();
    trouble_ = failed.error;
  } catch (const std::runtime_error& error) {
    failure_.message = error.what();
  }
  process_.self().wake();
}

Task Startup::furnish(Injector& injector) {
  while (!rest_) co_await woken_.wait();
  Blueprint* rest = rest_->get();
  if (rest == nullptr || rest->stage != Blueprint::Stage::running)
    throw Refusal("the destination cannot read its image");
  if (rest->setting.path != blueprint_->setting.path) throw Refusal("its program has just been renamed");
  if (rest->setting.in_proc != blueprint_->setting.in_proc ||
      rest->setting.refuses_huge_pages != blueprint_->setting.refuses_huge_pages)
    throw Refusal("it has just changed its settings");
  *blueprint_ = std::move(*rest);
  process_.traits = blueprint_->traits;
  process_.accounts = blueprint_->accounts;
  co_await walk_paths();
  co_await furnishing_->furnish(process_.threads().front()->tracee, injector, prepare_request());
  check_files(process_.real_pid(), *blueprint_);
  note_first_openings(process_, *blueprint_);
  process_.traits.devices.find_nameless(process_.real_pid());
  if (furnishing_->listener) process_.services().listen_to(std::move(*furnishing_->listener));
}

SpawnRequest Startup::prepare_request() {
  Services& services = process_.services();
  const Vproc& self = process_.self();
  const Setting& setting = blueprint_->setting;
  SpawnRequest request{.setting = setting};
  request.traps.has_listener = services.agent.is_fenced() && Listeners::are_supported();
  services.tracer();
  // A zygote that cannot be started is tried again for the program, which then fails with the reason.
  request.traps.looks =
      services.zygote.start() && services.agent.is_fenced() && services.agent.proc_root() < 0;
  request.clock_lead = services.zygote.jobs_lead();
  request.traps.making = services.places.has_value();
  if (blueprint_->stage == Blueprint::Stage::unstarted) {
    request.setting.niceness = std::min(setting.niceness + services.added_niceness(), PRIO_MAX - 1);
    request.filter =
        process_.self().is_tenant() ? SpawnRequest::Filter::in_turn : SpawnRequest::Filter::shared;
    request.setting.ignored = ignored_by(self);
    process_.signals().maybe_ignored = request.setting.ignored;
    request.setting.blocked = self.blocked();
    process_.traits.children.ignored = (request.setting.ignored & bit_of(SIGCHLD)) != 0;
  }
  if (const auto& snapshot = blueprint_->snapshot) {
    Platform::here().require_all_of(snapshot->platform);
    request.setting.niceness = 0;  // Until it has been restored, for the original is frozen meanwhile.
    for (ResourceLimit& limit : request.setting.limits) {
      const bool hinders_filling = limit.resource == RLIMIT_FSIZE || limit.resource == RLIMIT_NOFILE;
      // Until it has filled its nameless files.
      if (hinders_filling && !blueprint_->descriptors.nameless.empty())
        limit.soft = limit.hard = RLIM_INFINITY;
    }
    request.is_hurried = true;
    request.clock_lead = clock_lead_for(*snapshot);
    request.traps.cpu_clocks = true;
    request.traps.dropped_pages = !process_.traits.overwritten_library_pages.empty();
    process_.traits.devices.on_arriving();
    request.traps.devices = process_.traits.devices.differ();
  }
  // Only the daemon knows its session.
  const bool has_own_terminal =
      !services.own_terminals.empty() && services.own_terminals.of_session(self.sid().number) != nullptr;
  if (self.job().has_terminal || has_own_terminal)
    request.traps.level = TrapLevel::terminal;  // Any program may open /dev/tty.
  if (blueprint_->stage != Blueprint::Stage::unstarted)
    process_.traits.uses_signalfd = !blueprint_->descriptors.event_files<SignalReader>().empty();
  // Whatever is read from a signalfd must be seen, under any number.
  request.traps.watched.is_all = has_own_terminal || process_.traits.uses_signalfd;
  open_descriptors(process_, *blueprint_, request);
  if (request.traps.watched.reads.size() + request.traps.watched.writes.size() > most_watched_at_start)
    request.traps.watched = {.is_all = true};
  process_.traits.uses_fifo = std::ranges::any_of(request.opens, [&](const SpawnRequest::Open& open) {
    return services.is_fifo_to_neighbour(procfs::self, agents_descriptor(open));
  });
  if (process_.traits.uses_fifo) {
    request.traps.level = std::max(request.traps.level, TrapLevel::streams);
    request.traps.watched.is_all = true;
  }
  request.traps.closes =
      process_.traits.uses_fifo || process_.traits.filters.closes || may_hold_lock(services, request);
  process_.traits.traps = request.traps.level;
  process_.traits.watched = request.traps.watched;
  // Only where all opens are seen does every number of a proxy get watched.
  request.traps.watches_status = request.traps.making && request.traps.distant != DistantKinds{};
  process_.traits.watches_status = request.traps.watches_status;
  process_.traits.shows_fifos = request.traps.fifos = process_.self().may_get_receipt();
  request.traps.opens_for_reading |= static_cast<bool>(process_.accounts.script);
  request.traps.lets_looks_by = !request.traps.looks && !request.traps.fifos &&
                                !request.traps.opens_for_reading && !request.traps.devices &&
                                services.unseen_looks.allow();
  request.traps.asks_locks = services.unseen_looks.are_mounts_exact();
  process_.traits.looks = request.traps.lets_looks_by ? LookState::unseen : LookState::seen;
  process_.traits.filters = {.count = furnishing_.has_value(),  // A bare one is beneath its main one.
                             .closes = request.traps.closes};
  return request;
}

void Startup::on_ended() {
  task_.reset();
  if (!failure_.message.empty()) return;
  failure_ = (spawned_ ? spawned_->failure() : std::nullopt).value_or(SpawnError{0, "it was killed"});
  if (could_not_execute() && blueprint_->stage != Blueprint::Stage::unstarted) {
    failure_.message =
        fmt::format("{} cannot be started there: {}", blueprint_->setting.path, failure_.message);
  }
}

std::optional<Status> Startup::report_failure() {
  if (blueprint_->stage != Blueprint::Stage::unstarted)
    return Status::killed(SIGKILL);  // Between ready and go.
  if (trouble_ != 0 && process_.self().has_way_back()) {
    if (std::exchange(has_told_trouble_, true)) return std::nullopt;
    if (!is_machines_trouble(trouble_))
      process_.self().add_notice({.text = failure_.message, .forbids_success = false});
    process_.services().daemon.tell(bridge::CouldNotStart{process_.self().key(), trouble_});
    return std::nullopt;
  }
  if (!complaint_) {
    complaint_ = Io::write(standard_error(*blueprint_),
                           fmt::format("vsh: {}: {}\n", blueprint_->setting.path, failure_.message))
                     .without_sigpipe();
  }
  if (!process_.services().streams.poll(complaint_, process_.self())) return std::nullopt;
  return Status::exited(failure_.error == ENOENT ? 127 : 126);
}

}  // namespace vproc::native
