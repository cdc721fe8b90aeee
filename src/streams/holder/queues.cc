#include "streams/holder/queues.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc::streams {
namespace {

constexpr std::size_t most_carried = 2 * standing_credit;
constexpr std::size_t entry_cost = 16;  // Counted against credit, so that tiny entries are bounded too.
constexpr Duration grant_life = 50ms;
constexpr Duration idle_interval = 1s;

std::size_t cost_of(const Deferred& call) { return call.output.size() + entry_cost; }

}  // namespace

// Sent to ourselves, so that the calls of all the processes that run meanwhile share one request.
struct Queues::Flush {
  static constexpr std::string_view name = "FlushBacklog";
  JobId job;
};

Queues::Queues(Roster& roster, Timers& timers, Post& post, ClientRoutes& routes, Hooks hooks)
    : roster_(roster),
      timers_(timers),
      post_(post),
      routes_(routes),
      hooks_(std::move(hooks)),
      idle_timer_(timers, [this] { forget_idle(); }) {
  routes.set_listener(*this);
  post.on<Flush>([this](Incarnation, Flush message) {
    if (const auto queue = queues_.find(message.job); queue != queues_.end())
      queue->second->is_flush_due = false;
    flush(message.job);
  });
}

const Queues::Queue* Queues::find(JobId job) const {
  const auto queue = queues_.find(job);
  return queue == queues_.end() ? nullptr : queue->second.get();
}

bool Queues::has_credit(JobId job, std::size_t size, bool is_terminal_shared) const {
  const Queue* queue = find(job);
  if (queue == nullptr) return !is_terminal_shared && size <= standing_credit;
  if (is_terminal_shared && timers_.now() >= queue->terminal_free_until) return false;
  return queue->bytes - queue->carried_bytes + size <= queue->credit;
}

Queues::Entry& Queues::append(JobId job, Queue& queue, Pid owner, Deferred call) {
  queue.bytes += cost_of(call);
  if (!queue.is_flush_due) post_.send(roster_.here(), Flush{job});
  queue.is_flush_due = true;
  return queue.entries.emplace_back(Entry{++last_place_, owner, std::move(call)});
}

// The client applies an entry in one step, so one process's reads and writes may share one in any order.
Queues::Entry& Queues::open_entry(JobId job, Pid owner, std::optional<Channel> channel) {
  std::unique_ptr<Queue>& queue = queues_[job];
  if (queue == nullptr) queue = std::make_unique<Queue>();
  Entry* last = queue->entries.empty() ? nullptr : &queue->entries.back();
  if (last != nullptr && last->place > queue->sealed && last->owner == owner && !last->call.ends_loan &&
      (!channel || last->call.output.empty() || last->call.channel == channel))
    return *last;
  return append(job, *queue, owner, {.name = {roster_.self(), last_place_ + 1}});
}

Debt Queues::add_output(JobId job, Pid writer, Channel channel, std::string_view bytes) {
  Entry& entry = open_entry(job, writer, channel);
  entry.call.channel = channel;
  entry.call.output += bytes;
  queues_.at(job)->bytes += bytes.size();
  return entry.place;
}

void Queues::add_programs_output(JobId job, Pid writer, Channel channel, std::string_view bytes) {
  const Debt debt = add_output(job, writer, channel, bytes);
  queues_.at(job)->of_programs = debt;
}

Debt Queues::debt_of_programs(JobId job) const {
  const Queue* queue = find(job);
  return queue == nullptr || standing(job, queue->of_programs) == Standing::safe ? 0 : queue->of_programs;
}

std::uint32_t Queues::watch_credit(JobId job) {
  std::unique_ptr<Queue>& queue = queues_[job];
  if (queue == nullptr) queue = std::make_unique<Queue>();
  queue->busy_until = timers_.now() + grant_life;
  idle_timer_.set_within(idle_interval);
  return queue->credit;
}

Debt Queues::add_reading(JobId job, Pid reader, std::uint64_t count) {
  Entry& entry = open_entry(job, reader, std::nullopt);
  entry.call.bytes_read += count;
  return entry.place;
}

void Queues::end_loan(JobId job) { open_entry(job, {}, std::nullopt).call.ends_loan = true; }

Debt Queues::end_of(JobId job) const {
  const Queue* queue = find(job);
  return queue == nullptr || queue->entries.empty() ? 0 : queue->entries.back().place;
}

void Queues::flush(JobId job) {
  const Debt last = end_of(job);
  if (last == 0) return;
  Queue& queue = *queues_.at(job);
  const Debt after = queue.sent;
  if (after >= last) return;
  queue.sent = queue.sealed = last;
  routes_.deliver(job, after, last);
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
  return debt <= queue->stalled ? Standing::stalled : Standing::pending;
}

bool Queues::is_stranded(JobId job) const {
  const Queue* queue = find(job);
  return queue != nullptr && queue->is_stranded;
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

void Queues::on_delivered(JobId job, Debt last, int error) {
  if (!queues_.contains(job)) return;
  Queue& queue = *queues_.at(job);
  if (queue.bytes >= standing_credit / 2) queue.busy_until = timers_.now() + grant_life;
  queue.is_stranded = false;
  bool had_output = false;
  for (; !queue.entries.empty() && queue.entries.front().place <= last; queue.entries.pop_front()) {
    const Deferred& call = queue.entries.front().call;
    had_output |= !call.output.empty();
    queue.bytes -= cost_of(call);
    if (call.name.node != roster_.self()) queue.carried_bytes -= cost_of(call);
  }
  const auto due = take_waiters(queue, 0, last);
  if (error != 0 && had_output) hooks_.output_lost(job);
  tidy(job);
  for (const auto& changed : due) changed();
}

void Queues::on_stalled(JobId job, Debt last, bool is_stranded) {
  if (standing(job, last) != Standing::safe) queues_.at(job)->is_stranded = is_stranded;
  if (standing(job, last) != Standing::pending) return;
  RARE("streams: a backlog stalls");
  Queue& queue = *queues_.at(job);
  const auto due = take_waiters(queue, queue.stalled, last);
  queue.stalled = last;
  for (const auto& changed : due) changed();
}

void Queues::on_credit(JobId job, const Credit& credit) {
  if (credit.bytes != 0 && !credit.frees_terminal && !queues_.contains(job)) return;
  std::unique_ptr<Queue>& queue = queues_[job];
  if (queue == nullptr) queue = std::make_unique<Queue>();
  queue->credit = std::min<std::uint32_t>(credit.bytes, chunk_size);
  queue->terminal_free_until = credit.frees_terminal ? timers_.now() + grant_life : Instant{};
  tidy(job);
}

// A refusal of credit must be remembered, or a slow reader would get more with every write, and a closed pipe
// would never bring SIGPIPE.
void Queues::tidy(JobId job) {
  const Queue& queue = *queues_.at(job);
  if (!queue.entries.empty()) return;
  if (queue.credit != 0 && std::max(queue.terminal_free_until, queue.busy_until) <= timers_.now()) {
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
    const bool is_output = entry.call.bytes_read == 0 && !entry.call.ends_loan;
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

std::string Queues::copy(JobId job, Debt debt) {
  Queue& queue = *queues_.at(job);
  queue.sealed = std::max(queue.sealed, debt);
  return encode(delivery(job, 0, debt).calls);
}

Debt Queues::adopt(JobId job, std::string_view copy, Pid owner) {
  auto calls = decode<std::vector<Deferred>>(copy);
  if (!calls || calls->empty()) return 0;
  std::unique_ptr<Queue>& queue = queues_[job];
  if (queue == nullptr) queue = std::make_unique<Queue>();
  for (Deferred& call : *calls) {
    if (call.name.node == roster_.self()) continue;
    Ticket& last = queue->adopted[call.name.node];
    if (call.name.ticket <= last) continue;
    last = call.name.ticket;
    queue->carried_bytes += cost_of(call);
    append(job, *queue, owner, std::move(call));
  }
  const Debt debt = end_of(job);
  queue->sealed = std::max(queue->sealed, debt);
  tidy(job);
  return debt;
}

}  // namespace vproc::streams
