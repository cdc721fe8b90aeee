#include "streams/holder/call.h"

#include "streams/holder/descriptions.h"

namespace vproc::streams {
namespace {

// In one request. Those to a client are short, since its gateway holds them while it is silent.
std::size_t longest_write_of(const Call& call) {
  const Description& stream = *call.stream;
  const bool is_at_node = stream.kind() == Description::Kind::file && S_ISREG(Descriptions::type_of(stream));
  return is_at_node && !is_on_detour(call, Detour::Step::to_client) ? longest_file_write : chunk_size;
}

// A wait of our own making gives EAGAIN only to a program that knows its stream to be non-blocking.
bool may_wait(const Task& task, const Answer& wait) {
  if (!task.heeds_mode || !wait.is_nonblocking) return task.may_wait;
  return !*wait.is_nonblocking || (wait.is_held_up() && task.may_wait);
}

}  // namespace

void Waiters::add(Call& call) {
  call.unlink();
  calls_.push_back(call);
}

void Waiters::wake_all() {
  while (!calls_.empty()) {
    auto& call = static_cast<Call&>(calls_.front());
    calls_.pop_front();
    call.wake();
  }
}

bool Waiters::empty() const { return calls_.empty(); }

std::string_view Call::unsent_rest() const {
  const auto* write = operation<Write>();
  if (write == nullptr || !S_ISREG(Descriptions::type_of(*stream))) return {};
  const std::size_t piece = longest_write_of(*this);
  const std::size_t start = result.count + piece + rest.size;
  return std::string_view(write->data).substr(std::min(start, write->data.size()), piece);
}

bool Call::has_own_rest() const {
  return operation<Write>() != nullptr && operation<Write>()->data.size() > longest_write_of(*this);
}

Operation Call::next_request() const {
  if (auto instead = request_on_detour(*this)) return std::move(*instead);
  if (const std::string_view piece = unsent_rest(); !piece.empty())
    return FileCall{FileCall::Kind::set_aside, rest.size, rest.id, std::string(piece)};
  if (const auto* write = operation<Write>())
    return Write{write->data.substr(result.count, longest_write_of(*this)), write->terms};
  return std::get<Operation>(task.what);
}

void Call::accept(Answer answer, Waiters& waiters) {
  stalled.reset();
  task.repeats.reset();
  if (answer.error == ask_again) return move_to(Stage::ready);
  if (answer.is_wait()) {
    waiters.add(*this);
    is_dry = !answer.is_held_up();
    if (answer.background) return move_to(Stage::background);
    auto* read = std::get_if<Read>(std::get_if<Operation>(&task.what));
    if (read != nullptr && answer.kept_as) read->collects = answer.kept_as;
    if (may_wait(task, answer) || must_collect()) return move_to(Stage::blocked);
    return end(result.count == 0 ? EAGAIN : 0);
  }
  if (follow_detour(*this, answer)) return;
  const auto* write = operation<Write>();
  if (answer.error == rest_is_missing && has_own_rest() && rest.size != 0) {
    rest.size = 0;
    return move_to(Stage::ready);
  }
  if (answer.error != 0) return end(answer.error);
  if (operation<Blocking>() != nullptr) {
    result.count = answer.is_nonblocking.value_or(false) ? 1 : 0;
    return end(answer.is_nonblocking ? 0 : ENODATA);
  }
  if (const std::size_t sent = unsent_rest().size(); sent != 0) {
    rest.size += sent;
    return move_to(Stage::ready);
  }
  if (write != nullptr && (std::exchange(rest.size, 0) == 0 || has_own_rest())) {
    result.count += std::min<std::uint64_t>(answer.count, write->data.size() - result.count);
    if (result.count < write->data.size()) return move_to(Stage::ready);
    return end(0);
  }
  if (const auto* read = operation<Read>(); read != nullptr && answer.data.size() > read->limit)
    return end(EIO);
  result.count = answer.count;
  result.data = std::move(answer.data);
  result.terminal = answer.terminal.value_or(TerminalState{});
  end(0);
}

void Call::end(int error) {
  unlink();
  result.error = error;
  move_to(Stage::done);
}

void Call::move_to(Stage stage) {
  task.stage = stage;
  if (!is_polled && wake) wake();
}

}  // namespace vproc::streams
