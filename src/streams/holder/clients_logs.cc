#include "streams/holder/clients_logs.h"

#include <unistd.h>

#include "streams/holder/call.h"

namespace vproc::streams {
namespace {

using Step = Detour::Step;

bool is_piece_of_rest(const Call& call) {
  const auto* piece = call.operation<FileCall>();
  return piece != nullptr && piece->kind == FileCall::Kind::set_aside;
}

bool go_on(Call& call, Step step) {
  if (call.has_own_rest()) call.rest.size = 0;  // It was sent ahead to one who will not be asked next.
  call.task.detour->step = step;
  call.move_to(Call::Stage::ready);
  return true;
}

bool follow_client(Call& call, const Answer& answer) {
  if (answer.error == not_clients_log) return go_on(call, Step::refused);
  if (answer.error == maybe_clients_log) {
    call.task.detour->log.earlier = decode<FileStatus>(answer.data).value_or(FileStatus{});
    return go_on(call, Step::to_home);
  }
  if (answer.error != 0 || !call.unsent_rest().empty()) return false;
  if (is_piece_of_rest(call)) {
    call.end(too_long_for_client);
    return true;
  }
  if (const auto* write = call.operation<Write>())
    call.result.count += std::min<std::uint64_t>(answer.count, write->data.size() - call.result.count);
  return go_on(call, Step::back_to_home);
}

}  // namespace

bool is_on_detour(const Call& call, Step step) { return call.task.detour && call.task.detour->step == step; }

// A call with an offset appends all the same, and leaves the opening's offset alone.
std::optional<Operation> request_on_detour(const Call& call) {
  const auto* at_offset = call.operation<FileCall>();
  if (is_on_detour(call, Step::back_to_home)) return Seek{0, at_offset != nullptr ? SEEK_CUR : SEEK_END};
  if (!is_on_detour(call, Step::to_client) || at_offset == nullptr) return std::nullopt;
  return Write{is_piece_of_rest(call) ? "" : at_offset->data, {.maker = at_offset->maker}};
}

ClientsLog word_on_clients_log(const Call& call) {
  if (is_on_detour(call, Step::refused)) return ClientsLog::is_not;
  return is_on_detour(call, Step::back_to_home) ? ClientsLog::has_appended : ClientsLog::unknown;
}

bool follow_detour(Call& call, const Answer& answer) {
  if (is_on_detour(call, Step::to_client)) return follow_client(call, answer);
  if (is_on_detour(call, Step::back_to_home)) {
    call.task.detour.reset();
    const auto* write = call.operation<Write>();
    const bool has_more = write != nullptr && call.result.count < write->data.size();
    call.move_to(has_more ? Call::Stage::ready : Call::Stage::done);
    return true;
  }
  if (answer.error != maybe_clients_log) return false;
  Detour& detour = call.task.detour ? *call.task.detour : call.task.detour.emplace();
  detour.channel = answer.count == STDERR_FILENO ? Channel::error : Channel::output;
  detour.log.status = decode<OpenFileStatus>(answer.data).value_or(OpenFileStatus{});
  return go_on(call, Step::to_client);
}

}  // namespace vproc::streams
