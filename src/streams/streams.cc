#include "streams/streams.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/invariant.h"
#include "streams/holder/calls.h"
#include "streams/holder/first_reads.h"
#include "streams/holder/intakes.h"
#include "streams/holder/left_copies.h"
#include "streams/holder/locked_logs.h"
#include "streams/holder/lost_copies.h"
#include "streams/holder/strays.h"
#include "streams/holder/unlocks.h"
#include "streams/home/gateway.h"
#include "streams/home/handover.h"
#include "streams/home/logs.h"
#include "streams/home/new_openings.h"
#include "streams/home/recovery.h"
#include "streams/home/sole_holders.h"
#include "streams/home/spare_outputs.h"
#include "streams/marks.h"

namespace vproc {

using namespace streams;

struct Streams::Parts {
  Parts(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& core, FileSystem& files)
      : roster(roster),
        kernel(core),
        homes(roster, timers, post, barrier),
        handover(roster, timers, post, barrier, homes, files, std::bind_front(&Kernel::memory_of, &core)),
        logs(roster, timers, post, barrier, homes, handover, files,
             {.are_machines_apart = [&core] { return core.hooks().ties != nullptr; },
              .notify = [&core](JobId job, const Notice& notice) { core.add_notice(job, notice); }}),
        arbiter(roster, post, barrier),
        recovery(roster, post, barrier, homes, files, [this] { return holdings.assurances_of_dead_homes(); }),
        holdings(roster, timers, post, barrier, homes),
        clients(roster, timers, post, hooks),
        queues(roster, timers, post, clients, holdings,
               {.has_processes = [&core](JobId job) { return core.has_processes(job); },
                .awaited = [this](JobId job) { loans.end(job, nullptr); },
                .moved = std::bind_front(&LastWords::note_move, &last_words)}),
        last_words(roster, post, barrier, queues),
        loans(timers, queues),
        intakes(timers, holdings, queues, loans),
        deferral(core, homes, holdings, queues, loans),
        descriptions(homes, holdings),
        client_appends(timers, post, files, logs, holdings, descriptions,
                       [this](JobId job) { return clients.find_job(job); }),
        gateway(roster, timers, post, barrier, client_appends, hooks),
        calls(timers, core, files, descriptions, holdings, clients, deferral,
              [&core](JobId job, const Notice& notice) { core.add_notice(job, notice); }),
        locked_logs(timers, files, homes, logs, holdings, descriptions,
                    [&core](JobId job, const Notice& notice) { core.add_notice(job, notice); }),
        strays(timers, core, holdings, clients),
        left_copies(roster, timers, post, hooks, holdings, queues),
        lost_copies(roster, timers, post, core, hooks, homes, holdings),
        unlocks(timers, core, holdings),
        spare_outputs(timers, post, files,
                      [&core](JobId job, const Notice& notice) { core.add_notice(job, notice); }),
        sole_holders(roster, timers, post, homes, holdings, handover),
        new_openings(timers, files, homes, descriptions) {
    homes.backlogs = &queues;
    homes.hooks = &hooks;
    homes.deputies().watch_offsets = [this](JobId job, std::vector<int> descriptors) {
      return hooks.watch_offsets(job, std::move(descriptors));
    };
    homes.memory_of = std::bind_front(&Kernel::memory_of, &core);
    homes.debt_of_programs = std::bind_front(&Queues::debt_of_programs, &queues);
    homes.deputies().on_failed_flush = [&core](JobId job, int error) {
      core.add_notice(job, refusal_of_bytes(error));
    };
    deferral.on_far_write = std::bind_front(&SoleHolders::note_far_write, &sole_holders);
    deferral.debt_of_write = [this](Vproc& writer, const Description& stream) {
      return debt_of_act(writer.job().id, &writer, &stream);
    };
    holdings.family_of = [&core](Pid caller) {
      const Vproc* process = core.find(caller);
      if (const Tenancy* own = process != nullptr ? Kernel::tenancy_of(*process) : nullptr) {
        const auto attempt =
            std::find_if(own->leases.rbegin(), own->leases.rend(), std::mem_fn(&Lease::is_attempt));
        if (attempt != own->leases.rend()) return attempt->holder.number;
      }
      const Vproc* eldest = nullptr;
      for (const Vproc* each = process; each != nullptr; each = core.find(each->ppid())) eldest = each;
      if (eldest == nullptr) return caller.number;
      const Tenancy* tenancy = Kernel::tenancy_of(*eldest);  // It may be an orphan.
      return tenancy != nullptr && tenancy->asker != 0 ? tenancy->asker : eldest->pid().number;
    };
    holdings.expect_damage = std::bind_front(&Kernel::expect_notice, &core);
    holdings.end_of_backlog = std::bind_front(&Queues::end_of, &queues);
    holdings.on_credit_recalled = [this](const Holding& pipe) { hooks.credit_recalled(pipe); };
    holdings.on_damaged = std::bind_front(&Calls::tell_of_damage, &calls);
    clients.on_lost_output([&core](JobId job) { core.add_notice(job, {std::string(output_refused)}); });
    clients.find_job = [&core](JobId job) -> std::optional<Job> {
      for (const Vproc* resident : core.has_processes(job) ? core.residents() : std::vector<Vproc*>()) {
        if (resident->job().id == job) return resident->job();
      }
      return std::nullopt;
    };
    clients.on_input_cut_off = [&core](JobId job) {
      core.add_notice(
          job, {"the job's client went away before the end of its input, so a read was kept waiting", false});
    };
    clients.on_loan([this](JobId job, std::string_view bytes) { loans.accept(job, nullptr, bytes, false); });
    holdings.on_loan([this](JobId job, const Loans::Source& source, const Answer& answer) {
      loans.accept(job, source, answer.loan, answer.is_loan_exclusive);
    });
    homes.jobs_with_programs = [&core] {
      absl::btree_set<JobId> jobs;
      for (Vproc* resident : core.residents()) {
        if (core.pproc_of(*resident).kind() == HostKind::native) jobs.insert(resident->job().id);
      }
      return jobs;
    };
  }

  bool may_write_unseen(Vproc& process) const {
    return kernel.pproc_of(process).kind() == HostKind::native && !hooks.is_without_pipes(process);
  }

  // An empty write stands for the warnings that a pipe's readers must have, since its home answers it after
  // them.
  Debt await_warnings(JobId job, Pid process, const std::vector<std::shared_ptr<Home>>& pipes) {
    Debt debt = 0;
    for (const std::shared_ptr<Home>& pipe : pipes) {
      const auto end = std::static_pointer_cast<Holding>(descriptions.write_end_of(job, *pipe));
      debt = queues.add_output(job, process, end, Channel::output, {});
    }
    return debt;
  }

  Debt last_debt(Vproc& leaving) {
    if (loans.size() == 0 && homes.exposure().size() == 0) return 0;
    const JobId job = leaving.job().id;
    const Debt of_loans = loans.end_all_read_by(job, leaving.pid());
    const bool is_real = may_write_unseen(leaving);
    // A look must not wait behind a backlog, which may stall and be passed.
    const bool may_look = is_real && queues.end_of(job) == 0 && hooks.take_last_pipes(leaving);
    const auto pipes = may_look ? homes.exposure().on_end_of_program(job, leaving.pid())
                                : homes.exposure().on_leaving(job, leaving.pid(), is_real);
    return std::max(of_loans, await_warnings(job, leaving.pid(), pipes));
  }

  // `actor` is null for a real program that cannot be named. `written` is what the act writes to, if
  // anything.
  Debt debt_of_act(JobId job, Vproc* actor, const Description* written) {
    if (homes.exposure().size() == 0) return 0;
    std::vector<Pid> lineage;
    for (const Vproc* each = actor; each != nullptr; each = kernel.find(each->ppid()))
      lineage.push_back(each->pid());
    const bool is_on_pipe = written != nullptr && written->kind() == Description::Kind::pipe;
    const StreamId except =
        is_on_pipe ? static_cast<const Holding*>(written)->reference.end.stream : StreamId{};
    const auto pipes =
        homes.exposure().on_act(job, lineage, actor == nullptr || may_write_unseen(*actor), except);
    return await_warnings(job, actor != nullptr ? actor->pid() : Pid{}, pipes);
  }

  Roster& roster;
  Kernel& kernel;
  StreamHooks hooks;
  Homes homes;
  Handover handover;
  Logs logs;
  Arbiter arbiter;
  Recovery recovery;
  Holdings holdings;
  ClientRoutes clients;
  Queues queues;
  LastWords last_words;
  Loans loans;
  Intakes intakes;
  Deferral deferral;
  Descriptions descriptions;
  ClientAppends client_appends;
  Gateway gateway;
  Calls calls;
  LockedLogs locked_logs;
  Strays strays;
  LeftCopies left_copies;
  LostCopies lost_copies;
  Unlocks unlocks;
  SpareOutputs spare_outputs;
  SoleHolders sole_holders;
  NewOpenings new_openings;
  absl::btree_map<JobId, std::shared_ptr<Call>> hang_ups, stops;
};

Streams::Streams(Roster& roster, Timers& timers, Post& post, Barrier& barrier, Kernel& kernel,
                 FileSystem& files)
    : parts_(std::make_unique<Parts>(roster, timers, post, barrier, kernel, files)) {
  kernel.hooks().watch_holdings = std::bind_front(&Holdings::watch, &parts_->holdings);
  kernel.hooks().unconfirmed_holdings = std::bind_front(&Holdings::unconfirmed, &parts_->holdings);
  kernel.hooks().landing = std::bind_front(&LeftCopies::on_landing, &parts_->left_copies);
  kernel.hooks().saving = std::bind_front(&LeftCopies::on_saving, &parts_->left_copies);
  kernel.hooks().backlogs = &parts_->queues;
  kernel.hooks().last_debt = std::bind_front(&Parts::last_debt, parts_.get());
  kernel.hooks().holds_output = [&parts = *parts_](const Job& job) {
    return parts.descriptions.holds_output(job, Channel::output) || parts.queues.end_of(job.id) != 0;
  };
  kernel.hooks().debt_of_act = [&parts = *parts_](Vproc& actor) {
    return parts.debt_of_act(actor.job().id, &actor, nullptr);
  };
}

// Closes that are waiting for a backlog go with it, and must not start to wait again.
Streams::~Streams() {
  parts_->holdings.end_of_backlog = [](JobId) { return Debt{}; };
  parts_->holdings.on_damaged = [](JobId) {};
  parts_->holdings.expect_damage = [](JobId) { return [] {}; };
}

Notice refusal_of_bytes(int error) {
  return {fmt::format("bytes that were written to a file could not be stored: {}", describe_errno(error))};
}

StreamHooks& Streams::hooks() { return parts_->hooks; }

std::optional<IoResult> Streams::poll(Io& io, Vproc& self) {
  if (!io) return IoResult{.error = EINVAL};
  if (!parts_->calls.advance(io.call_, self)) return std::nullopt;
  if (io.call_->result.stream != nullptr) parts_->new_openings.take(io.call_->result.stream);
  return std::move(std::exchange(io.call_, nullptr)->result);
}

std::uint64_t Streams::input_number(const Stream& stream) { return streams::input_number(stream); }

bool Streams::may_take_input(Vproc& self, const Stream& stream) {
  return streams::may_take_input(parts_->kernel, self, stream);
}

bool Streams::holds_up_exit(Vproc& self) { return parts_->kernel.debt_holds_up_exit(self); }

void Streams::lose_patience(const Io& io) {
  if (io.holds_up()) parts_->calls.lose_patience(io.call_);
}

Streams::Pipe Streams::make_pipe(JobId job, MemoryAccount::Ptr payer) {
  auto [read_end, write_end] = parts_->descriptions.make_pipe(job, std::move(payer));
  return {std::move(read_end), std::move(write_end)};
}

Stream Streams::make_text(std::string_view text, MemoryAccount::Ptr payer) {
  return parts_->descriptions.make_text(text, std::move(payer));
}
Stream Streams::terminal() {
  return parts_->descriptions.client(Channel::terminal, ClientLayout::Kind::terminal);
}

Stream Streams::null(int flags) { return parts_->descriptions.null(flags); }

Stream Streams::withheld_input(const Stream& input, bool is_commands_own) {
  if (input == nullptr) return parts_->descriptions.missing_input();
  if (input->kind() == Description::Kind::withheld) return input;
  const bool is_clients_pipe = channel_of(input) == Channel::input && S_ISFIFO(type_of(input));
  return parts_->descriptions.withheld_input(is_clients_pipe ? channel_of(input) : std::nullopt,
                                             is_commands_own);
}

bool Streams::may_be_list(const Stream& stream) {
  return stream->kind() == Description::Kind::withheld && !as_plain(*stream)->fields.is_commands_own;
}

Stream Streams::adopt(const Job& job, std::shared_ptr<File> file, int flags, Provenance provenance) {
  const char* name = file->type() == S_IFIFO ? "a FIFO" : "a descriptor";
  if (is_stateless_device(provenance.device) || provenance.device == streams::paired_socket)
    name = provenance.device.c_str();
  Stream stream = parts_->descriptions.adopt(
      {.file = std::move(file), .job = job, .path = name, .record = {.is_lent = true}}, flags);
  static_cast<Holding&>(*stream).reference.obstacle = std::move(provenance.obstacle);
  if ((flags & O_APPEND) != 0 && stream->is_writable()) parts_->descriptions.gather_log(stream, [] {});
  return stream;
}

void Streams::seek_keeper(const Job& job, const LogName& log, std::function<void(bool)> done) {
  if (parts_->logs.may_be_clients(job, log)) return done(false);
  parts_->logs.seek_for_program(log, job.id, std::move(done));
}

// It is sought for no job, since one that borrows a log has it for as long as it has programs here.
void Streams::hold_log(Job job, const LogName& log, std::function<void(std::shared_ptr<void>)> done) {
  job.id = {};
  seek_keeper(job, log, [this, log, done = std::move(done)](bool is_here) {
    done(is_here ? parts_->logs.use_of(log) : nullptr);
  });
}

bool Streams::are_machines_apart() const { return parts_->logs.are_machines_apart(); }

Descriptors Streams::client_descriptors(const ClientLayout& layout, const Job& job) {
  Descriptors descriptors;
  for (int fd = 0; fd < 3; ++fd) {
    descriptors.set(fd,
                    parts_->descriptions.client(static_cast<Channel>(fd), layout.kinds[fd], job.began_ns));
  }
  return descriptors;
}

int Streams::kernel_descriptor(JobId job, const Stream& stream) const {
  return stream == nullptr ? -1 : parts_->descriptions.kernel_descriptor(job, *stream);
}

std::optional<LateLoan> Streams::lend_late(JobId job, const Stream& file) {
  const bool may_be_lent = type_of(file) == S_IFREG || (type_of(file) == S_IFSOCK && file->is_counted());
  if (!may_be_lent || as_plain(*file) != nullptr) return LateLoan{};
  parts_->deferral.forget_file_contents(job);
  return parts_->descriptions.lend_late(job, *file);
}

void Streams::put_in_kernel(JobId job, const Stream& stream, const MakePipe& make) {
  parts_->descriptions.put_in_kernel(job, *stream, make);
}

Stream Streams::find_file(JobId job, int descriptor, int flags) {
  return parts_->descriptions.find_file(job, descriptor, flags);
}

Stream Streams::adopt_pipe(JobId job, std::shared_ptr<File> end, Direction side, int same_pipe) {
  return parts_->descriptions.adopt_pipe(job, std::move(end), side, same_pipe);
}

std::vector<int> Streams::kernel_descriptors(JobId job) const {
  return parts_->descriptions.kernel_descriptors(job);
}

std::vector<NodeId> Streams::homes_of_files(JobId job) const { return parts_->holdings.homes_of_files(job); }

void Streams::owe_inflows(JobId job) { parts_->homes.owe_inflows(job); }

std::vector<int> Streams::read_ends_in_doubt(JobId job) const {
  return parts_->descriptions.read_ends_in_doubt(job);
}

std::optional<ClientsOutput> Streams::offered_output(JobId job, const Stream& stream) const {
  const std::optional<Channel> channel = channel_of(stream);
  return channel ? parts_->gateway.offered_output(job, *channel) : std::nullopt;
}

bool Streams::fetch_own_files(std::span<const Stream> streams, bool is_frame) {
  bool must_wait = false;
  for (const Stream& stream : streams) {
    if (home_of_file(stream) != no_node)
      must_wait |= parts_->sole_holders.fetch(static_cast<Holding&>(*stream), is_frame);
  }
  return !must_wait;
}

bool Streams::prepare_for_program(JobId job, std::span<const Stream> streams) {
  parts_->deferral.forget_file_contents(job);
  for (const Stream& stream : streams) {
    if (stream != nullptr && stream->kind() == Description::Kind::pipe && stream->is_readable())
      static_cast<Holding&>(*stream).was_given_to_program = true;
  }
  return std::ranges::all_of(streams, [this](const Stream& stream) {
    return stream == nullptr || parts_->descriptions.has_exact_offset(*stream);
  });
}

// The warnings that this calls for are ahead of the output in the backlog.
void Streams::note_writer(JobId job, Pid writer, const Stream& stream) {
  parts_->debt_of_act(job, parts_->kernel.find(writer), stream.get());
}

// A write that waits passes a backlog that has stalled. And a home on this node knows who makes it, and so
// need not warn the pipe's readers.
void Streams::check_output(JobId job, const Stream& stream, std::function<void(bool)> done) {
  if (stream->kind() == Description::Kind::pipe) {
    const Queues& queues = parts_->queues;
    if (queues.standing(job, queues.end_of(job)) == Backlogs::Standing::stalled ||
        parts_->homes.is_here(static_cast<Holding&>(*stream).reference.address))
      return done(false);
  } else if (stream->kind() != Description::Kind::client) {
    return done(false);
  }
  credit_for_programs(job, stream);
  parts_->queues.flush(job);
  parts_->strays.check_output(job, stream, std::move(done));
}

Debt Streams::write_behind(JobId job, Pid writer, const Stream& stream, WrittenBytes data, bool is_shared) {
  if (!stream->is_writable()) return 0;
  if (is_shared && writer == Pid{}) note_writer(job, writer, stream);
  Queues& queues = parts_->queues;
  Debt debt = 0;
  if (stream->kind() == Description::Kind::pipe) {
    debt = queues.add_output(job, writer, std::static_pointer_cast<Holding>(stream), Channel::output, data);
  } else if (stream->kind() == Description::Kind::client) {
    debt = queues.add_output(job, writer, nullptr, *as_plain(*stream)->fields.channel, data);
  }
  if (debt != 0 && is_shared) queues.share_among_programs(job, debt);
  return debt;
}

// A count of no bytes stands for those reads, since the home answers it only when the deputies have the
// offset.
void Streams::note_unseen_read(JobId job, int descriptor) {
  const std::shared_ptr<Home> file = parts_->homes.deputies().note_watched(job, descriptor);
  if (file == nullptr) return;
  const auto input = std::static_pointer_cast<Holding>(parts_->descriptions.input_at_home(*file));
  parts_->queues.share_among_programs(job, parts_->queues.add_reading(job, {}, input, 0));
}

void Streams::write_stray(JobId job, Stream stream, std::string data, std::function<void()> done) {
  parts_->strays.write(job, std::move(stream), std::move(data), std::move(done));
}

void Streams::describe(JobId job, Stream file, const FileCallback<OpenFileStatus>& done) {
  parts_->strays.describe(job, std::move(file), done);
}

void Streams::note_becoming_shell(Vproc& program) {
  if (parts_->may_write_unseen(program))
    parts_->homes.exposure().on_becoming_shell(program.job().id, program.pid());
}

Streams::UseBetween Streams::use_between(std::string_view earlier, std::string_view later,
                                         std::uint32_t family) const {
  Use first = decode<Use>(earlier).value_or(Use{});
  auto& before = first.by_node;
  const Use after = decode<Use>(later).value_or(Use{});
  UseBetween use;
  std::uint64_t all = 0;
  for (const auto& [node, count] : after.by_node) {
    if (count <= before[node]) continue;
    use.is_blind |= node == unknown_holder;
    if (node == unknown_holder) continue;
    all += count - before[node];
    if (node != parts_->roster.self() && !parts_->roster.is_alive(node)) use.by_dead += count - before[node];
  }
  use.by_all = all;
  // A client knows only the nodes.
  use.is_shared = after.run == 0 ? all != use.by_dead : after.family != family || after.run < all;
  return use;
}

Debt Streams::debt_of_programs(JobId job) const { return parts_->queues.debt_of_programs(job); }

std::shared_ptr<Intake> Streams::take_ahead(JobId job, const Stream& stream, Intake::Reach reach,
                                            Intake::Hooks hooks) {
  return parts_->intakes.begin(job, stream, reach, std::move(hooks));
}

std::uint32_t Streams::credit_for_programs(JobId job, const Stream& stream) {
  if (stream == nullptr || !stream->is_writable()) return 0;
  // A file may refuse the bytes, and a program that was told otherwise may remove its own copy.
  if (stream->kind() == Description::Kind::client)
    return as_plain(*stream)->fields.is_file ? 0 : parts_->queues.watch_credit(job);
  if (stream->kind() != Description::Kind::pipe) return 0;
  auto& holding = static_cast<Holding&>(*stream);
  holding.window = largest_window;
  return parts_->holdings.credit_left(holding);
}

bool Streams::is_credit_exact(const Stream& stream) const {
  return stream != nullptr && stream->kind() == Description::Kind::pipe &&
         static_cast<const Holding&>(*stream).is_credit_exact;
}

std::uint32_t Streams::type_of(const Stream& stream) const {
  return stream == nullptr ? 0 : Descriptions::type_of(*stream);
}

Io Streams::confirm_output(Channel channel) {
  Io io = Io::write(parts_->descriptions.client(channel, ClientLayout::Kind::pipe), "").tested();
  io.call_->task.confirms = true;
  return io;
}

std::optional<Channel> Streams::channel_of(const Stream& stream) {
  const Plain* plain = stream != nullptr ? as_plain(*stream) : nullptr;
  return plain != nullptr && plain->fields.opening == 0 && !plain->fields.is_withheld ? plain->fields.channel
                                                                                      : std::nullopt;
}

bool Streams::is_clients_stderr(const Stream& stream) {
  return stream->kind() == Description::Kind::client && as_plain(*stream)->fields.channel == Channel::error;
}

std::string_view Streams::path_of(const Stream& stream) {
  if (stream == nullptr || stream->kind() != Description::Kind::file) return {};
  return static_cast<const Holding&>(*stream).reference.path;
}

void Streams::note_jobs_log(const Stream& stream) {
  if (stream != nullptr && stream->kind() == Description::Kind::file)
    static_cast<Holding&>(*stream).reference.is_jobs_log = true;
}

// A descriptor that has come from a real program has no path, and nothing tells what it was.
bool Streams::may_be_jobs_log(const Stream& stream) {
  return !path_of(stream).starts_with('/') || static_cast<const Holding&>(*stream).reference.is_jobs_log;
}

bool Streams::is_jobs_own(const Stream& stream) {
  if (stream->kind() == Description::Kind::client) return true;
  return stream->kind() == Description::Kind::file &&
         static_cast<const Holding&>(*stream).reference.is_jobs_log;
}

static std::uint64_t stream_number(const Description& held) {
  const StreamId id = static_cast<const Holding&>(held).reference.end.stream;
  constexpr int low_bits = 64 - node_bits;
  const std::uint64_t low =
      (std::uint64_t{id.maker.since} << 34 ^ id.serial) % (std::uint64_t{1} << low_bits);
  return std::uint64_t{number_of(id.maker.node)} << low_bits | low;
}

std::uint64_t Streams::pipe_number(const Stream& stream) {
  return stream != nullptr && stream->kind() == Description::Kind::pipe ? stream_number(*stream) : 0;
}

std::uint64_t Streams::opening_number(const Stream& stream) {
  const bool is_file = stream != nullptr && stream->kind() == Description::Kind::file;
  return is_file ? stream_number(*stream) : pipe_number(stream);
}

void Streams::note_lock(const Stream& file) {
  if (home_of_file(file) == no_node) return;
  Reference& reference = static_cast<Holding&>(*file).reference;
  reference.note_lock(true);
  const auto home = parts_->homes.find(reference.end.stream);
  if (home == nullptr || !home->open || home->open->is_locked) return;
  parts_->homes.note_lock(*home, true);
  parts_->homes.deputies().refresh(home);
}

bool Streams::unlocks_hold_up_exit(Vproc& self) { return parts_->unlocks.hold_up_exit(self); }

NodeId Streams::home_of_file(const Stream& stream) {
  if (stream == nullptr || stream->kind() != Description::Kind::file) return no_node;
  const Reference& reference = static_cast<const Holding&>(*stream).reference;
  return reference.failure == 0 ? reference.address.home.node : no_node;
}

NodeId Streams::home_of_pipe(const Stream& stream) {
  if (stream == nullptr || stream->kind() != Description::Kind::pipe) return no_node;
  const Reference& reference = static_cast<const Holding&>(*stream).reference;
  return reference.failure == 0 ? reference.address.home.node : no_node;
}

std::optional<std::string> Streams::obstacle_in(const Descriptors& descriptors) {
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    if (entry.stream == nullptr || entry.stream->kind() != Description::Kind::file) continue;
    const std::string& obstacle = static_cast<const Holding&>(*entry.stream).reference.obstacle;
    if (!obstacle.empty()) return obstacle;
  }
  return std::nullopt;
}

bool Streams::is_on_this_machine(const Stream& stream) const {
  const Reference& reference = static_cast<const Holding&>(*stream).reference;
  return parts_->roster.is_on_this_machine(reference.address.home.node);
}

void Streams::save(Writer& image, const Stream& stream) const {
  if (stream != nullptr && as_plain(*stream) == nullptr) {
    const auto holding = std::static_pointer_cast<Holding>(stream);
    parts_->loans.share(holding);
    parts_->left_copies.note_saved(holding->reference);
  }
  Descriptions::save(image, stream, {parts_->roster.self(), parts_->holdings.next_token()});
}

Stream Streams::restore_stream(Reader& image) { return parts_->descriptions.restore(image); }

// A descriptor with the same stream as the one before it, as after 2>&1, is only its number's complement.
void Streams::save(Writer& image, const Descriptors& descriptors) const {
  image.shared(descriptors.table_, [&](const Descriptors::Table& table) {
    image.varint(table.entries.size());
    const Description* last = nullptr;
    for (const Descriptors::Entry& entry : table.entries) {
      const bool repeats = std::exchange(last, entry.stream.get()) == entry.stream.get();
      image(repeats ? ~entry.fd : entry.fd);
      if (!repeats) save(image, entry.stream);
    }
  });
}

Descriptors Streams::restore_descriptors(Reader& image) {
  Descriptors descriptors;
  descriptors.table_ = image.shared<Descriptors::Table>([&] {
    auto table = std::make_shared<Descriptors::Table>();
    table->entries.resize(image.length());
    int previous = -1;
    Stream last;
    for (Descriptors::Entry& entry : table->entries) {
      image(entry.fd);
      if (entry.fd >= 0) last = restore_stream(image);
      if (entry.fd < 0) entry.fd = ~entry.fd;
      entry.stream = last;
      if (entry.stream == nullptr || entry.fd <= std::exchange(previous, entry.fd)) image.reject();
    }
    if (!image.ok()) table->entries.clear();
    return table;
  });
  return descriptors;
}

void Streams::save(Writer& image, const Io& io) const {
  INVARIANT(!io.holds_up(), "a process is saved with a call in flight");
  image(static_cast<bool>(io));
  if (!io) return;
  const Call& call = *io.call_;
  const IoResult& result = call.result;
  image(call.stalled ? parts_->clients.bequeath(call) : call.task);
  image(result.error, result.count, result.data, result.status, result.names, result.terminal,
        result.may_have_data, call.rest);
  save(image, call.stream);
  save(image, result.stream);
}

Io Streams::restore_io(Reader& image) {
  if (!image.take<bool>()) return {};
  Io io(image.take<Task>());
  Call& call = *io.call_;
  IoResult& result = call.result;
  image(result.error, result.count, result.data, result.status, result.names, result.terminal,
        result.may_have_data, call.rest);
  call.stream = restore_stream(image);
  result.stream = restore_stream(image);
  if (io.in_flight() || call.task.stage > Task::Stage::done) image.reject();
  return image.ok() ? std::move(io) : Io();
}

std::unique_ptr<Attachment> Streams::attach(JobId job, std::function<void(std::string)> send,
                                            Attaching attaching) {
  return parts_->gateway.attach(job, std::move(send), attaching);
}

// POSIX, _exit: when the controlling process ends, the foreground group is sent SIGHUP.
void Streams::leader_exited(const LeaderExit& exit) {
  if (exit.job_ended) return;
  const auto call = parts_->hang_ups[exit.job] = std::make_shared<Call>();
  call->task = {.what = HangUp{}, .may_wait = false};
  call->wake = [&parts = *parts_, exit, &task = call->task] {
    if (task.stage != Task::Stage::done) return;
    const auto ended = parts.hang_ups.extract(exit.job);
    const Pgid foreground = ended ? decode<Pgid>(ended.mapped()->result.data).value_or(Pgid{}) : Pgid{};
    if (foreground.number == 0) return;
    // Bit 63 is a client's, as the terminal is. Bit 62 keeps clear of a job's other callers.
    const RequestId id{std::uint64_t{3} << 62 | std::uint64_t{exit.job.birth} << 30 | exit.job.number, 1};
    parts.kernel.kill(id, {Scope::of(foreground), {.signal = SIGHUP, .uid = exit.uid}, true},
                      [](Result<>) {});
  };
  parts_->clients.ask(call, exit.job, Channel::terminal, std::nullopt);
}

void Streams::first_group_stops(JobId job, int signal) {
  if (parts_->stops.contains(job)) return;
  const auto call = parts_->stops[job] = std::make_shared<Call>();
  call->task = {.what = FirstGroupStops{signal}, .may_wait = false};
  call->wake = [&parts = *parts_, job, &task = call->task] {
    if (task.stage == Task::Stage::done) parts.stops.erase(job);
  };
  parts_->clients.ask(call, job, Channel::terminal, std::nullopt);
}

void Streams::evacuate(const std::function<NodeId()>& choose) {
  parts_->handover.evacuate(choose, parts_->queues.ends_that_no_process_holds());
}

std::vector<std::string> Streams::homes_here() const { return parts_->handover.homes_here(); }

std::map<std::string, std::size_t> Streams::census() const {
  return {
      {"stream homes", parts_->homes.all().size()},
      {"stream forwards", parts_->homes.forward_count()},
      {"pipe writers", parts_->homes.exposure().size()},
      {"file records", parts_->homes.deputies().size() + parts_->logs.size() + parts_->sole_holders.size()},
      {"stream cases", parts_->arbiter.size()},
      {"stream holdings", parts_->holdings.size() + parts_->left_copies.size() + parts_->lost_copies.size()},
      {"stream requests", parts_->holdings.unanswered() + parts_->hang_ups.size() + parts_->stops.size() +
                              parts_->strays.size() + parts_->locked_logs.size() + parts_->unlocks.size()},
      {"backlogs", parts_->queues.size() + parts_->loans.size() + parts_->intakes.size()},
      {"last words", parts_->last_words.size() + parts_->gateway.last_words_kept()},
      {"files read ahead", parts_->homes.read_ahead().size()},
      {"client routes", parts_->clients.size()},
      {"attached clients", parts_->gateway.size() + parts_->spare_outputs.size()}};
}

}  // namespace vproc
