#include "streams/home/sole_holders.h"

#include <sys/stat.h>

#include <algorithm>

namespace vproc::streams {
namespace {

constexpr std::uint32_t writes_before_asking = 4;
constexpr Duration shortest_pause = 2ms, longest_pause = 10s;
constexpr Duration look_interval = std::chrono::microseconds(500);
constexpr Duration homes_patience = 100ms, askers_patience = 250ms;

bool can_be_handed_over(const Reference& file) {
  return file.type == S_IFREG && file.writable && !file.is_locked && file.failure == 0;
}

// A side file's use is noted where it is made, so its home may move.
bool is_counted_at_home(const Holding& file) { return file.is_counted() && !file.is_counted_everywhere(); }

}  // namespace

struct SoleHolders::Want {
  static constexpr std::string_view name = "WantFile";
  StreamId file;
  Reason reason = Reason::writes;
  bool only_if_log = false;
};
struct SoleHolders::Kept {
  static constexpr std::string_view name = "FileKept";
  StreamId file;
};

SoleHolders::SoleHolders(Roster& roster, Timers& timers, Post& post, Homes& homes, Holdings& holdings,
                         Handover& handover)
    : roster_(roster),
      timers_(timers),
      post_(post),
      homes_(homes),
      handover_(handover),
      timer_(timers, [this] { review_all(); }) {
  post.on<Want>([this](Incarnation from, const Want& want) { on(from, want); });
  post.on<Kept>([&holdings](Incarnation, const Kept& kept) {
    Holding* file = holdings.find({kept.file, Direction::in});
    if (file != nullptr) file->wish.awaited_until = Instant();
  });
}

void SoleHolders::note_far_write(Holding& file, bool is_by_frame) {
  if (!can_be_handed_over(file.reference) || is_counted_at_home(file)) return;
  WishForHome& wish = file.wish;
  const Instant now = timers_.now();
  if (wish.writes == 0) wish.first_write = now;
  if (++wish.writes < writes_before_asking || now < wish.next) return;
  wish.next = now + std::clamp((now - wish.first_write) / 2, shortest_pause, longest_pause);
  post_.send(file.reference.address.home, Want{file.reference.end.stream, Reason::writes, !is_by_frame});
}

// A file that is read may be removed at its home, where only NFS's renaming keeps it for its readers.
bool SoleHolders::fetch(Holding& file, bool is_for_frame) {
  const Reference& reference = file.reference;
  if (!can_be_handed_over(reference) || reference.readable || is_counted_at_home(file)) return false;
  const auto home = homes_.find(reference.end.stream);
  std::optional<Instant>& until = file.wish.awaited_until;
  if (!until && home == nullptr) {
    until = timers_.now() + askers_patience;
    post_.send(reference.address.home, Want{reference.end.stream, Reason::start, !is_for_frame});
  }
  const bool has_come =
      home != nullptr && home->is_serving() && !home->moved_from && !home->open->seeks_keeper;
  return !has_come && timers_.now() < until.value_or(Instant());
}

void SoleHolders::on(Incarnation from, const Want& want) {
  const Wish wish{want.file, from, want.reason};
  if (want.reason != Reason::start) return look_for_watchers(wish);
  const auto home = homes_.find(want.file);
  const bool is_log =
      home != nullptr && home->open && (home->open->log != nullptr || home->open->seeks_keeper);
  if (want.only_if_log && !is_log) return post_.send(from, Kept{want.file});
  if (!awaited_.try_emplace(wish, Awaited{timers_.now() + homes_patience}).second) return;
  timer_.set_within(look_interval);
  review(wish);
}

// The asker's process has only just left this node, and what it has left here may still hold the file.
void SoleHolders::review(const Wish& wish) {
  const auto awaited = awaited_.find(wish);
  if (awaited == awaited_.end()) return;
  const bool is_late = timers_.now() >= awaited->second.until;
  const auto home = homes_.find(wish.file);
  if (awaited->second.is_under_way) {
    if (is_late || home == nullptr) awaited_.erase(awaited);
    return;
  }
  const auto is_third = [&](Incarnation node) { return node != wish.asker && node != roster_.self(); };
  if (is_late || home == nullptr || !home->has_regular_file() || home->open->was_found_shared ||
      std::ranges::any_of(home->holders.in, is_third))
    return decline(wish);
  if (!home->open->record.is_lent && home_if_ready(wish) != nullptr) return begin(wish);
  homes_.hooks->if_leavers_have_ended(home->open->job.id, lifetime_.guard([this, wish] { begin(wish); }));
}

void SoleHolders::review_all() {
  for (const auto& [wish, awaited] : decltype(awaited_)(awaited_)) review(wish);
  if (!awaited_.empty()) timer_.set_within(look_interval);
}

void SoleHolders::begin(const Wish& wish) {
  const auto awaited = awaited_.find(wish);
  if (awaited != awaited_.end() && !std::exchange(awaited->second.is_under_way, true))
    look_for_watchers(wish);
}

void SoleHolders::decline(const Wish& wish) {
  if (awaited_.erase(wish) == 0) return;
  const auto home = homes_.find(wish.file);
  if (home != nullptr && home->open) home->open->was_found_shared = true;
  post_.send(wish.asker, Kept{wish.file});
}

std::shared_ptr<Home> SoleHolders::home_if_ready(const Wish& wish) const {
  auto home = homes_.find(wish.file);
  if (home == nullptr || wish.asker == roster_.self() || !home->has_regular_file() || !home->is_serving())
    return nullptr;
  const OpenFile& open = *home->open;
  if (open.is_locked || open.seeks_keeper || open.is_for_lock || open.may_be_clients()) return nullptr;
  const auto is_others = [&](JobId job) { return job != open.job.id; };
  if (open.log != nullptr &&
      (open.log.use_count() > 2 || std::ranges::any_of(open.log->borrowers, is_others)))
    return nullptr;
  return home->holders.in == absl::btree_set<Incarnation>{wish.asker} ? home : nullptr;
}

// A hot folder would take a file that we close for a finished one.
void SoleHolders::look_for_watchers(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return decline(wish);
  home->open->file->call({FileCall::Kind::may_close_unseen},
                         lifetime_.guard([this, wish](const OrErrno<std::string>& may) {
                           if (!may && may.error() == close_is_watched) return decline(wish);
                           look_for_programs(wish);
                         }));
}

// Real programs here are not counted as holders.
void SoleHolders::look_for_programs(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return decline(wish);
  const OpenFile& open = *home->open;
  if (!open.record.is_lent && (open.log == nullptr || open.log->borrowers.empty())) return hand_over(wish);
  homes_.hooks->find_pipe_users(open.job.id, open.file->kernel_descriptor(),
                                lifetime_.guard([this, wish](StreamHooks::PipeUsers users) {
                                  if (users.has_reader || users.has_writer) return decline(wish);
                                  hand_over(wish);
                                }));
}

// A log then has no user here, so the new home becomes its keeper.
void SoleHolders::hand_over(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return decline(wish);
  OpenFile& open = *home->open;
  if (open.log != nullptr) open.log->borrowers.clear();
  const std::function<void()> if_refused = lifetime_.guard([this, wish] {
    const auto kept = homes_.find(wish.file);
    if (kept == nullptr) return;
    kept->open->immovable = 0;  // A drain may yet find a node that can open it.
    decline(wish);
  });
  if (!handover_.send_file(home, wish.asker.node, if_refused)) if_refused();
}

}  // namespace vproc::streams
