#include "streams/holder/deferral.h"

namespace vproc::streams {
namespace {

// Nobody else can tell when these were done.
bool only_looks(const PathOperation& operation) {
  using Kind = PathOperation::Kind;
  switch (operation.kind) {
    case Kind::stat:
    case Kind::link_stat:
    case Kind::access:
    case Kind::list:
    case Kind::resolve:
    case Kind::load:
    case Kind::follow:
    case Kind::identify:
    case Kind::stamp:
    case Kind::home_of: return true;
    default: return false;
  }
}

}  // namespace

bool Deferral::intercept(Call& call, Vproc& self) {
  if (const auto* on_path = std::get_if<PathOperation>(&call.task.what)) {
    const bool needs_no_file = call.stream != nullptr || on_path->path == "/dev/null";
    if (needs_no_file || only_looks(*on_path)) return false;
    forget_file_contents(self.job().id);
    return wait_for_debt(call, self);
  }
  if (const auto* mode = call.operation<Blocking>())
    return mode->makes_nonblocking && wait_for_debt(call, self);
  if (call.writes() && !std::exchange(call.has_warned, true))
    kernel_.add_debt(self, debt_of_write(self, *call.stream));
  if (const Plain* plain = as_plain(*call.stream))
    return defer(call, self, *plain) || wait_for_debt(call, self);
  const auto holding = std::static_pointer_cast<Holding>(call.stream);
  if (holding->recall_intake) {
    holding->recall_intake();
    holding->waiters.add(call);
    call.move_to(Call::Stage::blocked);
    return true;
  }
  if (holding->reference.is_file && call.operation<Write>() != nullptr) forget_file_contents(self.job().id);
  if (defer(call, self, holding)) return true;
  return !pass_debt_through(call, self, *holding) && wait_for_debt(call, self);
}

void Deferral::forget_file_contents(JobId job) {
  homes_.read_ahead().put_back_all(job);
  loans_.end_all_of_files(job);
}

// Only a shell's calls, since a real program can act on other processes in ways that we do not see.
bool Deferral::defer(Call& call, Vproc& self, const Plain& stream) {
  const JobId job = self.job().id;
  const Channel channel = *stream.fields.channel;
  if (stream.fields.opening != 0) return false;
  const bool may_defer = is_shell(self) && !call.task.repeats;
  if (const auto* write = call.operation<Write>(); write != nullptr && channel != Channel::input) {
    const std::string_view rest = std::string_view(write->data).substr(call.result.count);
    // Only the client knows whether job control lets this process write just now.
    const bool is_terminal_shared = stream.is_terminal() && kernel_.uses_job_control(self);
    const bool needs_verdict =
        (call.task.is_tested && !stream.is_terminal()) || (stream.fields.is_file && write->terms.size_limit);
    if (!may_defer || is_terminal_shared || needs_verdict || !queues_.has_credit(job, rest.size()))
      return false;
    kernel_.add_debt(self, queues_.add_output(job, self.pid(), nullptr, channel, {rest}));
    if (!stream.is_terminal()) call.result.unconfirmed = channel;
    call.result.count = write->data.size();
    call.end(0);
    return true;
  }
  if (channel != Channel::input || !loans_.has_loan(job, nullptr)) return false;
  if (may_defer && read_from_loan(call, self, nullptr)) return true;
  loans_.end(job, nullptr);
  return false;
}

// A call joins a backlog that has no other target, or a loop that used two would put thousands of round trips
// in it. A read of what only this node can read adds nothing to the backlog, so a real program may make it
// too.
bool Deferral::defer(Call& call, Vproc& self, const std::shared_ptr<Holding>& holding) {
  const JobId job = self.job().id;
  const auto may_join_backlog = [&] { return is_shell(self) && queues_.is_only_for(job, holding); };
  if (const auto* write = call.operation<Write>()) {
    const std::string_view rest = std::string_view(write->data).substr(call.result.count);
    if (rest.size() > holdings_.credit_left(*holding) || !may_join_backlog()) return false;
    if (homes_.is_here(holding->reference.address)) return false;
    kernel_.add_debt(self, queues_.add_output(job, self.pid(), holding, Channel::output, {rest}));
    call.result.count = write->data.size();
    call.end(0);
    return true;
  }
  if (call.must_collect() || !loans_.has_loan(job, holding)) return false;
  if ((!loans_.is_shared(job, holding) || may_join_backlog()) && read_from_loan(call, self, holding))
    return true;
  loans_.end(job, holding);
  queues_.flush(job);  // So that the call does not find the loan still open.
  return false;
}

bool Deferral::read_from_loan(Call& call, Vproc& self, const Loans::Source& source) {
  const auto* read = call.operation<Read>();
  if (read == nullptr || !loans_.can_serve(self.job().id, source, *read)) return false;
  Loans::Taken taken = loans_.take(self.job().id, source, self.pid(), *read);
  call.result.data = std::move(taken.data);
  if (is_shell(self)) kernel_.add_debt(self, taken.debt);
  call.end(0);
  return true;
}

// A stream that only shells on this node can see takes on its users' debts, and gives them to whoever uses it
// next.
bool Deferral::pass_debt_through(const Call& call, Vproc& self, const Holding& holding) {
  const auto home = homes_.find(holding.reference.end.stream);
  if (home == nullptr) return false;
  kernel_.add_debt(self, home->debt);
  const Debt debt = kernel_.debt_of(self);
  if (debt == 0 || !is_shell(self)) return false;
  // The home has come here since those writes left for its old node, and this one must not overtake them.
  if (holding.written_behind != 0) return false;
  const bool is_unseen =
      call.operation<Read>() != nullptr ? homes_.is_read_only_here(*home) : homes_.is_used_only_here(*home);
  if (is_unseen) home->add_debt(self.job().id, debt);
  return is_unseen;
}

bool Deferral::wait_for_debt(Call& call, Vproc& self) {
  const Debt debt = kernel_.debt_of(self);
  if (debt == 0) return false;
  const std::pair key(self.job().id, debt);
  std::unique_ptr<Waiters>& waiters = waiters_[key];
  const bool is_first = waiters == nullptr;
  if (is_first) waiters = std::make_unique<Waiters>();
  waiters->add(call);
  call.move_to(Call::Stage::blocked);
  if (is_first) queues_.await(key.first, debt, [this, key] { waiters_.extract(key).mapped()->wake_all(); });
  return true;
}

// A node asks for credit or a loan only when its calls come in quick succession.
void Deferral::prepare_for_home(Call& call, Vproc& self) {
  const auto holding = std::static_pointer_cast<Holding>(call.stream);
  const Reference& reference = holding->reference;
  if (homes_.is_here(reference.address)) return;
  const bool is_frame = Kernel::tenancy_of(self) != nullptr;
  if (call.writes() && (is_frame || !is_shell(self))) on_far_write(*holding, is_frame);
  if (auto* read = std::get_if<Read>(&std::get<Operation>(call.task.what))) {
    const bool is_small = read->until == Until::newline || read->limit <= chunk_size / 4;
    read->loan = is_small && !reference.writable ? loans_.appetite(self.job().id, holding) : 0;
    read->may_share_loan = is_shell(self);
    read->must_share_loan = holding->has_been_exported;
    holding->has_asked_for_loan |= read->loan != 0;
  } else if (!reference.is_file && reference.writable && is_shell(self) &&
             holdings_.was_just_answered(*holding)) {
    holding->window = std::max<std::uint32_t>(holding->window, chunk_size);
  }
}

void Deferral::prepare_for_client(Call& call, Vproc& self) {
  const JobId job = self.job().id;
  queues_.flush(job);
  auto* read = std::get_if<Read>(&std::get<Operation>(call.task.what));
  if (read != nullptr && read->until == Until::newline && is_shell(self) && !call.stream->is_terminal())
    read->loan = loans_.appetite(job, nullptr);
  if (call.operation<SetForeground>() != nullptr) kernel_.note_job_control(self);
}

}  // namespace vproc::streams
