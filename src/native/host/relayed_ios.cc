#include "native/host/relayed_ios.h"

#include "base/callbacks.h"

namespace vproc::stand_in {
namespace {

using bridge::IoStage;

constexpr std::size_t cost_of_a_call = 1 << 10;
constexpr std::size_t most_calls = 1 << 15;  // Each run of the process looks at them all.

Io make_io(const Stream& stream, bridge::IoRequest request) {
  namespace io = bridge::io;
  Io made = std::visit(
      Overloaded{
          [&](io::Read& op) { return Io::read(stream, op.limit); },
          [&](io::Write& op) { return Io::write(stream, std::move(op.data), op.terms, op.rest); },
          [&](io::Await& op) {
            return Io::await(stream, op.direction == Direction::in ? Direction::in : Direction::out);
          },
          [&](io::CountInput&) { return Io::count_input(stream); },
          [&](io::Blocking& op) { return Io::blocking(stream, op.makes_nonblocking); },
          [&](io::Seek& op) { return Io::seek(stream, op.offset, op.whence); },
          [&](io::Lock& op) { return Io::lock(stream, op.how); },
          [&](FileCall& op) { return Io::on_file(stream, std::move(op)); },
          [&](io::GetTerminal&) { return Io::get_terminal(stream); },
          [&](io::SetForeground& op) { return Io::set_foreground(stream, op.group, op.step, op.is_shell); },
          [&](io::SetModes& op) { return Io::set_modes(stream, op.modes, op.discard_input); },
          [&](io::SetWindow& op) { return Io::set_window(stream, op.window); }},
      request.operation);
  if (!request.may_wait) made = std::move(made).without_waiting();
  if (request.heeds_mode) made = std::move(made).heeding_mode();
  if (!request.raises_sigpipe) made = std::move(made).without_sigpipe();
  return made;
}

IoStage stage_of(const Io& io) {
  if (io.awaits_core()) return IoStage::awaits_core;
  if (io.in_flight()) return io.holds_up() ? IoStage::busy : IoStage::stalled;
  return io.is_waiting() ? IoStage::waiting : IoStage::ready;
}

bridge::IoOutcome outcome_of(IoResult result, JobAgent& agent) {
  return {result.error,
          result.count,
          result.needs_sigpipe,
          std::move(result.data),
          result.terminal,
          result.stream != nullptr ? std::optional(agent.grant(result.stream)) : std::nullopt};
}

bridge::IoNews interruption_of(bridge::IoKey key, std::uint64_t polls) {
  return {key, polls, IoStage::done, bridge::IoOutcome{EINTR}};
}

}  // namespace

void RelayedIos::add(bridge::IoKey key, Io io, Charge charge) {
  const bool on_terminal = io.stream() != nullptr && io.stream()->is_terminal();
  entries_[key] = {std::move(io), on_terminal, std::move(charge)};
  if (entries_.size() > most_calls) agent_.reject("more calls on streams than a process can make");
}

void RelayedIos::on(bridge::PollIo poll, Debt debt) {
  if (poll.request) {
    const Stream stream = agent_.stream(poll.request->stream);  // A null one gives EBADF.
    const auto* on_file = std::get_if<FileCall>(&poll.request->operation);
    const auto* mode = std::get_if<bridge::io::Blocking>(&poll.request->operation);
    const bool only_looks = (mode != nullptr && !mode->makes_nonblocking) ||
                            std::holds_alternative<bridge::io::Await>(poll.request->operation) ||
                            std::holds_alternative<bridge::io::CountInput>(poll.request->operation) ||
                            (on_file != nullptr && on_file->kind == FileCall::Kind::describe);
    Io io = make_io(stream, std::move(*poll.request));
    Charge charge = agent_.charge(self_.memory(), cost_of_a_call + io.footprint());
    add(poll.io, std::move(io), std::move(charge));
    if (!only_looks) entries_[poll.io].debt = debt;
  }
  const auto found = entries_.find(poll.io);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.io.forget_interrupt();
  if (poll.interrupted) entry.io.interrupt();
  entry.is_interrupted = poll.interrupted;
  ++entry.polls;
  entry.blocked = poll.blocked;
  entry.believed = IoStage::busy;
}

const Io& RelayedIos::get(bridge::IoKey key) const {
  static const Io none;
  const auto found = entries_.find(key);
  return found == entries_.end() ? none : found->second.io;
}

Io RelayedIos::take(bridge::IoKey key) {
  const auto entry = entries_.extract(key);
  return entry ? std::move(entry.mapped().io) : Io();
}

std::optional<IoResult> RelayedIos::poll(Entry& entry) {
  if (!entry.on_terminal) return streams_.poll(entry.io, self_);
  const SignalMask before = self_.blocked();
  self_.set_blocked(entry.blocked);
  auto result = streams_.poll(entry.io, self_);
  self_.set_blocked(before);
  return result;
}

std::vector<bridge::IoNews> RelayedIos::advance(bool core_is_busy) {
  std::vector<bridge::IoNews> news;
  core_is_busy |= awaits_core();
  for (auto& [key, entry] : entries_) {
    const bool is_asked_for = entry.believed == IoStage::busy || entry.believed == IoStage::awaits_core;
    // A call that waits for a debt counts as in flight, or, while the client is silent, as waiting for room.
    const Backlogs::Standing standing = agent_.await(entry.debt, self_);
    if (standing != Backlogs::Standing::safe) {
      if (!is_asked_for || standing == Backlogs::Standing::pending) continue;
      entry.believed = IoStage::waiting;
      news.push_back(entry.is_interrupted ? interruption_of(key, entry.polls)
                                          : bridge::IoNews{key, entry.polls, IoStage::waiting});
      continue;
    }
    entry.debt = 0;
    if (is_asked_for) {
      const bool had_core = entry.io.awaits_core();
      if (entry.on_terminal && core_is_busy && !had_core) continue;
      auto result = poll(entry);
      if (had_core || entry.io.awaits_core()) core_is_busy = entry.io.awaits_core();
      if (had_core && !core_is_busy) self_.wake();  // For the calls that waited their turn.
      if (result) {
        news.push_back({key, entry.polls, IoStage::done, outcome_of(std::move(*result), agent_)});
        continue;
      }
    }
    const IoStage stage = stage_of(entry.io);
    if (stage == entry.believed || (!is_asked_for && stage == IoStage::busy)) continue;
    entry.believed = stage;
    news.push_back({key, entry.polls, stage});
  }
  drop_ended(news);
  return news;
}

std::vector<bridge::IoNews> RelayedIos::abandon() {
  std::vector<bridge::IoNews> news;
  for (const auto& [key, entry] : entries_) {
    streams_.lose_patience(entry.io);
    if (!entry.io.holds_up()) news.push_back(interruption_of(key, entry.polls));
  }
  drop_ended(news);
  return news;
}

void RelayedIos::drop_ended(const std::vector<bridge::IoNews>& news) {
  for (const bridge::IoNews& item : news) {
    if (item.stage == IoStage::done) drop(item.io);
  }
}

bool RelayedIos::holds_up() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.io.holds_up(); });
}

bool RelayedIos::has_output_in_flight() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.io.holds_up_stop(); });
}

bool RelayedIos::awaits_core() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.io.awaits_core(); });
}

}  // namespace vproc::stand_in
