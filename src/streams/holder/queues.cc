#include "streams/holder/queues.h"

#include <algorithm>
#include <climits>

#include "base/invariant.h"

namespace vproc::streams {
namespace {

constexpr std::size_t most_carried = 2 * standing_credit;
constexpr std::size_t entry_cost = 16;  // Counted against credit, so that tiny entries are bounded too.
constexpr std::size_t longest_stretch = 4 * chunk_size;
constexpr Duration grant_life = 50ms;
constexpr Duration idle_interval = 1s;

std::size_t cost_of(const Deferred& call) { return call.output.size() + entry_cost; }

}  // namespace

// Sent to ourselves, so that the calls of all the processes that run meanwhile share one request.
struct Queues::Flush {
  static constexpr std::string_view name = "FlushBacklog";
  JobId job;
};

struct Queues::Copy {
  std::vector<std::pair<std::optional<Reference>, Deferred>> entries;
  bool is_output_closed = false;
};

Queues::Queues(Roster& roster, Timers& timers, Post& post, ClientRoutes& routes, Holdings& holdings,
               Hooks hooks)
    : roster_(roster),
      timers_(timers),
      post_(post),
      routes_(routes),
      holdings_(holdings),
      hooks_(std::move(hooks)),
      idle_timer_(timers, [this] { forget_idle(); }),
      drain_timer_(timers, [this] { wake_stalled(); }) {
  roster.on_change([this](const ViewChange&) {
    if (roster_.is_draining(roster_.here())) drain_timer_.set(0s);
  });
  routes.set_keeper(*this);
  holdings.set_keeper(*this);
  post.on<Flush>([this](Incarnation, Flush message) {
    if (const auto queue = queues_.find(message.job); queue != queues_.end())
      queue->second->is_flush_due = false;
    flush(message.job);
    const auto queue = queues_.find(message.job);
    if (queue == queues_.end() || !is_dammed(*queue->second)) return;
    for (const auto& changed : take_waiters(*queue->second, queue->second->stalled, last_place_)) changed();
  });
}

const Queues::Queue* Queues::find(JobId job) const {
  const auto queue = queues_.find(job);
  return queue == queues_.end() ? nullptr : queue->second.get();
}

bool Queues::has_credit(JobId job, std::size_t size) const {
  const Queue* queue = find(job);
  if (queue == nullptr) return size <= standing_credit;
  return queue->bytes - queue->carried_bytes + size <= queue->credit;
}

bool Queues::is_only_for(JobId job, const Target& target) const {
  const Queue* queue = find(job);
  if (queue == nullptr || queue->entries.empty()) return true;
  return queue->on_streams == queue->entries.size() && queue->entries.front().target == target &&
         queue->entries.back().target == target;
}

Queues::Queue& Queues::queue_for(JobId job) {
  std::unique_ptr<Queue>& queue = queues_[job];
  if (queue == nullptr) queue = std::make_unique<Queue>();
  return *queue;
}

// Whether the first entry has stalled, and others cannot even be sent until it is gone.
bool Queues::is_dammed(const Queue& queue) {
  return queue.on_streams != 0 && queue.entries.front().place <= queue.stalled;
}

void Queues::flush_soon(JobId job, Queue& queue) {
  if (!queue.is_flush_due) post_.send(roster_.here(), Flush{job});
  queue.is_flush_due = true;
}

Queues::Entry& Queues::append(JobId job, Queue& queue, Pid owner, Target target, Deferred call) {
  if (target == nullptr) {
    queue.bytes += cost_of(call);
  } else {
    ++queue.on_streams;
    target->written_behind += call.output.size();
  }
  flush_soon(job, queue);
  return queue.entries.emplace_back(Entry{++last_place_, owner, std::move(call), std::move(target)});
}

// A home applies an entry in one step, so one process's reads and writes may share one in any order. Its
// output is one piece of a ByteQueue, or one run of pages.
Queues::Entry& Queues::open_entry(JobId job, Pid owner, const Target& target, std::optional<Channel> channel,
                                  std::size_t size) {
  Queue& queue = queue_for(job);
  Entry* last = queue.entries.empty() ? nullptr : &queue.entries.back();
  if (last != nullptr && last->place > queue.sealed && last->owner == owner && last->target == target &&
      !last->call.ends_loan &&
      (size == 0 || last->call.output.empty() || last->call.output.size() + size <= PIPE_BUF) &&
      (!channel || last->call.output.empty() || last->call.channel == channel))
    return *last;
  return append(job, queue, owner, target, {.name = {roster_.self(), last_place_ + 1}});
}

Debt Queues::add_output(JobId job, Pid writer, const Target& target, Channel channel, WrittenBytes written) {
  const std::string_view bytes = written.bytes;
  Entry& entry = open_entry(job, writer, target, channel, bytes.size());
  entry.call.is_paged |= written.is_paged && bytes.size() > PIPE_BUF;
  entry.call.channel = channel;
  entry.call.output += bytes;
  std::size_t& unacknowledged = target != nullptr ? target->written_behind : queues_.at(job)->bytes;
  unacknowledged += bytes.size();
  return entry.place;
}

absl::btree_set<End> Queues::ends_that_no_process_holds() const {
  absl::btree_set<End> ends;
  absl::btree_map<End, long> uses;
  for (const auto& [job, queue] : queues_) {
    for (const Entry& entry : queue->entries) {
      if (entry.target == nullptr) continue;
      const End& end = entry.target->reference.end;
      if (++uses[end] == entry.target.use_count()) ends.insert(end);
    }
  }
  return ends;
}

Debt Queues::debt_of_programs(JobId job) const {
  const Queue* queue = find(job);
  return queue == nullptr || standing(job, queue->of_programs) == Standing::safe ? 0 : queue->of_programs;
}

std::uint32_t Queues::watch_credit(JobId job) {
  Queue& queue = queue_for(job);
  queue.busy_until = timers_.now() + grant_life;
  idle_timer_.set_within(idle_interval);
  const std::size_t credit = std::max(queue.credit, queue.bulk_credit);
  return credit - std::min(credit, queue.bytes - queue.carried_bytes);
}

Debt Queues::add_reading(JobId job, Pid reader, const Target& target, std::uint64_t count) {
  Entry& entry = open_entry(job, reader, target, std::nullopt);
  entry.call.bytes_read += count;
  return entry.place;
}

Debt Queues::end_loan(JobId job, const Target& target, std::uint64_t untold) {
  Entry& entry = open_entry(job, {}, target, std::nullopt);
  entry.call.bytes_read += untold;
  entry.call.ends_loan = true;
  return entry.place;
}

void Queues::share_loan(JobId job, const Target& target, std::uint64_t untold) {
  Entry& entry = open_entry(job, {}, target, std::nullopt);
  entry.call.bytes_read += untold;
  entry.call.shares_loan = true;
  queues_.at(job)->of_images = entry.place;
}

Debt Queues::debt_of_images(JobId job) const {
  const Queue* queue = find(job);
  return queue == nullptr ? 0 : queue->of_images;
}

Debt Queues::give_back(JobId job, const Target& target, std::string_view unread) {
  Deferred call{.name = {roster_.self(), last_place_ + 1}, .output = std::string(unread), .ends_loan = true};
  return append(job, queue_for(job), {}, target, std::move(call)).place;
}

Debt Queues::end_of(JobId job) const {
  const Queue* queue = find(job);
  return queue == nullptr || queue->entries.empty() ? 0 : queue->entries.back().place;
}

// A home on this node answers at once, which may change the queue or end it.
void Queues::flush(JobId job) {
  while (end_of(job) != 0) {
    Queue& queue = *queues_.at(job);
    const Target target = queue.entries.front().target;
    const Debt after = queue.sent;
    auto entry = std::ranges::upper_bound(queue.entries, after, {}, &Entry::place);
    std::size_t size = 0;
    for (; entry != queue.entries.end() && entry->target == target && size < longest_stretch; ++entry) {
      size += cost_of(entry->call);
      queue.sent = entry->place;
    }
    if (queue.sent == after) return;
    queue.sealed = std::max(queue.sealed, queue.sent);
    if (target == nullptr) {
      routes_.deliver(job, after, queue.sent);
    } else {
      holdings_.deliver(job, target, after, queue.sent);
    }
  }
}

Deliver Queues::delivery(JobId job, Debt after, Debt last) {
  Deliver delivery{.last = last};
  const Queue* queue = find(job);
  if (queue == nullptr) return delivery;
  auto entry = std::ranges::upper_bound(queue->entries, after, {}, &Entry::place);
  if (entry != queue->entries.begin()) delivery.follows = after;
  for (; entry != queue->entries.end() && entry->place <= last; ++entry)
    delivery.calls.push_back(entry->call);
  return delivery;
}

Backlogs::Standing Queues::standing(JobId job, Debt debt) const {
  const Queue* queue = find(job);
  if (queue == nullptr || queue->entries.empty() || debt < queue->entries.front().place)
    return Standing::safe;
  return debt <= queue->stalled || is_dammed(*queue) ? Standing::stalled : Standing::pending;
}

bool Queues::is_stranded(JobId job) const {
  const Queue* queue = find(job);
  if (queue == nullptr) return false;
  const auto is_held_back = [&](const Entry& entry) {
    return entry.place > queue->sent && entry.target == nullptr;
  };
  return queue->is_stranded || (is_dammed(*queue) && std::ranges::any_of(queue->entries, is_held_back));
}

void Queues::await(JobId job, Debt debt, std::function<void()> changed) {
  INVARIANT(standing(job, debt) != Standing::safe, "a debt that is safe is awaited");
  hooks_.awaited(job);
  queues_.at(job)->waiters.emplace(debt, std::move(changed));
}

std::vector<std::function<void()>> Queues::take_waiters(Queue& queue, Debt after, Debt up_to) {
  std::vector<std::function<void()>> due;
  const auto first = queue.waiters.upper_bound(after), last = queue.waiters.upper_bound(up_to);
  for (auto waiter = first; waiter != last; ++waiter) due.push_back(std::move(waiter->second));
  queue.waiters.erase(first, last);
  return due;
}

// Some of what waits for a silent client does not on a node that is draining.
void Queues::wake_stalled() {
  std::vector<std::function<void()>> due;
  for (const auto& [job, queue] : queues_) {
    std::ranges::move(take_waiters(*queue, 0, is_dammed(*queue) ? last_place_ : queue->stalled),
                      std::back_inserter(due));
  }
  for (const auto& changed : due) changed();
}

// The client's route also ends a stretch when its job has ended. That calls for no notice: what is still here
// then is a copy of what another node has delivered, or was passed with a notice of its own.
void Queues::on_delivered(JobId job, Debt last) {
  if (!queues_.contains(job)) return;
  Queue& queue = *queues_.at(job);
  if (queue.bytes >= standing_credit / 2) queue.busy_until = timers_.now() + grant_life;
  queue.is_stranded = false;
  std::vector<Target> done_with;  // A close asks about the backlog, so it must wait until that is in order.
  for (; !queue.entries.empty() && queue.entries.front().place <= last; queue.entries.pop_front()) {
    const Deferred& call = queue.entries.front().call;
    if (Target& target = queue.entries.front().target) {
      --queue.on_streams;
      target->written_behind -= call.output.size();
      done_with.push_back(std::move(target));
      continue;
    }
    queue.bytes -= cost_of(call);
    if (call.name.node != roster_.self()) queue.carried_bytes -= cost_of(call);
  }
  if (!queue.entries.empty() && queue.entries.front().place > queue.sent) flush_soon(job, queue);
  const auto due = take_waiters(queue, 0, last);
  tidy(job);
  done_with.clear();
  for (const auto& changed : due) changed();
}

void Queues::on_stalled(JobId job, Debt last, bool is_stranded) {
  if (standing(job, last) == Standing::safe) return;
  Queue& queue = *queues_.at(job);
  queue.is_stranded = is_stranded;
  if (last <= queue.stalled) return;
  RARE("streams: a backlog stalls");
  const Debt before = std::exchange(queue.stalled, last);
  const auto due = take_waiters(queue, before, is_dammed(queue) ? last_place_ : last);
  for (const auto& changed : due) changed();
}

void Queues::on_credit(JobId job, const Credit& credit) {
  if (credit.bytes != 0 && !queues_.contains(job)) return;
  Queue& queue = queue_for(job);
  queue.is_output_closed |= credit.is_closed;
  queue.credit = queue.is_output_closed ? 0 : std::min<std::uint32_t>(credit.bytes, chunk_size);
  queue.bulk_credit = queue.is_output_closed ? 0 : std::min(credit.bulk_bytes, largest_window);
  tidy(job);
}

// A refusal of credit must be remembered, or a slow reader would get more with every write, and a closed pipe
// would never bring SIGPIPE.
void Queues::tidy(JobId job) {
  const Queue& queue = *queues_.at(job);
  if (!queue.entries.empty()) return;
  INVARIANT(queue.bytes == 0 && queue.on_streams == 0, "entries of job {} have gone unacknowledged",
            job.number);
  if (queue.credit != 0 && queue.busy_until <= timers_.now()) {
    queues_.erase(job);
  } else {
    idle_timer_.set_within(idle_interval);
  }
}

void Queues::forget_idle() {
  std::vector<JobId> idle;
  for (const auto& [job, queue] : queues_) {
    if (queue->entries.empty()) idle.push_back(job);
  }
  for (const JobId job : idle) {
    if (hooks_.has_processes(job)) {
      tidy(job);
    } else {
      queues_.erase(job);
    }
  }
}

bool Queues::can_carry(JobId job, Debt debt, Pid child, Pid parent) const {
  if (standing(job, debt) != Standing::pending) return false;
  std::size_t size = 0;
  for (const Entry& entry : find(job)->entries) {
    if (entry.place > debt) break;
    size += cost_of(entry.call);
    const bool is_output = entry.target == nullptr && entry.call.bytes_read == 0 && !entry.call.ends_loan;
    if (size > most_carried || !is_output || (entry.owner != child && entry.owner != parent)) return false;
  }
  return true;
}

void Queues::bequeath(JobId job, Pid child, Pid parent) {
  if (!queues_.contains(job)) return;
  for (Entry& entry : queues_.at(job)->entries) {
    if (entry.owner == child) entry.owner = parent;
  }
}

void Queues::note_arrival(JobId job, Debt debt) {
  if (standing(job, debt) == Standing::safe) return;
  absl::btree_set<Incarnation> origins;
  for (const Entry& entry : queues_.at(job)->entries) {
    if (entry.target == nullptr && entry.call.name.node != roster_.self())
      origins.insert(entry.call.name.node);
  }
  for (const Incarnation origin : origins) hooks_.moved(job, debt, origin);
}

std::vector<Deferred> Queues::calls_on_client(JobId job, Debt debt) {
  Queue& queue = *queues_.at(job);
  queue.sealed = std::max(queue.sealed, debt);
  std::vector<Deferred> calls;
  for (const Entry& entry : queue.entries) {
    if (entry.place <= debt && entry.target == nullptr) calls.push_back(entry.call);
  }
  return calls;
}

// A process that knows the client's output to be closed must not find credit on another node, and nor must
// those that it tells.
std::string Queues::copy(JobId job, Debt debt) {
  const auto found = queues_.find(job);
  if (found == queues_.end() || (debt == 0 && !found->second->is_output_closed)) return {};
  Queue& queue = *found->second;
  queue.sealed = std::max(queue.sealed, debt);
  Copy copy{.is_output_closed = queue.is_output_closed};
  for (const Entry& entry : queue.entries) {
    if (entry.place > debt) break;
    copy.entries.emplace_back(entry.target ? std::optional(entry.target->reference) : std::nullopt,
                              entry.call);
  }
  return encode(copy);
}

Debt Queues::adopt(JobId job, std::string_view bytes, Pid owner) {
  auto copy = decode<Copy>(bytes);
  if (!copy) return 0;
  if (copy->is_output_closed) on_credit(job, {.is_closed = true});
  if (copy->entries.empty()) return 0;
  Queue& queue = queue_for(job);
  for (auto& [reference, call] : copy->entries) {
    if (call.name.node == roster_.self() || (reference && reference->end.side > Direction::out)) continue;
    Token& last = queue.adopted[call.name.node];
    if (call.name.token <= last) continue;
    last = call.name.token;
    if (!reference) queue.carried_bytes += cost_of(call);
    Target target = reference ? std::static_pointer_cast<Holding>(holdings_.share(*reference)) : nullptr;
    append(job, queue, owner, std::move(target), std::move(call));
  }
  const Debt debt = end_of(job);
  queue.sealed = std::max(queue.sealed, debt);
  tidy(job);
  return debt;
}

}  // namespace vproc::streams
