#include "ties/checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

namespace vproc::ties {
namespace {

constexpr std::size_t most_reviews_at_once = 64;
constexpr std::size_t batches_compared = 16;  // Relatives ask one after another.

using Ended = std::vector<const Things::value_type*>;

// A thing that has been made again since the look has a later version.
void forget(Vproc& process, const Ended& ended) {
  if (Kernel::ties_of(process) == nullptr) return;
  Ties& ties = Kernel::change_ties(process);
  for (const auto* entry : ended) {
    if (ties.things() == nullptr) return;
    const auto known = ties.things()->find(entry->first);
    if (known != ties.things()->end() && known->second == entry->second)
      ties.remove(entry->first, process.memory());
  }
}

}  // namespace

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
    if (batch->things != nullptr) {
      for (const auto& [thing, bond] : *batch->things) look.things.push_back(thing);
    }
    ++under_way_;
    files_.tend(batch->job, std::move(look), lifetime_.guard([this, batch](const auto& reply) {
      --under_way_;
      conclude(*batch, reply);
    }));
  }
}

void Checks::conclude(const Batch& batch, const OrErrno<local::Reply>& reply) {
  if (!reply) {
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
  for (const Asker& asker : batch.askers) {
    // The parent's record is where later children get theirs.
    Vproc* process = kernel_.find(asker.process);
    for (Vproc* holder : {process, process != nullptr ? kernel_.find(process->ppid()) : nullptr}) {
      if (holder != nullptr) forget(*holder, ended);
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
