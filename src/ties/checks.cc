#include "ties/checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

namespace vproc::ties {
namespace {

constexpr std::size_t most_reviews_at_once = 64;
constexpr std::size_t bytes_at_once = 256 << 10;
constexpr std::size_t batches_compared = 16;  // Relatives ask one after another.

using Ended = std::vector<const Things::value_type*>;

// A thing that has been made again since the look has a later version.
void forget(Ties& ties, const Ended& ended, MemoryAccount& account) {
  for (const auto* entry : ended) {
    if (ties.things() == nullptr) return;
    const auto known = ties.things()->find(entry->first);
    if (known != ties.things()->end() && known->second == entry->second) ties.remove(entry->first, account);
  }
}

struct Looking {
  FileSystem& files;
  Lifetime& lifetime;
  Job job;
  std::shared_ptr<const Things> things;
  Things::const_iterator next;
  local::Look how;
  FileCallback<local::Reply> done;
  local::Reply reply;
};

void look_further(const std::shared_ptr<Looking>& looking) {
  local::Look piece{.stops_at_first = looking->how.stops_at_first};
  for (std::size_t bytes = 0; looking->next != looking->things->end() && bytes < bytes_at_once;
       ++looking->next) {
    piece.things.push_back(looking->next->first);
    bytes += Ties::footprint(piece.things.back());
  }
  const bool is_last = looking->next == looking->things->end();
  if (is_last) piece.flush = looking->how.flush;
  const auto answered = [looking, is_last](const OrErrno<local::Reply>& reply) {
    if (!reply) return looking->done(reply);
    std::ranges::copy(reply->exist, std::back_inserter(looking->reply.exist));
    const bool has_found = looking->how.stops_at_first && std::ranges::count(reply->exist, 1) != 0;
    if (is_last || has_found) return looking->done(looking->reply);
    look_further(looking);
  };
  looking->files.tend(looking->job, std::move(piece), looking->lifetime.guard(answered));
}

}  // namespace

void look_at(FileSystem& files, const Job& job, std::shared_ptr<const Things> things, local::Look how,
             Lifetime& lifetime, FileCallback<local::Reply> done) {
  if (things == nullptr) things = std::make_shared<const Things>();
  const auto first = things->begin();
  look_further(std::make_shared<Looking>(
      Looking{files, lifetime, job, std::move(things), first, std::move(how), std::move(done)}));
}

Checks::Checks(Timers& timers, Kernel& kernel, FileSystem& files)
    : kernel_(kernel),
      files_(files),
      start_timer_(timers, [this] { start_all(); }),
      review_timer_(timers, [this] { review(); }) {}

void Checks::check(Vproc& process, Purpose purpose, TieKeeper::OnChecked done) {
  const Ties& ties = Kernel::change_ties(process);
  const bool flushes = purpose == Purpose::leave && !ties.surroundings.written.empty();
  if (ties.things() == nullptr && !flushes) return done({});

  const auto recent =
      waiting_.end() - static_cast<std::ptrdiff_t>(std::min(waiting_.size(), batches_compared));
  auto same = std::find_if(recent, waiting_.end(), [&](const auto& other) {
    return other.first == purpose && other.second.things == ties.things() &&
           other.second.job.id == process.job().id;
  });
  if (same == waiting_.end()) same = waiting_.insert(same, {purpose, Batch{process.job(), ties.things()}});
  Batch& batch = same->second;
  batch.askers.push_back({process.pid(), std::move(done)});
  start_timer_.set_within(0s);
  if (flushes) batch.written.insert(ties.surroundings.written.begin(), ties.surroundings.written.end());
}

void Checks::start_all() {
  for (auto& [purpose, waiting] : std::exchange(waiting_, {})) {
    const auto batch = std::make_shared<const Batch>(std::move(waiting));
    local::Look look{.stops_at_first = purpose != Purpose::sweep,
                     .flush = {batch->written.begin(), batch->written.end()}};
    ++under_way_;
    look_at(files_, batch->job, batch->things, std::move(look), lifetime_, [this, batch](const auto& reply) {
      --under_way_;
      conclude(*batch, reply);
    });
  }
}

void Checks::conclude(const Batch& batch, const OrErrno<local::Reply>& reply) {
  if (!reply) {
    // A file server may give such an error only once, so the writer's own close may now succeed.
    constexpr std::array refusals{ENOSPC, EDQUOT, EFBIG, EIO};
    if (!batch.written.empty() && std::ranges::count(refusals, reply.error()) != 0) {
      kernel_.add_notice(batch.job.id, {"bytes that were written to a file could not be stored: " +
                                        std::generic_category().message(reply.error())});
    }
    const std::string reason =
        "its files cannot be checked or flushed: " + std::generic_category().message(reply.error());
    for (const Asker& asker : batch.askers) asker.done(reason);
    return;
  }
  Ended ended;
  const Things::value_type* first_alive = nullptr;
  if (batch.things != nullptr) {
    std::size_t index = 0;
    for (const auto& entry : *batch.things) {
      const bool has_ended = index < reply->exist.size() && reply->exist[index] == 0;
      ++index;
      if (has_ended) ended.push_back(&entry);
      if (!has_ended && first_alive == nullptr) first_alive = &entry;
    }
  }
  // Relatives who shared a table share what is left of it.
  std::map<std::shared_ptr<const Things>, Ties> pruned;
  const auto prune = [&](Vproc& holder) {
    if (ended.empty() || Kernel::ties_of(holder) == nullptr) return;
    Ties& ties = Kernel::change_ties(holder);
    const auto [result, is_new] = pruned.try_emplace(ties.things());
    if (is_new) {
      result->second.share_things_of(ties);
      forget(result->second, ended, holder.memory());
      pruned[result->second.things()].share_things_of(result->second);
    }
    ties.share_things_of(result->second);
  };
  for (const Asker& asker : batch.askers) {
    // The parent's record is where later children get theirs.
    Vproc* process = kernel_.find(asker.process);
    for (Vproc* holder : {process, process != nullptr ? kernel_.find(process->ppid()) : nullptr}) {
      if (holder != nullptr) prune(*holder);
    }
    asker.done(first_alive != nullptr ? Ties::reason(first_alive->first, first_alive->second, asker.process)
                                      : "");
  }
}

void Checks::review() {
  std::vector<Vproc*> tied = kernel_.residents();
  std::erase_if(tied, [](const Vproc* process) {
    const Ties* ties = Kernel::ties_of(*process);
    return ties == nullptr || ties->things() == nullptr;
  });
  if (tied.empty()) return;
  watch();
  if (size() >= most_reviews_at_once) return;
  std::ranges::rotate(tied, std::ranges::upper_bound(tied, last_reviewed_, {}, &Vproc::pid));
  for (Vproc* process : tied) {
    if (size() >= most_reviews_at_once) break;
    last_reviewed_ = process->pid();
    check(*process, Purpose::find_tie, [](const std::string&) {});
  }
}

}  // namespace vproc::ties
