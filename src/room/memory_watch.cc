#include "room/memory_watch.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/callbacks.h"
#include "base/invariant.h"

namespace vproc::room {
namespace {

constexpr Duration review_period = 20ms;
constexpr Duration weighing_patience = 2s;  // After that, only what is certain of a program counts.
constexpr Duration weighing_pause = 500ms;  // Weighing a large program is costly.
constexpr Duration peak_period = 10s;       // Programs may copy shared pages, with no change in their sizes.
constexpr std::size_t evictions_remembered = 256;
// A machine is short of memory with less than a sixteenth of it available, or this much if that is less.
constexpr std::uint64_t greatest_reserve = std::uint64_t{4} << 30;
constexpr std::uint64_t least_relief = 32 << 20;  // To end a smaller program would not save a machine.

// The least that it can be, since nothing says how much of the files is mapped.
std::uint64_t bytes_in(const Weight& weight) {
  std::uint64_t in_files = 0;
  for (const auto& [inode, bytes] : weight.files) in_files += bytes;
  return weight.anonymous + std::max(weight.shared, in_files);
}

}  // namespace

MemoryWatch::MemoryWatch(Roster& roster, Timers& timers, Kernel& kernel, Room& room)
    : roster_(roster), timers_(timers), kernel_(kernel), room_(room), timer_(timers, [this] { review(); }) {
  add_listener(kernel.hooks().metered, [this](const Vproc& process, std::uint64_t, std::int64_t more_memory) {
    on_metered(process, more_memory);
  });
  add_listener(room.hooks().released, [this](HoldId need) { last_weighings_.erase(need); });
  add_listener(room.liaison().called, [this] {
    has_told_shortage_ = false;
    tell_matcher();
  });
}

// A shortage lasts until half as much again as the reserve is available, or the first frame to leave would be
// replaced.
bool MemoryWatch::note_machine(std::uint64_t total, std::uint64_t available) {
  if (total == 0) return false;
  const std::uint64_t reserve = std::min(total / 16, greatest_reserve);
  machine_spare_ = static_cast<std::int64_t>(available) - static_cast<std::int64_t>(reserve);
  is_short_ = available < (is_short_ ? reserve + reserve / 2 : reserve);
  is_nearly_out_ = available < reserve / 4;
  return is_short_ != has_told_shortage_ || is_nearly_out_;
}

void MemoryWatch::act_on_machine() {
  tell_matcher();
  if (!is_nearly_out_) return;
  inquiries_.try_emplace(std::nullopt);
  timer_.set_within(review_period);
}

void MemoryWatch::tell_matcher() {
  if (std::exchange(has_told_shortage_, is_short_) != is_short_) room_.liaison().tell(Shortage{is_short_});
}

std::int64_t MemoryWatch::spare() const {
  const Member* self = roster_.find(roster_.here());
  if (self == nullptr) return 0;
  const std::uint64_t comfortable = self->capacity.memory - self->capacity.memory / 8;
  return std::min(static_cast<std::int64_t>(comfortable) - static_cast<std::int64_t>(total_), machine_spare_);
}

// A program that has run may have copied shared pages, and so weigh more at the same resident size.
void MemoryWatch::on_metered(const Vproc& process, std::int64_t more_memory) {
  std::uint64_t& bytes = resident_[process.pid()];
  bytes += static_cast<std::uint64_t>(more_memory);
  total_ += static_cast<std::uint64_t>(more_memory);
  if (bytes == 0) {
    resident_.erase(process.pid());
    return;
  }
  const auto suspect = [this](Group group) {
    inquiries_.try_emplace(group);
    timer_.set_within(review_period);
  };
  if (const Group group = room_of(process)) {
    if (room_.hooks().measured) room_.hooks().measured(*group, bytes);
    suspect(group);
  }
  if (!room_.holds().all().empty() && total_ > roster_.find(roster_.here())->capacity.memory)
    suspect(std::nullopt);
}

void MemoryWatch::review() {
  for (auto each = inquiries_.begin(); each != inquiries_.end();) {
    const bool goes_on = advance(each->first, each->second);
    each = goes_on ? std::next(each) : inquiries_.erase(each);
  }
  if (!inquiries_.empty()) timer_.set_within(review_period);
}

bool MemoryWatch::advance(Group group, Inquiry& inquiry) {
  using Stage = Inquiry::Stage;
  if (inquiry.stage == Stage::weighing) return judge(group, inquiry);
  if (inquiry.stage == Stage::removing && resident_.contains(inquiry.victim)) return true;
  if (timers_.now() < inquiry.deadline) return true;
  const std::vector<Vproc*> programs = programs_in(group);
  const std::uint64_t resident = resident_bytes(programs);
  const bool asks_for_peak = group && is_peak_in_question(*group, programs);
  if (!asks_for_peak && !is_too_much(group, resident, resident)) return false;
  if (asks_for_peak) last_weighings_[*group] = {resident, timers_.now()};
  inquiry = {Stage::weighing, timers_.now() + weighing_patience};
  for (Vproc* program : programs) kernel_.pproc_of(*program).weigh();
  return true;
}

// A difference of a sixteenth is not worth a weighing.
bool MemoryWatch::is_peak_in_question(HoldId need, const std::vector<Vproc*>& programs) const {
  const std::uint64_t resident = resident_bytes(programs), nearly_all = resident - resident / 16;
  const auto is_nearly_all = [&](const Vproc* program) { return resident_.at(program->pid()) >= nearly_all; };
  if (programs.empty() || std::ranges::any_of(programs, is_nearly_all)) return false;
  const auto last = last_weighings_.find(need);
  return last == last_weighings_.end() || last->second.resident < nearly_all ||
         timers_.now() - last->second.at >= peak_period;
}

bool MemoryWatch::judge(Group group, Inquiry& inquiry) {
  Weight all;
  std::pair<std::uint64_t, Pid> largest;
  for (Vproc* program : programs_in(group)) {
    const Pproc& pproc = kernel_.pproc_of(*program);
    const std::optional<Weight> weight = pproc.weight();
    if (!weight && timers_.now() < inquiry.deadline) return true;
    largest = std::max(largest, {weight ? bytes_in(*weight) : pproc.anonymous_memory(), program->pid()});
    if (!weight) continue;  // It may share all that it has with the others.
    all.anonymous += weight->anonymous;
    all.shared += weight->shared;
    all.files.insert(weight->files.begin(), weight->files.end());
  }
  const std::uint64_t sum = std::max(bytes_in(all), largest.first);
  if (group && room_.hooks().measured) room_.hooks().measured(*group, sum);
  if (!is_too_much(group, sum, largest.first)) {
    inquiry = {.deadline = timers_.now() + weighing_pause};
    return true;
  }
  inquiry = {.stage = Inquiry::Stage::removing, .victim = largest.second};
  if (group) {
    end(largest.second, fmt::format("outgrew the {} of its need", describe_size(limit_of(group))));
  } else {
    evict(largest.second, largest.first);
  }
  return true;
}

std::vector<Vproc*> MemoryWatch::programs_in(Group group) const {
  std::vector<Vproc*> programs;
  if (!group) {
    for (const auto& [pid, bytes] : resident_) {
      Vproc* program = kernel_.find(pid);
      if (program != nullptr && !room_of(*program)) programs.push_back(program);
    }
  } else if (const Hold* hold = room_.holds().find(*group); hold != nullptr && hold->amount != Amount()) {
    for (const Pid tenant : hold->tenants) {
      if (resident_.contains(tenant)) programs.push_back(kernel_.find(tenant));
    }
  }
  return programs;
}

std::uint64_t MemoryWatch::resident_bytes(const std::vector<Vproc*>& programs) const {
  std::uint64_t sum = 0;
  for (const Vproc* program : programs) sum += resident_.at(program->pid());
  return sum;
}

// Work that asked for nothing may have whatever the needs are not using of their own.
std::uint64_t MemoryWatch::limit_of(Group group) const {
  if (group) {
    const Hold* hold = room_.holds().find(*group);
    return hold != nullptr ? hold->amount.memory : 0;
  }
  if (room_.holds().all().empty()) return UINT64_MAX;
  std::uint64_t left = roster_.find(roster_.here())->capacity.memory;
  for (const auto& [id, hold] : room_.holds().all())
    left -= std::min({left, hold.amount.memory, resident_bytes(programs_in(id))});
  return left;
}

bool MemoryWatch::is_too_much(Group group, std::uint64_t sum, std::uint64_t largest) const {
  const bool endangers_needs = !group && is_nearly_out_ && !room_.holds().all().empty();
  return sum > limit_of(group) || (endangers_needs && largest >= least_relief);
}

void MemoryWatch::evict(Pid program, std::uint64_t bytes) {
  const auto give_up = [this, program] {
    end(program, "asked for no memory, and no node had enough for it");
  };
  if (std::ranges::count(evicted_, program) != 0) return give_up();
  evicted_.push_back(program);
  if (evicted_.size() > evictions_remembered) evicted_.pop_front();
  // A fault is no reason to end it: the inquiry begins again, and this attempt does not count.
  const auto try_later = [this, program] {
    std::erase(evicted_, program);
    inquiries_[std::nullopt] = {.deadline = timers_.now() + weighing_pause};
    timer_.set_within(review_period);
  };
  room_.survey([=, this](const Result<Occupancy>& occupancy) {
    if (!occupancy) return try_later();
    const NodeId to = roomiest(*occupancy, bytes);
    if (to == no_node) return give_up();
    if (roster_.is_suspect(to)) return try_later();
    RARE("a program is moved for want of memory");
    kernel_.migrate(root_uid, program, to, [=, this](const MoveResult& moved) {
      if (moved || moved.error().error == Error::no_such_process) return;
      if (is_retryable(moved.error().error) || !roster_.is_open(to)) return try_later();
      give_up();
    });
  });
}

// A suspect, only if no other node has enough.
NodeId MemoryWatch::roomiest(const Occupancy& occupancy, std::uint64_t bytes) const {
  std::tuple<bool, std::uint64_t, NodeId> best{false, 0, no_node};
  for (const Member& member : roster_.view().members) {
    if (member.node == roster_.here() || !member.is_open()) continue;
    if (occupancy.short_of_memory.contains(member.node)) continue;
    const auto held = occupancy.nodes.find(member.node);
    const Amount free =
        Amount::of(member.capacity) - (held == occupancy.nodes.end() ? Amount() : held->second);
    if (free.memory >= bytes)
      best = std::max(best, {!roster_.is_suspect(member.node), free.memory, member.node});
  }
  return std::get<NodeId>(best);
}

void MemoryWatch::end(Pid program, const std::string& reason) {
  Vproc* process = kernel_.find(program);
  if (process == nullptr) return;
  RARE("a program is killed for memory");
  const std::string command = kernel_.pproc_of(*process).command();
  process->add_notice(
      {.text = fmt::format("{} was killed for memory: it {}", command.substr(0, command.find(' ')), reason),
       .forbids_success = false,
       .nodes = {roster_.here()}});
  process->exit(Status::out_of_memory());
}

}  // namespace vproc::room
