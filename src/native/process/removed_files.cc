#include "native/process/removed_files.h"

#include <algorithm>

#include "agent/orders.h"
#include "native/process/services.h"

namespace vproc::native {
namespace {

// So many small files are not worth a question to the whole job.
constexpr std::size_t most_left_to_job = 1024, largest_left_to_job = 1 << 20;
constexpr std::size_t most_in_question = 100;
constexpr Duration weighing_period = 500ms;
constexpr Duration shortest_pause = 100ms, least_pause_for_user = 2s, longest_pause = 15s;

}  // namespace

RemovedFiles::RemovedFiles(Services& services)
    : services_(services),
      timer_(services.timers, [this] { ask(); }),
      weighing_timer_(services.timers, [this] { weigh_closed(); }) {}

void RemovedFiles::tell_of_chores() {
  const bool has_any = !kept_.empty() || !open_.empty() || is_weighing_;
  if (std::exchange(has_chores_, has_any) != has_any) services_.agent.channel().send(agent::Chores{has_any});
}

void RemovedFiles::add(files::Tmpdir::Kept file) {
  if (file.size <= largest_left_to_job && ++left_to_job_ <= most_left_to_job) return;
  kept_.push_back(std::move(file));
  tell_of_chores();
  last_added_at_ = services_.timers.now();
  if (reply_ == nullptr) timer_.set_within(shortest_pause);
}

void RemovedFiles::add_once_closed(files::Tmpdir::Kept file) {
  open_.push_back(std::move(file));
  tell_of_chores();
  weighing_timer_.set_within(weighing_period);
}

void RemovedFiles::weigh_closed() {
  if (open_.empty()) return;
  weighing_timer_.set(weighing_period);
  if (is_weighing_) return;
  std::set<std::uint64_t> held;
  for (const procfs::Inode& file : services_.open_files()) held.insert(file.number);
  const auto closed =
      std::ranges::partition(open_, [&](const auto& file) { return held.contains(file.inode); });
  if (closed.empty()) return;
  using Files = std::vector<files::Tmpdir::Kept>;
  const Files due(closed.begin(), closed.end());
  open_.erase(closed.begin(), closed.end());
  is_weighing_ = true;
  const auto weigh = [due] {
    OrErrno<Files> weighed = due;
    for (files::Tmpdir::Kept& file : *weighed) file.weigh();
    return weighed;
  };
  services_.agent.workers().run(std::hash<const void*>()(this), weigh,
                                [this, due](const OrErrno<Files>& weighed) {
                                  services_.make_token([this, all = weighed.value_or(due)] {
                                    for (const files::Tmpdir::Kept& file : all) add(file);
                                    is_weighing_ = false;
                                    tell_of_chores();
                                  });
                                });
}

void RemovedFiles::adopt() {
  const auto& shared = services_.shared_paths();
  if (shared == nullptr || !shared->tmpdir().has_been_used() || std::exchange(has_adopted_, true)) return;
  using Found = OrErrno<std::vector<files::Tmpdir::Kept>>;
  const auto list = [shared] { return Found(shared->tmpdir().kept_files()); };
  services_.agent.workers().run(std::hash<const void*>()(this), list, [this](const Found& found) {
    if (!found) return;
    services_.make_token([this, found] {
      for (const files::Tmpdir::Kept& file : *found) {
        if (file.size > largest_left_to_job) add(file);
      }
    });
  });
}

void RemovedFiles::ask() {
  if (!services_.adjustments.has_room()) return timer_.set(shortest_pause);
  std::vector<std::uint64_t> inodes(std::min(kept_.size(), most_in_question));
  for (std::size_t i = 0; i < inodes.size(); ++i) inodes[i] = kept_[i].inode;
  procview::Ask question;
  question.adjustment = {.call = who_has_files, .input = encode(inodes), .is_about_files = true};
  auto answered = services_.make_token([this, asked = inodes.size()] { release_unused(asked); });
  reply_ = services_.adjustments.start(std::move(question), [answered] {});
}

// The answer names only the last file that is in use, so those before it are asked about again.
// A job with no real program gives no outcome, and a silent node an error.
void RemovedFiles::release_unused(std::size_t asked) {
  const std::int64_t last_used = std::exchange(reply_, nullptr)
                                     ->value_or(procview::Adjusted{})
                                     .outcome.value_or(procview::Outcome{})
                                     .result;
  // A file that has been in use for long will probably stay so, and each question visits the whole job.
  const Duration pause_for_user =
      std::clamp((services_.timers.now() - last_added_at_) / 8, least_pause_for_user, longest_pause);
  if (last_used < 0) return timer_.set(pause_for_user);
  const std::size_t first_unused = std::min<std::size_t>(last_used, asked);
  for (std::size_t i = 0; i < asked; ++i) {
    files::Tmpdir::Kept file = std::move(kept_.front());
    kept_.pop_front();
    if (i < first_unused) {
      kept_.insert(kept_.end() - static_cast<std::ptrdiff_t>(i + 1 == first_unused ? i : 0), std::move(file));
      continue;
    }
    const auto remove = [file] {
      file.remove();
      return OrErrno<int>();
    };
    services_.agent.workers().run(std::hash<const void*>()(this), remove, [](const OrErrno<int>&) {});
  }
  if (kept_.empty()) return tell_of_chores();
  timer_.set(first_unused == 0 ? shortest_pause : pause_for_user);
}

}  // namespace vproc::native
