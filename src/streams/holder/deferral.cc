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
    case Kind::home_of: return true;
    default: return false;
  }
}

}  // namespace

bool Deferral::intercept(Call& call, Vproc& self) {
  if (const auto* on_path = std::get_if<PathOperation>(&call.task.what)) {
    const bool needs_no_file = call.stream != nullptr || on_path->path == "/dev/null";
    if (needs_no_file || only_looks(*on_path)) return false;
    homes_.read_ahead().put_back_all(self.job().id);
    return wait_for_debt(call, self);
  }
  if (const Plain* plain = as_plain(*call.stream))
    return defer(call, self, *plain) || wait_for_debt(call, self);
  if (call.stream->kind() == Description::Kind::file && call.operation<Write>() != nullptr)
    homes_.read_ahead().put_back_all(self.job().id);
  return !pass_debt_through(call, self, static_cast<const Holding&>(*call.stream)) &&
         wait_for_debt(call, self);
}

// Only a shell's calls, since a real program can act on other processes in ways that we do not see.
bool Deferral::defer(Call& call, Vproc& self, const Plain& stream) {
  const JobId job = self.job().id;
  const Channel channel = *stream.fields.channel;
  const bool may_defer = is_shell(self) && !call.task.repeats;
  if (const auto* write = call.operation<Write>()) {
    const std::string_view rest = std::string_view(write->data).substr(call.result.count);
    const bool is_terminal_shared = stream.is_terminal() && kernel_.uses_job_control(self);
    if (!may_defer || !queues_.has_credit(job, rest.size(), is_terminal_shared)) return false;
    kernel_.add_debt(self, queues_.add_output(job, self.pid(), channel, rest));
    call.result.count = write->data.size();
    call.end(0);
    return true;
  }
  if (channel != Channel::input || !loans_.has_loan(job)) return false;
  const auto* read = call.operation<Read>();
  if (read == nullptr || !may_defer) {
    loans_.end(job);
    return false;
  }
  call.result.data = loans_.take(job, *read);
  kernel_.add_debt(self, queues_.add_reading(job, self.pid(), call.result.data.size()));
  if (loans_.is_used_up(job)) loans_.end(job);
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

void Deferral::prepare_for_client(Call& call, Vproc& self) {
  const JobId job = self.job().id;
  queues_.flush(job);
  auto* read = std::get_if<Read>(&std::get<Operation>(call.task.what));
  if (read != nullptr && read->until == Until::newline && is_shell(self) && !call.stream->is_terminal())
    read->loan = loans_.appetite(job);
  if (call.operation<SetForeground>() != nullptr) kernel_.note_job_control(self);
}

}  // namespace vproc::streams
