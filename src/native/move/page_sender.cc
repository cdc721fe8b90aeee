#include "native/move/page_sender.h"

#include "native/move/page_reader.h"
#include "native/process/services.h"

namespace vproc::native {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t chunks_read_at_once = 4;
constexpr std::size_t most_chunks_read_ahead = 8;

constexpr Seconds last_round_time = 8ms;
constexpr std::uint64_t negligible = 1 << 20;
constexpr int most_rounds = 40;
constexpr double least_share = 0.02;
constexpr Duration long_round = 300ms;
// Between rounds once we have caught up, should the freeze be slow to come.
constexpr Duration rest = 20ms;
// A process is slowed only for the sake of a copy that is getting on.
constexpr Duration longest_silence = 500ms;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

struct PageSender::Reading {
  std::unique_ptr<PageReader> reader;
  std::atomic<bool> is_wanted = true;  // Once the process is gone, its ID may be another's.
};

struct PageSender::Work {
  std::vector<Chunk> chunks;  // Those with no head were not needed.
  std::optional<std::uint64_t> round_size;
  Mappings locked;
  bool is_round_over = false, is_arranged = true, has_protected = false, has_failed = false;
};

PageSender::PageSender(Services& services, RemoteVproc& process, pid_t pid, Mappings mappings, Window window,
                       std::span<const Extent> pages)
    : PageSender(services, process,
                 std::make_unique<PageReader>(pid, std::move(mappings), std::move(window), pages), true) {
  proceed();
}

PageSender::PageSender(Services& services, RemoteVproc& process, pid_t pid, WriteTracker tracker)
    : PageSender(services, process, std::make_unique<PageReader>(pid, std::move(tracker)), false) {}

PageSender::PageSender(Services& services, RemoteVproc& process, std::unique_ptr<PageReader> reader,
                       bool is_frozen)
    : services_(services),
      process_(process),
      transfer_(process.freezes()),
      reading_(std::make_shared<Reading>(std::move(reader))),
      is_frozen_(is_frozen),
      is_round_over_(!is_frozen),
      rest_timer_(services.timers, [this] { proceed(); }) {}

// Ending the tracking visits every page, so that too is for a thread, unless one is busy with the reader.
PageSender::~PageSender() {
  reading_->is_wanted = false;
  if (is_working_) return;
  const auto let_go = [reading = reading_]() -> OrErrno<void> {
    reading->reader.reset();
    return {};
  };
  services_.agent.workers().run(transfer_, let_go, [](const OrErrno<void>&) {});
}

void PageSender::on(const bridge::WantChunk& want) {
  if (want.transfer != transfer_) return;
  ++wanted_;
  const bool was_silent = now() - last_wanted_ >= longest_silence;
  last_wanted_ = now();
  if (was_silent && share_ < 1) process_.wake();
  proceed();
}

double PageSender::share() const { return now() - last_wanted_ < longest_silence ? share_ : 1; }

void PageSender::finish(Mappings mappings, Window window) {
  is_frozen_ = true;
  last_round_ = [mappings = std::move(mappings), window = std::move(window)](PageReader& reader) mutable {
    reader.begin_last_round(std::move(mappings), std::move(window));
  };
  proceed();
}

// A round lasts until the destination has taken all of it, or its end would be part of the freeze.
void PageSender::proceed() {
  for (; wanted_ > 0 && !outbox_.empty(); --wanted_) {
    Chunk& chunk = outbox_.front();
    services_.daemon.tell(
        bridge::Chunk{process_.key(), transfer_, chunk.head, {chunk.buffer.get(), chunk.size}});
    bytes_sent_ += chunk.size;
    buffers_.give(std::move(chunk.buffer));
    outbox_.pop_front();
  }
  if (is_working_ || awaits_calls_ || outbox_.size() + chunks_read_at_once > most_chunks_read_ahead) return;
  if (last_round_ && is_arranged_) return start(std::exchange(last_round_, nullptr));
  if (!is_round_over_) return start(nullptr);
  if (is_frozen_ || wanted_ < bridge::chunks_in_flight) return;
  if (now() < next_round_) {
    rest_timer_.set(rest);
    return process_.wake();
  }
  if (rounds_ > 0) round_time_ = now() - round_began_;
  round_began_ = now();
  start([is_thorough = round_time_ > long_round](PageReader& reader) { reader.begin_round(is_thorough); });
}

void PageSender::start(std::function<void(PageReader&)> begin_round) {
  is_working_ = true;
  const auto work = std::make_shared<Work>();
  while (work->chunks.size() < chunks_read_at_once) work->chunks.push_back({buffers_.take()});
  const auto read = [work, reading = reading_, begin_round = std::move(begin_round)]() -> OrErrno<void> {
    PageReader& reader = *reading->reader;
    if (begin_round && reading->is_wanted) {
      begin_round(reader);
      work->round_size = reader.bytes_left();
      work->locked = reader.locked();
      work->has_protected = !reader.is_last_round();
    }
    for (Chunk& chunk : work->chunks) {
      if (work->has_protected || reader.is_round_over() || !reading->is_wanted) break;
      const ChunkHead head = reader.read_chunk(chunk.buffer.get());
      chunk.head = encode(head);
      chunk.size = size_of(head.extents);
      work->has_failed = head.has_failed;
    }
    work->is_round_over = reader.is_round_over();
    work->is_arranged = reader.has_told_layout();
    if (!reading->is_wanted) reading->reader.reset();
    return {};
  };
  services_.agent.workers().run(transfer_, read, lifetime_.guard([this, work](const OrErrno<void>& outcome) {
    if (!outcome) {
      work->chunks.front().head = encode(ChunkHead{.has_failed = true});
      work->has_failed = true;
    }
    take(*work);
  }));
}

void PageSender::take(Work& work) {
  is_working_ = false;
  is_round_over_ = work.is_round_over || work.has_failed;
  is_arranged_ = work.is_arranged && !work.has_failed;
  if (work.round_size) locked_ = std::move(work.locked);
  if (work.round_size && !is_frozen_) judge_round(*work.round_size);
  is_frozen_ |= work.has_failed;
  if (work.has_protected && !is_round_over_) await_calls();
  for (Chunk& chunk : work.chunks) {
    if (chunk.head.empty()) {
      buffers_.give(std::move(chunk.buffer));
    } else {
      outbox_.push_back(std::move(chunk));
    }
  }
  proceed();
}

// A call that had hold of a page before it was protected, as a direct read has, changes it without a trace.
void PageSender::await_calls() {
  awaits_calls_ = true;
  token_ = services_.make_token(lifetime_.guard([this] {
    awaits_calls_ = false;
    proceed();
  }));
  process_.wake();
}

// `left` has been written during the last round, and the next has just begun on it.
void PageSender::judge_round(std::uint64_t left) {
  const std::uint64_t before = std::exchange(round_size_, left);
  ++rounds_;
  if (rounds_ == 1) return;
  // The fixed costs of a small round would pass for a slow link.
  const double speed = static_cast<double>(before) / Seconds(round_time_).count();
  bytes_per_second_ = before > 16 * negligible ? speed : std::max(speed, bytes_per_second_);
  const bool is_little =
      left <= negligible || static_cast<double>(left) <= bytes_per_second_ * last_round_time.count();
  const bool is_stuck = left > before - before / 8;
  if (is_little || rounds_ >= most_rounds || (is_stuck && share_ <= least_share)) {
    next_round_ = now() + rest;
    if (!std::exchange(has_caught_up_, true))
      services_.daemon.tell(bridge::Copied{process_.key(), transfer_, true});
  } else if (left > before / 2) {
    share_ = std::max(share_ / (is_stuck ? 4 : 2), least_share);
    process_.wake();
  }
}

}  // namespace vproc::native
