#include "streams/home/exposure.h"

#include "base/invariant.h"

namespace vproc::streams {
namespace {

// A pipe in steady use stays exposed, and so its writers wait for no warnings.
constexpr Duration quiet_time = 25ms;

}  // namespace

Exposure::Exposure(Roster& roster, Timers& timers, Post& post, Find find)
    : roster_(roster), post_(post), find_(std::move(find)), timer_(timers, [this] { look_at_reviewed(); }) {
  post.on<Warned>([this](Incarnation from, Warned message) {
    if (const auto pipe = find_(message.stream)) on_warned(*pipe, from);
  });
  roster.on_change([this](const ViewChange&) {
    for (const StreamId& id : decltype(warning_)(warning_)) {
      if (const auto pipe = find_(id)) on_warned(*pipe, {});
    }
  });
}

bool Exposure::expose(Home& pipe, std::function<void()> then) {
  PipeExposure& state = pipe.exposure;
  ++state.times;
  if (!std::exchange(state.is_exposed, true)) {
    absl::erase_if(state.assured, [this](Incarnation node) { return !roster_.is_alive(node); });
    for (const Incarnation node : state.assured) post_.send(node, Warning{pipe.id});
  }
  review(pipe);
  if (state.assured.empty()) return true;
  warning_.insert(pipe.id);
  if (then) state.deferred.push_back(std::move(then));
  return false;
}

void Exposure::on_warned(Home& pipe, Incarnation reader) {
  PipeExposure& state = pipe.exposure;
  if (!state.is_exposed) return;
  absl::erase_if(state.assured, [&](Incarnation node) { return node == reader || !roster_.is_alive(node); });
  if (!state.assured.empty()) return;
  warning_.erase(pipe.id);
  review(pipe);
  for (const auto& handle : std::exchange(state.deferred, {})) handle();
}

bool Exposure::has_remote_reader(const Home& pipe) const {
  return pipe.holders.in.size() > pipe.holders.in.count(roster_.self());
}

void Exposure::review(Home& pipe) {
  if (pipe.open || !pipe.exposure.is_exposed || !has_remote_reader(pipe)) return;
  reviewed_.try_emplace(pipe.id, pipe.exposure.times);
  timer_.set_within(quiet_time);
}

void Exposure::look_early(Home& pipe) {
  if (pipe.open || !pipe.exposure.is_exposed || !has_remote_reader(pipe) || pipe.size() != 0 ||
      !is_quiet(pipe))
    return;
  if (!std::exchange(pipe.exposure.has_had_early_look, true)) look_at(find_(pipe.id));
}

void Exposure::assure(Home& pipe, Incarnation reader) {
  if (pipe.exposure.is_exposed) {
    pipe.exposure.has_had_early_look = false;
    review(pipe);
    look_early(pipe);  // A reader that is leaving this node is then assured before it has gone.
    return;
  }
  if (reader == roster_.self() || !roster_.is_alive(reader)) return;
  pipe.exposure.assured.insert(reader);
  post_.send(reader, Assurance{pipe.id, pipe.moves, pipe.served, pipe.account}, Urgency::prompt,
             Bearing::none());
}

void Exposure::assure_all(Home& pipe) {
  for (const Incarnation reader : pipe.holders.in) assure(pipe, reader);
}

// An assurance must follow the answer that took the last exposed byte.
bool Exposure::is_quiet(const Home& pipe) {
  const bool is_in_use = pipe.in_kernel && pipe.in_kernel->calls != 0;
  return pipe.exposure.assured.empty() && pipe.is_serving() && !pipe.moved_from && !is_in_use;
}

void Exposure::look_at_reviewed() {
  for (const auto& [id, times] : std::exchange(reviewed_, {})) {
    const auto pipe = find_(id);
    if (pipe == nullptr || !pipe->exposure.is_exposed || pipe->size() != 0) continue;
    if (pipe->exposure.times == times && is_quiet(*pipe)) {
      pipe->exposure.has_had_early_look = false;
      look_at(pipe);
    } else {
      review(*pipe);
    }
  }
}

void Exposure::look_at(const std::shared_ptr<Home>& pipe) {
  const auto if_empty = [this, weak = std::weak_ptr(pipe), times = pipe->exposure.times] {
    const auto home = weak.lock();
    if (home == nullptr || home->size() != 0) return;
    if (home->exposure.times != times || !is_quiet(*home)) return review(*home);
    home->exposure.is_exposed = false;
    home->exposure.has_given_bytes = false;
    forget_writers(*home);
    assure_all(*home);
  };
  if (!pipe->in_kernel) return if_empty();
  if (pipe->in_kernel->ends.in == nullptr) return;
  pipe->in_kernel->ends.in->check(Direction::in, lifetime_.guard([if_empty](const OrErrno<bool>& ready) {
    if (!ready && ready.error() == EAGAIN) if_empty();
  }));
}

void Exposure::note_writer(Home& pipe, Pid writer) {
  if (pipe.exposure.writers.insert(writer).second) writers_.emplace(writer, pipe.id);
}

void Exposure::note_real_writers(const Home& pipe) { real_writers_[pipe.id] = pipe.in_kernel->job; }

std::vector<std::shared_ptr<Home>> Exposure::on_leaving(JobId job, Pid process, bool is_real) {
  std::vector<std::shared_ptr<Home>> written;
  auto entry = writers_.lower_bound({process, {}});
  while (entry != writers_.end() && entry->first == process) {
    written.push_back(find_(entry->second));
    written.back()->exposure.writers.erase(process);
    entry = writers_.erase(entry);
  }
  if (is_real) {
    for (const auto& [id, owner] : real_writers_) {
      if (owner == job) written.push_back(find_(id));
    }
  }
  std::erase_if(written, [this](const std::shared_ptr<Home>& pipe) { return expose(*pipe); });
  return written;
}

// Whether it has assured readers, who would miss nothing but what the kernel may hold.
bool Exposure::is_worth_a_look(const Home& pipe) {
  const PipeExposure& state = pipe.exposure;
  if (state.is_exposed || state.assured.empty() || state.has_given_bytes || pipe.size() != 0) return false;
  const KernelPipe* kernel = pipe.in_kernel.get();
  return kernel != nullptr && kernel->ends.in != nullptr && kernel->calls == 0 &&
         kernel->fetching == KernelPipe::Fetching::nothing;
}

std::vector<std::shared_ptr<Home>> Exposure::on_end_of_program(JobId job, Pid program) {
  std::vector<std::shared_ptr<Home>> awaited = on_leaving(job, program, false);
  for (const auto& [id, owner] : real_writers_) {
    if (owner != job) continue;
    std::shared_ptr<Home> pipe = find_(id);
    const std::uint64_t times = pipe->exposure.times;
    if (is_worth_a_look(*pipe) || !expose(*pipe)) awaited.push_back(pipe);
    // An end spoils a look that is under way, but does not put off the next: it is no use of the pipe.
    if (const auto due = reviewed_.find(id); due != reviewed_.end() && due->second == times)
      due->second = pipe->exposure.times;
  }
  return awaited;
}

bool Exposure::holds_up_exit(Home& pipe, Token request, const std::function<void()>& again) {
  if (pipe.exposure.found_empty.erase(request) != 0) return false;
  if (!is_worth_a_look(pipe)) return !expose(pipe, again);
  const std::shared_ptr<File> end = pipe.in_kernel->ends.in;
  const auto on_look = [this, end, id = pipe.id, request, again](const OrErrno<bool>& ready) {
    if (const auto home = find_(id)) {
      if (!ready && ready.error() == EAGAIN && is_worth_a_look(*home)) {
        home->exposure.found_empty.insert(request);
      } else {
        expose(*home);
      }
    }
    again();
  };
  end->check(Direction::in, lifetime_.guard(on_look));
  return true;
}

std::vector<std::shared_ptr<Home>> Exposure::on_act(JobId job, std::span<const Pid> lineage, bool is_real,
                                                    const StreamId& except) {
  std::vector<std::shared_ptr<Home>> written;
  for (const Pid process : lineage) {
    for (auto entry = writers_.lower_bound({process, {}}); entry != writers_.end() && entry->first == process;
         ++entry)
      written.push_back(find_(entry->second));
  }
  if (is_real) {
    for (const auto& [id, owner] : real_writers_) {
      if (owner == job) written.push_back(find_(id));
    }
  }
  std::erase_if(written, [&](const std::shared_ptr<Home>& pipe) {
    const bool is_surely_read = !pipe->in_kernel && pipe->size() == 0 && !has_remote_reader(*pipe);
    if (pipe->id == except || is_surely_read) return true;
    if (!expose(*pipe)) return false;
    look_early(*pipe);
    return true;
  });
  return written;
}

void Exposure::on_becoming_shell(JobId job, Pid program) {
  for (const auto& [id, owner] : real_writers_) {
    if (owner != job) continue;
    const std::shared_ptr<Home> pipe = find_(id);
    ++pipe->exposure.times;  // A look that is under way may be from before its last write.
    note_writer(*pipe, program);
  }
}

void Exposure::forget_writers(Home& pipe) {
  for (const Pid writer : std::exchange(pipe.exposure.writers, {})) writers_.erase({writer, pipe.id});
}

void Exposure::forget(Home& pipe) {
  forget_writers(pipe);
  real_writers_.erase(pipe.id);
  warning_.erase(pipe.id);
}

}  // namespace vproc::streams
