#include "streams/holder/first_reads.h"

#include <sys/stat.h>

#include <algorithm>

#include "streams/holder/descriptions.h"
#include "streams/streams.h"

namespace vproc::streams {
namespace {

bool is_untold(const Lease& lease, std::uint64_t input) {
  return std::ranges::count(lease.inputs, input) != 0;
}

bool is_untold(const Vproc& self, const Stream& stream) {
  const Tenancy* tenancy = Kernel::tenancy_of(self);
  return tenancy != nullptr && stream != nullptr &&
         std::ranges::any_of(tenancy->leases, [&](const Lease& lease) {
           return !lease.inputs.empty() && is_untold(lease, input_number(stream));
         });
}

bool uses_input(const Call& call) {
  if (const auto* read = call.operation<Read>()) return read->limit != 0;
  if (const auto* on_file = call.operation<FileCall>()) return on_file->takes_input();
  const auto* seek = call.operation<Seek>();
  return seek != nullptr && S_ISREG(Descriptions::type_of(*call.stream)) && seek->whence != whence_of_use &&
         (seek->offset != 0 || seek->whence != SEEK_CUR);
}

}  // namespace

std::uint64_t input_number(const Stream& stream) {
  constexpr std::uint64_t clients_stdin = 1;
  const Plain* plain = as_plain(*stream);
  if (plain == nullptr) return Streams::opening_number(stream);
  const bool is_stdin =
      stream->kind() == Description::Kind::client && plain->fields.channel == Channel::input;
  return is_stdin && plain->fields.opening == 0 ? clients_stdin : 0;
}

bool may_take_input(Kernel& kernel, Vproc& self, const Stream& stream) {
  if (!is_untold(self, stream)) return true;
  for (const Lease& lease : std::vector(Kernel::tenancy_of(self)->leases)) {
    if (is_untold(lease, input_number(stream))) kernel.hooks().room->tell_of_input(self, lease);
  }
  return !is_untold(self, stream);
}

bool admit_call(Kernel& kernel, Vproc& self, Call& call) {
  Task& task = call.task;
  if (task.stage != Task::Stage::ready || task.found == Task::Found::end || !is_untold(self, call.stream) ||
      !uses_input(call))
    return true;
  const Read* read = call.operation<Read>();
  if (read == nullptr || task.found == Task::Found::data || S_ISREG(Descriptions::type_of(*call.stream)))
    return may_take_input(kernel, self, call.stream);
  task.held_read = *read;
  task.what = Operation(Await{Direction::in});
  return true;
}

// The end of a named FIFO is not final, since another writer may open it.
bool go_on_from_wait(Call& call) {
  Task& task = call.task;
  if (task.stage != Task::Stage::done || !task.held_read) return false;
  const int error = call.result.error;
  const std::uint64_t count = std::exchange(call.result.count, 0);
  const bool is_named =
      call.stream->kind() == Description::Kind::file && S_ISFIFO(Descriptions::type_of(*call.stream));
  const bool has_counted = call.operation<CountInput>() != nullptr;
  if (error == 0 && !has_counted && count == 1 && !is_named) {
    task.what = Operation(CountInput{});
  } else {
    task.what = Operation(*std::exchange(task.held_read, std::nullopt));
    if (error == EAGAIN || error == EINTR) return false;
    task.found = error == 0 && has_counted && count == 0 ? Task::Found::end : Task::Found::data;
  }
  call.result = {};
  task.stage = Task::Stage::ready;
  return true;
}

}  // namespace vproc::streams
