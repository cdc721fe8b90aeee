#include "streams/holder/far_stamps.h"

namespace vproc::streams {
namespace {

constexpr Duration patience = 3s;  // Stamps outwait a tick of the files' clock, which may be 2 s.

}  // namespace

struct FarStamps::Ask {
  static constexpr std::string_view name = "TakeStamps";
  std::uint64_t id = 0;
  Job job;
  local::StampRun request;
};

struct FarStamps::Told {
  static constexpr std::string_view name = "StampsTaken";
  std::uint64_t id = 0;
  std::optional<std::string> digest;
};

FarStamps::FarStamps(const Roster& roster, Timers& timers, Post& post, FileSystem& files)
    : roster_(roster), timers_(timers), post_(post), patience_timer_(timers, [this] { give_up_overdue(); }) {
  post.on<Ask>([this, &files](Incarnation from, const Ask& ask) {
    files.tend(ask.job, ask.request,
               lifetime_.guard([this, from, id = ask.id](const OrErrno<local::Reply>& reply) {
                 post_.send(from, Told{id, reply ? std::optional(reply->digest) : std::nullopt});
               }));
  });
  post.on<Told>([this](Incarnation, const Told& told) {
    const auto inquiry = inquiries_.extract(told.id);
    if (!inquiry) return;
    if (!told.digest) return inquiry.mapped().done(tl::unexpected(EIO));
    inquiry.mapped().done(*told.digest);
  });
}

void FarStamps::take(NodeId node, const Job& job, local::StampRun request, FileCallback<std::string> done) {
  if (!roster_.is_up(node)) return done(tl::unexpected(EIO));
  inquiries_[++last_id_] = {timers_.now() + patience, std::move(done)};
  patience_timer_.set_within(patience);
  post_.send(node, Ask{last_id_, job, std::move(request)});
}

void FarStamps::give_up_overdue() {
  while (!inquiries_.empty()) {
    const Duration left = inquiries_.begin()->second.until - timers_.now();
    if (left > 0s) return patience_timer_.set_within(left);
    inquiries_.extract(inquiries_.begin()).mapped().done(tl::unexpected(EIO));
  }
}

}  // namespace vproc::streams
