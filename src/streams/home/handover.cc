#include "streams/home/handover.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/invariant.h"

namespace vproc::streams {

struct Handover::Adopt {
  static constexpr std::string_view name = "AdoptStream";
  StreamId id;
  std::uint32_t moves = 0;
  Holders holders;
  std::variant<ByteQueue, std::pair<Job, FilePlace>> contents;
};
struct Handover::Adopted {
  static constexpr std::string_view name = "StreamAdopted";
  StreamId id;
  int error = 0;
};

Handover::Handover(Roster& roster, Post& post, Homes& homes, FileSystem& files)
    : roster_(roster), post_(post), homes_(homes), files_(files) {
  post.on<Adopt>([this](Incarnation from, Adopt offer) { adopt(from, std::move(offer)); });
  post.on<Adopted>([this](Incarnation from, Adopted outcome) { conclude(from, outcome); });
  roster.on_change([this](const ViewChange& change) {
    if (change.died.any()) on_view_change();
  });
}

void Handover::evacuate(const std::function<NodeId()>& choose, const absl::btree_set<JobId>& keep_files_of) {
  for (const auto& [id, home] : Homes::Table(homes_.all())) {
    if (home->moving_to || home->is_held_by(roster_.self())) continue;
    if (home->open && keep_files_of.contains(home->open->job.id)) continue;
    if (home->in_kernel && keep_files_of.contains(home->in_kernel->job)) continue;
    if (home->in_kernel) homes_.take_from_kernel(*home);
    if (const Member* to = destination(*home, choose)) offer(home, {to->node, to->since});
  }
}

const Member* Handover::destination(const Home& home, const std::function<NodeId()>& choose) const {
  const auto suitable = [&](NodeId node) {
    return node != roster_.here() && roster_.accepts_work(node) ? roster_.find(node) : nullptr;
  };
  for (const Direction side : both_sides) {
    for (const Incarnation holder : home.holders[side]) {
      if (const Member* member = suitable(holder.node)) return member;
    }
  }
  return suitable(choose());
}

void Handover::offer(const std::shared_ptr<Home>& home, Incarnation to) {
  home->moving_to = to;
  if (!home->open) return post_.send(to, Adopt{home->id, home->moves + 1, home->holders, home->bytes});
  home->open->file->locate([this, to, weak = std::weak_ptr(home)](OrErrno<FilePlace> place) {
    const auto file = weak.lock();
    if (file == nullptr || file->moving_to != to) return;
    if (!place) return conclude(to, {file->id, place.error()});
    post_.send(to, Adopt{file->id, file->moves + 1, file->holders, std::pair(file->open->job, *place)});
  });
}

void Handover::adopt(Incarnation from, Adopt offer) {
  if (!roster_.is_open(roster_.here())) return post_.send(from, Adopted{offer.id, EAGAIN});
  auto home = std::make_shared<Home>(
      Home{.id = offer.id, .moves = offer.moves, .holders = std::move(offer.holders), .moved_from = from});
  const auto accept = [this, home, from] {
    homes_.arrive(home);
    post_.send(from, Adopted{home->id});
    if (!roster_.is_alive(from)) on_view_change();
  };
  if (auto* bytes = std::get_if<ByteQueue>(&offer.contents)) {
    home->bytes = std::move(*bytes);
    return accept();
  }
  const auto& [job, place] = std::get<1>(offer.contents);
  home->open = std::make_unique<OpenFile>(OpenFile{nullptr, job, place.path});
  reopen(job, place, lifetime_.guard([=, this](OrErrno<std::shared_ptr<File>> file) {
    if (!file) return post_.send(from, Adopted{home->id, file.error()});
    home->open->file = *file;
    accept();
  }));
}

// The inode tells whether the path means the same file here as it did there.
void Handover::reopen(const Job& job, const FilePlace& place, FileCallback<std::shared_ptr<File>> done) {
  const int flags = place.flags & ~(O_CREAT | O_EXCL | O_TRUNC);
  files_.open(job, place.path, flags, 0, [=](OrErrno<std::shared_ptr<File>> file) {
    if (!file) return done(file);
    (*file)->seek(static_cast<std::int64_t>(place.offset), SEEK_SET, [](const auto&) {});
    (*file)->locate([=](OrErrno<FilePlace> found) {
      const bool same = found && found->inode == place.inode && found->offset == place.offset;
      done(same ? file : tl::unexpected(ESTALE));
    });
  });
}

void Handover::conclude(Incarnation to, const Adopted& outcome) {
  const auto home = homes_.find(outcome.id);
  if (home == nullptr || home->moving_to != to) return;
  if (outcome.error == 0) return homes_.depart(*home, {to, home->moves + 1});
  if (home->open) home->open->immovable = outcome.error;
  homes_.resume(*home);
}

void Handover::on_view_change() {
  for (const auto& [id, home] : Homes::Table(homes_.all())) {
    if (home->moving_to && !roster_.is_alive(*home->moving_to)) {
      RARE("streams: a new home dies before it has taken over");
      homes_.resume(*home);
    }
    if (home->moved_from && !roster_.is_alive(*home->moved_from)) {
      RARE("streams: a new home announces itself for a dead one");
      home->moved_from.reset();
      homes_.announce(*home, {roster_.self(), home->moves});
    }
  }
}

std::vector<std::string> Handover::homes_here() const {
  std::vector<std::string> names;
  for (const auto& [id, home] : homes_.all()) {
    std::string name =
        home->open ? fmt::format("{} of job {}", home->open->path, home->open->job.id.number) : "a pipe";
    if (home->is_held_by(roster_.self())) {
      name += ", open in a process that is still here";
    } else if (home->open && home->open->immovable != 0) {
      name += ", which cannot be opened on another node: " +
              std::generic_category().message(home->open->immovable);
    }
    names.push_back(std::move(name));
  }
  if (homes_.is_lingering()) names.emplace_back("streams whose holders are learning their new homes");
  return names;
}

}  // namespace vproc::streams
