#include "jobs/scratch_folders.h"

#include <fmt/core.h>

#include <system_error>

#include "jobs/request_ids.h"

namespace vproc {
namespace {

constexpr Duration removal_patience = 1s, list_patience = 30s;

Job owner_of(const JobRecord& job) {
  return {.id = job.id, .uid = job.uid, .gid = job.scratch->gid, .groups = job.scratch->groups};
}

}  // namespace

ScratchFolders::ScratchFolders(Roster& roster, Timers& timers, Barrier& barrier, Kernel& kernel,
                               Ledger& ledger, FileSystem& files, std::string root, std::uint64_t seed)
    : roster_(roster),
      timers_(timers),
      kernel_(kernel),
      ledger_(ledger),
      files_(files),
      root_(std::move(root)),
      random_(seed) {
  if (!root_.empty()) barrier.on_settled([this] { adopt_from({}, {}); });
}

std::optional<JobScratch> ScratchFolders::choose(const Job& job, std::vector<std::string>& environment) {
  if (root_.empty()) return std::nullopt;
  const std::string path = fmt::format("{}/vp-{:016x}", root_, random_());
  std::erase_if(environment, [](const std::string& variable) { return variable.starts_with("TMPDIR="); });
  environment.push_back("TMPDIR=" + path);
  return JobScratch{path, job.gid, job.groups, roster_.self()};
}

void ScratchFolders::make(const JobRecord& job, std::function<void()> done) {
  if (!job.scratch) return done();
  const auto made = [this, job, done = std::move(done)](const OrErrno<local::Reply>& reply) {
    ledger_.await_end(job.id, [this, job](const Result<JobRecord>&) { remove(job, [] {}); });
    if (reply) return done();
    const std::string text = fmt::format("the job was not run, since its TMPDIR {} could not be made: {}",
                                         job.scratch->path, std::generic_category().message(reply.error()));
    kernel_.add_notice(job.id, {.text = text, .forbids_success = true});
    kernel_.kill(request_named(job.uid, random_()), {Scope::of(job.id), {.signal = SIGKILL, .uid = job.uid}},
                 [done](Result<>) { done(); });
  };
  files_.tend(owner_of(job), local::MakeFolder{job.scratch->path}, lifetime_.guard(made));
}

void ScratchFolders::remove(const JobRecord& job, std::function<void()> done) {
  if (!job.scratch) return done();
  const auto [entry, is_new] = removals_.try_emplace(job.id);
  Removal& removal = entry->second;
  const auto release = [&removal] {
    for (const auto& waiter : std::exchange(removal.waiters, {})) waiter();
  };
  removal.waiters.push_back(std::move(done));
  if (is_new) removal.patience.emplace(timers_, release);
  removal.patience->set_within(removal_patience);
  if (!is_new) return;
  files_.tend(owner_of(job), local::Remove{job.scratch->path},
              lifetime_.guard([this, id = job.id](const auto&) {
                const auto ended = removals_.extract(id);
                for (const auto& waiter : ended.mapped().waiters) waiter();
              }));
}

void ScratchFolders::adopt_from(JobId first, std::set<JobId> listed) {
  const std::vector<NodeId>& coordinators = roster_.view().coordinators;
  if (coordinators.empty() || coordinators.front() != roster_.here()) return;
  ledger_.list(first, list_patience, [this, first, listed = std::move(listed)](Result<JobPage> page) mutable {
    if (!page) return adopt_from(first, std::move(listed));
    for (const JobRecord& job : page->records) {
      if (!job.scratch || roster_.is_alive(job.scratch->remover)) continue;
      listed.insert(job.id);
      if (!adopted_.insert(job.id).second) continue;
      ledger_.await_end(job.id, [this, job](const Result<JobRecord>&) {
        to_remove_.push_back(job);
        if (to_remove_.size() == 1) remove_next_adopted();
      });
    }
    if (page->next) return adopt_from(*page->next, std::move(listed));
    adopted_ = std::move(listed);
  });
}

// One at a time, since the dead node may have begun a thousand jobs, and each removal acts as another user.
void ScratchFolders::remove_next_adopted() {
  remove(to_remove_.front(), [this] {
    to_remove_.pop_front();
    if (!to_remove_.empty()) remove_next_adopted();
  });
}

}  // namespace vproc
