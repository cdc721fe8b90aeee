#include "jobs/ledger/orphan_watch.h"

#include "base/invariant.h"
#include "jobs/ledger/notice_board.h"

namespace vproc::ledger {
namespace {

// Most orphans of a Ctrl-C have ended by then, and so cost no message.
constexpr Duration telling_delay = 10ms;

}  // namespace

struct OrphanWatch::Orphans {
  static constexpr std::string_view name = "JobsWithOrphans";
  std::set<JobId> jobs;  // All of them, so that each message replaces the last.
};

OrphanWatch::OrphanWatch(Context& context, Scribe& scribe, const Shelf& shelf)
    : context_(context), scribe_(scribe), shelf_(shelf), timer_(context.timers, [this] { tell(); }) {
  context.kernel.hooks().orphans_changed = std::bind_front(&OrphanWatch::note, this);
  context.post.on<Orphans>([this](Incarnation from, Orphans&& news) {
    elsewhere_.erase(from);
    if (!news.jobs.empty()) elsewhere_[from] = std::move(news.jobs);
  });
}

void OrphanWatch::note(JobId job, bool has_orphans) {
  if (has_orphans) {
    here_.insert(job);
  } else {
    here_.erase(job);
  }
  timer_.set_within(has_orphans || told_.empty() ? telling_delay : 0ms);
}

void OrphanWatch::tell() {
  if (!here_.empty()) told_.insert(context_.coordinators().begin(), context_.coordinators().end());
  for (const NodeId node : told_) {
    if (context_.roster.is_up(node)) context_.post.send(node, Orphans{here_}, Urgency::prompt, Bearing::none());
  }
  if (here_.empty()) told_.clear();
}

void OrphanWatch::on_view_change() {
  tell();
  const auto is_dead = [this](const auto& entry) { return !context_.roster.is_alive(entry.first); };
  for (const auto& entry : elsewhere_) {
    if (!is_dead(entry)) continue;
    for (const JobId job : entry.second) {
      const Shelf::Entry* listed = shelf_.find(job);
      if (listed == nullptr || listed->record().ended) continue;
      RARE("orphans are killed by node failure");
      JobRecord news{.id = job};
      news.notices.add(killed_with(entry.first.node));
      scribe_.submit(std::move(news));
    }
  }
  std::erase_if(elsewhere_, is_dead);
}

}  // namespace vproc::ledger
