#include "streams/holder/locked_logs.h"

#include <fcntl.h>

#include "streams/home/reopening.h"

namespace vproc::streams {
namespace {

constexpr Duration rest_patience = 10s;  // Its writer may have been killed. One that lives sends it again.

const FileCall* as_piece_of_rest(const Call& call) {
  const FileCall* piece = call.operation<FileCall>();
  return piece != nullptr && piece->kind == FileCall::Kind::set_aside ? piece : nullptr;
}

}  // namespace

LockedLogs::LockedLogs(Timers& timers, FileSystem& files, Homes& homes, Logs& logs, Holdings& holdings,
                       Descriptions& descriptions, Notify notify)
    : files_(files),
      logs_(logs),
      holdings_(holdings),
      descriptions_(descriptions),
      notify_(std::move(notify)),
      timer_(timers, [this] { advance(); }),
      rest_timer_(timers, [this] { with_rests_.clear(); }) {
  homes.append_at_keeper = std::bind_front(&LockedLogs::begin, this);
}

void LockedLogs::begin(const std::shared_ptr<Home>& home, const Request& request, Homes::Appended done) {
  const Append append{home, std::make_shared<Call>(), std::move(done)};
  append.call->task.what = request.operation;
  append.call->job = home->open->job.id;
  append.call->rest = request.rest;
  append.call->wake = [this] { timer_.set_within(0s); };
  const FileCall* piece = as_piece_of_rest(*append.call);
  if (piece != nullptr ? piece->offset != 0 : request.rest.size != 0) {
    const auto earlier = with_rests_.extract({home->id, piece != nullptr ? piece->size : request.rest.id});
    return earlier ? send(append, earlier.mapped()) : append.done(std::nullopt);
  }
  home->open->file->call({FileCall::Kind::describe},
                         lifetime_.guard([this, append](const OrErrno<std::string>& description) {
                           const auto log = decode<OpenFileStatus>(description.value_or(""));
                           if (!log || (log->flags & O_APPEND) == 0) return append.done(std::nullopt);
                           open_twin(append, *log);
                         }));
}

void LockedLogs::open_twin(const Append& append, const OpenFileStatus& log) {
  const auto home = append.home.lock();
  if (home == nullptr) return;
  const FilePlace place = place_of_twin(log);
  reopen(files_, home->open->job, place,
         lifetime_.guard([=, this, job = home->open->job](const OrErrno<std::shared_ptr<File>>& file) {
           if (append.home.expired()) return;
           if (!file) return go_without_twin(append, log, file.error());
           const Stream twin = descriptions_.adopt({*file, job, place.path}, place.flags);
           descriptions_.gather_log(twin, [] {});
           send(append, twin);
         }));
}

// No line is at risk in a file that has been removed, or that no other node keeps.
void LockedLogs::go_without_twin(const Append& append, const OpenFileStatus& log, int error) {
  if (log.path.ends_with(mark_of_removal)) return append.done(std::nullopt);
  const Job job = append.home.lock()->open->job;
  logs_.seek_for_program(append.home.lock()->open->log_name, job.id, [=, this](bool is_here) {
    if (!is_here) notify_(job.id, risk_to_appends(log.path, error));
    append.done(std::nullopt);
  });
}

void LockedLogs::send(const Append& append, Stream twin) {
  if (const FileCall* piece = as_piece_of_rest(*append.call)) {
    with_rests_[{append.home.lock()->id, piece->size}] = twin;
    rest_timer_.set(rest_patience);
  }
  append.call->stream = std::move(twin);
  appends_.push_back(append);
  timer_.set_within(0s);
}

void LockedLogs::advance() {
  for (auto append = appends_.begin(); append != appends_.end();) {
    Call& call = *append->call;
    if (call.task.stage != Call::Stage::done) {
      if (call.task.stage != Call::Stage::in_flight && !call.is_linked()) {
        call.task.stage = Call::Stage::in_flight;
        holdings_.ask(append->call, static_cast<Holding&>(*call.stream).waiters);
      }
      ++append;
      continue;
    }
    const Append ended = std::move(*append);
    append = appends_.erase(append);
    ended.done(Answer{.error = call.result.count == 0 ? call.result.error : 0, .count = call.result.count});
  }
}

}  // namespace vproc::streams
