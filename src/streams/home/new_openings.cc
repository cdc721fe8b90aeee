#include "streams/home/new_openings.h"

#include "streams/home/reopening.h"

namespace vproc::streams {
namespace {

constexpr Duration offer_life = 10s, review_interval = 100ms;

}  // namespace

NewOpenings::NewOpenings(Timers& timers, FileSystem& files, Homes& homes, Descriptions& descriptions)
    : timers_(timers), files_(files), descriptions_(descriptions), timer_(timers, [this] { review(); }) {
  homes.open_anew = [this](const Home& home, const FileCall& call, const std::function<void(Answer)>& give) {
    if (call.maker) return give({.error = EACCES});  // It would be opened with the job's rights.
    const int flags = static_cast<int>(call.size) & (O_ACCMODE | O_APPEND | O_SYNC | O_TRUNC);
    home.open->file->call(
        {FileCall::Kind::describe},
        lifetime_.guard([=, this, job = home.open->job](const OrErrno<std::string>& described) {
          const auto old = decode<OpenFileStatus>(described.value_or(""));
          old ? open(job, *old, flags, give) : give({.error = EIO});
        }));
  };
  homes.on_held = [this](const StreamId& id) {
    for (Offer& offer : offers_) {
      if (static_cast<const Holding&>(*offer.stream).reference.end.stream != id) continue;
      offer.until = {};
      timer_.set_within(0s);
    }
  };
}

// Nothing is emptied until the path is known to lead to that file.
void NewOpenings::open(const Job& job, const OpenFileStatus& old, int flags,
                       const std::function<void(Answer)>& give) {
  const bool is_nameless = old.path.ends_with(removed_mark);
  // This machine may not have known that another has renamed it.
  const auto miss = [=, this](int error) {
    if (is_nameless || (error != ENOENT && error != ESTALE)) return give({.error = error});
    OpenFileStatus nameless = old;
    nameless.path += removed_mark;
    open(job, nameless, flags, give);
  };
  const auto check = [=, this](const std::shared_ptr<File>& file, const OrErrno<std::string>& described) {
    const auto found = decode<OpenFileStatus>(described.value_or(""));
    if (!found || !old.is_same_file(*found)) return miss(ESTALE);
    if ((flags & O_TRUNC) == 0) return offer({file, job, old.path}, flags, give);
    file->call({FileCall::Kind::truncate}, lifetime_.guard([=, this](const OrErrno<std::string>& emptied) {
      emptied ? offer({file, job, old.path}, flags, give) : give(answer_for(emptied));
    }));
  };
  const std::string name = is_nameless ? name_by_number(old.file.inode, old.path) : old.path;
  files_.open(
      job, name, flags & ~O_TRUNC, 0, lifetime_.guard([=, this](const OrErrno<std::shared_ptr<File>>& file) {
        if (!file) return miss(file.error() == EAGAIN ? ESTALE : file.error());
        (*file)->call({FileCall::Kind::describe}, lifetime_.guard([=](const OrErrno<std::string>& described) {
          check(*file, described);
        }));
      }));
}

void NewOpenings::offer(OpenFile file, int flags, const std::function<void(Answer)>& give) {
  const Stream stream = descriptions_.adopt(std::move(file), flags);
  offers_.push_back({stream, timers_.now() + offer_life});
  timer_.set_within(review_interval);
  give({.data = encode(static_cast<const Holding&>(*stream).reference)});
  if ((flags & O_APPEND) != 0) descriptions_.gather_log(stream, [] {});
}

void NewOpenings::take(const Stream& stream) {
  std::erase_if(offers_, [&](const Offer& offer) { return offer.stream == stream; });
}

void NewOpenings::review() {
  std::erase_if(offers_, [this](const Offer& offer) { return offer.until <= timers_.now(); });
  if (!offers_.empty()) timer_.set(review_interval);
}

}  // namespace vproc::streams
