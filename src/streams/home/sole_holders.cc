#include "streams/home/sole_holders.h"

#include <algorithm>

namespace vproc::streams {
namespace {

constexpr Duration shortest_pause = 2ms, longest_pause = 10s;

}  // namespace

struct SoleHolders::Want {
  static constexpr std::string_view name = "WantFile";
  StreamId file;
};

SoleHolders::SoleHolders(Roster& roster, Timers& timers, Post& post, Homes& homes, Handover& handover)
    : roster_(roster), timers_(timers), post_(post), homes_(homes), handover_(handover) {
  post.on<Want>([this](Incarnation from, const Want& want) { look_for_watchers({want.file, from}); });
}

void SoleHolders::ask_for(const std::shared_ptr<Holding>& file) {
  absl::erase_if(asked_, [](const auto& entry) { return entry.second.holding.expired(); });
  const Reference& reference = file->reference;
  const Instant now = timers_.now();
  Asked& asked = asked_.try_emplace(reference.end.stream, Asked{file, now, now}).first->second;
  if (now < asked.next || reference.is_locked) return;
  asked.next = now + std::clamp((now - asked.first) / 2, shortest_pause, longest_pause);
  post_.send(reference.address.home, Want{reference.end.stream});
}

std::shared_ptr<Home> SoleHolders::home_if_ready(const Wish& wish) const {
  auto home = homes_.find(wish.file);
  if (home == nullptr || wish.asker == roster_.self() || !home->has_regular_file() || !home->is_serving())
    return nullptr;
  const OpenFile& open = *home->open;
  if (open.is_locked || open.is_for_lock || open.seeks_keeper || open.may_be_clients()) return nullptr;
  const auto is_others = [&](JobId job) { return job != open.job.id; };
  if (open.log != nullptr &&
      (open.log.use_count() > 2 || std::ranges::any_of(open.log->borrowers, is_others)))
    return nullptr;
  return home->holders.in == absl::btree_set<Incarnation>{wish.asker} ? home : nullptr;
}

// A hot folder would take a file that we close for a finished one.
void SoleHolders::look_for_watchers(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return;
  home->open->file->call({FileCall::Kind::may_close_unseen},
                         lifetime_.guard([this, wish](const OrErrno<std::string>& may) {
                           if (may || may.error() != close_is_watched) look_for_programs(wish);
                         }));
}

// Real programs here are not counted as holders.
void SoleHolders::look_for_programs(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return;
  const OpenFile& open = *home->open;
  if (!open.record.is_lent && (open.log == nullptr || open.log->borrowers.empty())) return hand_over(wish);
  homes_.hooks->find_pipe_users(open.job.id, open.file->kernel_descriptor(),
                                lifetime_.guard([this, wish](bool has_reader, bool has_writer) {
                                  if (!has_reader && !has_writer) hand_over(wish);
                                }));
}

// A log then has no user here, so the new home becomes its keeper.
void SoleHolders::hand_over(const Wish& wish) {
  const auto home = home_if_ready(wish);
  if (home == nullptr) return;
  if (home->open->log != nullptr) home->open->log->borrowers.clear();
  // A drain may yet find a node that can open it.
  const auto forget_refusal = lifetime_.guard([this, wish] {
    if (const auto kept = homes_.find(wish.file)) kept->open->immovable = 0;
  });
  handover_.send_file(home, wish.asker.node, forget_refusal);
}

}  // namespace vproc::streams
