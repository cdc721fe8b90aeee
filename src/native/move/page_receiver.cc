#include "native/move/page_receiver.h"

#include <cstring>

namespace vproc::native {

struct PageReceiver::Target {
  Memory memory;
  std::atomic<bool> is_wanted = true;  // Once the copy is gone, its ID may be another's.
};

PageReceiver::PageReceiver(Daemon& daemon, agent::Workers& workers, bridge::Key process, pid_t pid)
    : daemon_(daemon), workers_(workers), process_(process), target_(std::make_shared<Target>(Memory(pid))) {}

PageReceiver::~PageReceiver() { target_->is_wanted = false; }

void PageReceiver::on(const bridge::Chunk& chunk) {
  auto head = decode<ChunkHead>(chunk.head);
  if (head && !head->has_failed && head->number == chunks_++ &&
      size_of(head->extents) == chunk.bytes.size() && chunk.bytes.size() <= bridge::chunk_size) {
    inbox_.push_back({std::move(*head), buffers_.take()});
    chunk.bytes.copy(inbox_.back().bytes.get(), chunk.bytes.size());
  } else {
    has_failed_ = true;
  }
  changed_.notify();
}

Task PageReceiver::until(std::function<bool()> is_so) {
  while (!has_failed_ && !is_so()) co_await changed_.wait();
  if (has_failed_) throw Refusal("its memory could not be copied");
}

Task PageReceiver::receive(std::function<Task(const ChunkHead&)> rearrange) {
  const std::function<bool()> has_chunk = [this] { return !inbox_.empty(); };
  const std::function<bool()> is_written = [this] { return writes_ == 0; };
  for (std::uint64_t i = 0; i < bridge::chunks_in_flight; ++i) daemon_.tell(bridge::WantChunk{process_});
  for (bool is_last = false; !is_last;) {
    co_await until(has_chunk);
    Chunk chunk = std::move(inbox_.front());
    inbox_.pop_front();
    if (chunk.head.begins_round || chunk.head.rearranges()) co_await until(is_written);
    if (chunk.head.rearranges()) co_await rearrange(chunk.head);
    is_last = chunk.head.is_last;
    write(std::move(chunk));
  }
  co_await until(is_written);
}

void PageReceiver::write(Chunk chunk) {
  ++writes_;
  const auto work = [target = target_, extents = std::move(chunk.head.extents),
                     bytes = chunk.bytes]() -> OrErrno<bool> {
    return target->is_wanted && target->memory.write(extents, bytes.get());
  };
  workers_.run(process_, work, lifetime_.guard([this, bytes = chunk.bytes](const OrErrno<bool>& is_written) {
    --writes_;
    has_failed_ |= !is_written.value_or(false);
    buffers_.give(bytes);
    daemon_.tell(bridge::WantChunk{process_});
    changed_.notify();
  }));
}

}  // namespace vproc::native
