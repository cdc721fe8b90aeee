#include "jobs/scratch_folders.h"

#include <fmt/core.h>
#include <sha2.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <system_error>

#include "frames/kept_notes.h"
#include "jobs/last_attempt.h"
#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration removal_patience = 1s, list_patience = 30s, look_interval = 50ms, pause_in_shortage = 1s;

struct MakeScratch {
  static constexpr std::string_view name = "MakeScratch";
  JobScratch folder;
  Job owner;
};

std::uint64_t hash_of(const void* bytes, std::size_t size) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA2_CTX context;
  SHA256Init(&context);
  SHA256Update(&context, static_cast<const std::uint8_t*>(bytes), size);
  SHA256Final(hash.data(), &context);
  return boost::endian::load_little_u64(hash.data());
}

// It is made first, so its name must tell nothing of the folder's.
std::string marker_of(const JobRecord& job) {
  const std::string& path = job.scratch->path;
  return fmt::format("{}/.vp-{:016x}", path.substr(0, path.rfind('/')), hash_of(path.data(), path.size()));
}

}  // namespace

ScratchFolders::ScratchFolders(Roster& roster, Timers& timers, Post& post, Kernel& kernel, Ledger& ledger,
                               FileSystem& files, std::string root, std::uint64_t seed)
    : roster_(roster),
      timers_(timers),
      post_(post),
      kernel_(kernel),
      ledger_(ledger),
      files_(files),
      root_(std::move(root)),
      seed_(seed) {
  if (!root_.empty()) {
    roster.on_change([this](const ViewChange&) {
      adopt();
      remove_next_adopted();
    });
  }
  post.on<MakeScratch>([this](Incarnation, const MakeScratch& order) {
    make({.id = order.owner.id, .uid = order.owner.uid, .scratch = order.folder}, order.owner, [] {});
  });
}

// Earlier ones tell nothing of it, so nobody can take a folder's name first.
std::uint64_t ScratchFolders::next_secret() {
  const std::array input{seed_, ++secrets_};
  return hash_of(input.data(), sizeof input);
}

std::string ScratchFolders::choose() {
  return root_.empty() ? "" : fmt::format("{}/vp-{:016x}", root_, next_secret());
}

std::string ScratchFolders::choose_for_receipts(std::string_view otherwise) {
  return fmt::format("{}/.vp-receipts-{:016x}", root_.empty() ? otherwise : root_, next_secret());
}

void ScratchFolders::warn_of_twins(const Job& job, const std::string& host,
                                   const std::vector<std::string>& names) {
  if (names.empty() || root_.empty()) return;
  awaiting_twins_[job.id] = [] {};
  const auto let_job_begin =
      at_most_a_second([this, id = job.id] { awaiting_twins_.extract(id).mapped()(); });
  local::Look look;
  for (const std::string& name : names) look.things.push_back({Thing::Kind::file, name});
  const auto seen = [=, this, id = job.id](const OrErrno<local::Reply>& reply) {
    for (std::size_t i = 0; reply && i < std::min(reply->exist.size(), names.size()); ++i) {
      if (reply->exist[i] == 0) continue;
      kernel_.add_notice(
          id, {.text = fmt::format("{} and the farm each have a {}; the job sees the farm's", host, names[i]),
               .forbids_success = false});
    }
    let_job_begin();
  };
  files_.tend(job, std::move(look), lifetime_.guard(seen));
}

void ScratchFolders::await_twins(JobId job, std::function<void()> done) {
  const auto look = awaiting_twins_.find(job);
  if (look == awaiting_twins_.end()) return done();
  look->second = std::move(done);
}

std::function<void()> ScratchFolders::at_most_a_second(std::function<void()> then) {
  const auto once = [this, number = ++last_deadline_, then = std::move(then)] {
    if (const auto deadline = deadlines_.extract(number)) then();
  };
  deadlines_[last_deadline_].emplace(timers_, once).set(1s);
  return once;
}

void ScratchFolders::make(const JobRecord& job, const Job& owner, std::function<void()> done) {
  if (!job.scratch) return done();
  if (job.scratch->remover != roster_.self()) {
    post_.send(job.scratch->remover, MakeScratch{*job.scratch, owner});
    return done();
  }
  if (kernel_.hooks().ties != nullptr) done = at_most_a_second(std::move(done));
  const auto made = [this, job, owner, done = std::move(done)](const OrErrno<local::Reply>& reply) {
    if (!reply && (reply.error() == ENOSPC || reply.error() == EDQUOT)) {
      make_later(job, owner);
      return done();
    }
    shortages_.erase(job.id);
    if (reply) {
      inodes_[job.id] = reply->inode;
      const auto on_end = [this, job](const Result<JobRecord>& ended) {
        if (inodes_.contains(job.id)) await_removal(ended.value_or(job), [] {});
      };
      ledger_.await_end(job.id, on_end, Urgency::lazy);
      return done();
    }
    // The folder may have been made, and only the answer lost.
    if (reply.error() != EEXIST) remove(job, std::nullopt, [] {});
    const std::string text = fmt::format("the job was not run, since its TMPDIR {} could not be made: {}",
                                         job.scratch->path, std::generic_category().message(reply.error()));
    kernel_.add_notice(job.id, {.text = text, .forbids_success = true});
    kernel_.kill(request_named(job.uid, next_secret()),
                 {Scope::of(job.id), {.signal = SIGKILL, .uid = job.uid}}, [done](Result<>) { done(); });
  };
  files_.tend(owner, local::MakeFolder{job.scratch->path, marker_of(job)}, lifetime_.guard(made));
}

// The job runs meanwhile, and those that use the folder wait. One of them may be the first to find room, so
// the last try comes after the job's end.
void ScratchFolders::make_later(const JobRecord& job, const Job& owner) {
  const auto [entry, is_new] = shortages_.try_emplace(job.id);
  if (entry->second.was_last_try) return void(shortages_.erase(entry));
  if (is_new) {
    entry->second.timer.emplace(timers_, [=, this, &shortage = entry->second] {
      shortage.was_last_try = shortage.has_job_ended;
      make(JobRecord(job), Job(owner), [] {});
    });
    const auto on_end = [this, id = job.id](const Result<JobRecord>&) {
      if (shortages_.contains(id)) shortages_.at(id).has_job_ended = true;
    };
    ledger_.await_end(job.id, on_end, Urgency::lazy);
  }
  entry->second.timer->set(pause_in_shortage);
}

void ScratchFolders::await_removal(const JobRecord& job, std::function<void()> done) {
  if (!job.scratch) return done();
  if (const auto made = inodes_.extract(job.id))
    return remove_unless_kept(job, made.mapped(), std::move(done));
  const bool is_under_way = removals_.contains(job.id);
  wait_for(job.id, std::move(done));
  if (!is_under_way) watch(job, removal_patience / look_interval);
}

void ScratchFolders::wait_for(JobId job, std::function<void()> done) {
  Removal& removal = removals_[job];
  const auto release = [&removal] {
    for (const auto& waiter : std::exchange(removal.waiters, {})) waiter();
  };
  removal.waiters.push_back(std::move(done));
  if (!removal.patience) removal.patience.emplace(timers_, release);
  removal.patience->set_within(removal_patience);
}

void ScratchFolders::remove(const JobRecord& job, std::optional<std::uint64_t> inode,
                            std::function<void()> done) {
  wait_for(job.id, std::move(done));
  files_.tend(job.owner_of(*job.scratch), local::Remove{job.scratch->path, inode, marker_of(job)},
              lifetime_.guard([this, id = job.id](const auto&) { conclude(id); }));
}

// A kept frame may go on using it in the job's later attempts.
void ScratchFolders::remove_unless_kept(const JobRecord& job, std::optional<std::uint64_t> inode,
                                        std::function<void()> done) {
  if (!job.background || (!job.successor && !job.is_owed_rerun())) return remove(job, inode, std::move(done));
  wait_for(job.id, std::move(done));
  const auto seen = [=, this](const OrErrno<local::Reply>& reply) {
    if (reply && reply->exist == std::vector<std::uint8_t>{0}) return remove(job, inode, [] {});
    conclude(job.id);
    await_last_attempt(ledger_, job.id, [=, this] { remove(job, inode, [] {}); });
  };
  const std::string mark = job.scratch->path + std::string(frames::mark_of_kept_frames);
  files_.tend(job.owner_of(*job.scratch), local::Look{{{Thing::Kind::file, mark}}}, lifetime_.guard(seen));
}

// Another node removes it.
void ScratchFolders::watch(const JobRecord& job, int looks_left) {
  const auto seen = [=, this](const OrErrno<local::Reply>& reply) {
    const auto removal = removals_.find(job.id);
    if (removal == removals_.end()) return;
    if (!reply || reply->exist != std::vector<std::uint8_t>{1} || looks_left == 0) return conclude(job.id);
    removal->second.next_look.emplace(timers_, [=, this] { watch(JobRecord(job), looks_left - 1); });
    removal->second.next_look->set(look_interval);
  };
  files_.tend(job.owner_of(*job.scratch), local::Look{{{Thing::Kind::file, job.scratch->path}}},
              lifetime_.guard(seen));
}

void ScratchFolders::conclude(JobId job) {
  const auto ended = removals_.extract(job);
  if (!ended) return;
  for (const auto& waiter : ended.mapped().waiters) waiter();
}

bool ScratchFolders::is_first_coordinator() const {
  const std::vector<NodeId>& coordinators = roster_.view().coordinators;
  return !coordinators.empty() && coordinators.front() == roster_.here();
}

void ScratchFolders::adopt() {
  if (is_listing_ || std::max(roster_.last_loss(), roster_.view().seated_in) <= listed_in_) return;
  listed_in_ = roster_.view().number;
  adopt_from({}, {});
}

void ScratchFolders::adopt_from(JobId first, std::set<JobId> listed) {
  is_listing_ = is_first_coordinator();
  if (!is_listing_) return;
  ledger_.list(first, list_patience, [this, first, listed = std::move(listed)](Result<JobPage> page) mutable {
    if (!page) return adopt_from(first, std::move(listed));
    for (const JobRecord& job : page->records) {
      if (!job.scratch || roster_.is_alive(job.scratch->remover)) continue;
      listed.insert(job.id);
      if (!adopted_.insert(job.id).second) continue;
      ledger_.await_end(job.id, [this, job](const Result<JobRecord>& ended) {
        to_remove_.push_back(ended.value_or(job));
        remove_next_adopted();
      });
    }
    if (page->next) return adopt_from(*page->next, std::move(listed));
    adopted_ = std::move(listed);
    is_listing_ = false;
    adopt();
  });
}

// One at a time, since the dead node may have begun a thousand jobs, and each removal acts as another user.
// Whoever takes the seat adopts them too, so the drain of a node that has left it does not wait for them.
void ScratchFolders::remove_next_adopted() {
  if (is_removing_adopted_ || to_remove_.empty() || !is_first_coordinator()) return;
  is_removing_adopted_ = true;
  remove_unless_kept(to_remove_.front(), std::nullopt, [this] {
    to_remove_.pop_front();
    is_removing_adopted_ = false;
    remove_next_adopted();
  });
}

}  // namespace vproc
