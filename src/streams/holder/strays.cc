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
  if (!is_possible || writes_[{job, nullptr}].size() >= most_waiting) {
    kernel_.add_notice(job, loss);
    return done();
  }
  // Their writer is not known, and may have given up root.
  add(job, std::move(stream), Write{std::move(data), {.maker = Maker{}}},
      [this, job, release_job = kernel_.expect_notice(job), done = std::move(done)](const IoResult& result) {
        if (result.error != 0 && result.error != EPIPE) kernel_.add_notice(job, loss);
        release_job();
        done();
      });
}

void Strays::describe(JobId job, Stream file, const FileCallback<OpenFileStatus>& done) {
  if (file == nullptr || !file->has_path(Descriptions::type_of(*file))) return done(tl::unexpected(ESPIPE));
  if (writes_[{job, nullptr}].size() >= most_waiting) return done(tl::unexpected(ENOMEM));
  add(job, std::move(file), FileCall{FileCall::Kind::describe}, [done](const IoResult& result) {
    const auto status = result.error == 0 ? decode<OpenFileStatus>(result.data) : std::nullopt;
    done(status ? OrErrno<OpenFileStatus>(*status) : tl::unexpected(EIO));
  });
}

void Strays::check_output(JobId job, Stream stream, std::function<void(bool)> done) {
  const Description* lane = stream.get();
  const auto answer = [done = std::move(done)](const IoResult& result) {
    done(result.error == 0 && result.count == 0);
  };
  add(job, std::move(stream), Await{Direction::out}, answer, lane);
}

void Strays::add(JobId job, Stream stream, Operation what, std::function<void(const IoResult&)> done,
                 const Description* lane) {
  const auto call = std::make_shared<Call>();
  call->task.may_wait = !std::holds_alternative<Await>(what);
  call->task.what = std::move(what);
  call->stream = std::move(stream);
  call->job = job;
  call->wake = [this] { timer_.set_within(0s); };
  writes_[{job, lane}].push_back({call, std::move(done)});
  advance();
}

void Strays::advance() {
  for (auto& [lane, strays] : writes_) {
    while (!strays.empty() && advance(strays.front().call)) {
      const Stray ended = std::move(strays.front());
      strays.pop_front();
      ended.done(ended.call->result);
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
