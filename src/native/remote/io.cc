#include "native/remote/io.h"

#include "native/remote/streams.h"

namespace vproc::native {

using bridge::IoStage;

struct RemoteIos::Call {
  explicit Call(Stream stream) : stream(std::move(stream)) {}
  Call(const Call&) = delete;
  ~Call() {
    if (process == nullptr) return;
    process->calls_.erase(key);
    if (stage != IoStage::done) process->daemon_.tell(bridge::DropIo{process->process_, key});
  }

  void join(RemoteIos& calls) {
    process = &calls;
    key = ++calls.last_key_;
    calls.calls_[key] = this;
  }

  Stream stream;
  std::optional<bridge::IoRequest> request;  // Until it is sent.
  RemoteIos* process = nullptr;
  bridge::IoKey key = 0;
  std::uint64_t polls = 0;
  IoStage stage = IoStage::ready;
  bool is_interrupted = false;
  bridge::IoOutcome outcome;
  Stream opened;
};

void RemoteIos::on(bridge::IoNews news, RemoteStreams& streams) {
  // It is accepted even if nobody wants it, and so is given back.
  Stream opened = news.outcome && news.outcome->stream ? streams.accept(*news.outcome->stream, {}) : nullptr;
  const auto found = calls_.find(news.io);
  if (found == calls_.end()) return;
  Call& call = *found->second;
  if (news.polls != call.polls && !news.outcome) return;
  call.stage = news.stage;
  call.opened = std::move(opened);
  if (news.outcome) call.outcome = std::move(*news.outcome);
}

Io::Io() = default;
Io::Io(Io&& other) noexcept = default;
Io& Io::operator=(Io&& other) noexcept = default;
Io::~Io() = default;

Io::Io(Stream stream, decltype(bridge::IoRequest::operation) operation)
    : call_(std::make_unique<RemoteIos::Call>(std::move(stream))) {
  call_->request = {RemoteStreams::key_of(call_->stream), std::move(operation)};
}

Io Io::arrived(RemoteIos& process, Stream stream) {
  Io io;
  if (stream == nullptr) {
    ++process.last_key_;
    return io;
  }
  io.call_ = std::make_unique<RemoteIos::Call>(std::move(stream));
  io.call_->join(process);
  return io;
}

Io Io::without_waiting() && {
  call_->request->may_wait = false;
  return std::move(*this);
}

Io Io::heeding_mode() && {
  call_->request->heeds_mode = true;
  return std::move(*this);
}

Io Io::without_sigpipe() && {
  call_->request->raises_sigpipe = false;
  return std::move(*this);
}

bridge::IoKey Io::key() const { return call_ != nullptr ? call_->key : 0; }

bool Io::is_on(const Stream& stream) const { return call_ != nullptr && call_->stream == stream; }

bool Io::is_at(IoStage stage) const { return call_ != nullptr && call_->stage == stage; }

void Io::interrupt() {
  if (call_ != nullptr) call_->is_interrupted = true;
}

void Io::forget_interrupt() {
  if (call_ != nullptr) call_->is_interrupted = false;
}

std::optional<IoResult> Io::poll(RemoteIos& process, SignalMask blocked) {
  RemoteIos::Call& call = *call_;
  if (call.stage == IoStage::done) {
    bridge::IoOutcome outcome = std::move(call.outcome);
    Stream opened = std::move(call.opened);
    call_.reset();
    return IoResult{.error = outcome.error,
                    .count = outcome.count,
                    .needs_sigpipe = outcome.needs_sigpipe,
                    .data = std::move(outcome.data),
                    .stream = std::move(opened),
                    .terminal = outcome.terminal};
  }
  if (call.stage == IoStage::ready || (call.stage == IoStage::waiting && call.is_interrupted)) {
    if (call.process == nullptr) call.join(process);
    process.daemon_.tell(bridge::PollIo{process.process_, call.key, std::exchange(call.request, std::nullopt),
                                        call.is_interrupted, blocked});
    ++call.polls;
    call.stage = IoStage::busy;
  }
  return std::nullopt;
}

}  // namespace vproc::native
