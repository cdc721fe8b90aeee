#include "streams/holder/strays.h"

namespace vproc::streams {
namespace {

constexpr std::size_t most_waiting = 1024;  // For one job. An agent sends more only as they are done.
const Notice loss{"output to a descriptor that was passed on, or opened through /proc, was lost"};

}  // namespace

Strays::Strays(Timers& timers, Kernel& kernel, Holdings& holdings, ClientRoutes& clients)
    : kernel_(kernel), holdings_(holdings), clients_(clients), timer_(timers, [this] { advance(); }) {}

void Strays::write(JobId job, Stream stream, std::string data, std::function<void()> done) {
  const bool is_possible =
      stream != nullptr && stream->is_writable() && stream->kind() != Description::Kind::null;
  if (!is_possible || writes_[job].size() >= most_waiting) {
    kernel_.add_notice(job, loss);
    return done();
  }
  const auto call = std::make_shared<Call>();
  // Their writer is not known, and may have given up root.
  call->task.what = Operation(Write{std::move(data), {.maker = Maker{}}});
  call->stream = std::move(stream);
  call->job = job;
  call->wake = [this] { timer_.set_within(0s); };
  writes_[job].push_back({call, kernel_.expect_notice(job), std::move(done)});
  advance();
}

void Strays::advance() {
  for (auto& [job, strays] : writes_) {
    while (!strays.empty() && advance(strays.front().call)) {
      const Stray ended = std::move(strays.front());
      strays.pop_front();
      if (const int error = ended.call->result.error; error != 0 && error != EPIPE)
        kernel_.add_notice(job, loss);
      ended.release_job();
      ended.done();
    }
  }
  std::erase_if(writes_, [](const auto& entry) { return entry.second.empty(); });
}

// True if it has ended.
bool Strays::advance(const std::shared_ptr<Call>& call) {
  Call::Stage& stage = call->task.stage;
  if (stage == Call::Stage::in_flight || call->is_linked()) return false;
  if (stage == Call::Stage::done) return true;
  stage = Call::Stage::in_flight;
  if (const Plain* plain = as_plain(*call->stream)) {
    clients_.ask(call, call->job, *plain->fields.channel, std::nullopt);
  } else {
    holdings_.ask(call, static_cast<Holding&>(*call->stream).waiters);
  }
  return false;
}

}  // namespace vproc::streams
