#include "streams/home/kernel_pipe.h"

#include "base/callbacks.h"

namespace vproc::streams {

Answer KernelPipe::perform(Direction side, const Operation& operation) const {
  File* end = ends[side].get();
  if (end == nullptr) return {.error = EBADF};
  Answer answer;
  const auto done = [&]<class T>(OrErrno<T> result) { answer = answer_for(std::move(result)); };
  std::visit(
      Overloaded{
          [&](const Read& op) { end->read(std::min<std::size_t>(op.limit, chunk_size), op.until, done); },
          [&](const Write& op) { end->write(op.data, done); }, [&](const Await&) { done(end->probe(side)); },
          [&](const Seek&) { answer.error = ESPIPE; }, [&](const auto&) { answer.error = ENOTTY; }},
      operation);
  return answer;
}

bool KernelPipe::is_ready(Direction side) const { return ends[side] == nullptr || ends[side]->probe(side); }

int KernelPipe::descriptor(Direction side) const { return ends[side] ? ends[side]->kernel_descriptor() : -1; }

void KernelPipe::empty_into(ByteQueue& bytes) const {
  for (std::string piece; !(piece = perform(Direction::in, Read{chunk_size}).data).empty();)
    bytes.push(piece);
}

}  // namespace vproc::streams
