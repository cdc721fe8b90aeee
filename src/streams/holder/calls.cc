#include "streams/holder/calls.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/callbacks.h"
#include "streams/holder/first_reads.h"
#include "streams/marks.h"
#include "streams/streams.h"

namespace vproc::streams {
namespace {

using Stage = Task::Stage;
using Kind = PathOperation::Kind;

constexpr Duration patience_period = 250ms;

bool ignores(const Vproc& self, int signal) {
  return is_ignoring(self.disposition(signal)) || (self.blocked() & bit_of(signal)) != 0;
}

bool is_in_terminal_session(const Vproc& self) { return self.sid().number == self.job().id.number; }

bool is_opening(const Task& task) { return task.opening || std::holds_alternative<PathOperation>(task.what); }

// As in Linux, a read that has been woken looks for data before it heeds a signal.
bool looks_again(const Call& call) {
  return !call.is_linked() && call.operation<Read>() != nullptr && !call.stream->is_terminal();
}

bool takes_input(const Call& call) {
  const FileCall* on_file = call.operation<FileCall>();
  return call.operation<Read>() != nullptr || (on_file != nullptr && on_file->takes_input());
}

// Its need gets that status too, whatever a wrapper makes of it. The job fails if that may go unheard, or if
// the reader has taken bytes that another may miss.
void end_for_withheld_input(Vproc& reader, bool has_taken_bytes) {
  const Status failed = Status::exited(1);
  const Tenancy* tenancy = Kernel::tenancy_of(reader);
  const bool is_heard = tenancy != nullptr && tenancy->leases.size() == 1 && tenancy->session == Sid();
  if (is_heard && !tenancy->leases.front().fate) {
    Tenancy doomed = *tenancy;
    doomed.leases.front().fate = failed;
    doomed.leases.front().time_left = 0s;
    Kernel::set_tenancy(reader, std::move(doomed));
  }
  reader.add_notice(
      {.text = "a command under 'need -o' read its stdin, which it does not get: name the file with -i, and "
               "redirect inside the need, as in sh -c 'render <scene', or give the need </dev/null",
       .forbids_success = !is_heard || has_taken_bytes});
  Kernel::note_input(reader, 0);
  reader.exit(failed);
}

void end_for_missing_input(Vproc& reader) {
  reader.add_notice(
      {"the job read a stdin that was not kept for it: submit it with --input - to give it a pipe, or with "
       "</dev/null to give it nothing"});
  Kernel::note_input(reader, 0);
  reader.exit(Status::exited(1));
}

// A program that opens a file anew through /dev/fd, or maps it, begins by having it described.
void account_for_side_stream(const Call& call, Vproc& self) {
  if (call.stream == nullptr || !call.stream->is_counted_everywhere()) return;
  const FileCall* on_file = call.operation<FileCall>();
  if (on_file != nullptr && on_file->kind == FileCall::Kind::describe && on_file->size == described_for_lock)
    return;
  const bool is_use = call.operation<Read>() != nullptr || call.operation<Write>() != nullptr ||
                      (on_file != nullptr && S_ISREG(Descriptions::type_of(*call.stream)));
  if (is_use) Kernel::note_input(self, Streams::opening_number(call.stream));
}

// No receipt can vouch for what a need has read from a stream. False if the reader has been ended.
bool accounts_for_input(const Call& call, Vproc& self) {
  account_for_side_stream(call, self);
  if (call.stream == nullptr || !call.stream->is_readable()) return true;
  if (call.task.opening && call.operation<AwaitWriter>() != nullptr)
    Kernel::note_fifo(self, Streams::path_of(call.stream), /*is_made=*/false);
  if (!takes_input(call)) return true;
  if (call.stream->kind() == Description::Kind::withheld) {
    const bool has_taken_bytes = !call.result.data.empty();
    if (as_plain(*call.stream)->fields.channel && !has_taken_bytes && call.result.error != EAGAIN)
      return true;
    if (as_plain(*call.stream)->fields.is_out_of_reach) {
      end_for_missing_input(self);
    } else {
      end_for_withheld_input(self, has_taken_bytes);
    }
    return false;
  }
  // A FIFO that is open both ways is a job server's or a semaphore's.
  const bool is_one_way = S_ISFIFO(Descriptions::type_of(*call.stream)) && !call.stream->is_writable();
  if (is_one_way && call.stream->kind() == Description::Kind::file) {
    Kernel::note_fifo(self, Streams::path_of(call.stream), /*is_made=*/false);
  } else if (is_one_way || call.stream->kind() == Description::Kind::client) {
    Kernel::note_input(self, Streams::pipe_number(call.stream));
  }
  return true;
}

// The result of a call that need not trouble the stream's home, if it is one.
std::optional<int> local_verdict(Call& call) {
  const Description* stream = call.stream.get();
  if (stream == nullptr) return EBADF;
  const bool is_withheld = stream->kind() == Description::Kind::withheld;
  // Only the client knows whether its pipe is at its end. The reader does not wait for that.
  if (is_withheld && as_plain(*stream)->fields.channel && call.operation<Read>() != nullptr) {
    call.task.may_wait = call.task.heeds_mode = false;
    return std::nullopt;
  }
  const bool is_null = is_withheld || stream->kind() == Description::Kind::null;
  return std::visit(Overloaded{[&](const Read& op) -> std::optional<int> {
                                 if (!stream->is_readable()) return EBADF;
                                 return is_null || op.limit == 0 ? std::optional(0) : std::nullopt;
                               },
                               [&](const Write& op) -> std::optional<int> {
                                 if (!stream->is_writable()) return EBADF;
                                 if (is_null) call.result.count = op.data.size();
                                 if (call.task.confirms) return std::nullopt;
                                 return call.result.count >= op.data.size() ? std::optional(0) : std::nullopt;
                               },
                               [&](const FileCall& op) -> std::optional<int> {
                                 if (op.takes_input() && !stream->is_readable()) return EBADF;
                                 const bool is_file = stream->has_path(Descriptions::type_of(*stream));
                                 return is_file ? std::nullopt : std::optional(ESPIPE);
                               },
                               [&]<class Op>(const Op&) -> std::optional<int> {
                                 if (std::is_same_v<Op, Await> || std::is_same_v<Op, CountInput> ||
                                     std::is_same_v<Op, Seek> || std::is_same_v<Op, AwaitWriter> ||
                                     std::is_same_v<Op, Lock> || std::is_same_v<Op, Blocking>) {
                                   return is_null ? std::optional(0) : std::nullopt;
                                 }
                                 return stream->is_terminal() ? std::nullopt : std::optional(ENOTTY);
                               }},
                    std::get<Operation>(call.task.what));
}

// A callback that ends the call, keeping the value in `field` of its result.
template <class T>
FileCallback<T> into(const std::shared_ptr<Call>& call, T IoResult::*field) {
  return [field, weak = std::weak_ptr(call)](OrErrno<T> value) {
    const auto wanted = weak.lock();
    if (wanted == nullptr) return;
    if (value) wanted->result.*field = std::move(*value);
    wanted->end(value ? 0 : value.error());
  };
}

// Turns an open into a question about the stream that it has found.
void check_opened(Call& call, Stream stream, Operation check) {
  call.stream = std::move(stream);
  call.task.what = std::move(check);
  call.task.opening = true;
  call.move_to(Stage::ready);
}

}  // namespace

Calls::Calls(Timers& timers, Kernel& kernel, FileSystem& files, Descriptions& descriptions,
             Holdings& holdings, ClientRoutes& clients, Deferral& deferral, Notify notify)
    : kernel_(kernel),
      files_(files),
      descriptions_(descriptions),
      holdings_(holdings),
      clients_(clients),
      deferral_(deferral),
      notify_(std::move(notify)),
      fifo_timer_(timers, [this] { fifo_openers_.wake_all(); }),
      patience_timer_(timers, [this] { give_up_calls(); }) {}

void Calls::lose_patience(const std::shared_ptr<Call>& call) {
  const bool is_on_file = call->stream == nullptr || S_ISREG(Descriptions::type_of(*call->stream));
  if (!is_on_file || call->patience != Call::Patience::endless) return;
  call->patience = Call::Patience::running_out;
  impatient_.back().push_back(call);
  patience_timer_.set_within(patience_period);
}

void Calls::give_up_calls() {
  const auto due = std::exchange(impatient_.front(), std::exchange(impatient_.back(), {}));
  if (!impatient_.front().empty()) patience_timer_.set(patience_period);
  for (const auto& weak : due) {
    const auto call = weak.lock();
    if (call == nullptr) continue;
    call->patience = Call::Patience::over;
    call->wake();
  }
}

bool Calls::advance(const std::shared_ptr<Call>& call, Vproc& self) {
  call->wake = [&self] { self.wake(); };
  call->job = self.job().id;
  call->caller = self.pid();
  call->is_polled = true;
  while (admit_call(kernel_, self, *call) && (step(call, self) || go_on_from_wait(*call))) {
  }
  call->is_polled = false;
  if (call->task.stage != Stage::done || !survives_loss(*call, self) || !accounts_for_input(*call, self))
    return false;
  conclude(*call, self);
  return true;
}

// False when there is nothing more to do for now.
bool Calls::step(const std::shared_ptr<Call>& call, Vproc& self) {
  Task& task = call->task;
  switch (task.stage) {
    case Stage::ready:
      task.stage = Stage::in_flight;
      call->is_dry = false;
      if (std::holds_alternative<Operation>(task.what)) {
        ask_home(call, self);
      } else {
        ask_files(call, self);
      }
      return true;
    case Stage::blocked:
      if (task.interrupted && !call->must_collect() && !(looks_again(*call) && deferral_.is_shell(self))) {
        call->result.may_have_data = !call->is_dry;
        call->end(EINTR);
        return true;
      }
      if (call->is_linked()) {
        if (is_opening(task)) retry_soon(*call);
        return false;
      }
      task.stage = Stage::ready;
      return true;
    case Stage::background:
    case Stage::inquiring:
    case Stage::signalling: return step_in_background(*call, self);
    default: return false;
  }
}

void Calls::ask_home(const std::shared_ptr<Call>& call, Vproc& self) {
  if (is_on_detour(*call, Detour::Step::back_to_home))
    return holdings_.ask(call, static_cast<Holding&>(*call->stream).waiters);
  if (const auto verdict = local_verdict(*call)) return call->end(*verdict);
  if (deferral_.intercept(*call, self)) return;
  // Several threads of one process may be in such writes.
  if (call->rest.id == 0 && !call->unsent_rest().empty())
    call->rest.id = std::uint64_t{self.pid().number} << 32 | 1U << 31 | ++long_writes_;
  if (is_on_detour(*call, Detour::Step::to_client))
    return clients_.ask(call, self.job().id, call->task.detour->channel, std::nullopt);
  const Plain* plain = as_plain(*call->stream);
  if (plain == nullptr) {
    deferral_.prepare_for_home(*call, self);
    return holdings_.ask(call,
                         call->task.opening ? fifo_openers_ : static_cast<Holding&>(*call->stream).waiters);
  }
  std::optional<TerminalUser> user;
  if (plain->is_terminal() && is_in_terminal_session(self)) {
    user = {self.pgid().number, ignores(self, SIGTTOU)};
    // The terminal may outlast the group, and its signals must not then go to the number's next owner.
    if (auto* set = std::get_if<SetForeground>(&std::get<Operation>(call->task.what))) {
      set->group = self.kin_group(set->group.number);
      set->is_first_group = set->group.number == self.job().id.number;
      if (set->shell) set->shell = group_led_by(self.pid());
    }
  } else if (call->operation<SetForeground>() != nullptr) {
    return call->end(ENOTTY);
  }
  deferral_.prepare_for_client(*call, self);
  clients_.ask(call, self.job().id, *plain->fields.channel, user);
}

// POSIX, "Terminal Access Control". A call that has left its Waiters has heard that the foreground changed.
bool Calls::step_in_background(Call& call, Vproc& self) {
  const int signal = call.operation<Read>() != nullptr ? SIGTTIN : SIGTTOU;
  Stage& stage = call.task.stage;
  if (stage == Stage::background) {
    if (!call.is_linked()) {
      stage = Stage::ready;
      return true;
    }
    if (signal == SIGTTIN && ignores(self, signal)) {
      call.end(EIO);
      return true;
    }
    self.ask_if_orphaned();
    stage = Stage::inquiring;
    return true;
  }
  const auto answer = self.take_result();
  if (!answer) return false;
  if (stage == Stage::signalling) {
    // We may have just been stopped, and must not ask again until we are continued and run.
    call.unlink();
    call.task.interrupted |= self.has_signal();
    stage = Stage::blocked;
    self.wake();
    return false;
  }
  if (!call.is_linked()) {
    stage = Stage::ready;
    return true;
  }
  if (answer->orphaned) {
    call.end(EIO);
    return true;
  }
  self.kill(Scope::of(self.pgid()), signal);
  stage = Stage::signalling;
  return true;
}

void Calls::ask_files(const std::shared_ptr<Call>& call, Vproc& self) {
  if (deferral_.intercept(*call, self)) return;
  const PathOperation op = std::get<PathOperation>(call->task.what);
  if (op.kind == Kind::open && open_without_files(*call, op, self)) return;
  if (call->stream != nullptr && op.kind != Kind::access && S_ISREG(Descriptions::type_of(*call->stream))) {
    call->task.what = Operation(FileCall{FileCall::Kind::describe});
    return call->move_to(Stage::ready);
  }
  if (call->stream != nullptr) {
    if (op.kind == Kind::access && (op.flags & X_OK) != 0) return call->end(EACCES);
    call->result.status.mode = Descriptions::type_of(*call->stream) | S_IRUSR | S_IWUSR;
    return call->end(0);
  }
  const bool locates = op.kind == Kind::resolve && op.start;  // See Io::locate.
  const bool is_encoded = op.kind == Kind::follow || op.kind == Kind::stamp;
  if (!is_encoded && ((op.path.empty() && !locates) || op.path.find('\0') != std::string::npos))
    return call->end(ENOENT);
  call->file_call = files_.abandonable([&] {
    if (!op.start) return call_files(call, op, self.job());
    files_.within(*op.start, [&] { call_files(call, op, self.job()); });
  });
}

void Calls::call_files(const std::shared_ptr<Call>& call, const PathOperation& op, const Job& job) {
  switch (op.kind) {
    case Kind::open:
      return files_.open(job, op.path, op.flags, static_cast<std::uint32_t>(op.size),
                         lifetime_.guard([this, job, weak = std::weak_ptr(call)](auto file) {
                           if (const auto wanted = weak.lock()) on_opened(wanted, job, std::move(file));
                         }));
    case Kind::stat:
    case Kind::link_stat:
      return files_.stat(job, op.path, op.kind == Kind::stat, into(call, &IoResult::status));
    case Kind::access:
      return files_.access(job, op.path, op.flags, [weak = std::weak_ptr(call)](OrErrno<void> allowed) {
        if (const auto wanted = weak.lock()) wanted->end(allowed ? 0 : allowed.error());
      });
    case Kind::list: return files_.list(job, op.path, into(call, &IoResult::names));
    case Kind::resolve: return files_.resolve(job, op.path, into(call, &IoResult::data));
    case Kind::identify:
      return files_.identify(job, op.path,
                             [done = into(call, &IoResult::data)](const OrErrno<WorkingFolder>& folder) {
                               done(folder.map([](const WorkingFolder& found) { return encode(found); }));
                             });
    case Kind::load: return files_.load(job, op.path, op.size, into(call, &IoResult::data));
    case Kind::follow:
      return files_.tend(
          job, local::Follow{decode<std::vector<std::string>>(op.path).value_or(std::vector<std::string>{})},
          [done = into(call, &IoResult::names)](const OrErrno<local::Reply>& reply) {
            done(reply.map(&local::Reply::paths));
          });
    case Kind::stamp:
      return files_.tend(job, decode<local::Request>(op.path).value_or(local::Stamp{}),
                         [done = into(call, &IoResult::data)](const OrErrno<local::Reply>& reply) {
                           done(reply.map(&local::Reply::digest));
                         });
    case Kind::home_of: return files_.home_of(job, op.path, into(call, &IoResult::data));
  }
  call->end(EINVAL);
}

bool Calls::open_without_files(Call& call, const PathOperation& open, const Vproc& self) {
  if (open.path == "/dev/tty") {
    if (!is_in_terminal_session(self)) {
      call.end(ENXIO);
      return true;
    }
    check_opened(call, descriptions_.client(Channel::terminal, ClientLayout::Kind::terminal), GetTerminal{});
    return true;
  }
  if (open.path == "/dev/null") call.stream = descriptions_.null(open.flags);
  if (call.stream == nullptr) return false;
  call.result.stream = call.stream;
  call.end(0);
  return true;
}

void Calls::on_opened(const std::shared_ptr<Call>& call, const Job& job,
                      OrErrno<std::shared_ptr<File>> file) {
  if (!file && file.error() == EAGAIN) return call->accept({.error = EAGAIN}, fifo_openers_);
  if (!file) return call->end(file.error());
  const auto& open = std::get<PathOperation>(call->task.what);
  Stream stream = descriptions_.adopt({*file, job, open.path}, open.flags);
  if (S_ISFIFO((*file)->type()) && (open.flags & O_ACCMODE) == O_RDONLY) {
    return check_opened(*call, std::move(stream), AwaitWriter{});
  }
  call->result.stream = std::move(stream);
  if ((open.flags & O_APPEND) == 0) return call->end(0);
  descriptions_.gather_log(call->result.stream, [weak = std::weak_ptr(call)] {
    if (const auto wanted = weak.lock()) wanted->end(0);
  });
}

// For an open that has been told to wait. Its process was woken by that answer, however late it came.
void Calls::retry_soon(Call& call) {
  fifo_timer_.set_within(std::min<Duration>(++call.retries * 200us, 50ms));
}

void Calls::tell_of_damage(JobId job) {
  notify_(job, {"an open file failed: its lock, or bytes written to it, were lost with a node", true});
}

// Most readers take any error for the end of their input, and would succeed with part of it. Many writers
// look at no error, and count on SIGPIPE to end them.
bool Calls::survives_loss(Call& call, Vproc& self) {
  int& error = call.result.error;
  if (error != lost_stream && error != damaged_file && error != lost_answer) return true;
  const JobId job = self.job().id;
  const bool writes = call.writes();
  if (error == damaged_file) {
    tell_of_damage(job);
    error = EIO;
  } else if (takes_input(call)) {
    if (!self.must_yield()) notify_(job, {"a process was killed for lost input, after node failure", false});
    self.exit(Status::lost_input());
    return false;
  } else if (writes && call.stream != nullptr && Descriptions::type_of(*call.stream) == S_IFIFO) {
    // The readers of a lost pipe are dead, or will be killed. Those of one that lives on would notice
    // nothing.
    if (error == lost_answer) notify_(job, {"output to a pipe was lost with a node", true});
    error = EPIPE;
  } else {
    if (writes && error == lost_answer) {
      notify_(job, {"a write failed, since nobody can tell whether the node that had opened its file made it "
                    "before it was lost"});
    } else if (writes) {
      notify_(job, {"output to a file was lost with the node that had opened it"});
    }
    error = EIO;
  }
  return true;
}

void Calls::conclude(Call& call, Vproc& self) {
  IoResult& result = call.result;
  if (result.error == too_long_for_client) {
    notify_(self.job().id, {"a program could not append over 8 MiB at once to the file that is also the "
                            "output of vp run: write less at a time, or write it to stdout"});
    result.error = EIO;
  }
  if (const auto* lock = call.operation<Lock>();
      lock != nullptr && result.error == 0 && call.stream->kind() == Description::Kind::file)
    static_cast<Holding&>(*call.stream).reference.note_lock(lock->how != LOCK_UN);
  if (const auto* on_file = call.operation<FileCall>();
      on_file != nullptr && on_file->kind == FileCall::Kind::describe)
    result.status = decode<OpenFileStatus>(result.data).value_or(OpenFileStatus{}).file;
  if (const auto* on_file = call.operation<FileCall>();
      on_file != nullptr && on_file->kind == FileCall::Kind::open_anew && result.error == 0) {
    result.stream = descriptions_.new_opening(*call.stream, std::exchange(result.data, {}),
                                              static_cast<int>(on_file->size));
    if (result.stream == nullptr) result.error = EIO;
  }
  if (call.task.opening) {
    if (result.error == 0) result.stream = call.stream;
    if (result.error == ENOTTY) result.error = ENXIO;
  }
  result.needs_sigpipe = result.error == EPIPE;
  if (result.needs_sigpipe && call.task.raises_sigpipe)
    self.raise({SIGPIPE, self.pid().number, self.job().uid});
  if (const auto* write = call.operation<Write>();
      write != nullptr && write->terms.size_limit && result.error == EFBIG && call.task.raises_sigpipe)
    self.raise({SIGXFSZ, self.pid().number, self.job().uid});
  result.terminal.session = self.job().id.number;
  if (result.terminal.foreground == 0) result.terminal.foreground = self.pgid().number;
}

}  // namespace vproc::streams
