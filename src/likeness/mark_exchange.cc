#include "likeness/mark_exchange.h"

#include <algorithm>
#include <climits>
#include <numeric>

namespace vproc::likeness {
namespace {

constexpr Duration marks_life = 1s, review_period = 100ms;
constexpr std::size_t largest_inventory = 8 << 20, most_in_all = 32 << 20;

}  // namespace

struct MarkExchange::Told {
  static constexpr std::string_view name = "Marks";
  std::uint64_t id = 0;
  Marks marks;
};

MarkExchange::MarkExchange(const Roster& roster, Timers& timers, Post& post, Comparer& comparer,
                           const FarmsMounts& mounts, TakeStock take_stock)
    : roster_(roster),
      timers_(timers),
      post_(post),
      comparer_(comparer),
      mounts_(mounts),
      take_stock_(std::move(take_stock)) {
  post.on<Told>([this](Incarnation from, const Told& told) { on(from, told); });
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    Queue& queue = queues_.try_emplace(ask.job.id, Queue{timers_.now()}).first->second;
    queue.last_asked_at = timers_.now();
    queue.asks.emplace_back(from, ask);
    review_timer_.set_within(marks_life);
    serve(ask.job.id);
  });
}

void MarkExchange::fetch(const Vproc& process, const MarksWanted& wanted, Done done) {
  const Job& job = process.job();
  const NodeId source = comparer_.source_of_marks(process, wanted.is_for_tags);
  if (roster_.is_suspect(source))
    return done({{wanted.item.key(), comparer_.known().mark_of(job.id, wanted.item.key())}});
  // Programs that start together want the same, and one model must answer all of a shot's machines.
  for (auto& [id, earlier] : fetches_) {
    if (earlier.job != job.id || earlier.item != wanted.item.key() || !earlier.is_from_model ||
        earlier.source != roster_.incarnation_of(source))
      continue;
    earlier.sharers.push_back(std::move(done));
    return;
  }
  Ask ask{++last_id_, job, wanted};
  for (const auto& [mount, holder] : mounts_.lacked()) ask.lacked.push_back(mount);
  fetches_[ask.id] = {.job = job.id,
                      .source = roster_.incarnation_of(source),
                      .ancestors = comparer_.node_of_ancestors(process),
                      .is_from_model = roster_.find(source)->machine == job.home,
                      .item = wanted.item.key(),
                      .sharers = {std::move(done)}};
  post_.send(roster_.incarnation_of(source), ask);
  review_timer_.set_within(review_period);
}

void MarkExchange::Fetch::finish(const Marks& marks) const {
  for (const Done& done : sharers) done(marks);
}

void MarkExchange::on(Incarnation from, const Told& told) {
  const auto found = fetches_.find(told.id);
  if (found == fetches_.end() || found->second.source != from) return;
  const Fetch fetch = std::move(fetches_.extract(found).mapped());
  fetch.finish(told.marks);
  if (fetch.is_from_model)
    comparer_.remember(fetch.job, told.marks, fetch.ancestors != from.node ? fetch.ancestors : no_node);
}

void MarkExchange::serve(JobId job) {
  Queue& queue = queues_.at(job);
  while (!queue.asks.empty() && !queue.is_taking_stock) {
    const Ask& ask = queue.asks.front().second;
    const Instant now = timers_.now(), since = std::max(queue.first_asked_at, now - marks_life);
    const Stocktaking order = inventory_of(ask.job.uid).plan(ask.wanted.item, ask.wanted.reach, since);
    if (order.lines.empty()) {
      answer_first(queue, since);
      continue;
    }
    queue.is_taking_stock = true;
    const auto on_taken = [=, this, &queue, user = ask.job.uid,
                           most = order.lines.size() + order.neighbours](OrErrno<std::vector<Line>> lines) {
      const auto is_too_long = [](const Line& line) { return line.item.path.size() > PATH_MAX; };
      if (lines && lines->size() <= most && std::ranges::none_of(*lines, is_too_long))
        inventory_of(user).note(std::move(*lines), now);
      answer_first(queue, since);
      queue.is_taking_stock = false;
      // A failure may come at once, and so inside this loop.
      if (lines) return serve(job);
      review_timer_.set_within(0s);
    };
    take_stock_(Job(ask.job), order, lifetime_.guard(on_taken));
  }
}

void MarkExchange::answer_first(Queue& queue, Instant since) {
  const Incarnation asker = queue.asks.front().first;
  const Ask ask = std::move(queue.asks.front().second);
  queue.asks.pop_front();
  const MarksWanted& wanted = ask.wanted;
  const bool stands_in = !wanted.is_for_tags && ask.job.home != roster_.machine();
  Told told{ask.id, {{wanted.item.key(), no_mark}}};  // A later one replaces it.
  for (const Line* line : inventories_[ask.job.uid].inventory.lines_near(wanted.item, wanted.reach, since)) {
    const auto is_in_doubt = [line](const std::string& mount) {
      return line->item.depends_on(mount) ||
             (line->mark == mark_of_nothing && mounts::is_at_or_below(mount, line->item.path));
    };
    const Mark mark =
        stands_in ? comparer_.known_of(ask.job).as_on_model(ask.job.id, line->item, line->mark) : line->mark;
    told.marks.emplace_back(line->item.key(), std::ranges::any_of(ask.lacked, is_in_doubt) ? no_mark : mark);
  }
  post_.send(asker, told);
}

Inventory& MarkExchange::inventory_of(Uid user) {
  const auto add = [](std::size_t sum, const auto& entry) { return sum + entry.second.inventory.bytes(); };
  while (std::accumulate(inventories_.begin(), inventories_.end(), std::size_t{0}, add) > most_in_all)
    inventories_.erase(
        std::ranges::min_element(inventories_, {}, [](const auto& entry) { return entry.second.used_at; }));
  Kept& kept = inventories_[user];
  if (kept.inventory.bytes() > largest_inventory) kept.inventory = {};
  kept.used_at = timers_.now();
  return kept.inventory;
}

void MarkExchange::review() {
  std::vector<Fetch> unanswered;
  std::erase_if(fetches_, [&](const auto& entry) {
    const Fetch& fetch = entry.second;
    if (roster_.is_alive(fetch.source) && !roster_.is_suspect(fetch.source.node)) return false;
    unanswered.push_back(fetch);
    return true;
  });
  for (const Fetch& fetch : unanswered)
    fetch.finish({{fetch.item, comparer_.known().mark_of(fetch.job, fetch.item)}});
  for (const auto& [job, queue] : queues_) serve(job);
  std::erase_if(queues_, [this](const auto& entry) {
    return entry.second.asks.empty() && entry.second.last_asked_at + marks_life <= timers_.now();
  });
  if (!queues_.empty()) review_timer_.set_within(marks_life);
  if (!fetches_.empty()) review_timer_.set_within(review_period);
}

}  // namespace vproc::likeness
