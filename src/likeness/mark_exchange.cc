#include "likeness/mark_exchange.h"

#include <algorithm>
#include <climits>
#include <numeric>

#include "base/callbacks.h"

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
                           TakeStock take_stock)
    : roster_(roster), timers_(timers), post_(post), comparer_(comparer), take_stock_(std::move(take_stock)) {
  post.on<Told>([this](Incarnation from, const Told& told) { on(from, told); });
  post.on<Ask>([this](Incarnation from, const Ask& ask) {
    if (!stands_in(ask)) return on(from, ask);
    comparer_.load_log(ask.job, [=, this](const auto& trouble) {
      if (!trouble) return on(from, ask);
      post_.send(from, Told{ask.id, {{ask.wanted.item.key(), no_mark}}});
    });
  });
}

void MarkExchange::on(Incarnation from, const Ask& ask) {
  Queue& queue = queues_.try_emplace(ask.job.id, Queue{timers_.now()}).first->second;
  queue.last_asked_at = timers_.now();
  queue.asks.emplace_back(from, ask);
  review_timer_.set_within(marks_life);
  serve(ask.job.id);
}

bool MarkExchange::stands_in(const Ask& ask) const {
  return !ask.wanted.is_for_tags && ask.job.home != roster_.machine();
}

void MarkExchange::fetch(const Vproc& process, const MarksWanted& wanted, Done done) {
  if (process.job().has_jury && !wanted.is_for_tags) return fetch_from_jury(process, wanted, std::move(done));
  fetch_from(comparer_.source_of_marks(process, wanted.is_for_tags), process, wanted, std::move(done));
}

// A mark counts if it is given by all whom the Comparer would hear. Of a jury that agrees, those are two
// others.
void MarkExchange::fetch_from_jury(const Vproc& process, const MarksWanted& wanted, Done done) {
  std::vector<NodeId> sources;
  for (const Member* juror : jurors_of(process.job(), roster_)) {
    if (juror->machine != roster_.machine() && sources.size() < 2) sources.push_back(juror->node);
  }
  if (sources.empty()) sources.push_back(roster_.here());
  const auto common = std::make_shared<std::optional<Marks>>();
  const auto heard = after_all(sources.size(), [common, done = std::move(done)] { done(**common); });
  for (const NodeId source : sources) {
    fetch_from(source, process, wanted, [common, heard](const Marks& marks) {
      *common = *common ? common_marks(**common, marks) : marks;
      heard();
    });
  }
}

void MarkExchange::fetch_from(NodeId source, const Vproc& process, const MarksWanted& wanted, Done done) {
  const Job& job = process.job();
  if (roster_.is_suspect(source))
    return done({{wanted.item.key(), comparer_.known().mark_of(job.id, wanted.item.key())}});
  // Programs that start together want the same, and one model must answer all of a shot's machines.
  for (auto& [id, earlier] : fetches_) {
    if (earlier.job != job.id || earlier.item != wanted.item.key() ||
        !(earlier.is_from_model || earlier.is_from_juror) || earlier.source != roster_.incarnation_of(source))
      continue;
    earlier.sharers.push_back(std::move(done));
    return;
  }
  const Ask ask{++last_id_, job, wanted};
  fetches_[ask.id] = {.job = job.id,
                      .source = roster_.incarnation_of(source),
                      .ancestors = comparer_.node_of_ancestors(process),
                      .is_from_model = !job.has_jury && roster_.find(source)->machine == job.home,
                      .is_from_juror = job.has_jury && !wanted.is_for_tags,
                      .began = timers_.now(),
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
  while (!queue.asks.empty() && !queue.is_busy) {
    const Ask& ask = queue.asks.front().second;
    const Instant now = timers_.now(), since = std::max(queue.first_asked_at, now - marks_life);
    const Stocktaking order = inventory_of(ask.job.uid).plan(ask.wanted.item, ask.wanted.reach, since);
    if (order.lines.empty()) {
      answer_first(queue, since);
      continue;
    }
    queue.is_busy = true;
    const auto on_taken = [=, this, &queue, user = ask.job.uid,
                           most = order.lines.size() + order.neighbours](OrErrno<std::vector<Line>> lines) {
      const auto is_too_long = [](const Line& line) { return line.item.path.size() > PATH_MAX; };
      if (lines && lines->size() <= most && std::ranges::none_of(*lines, is_too_long))
        inventory_of(user).note(std::move(*lines), now);
      queue.is_busy = false;
      answer_first(queue, since);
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
  const std::vector<const Line*> lines =
      inventories_[ask.job.uid].inventory.lines_near(wanted.item, wanted.reach, since);
  Told told{ask.id, {{wanted.item.key(), no_mark}}};  // A later one replaces it.
  for (const Line* line : lines) {
    const Mark mark = stands_in(ask)
                          ? comparer_.known_of(ask.job).as_on_model(ask.job.id, line->item, line->mark)
                          : line->mark;
    told.marks.emplace_back(line->item.key(), mark);
  }
  if (wanted.is_for_tags || !ModelLog::is_kept_for(ask.job)) return post_.send(asker, told);
  queue.is_busy = true;
  comparer_.log().add(ask.job, lines, [this, &queue, asker, told = std::move(told)](bool may_tell) {
    post_.send(asker, may_tell ? told : Told{told.id, {told.marks.front()}});
    queue.is_busy = false;
    if (!queue.asks.empty()) review_timer_.set_within(0s);
  });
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
    const bool is_late = fetch.is_from_juror && timers_.now() >= fetch.began + Jury::patience;
    if (roster_.is_alive(fetch.source) && !roster_.is_suspect(fetch.source.node) && !is_late) return false;
    unanswered.push_back(fetch);
    return true;
  });
  for (const Fetch& fetch : unanswered)
    fetch.finish({{fetch.item, comparer_.known().mark_of(fetch.job, fetch.item)}});
  for (const auto& [job, queue] : queues_) serve(job);
  std::erase_if(queues_, [this](const auto& entry) {
    return entry.second.asks.empty() && !entry.second.is_busy &&
           entry.second.last_asked_at + marks_life <= timers_.now();
  });
  if (!queues_.empty()) review_timer_.set_within(marks_life);
  if (!fetches_.empty()) review_timer_.set_within(review_period);
}

}  // namespace vproc::likeness
