// The part of Homes that serves pipes whose bytes are in the kernel.
#include <climits>

#include "base/callbacks.h"
#include "streams/home/homes.h"

namespace vproc::streams {
namespace {

using Fetching = KernelPipe::Fetching;
using Readiness = KernelPipe::Readiness;

constexpr Duration look_interval = 250ms;
constexpr std::uint32_t largest_pipe = 16 << 20;

// The pipe's bytes were lost with the agent that held it.
Answer unless_lost(Answer answer) {
  if (answer.error == agent_lost) answer.error = lost_stream;
  return answer;
}

void perform(File& end, Direction side, const Operation& operation, const std::function<void(Answer)>& give) {
  const auto done = [give]<class T>(OrErrno<T> result) { give(unless_lost(answer_for(std::move(result)))); };
  std::visit(
      Overloaded{
          [&](const Read& op) { end.read(std::min<std::size_t>(op.limit, chunk_size), op.until, done); },
          [&](const Write& op) { end.write(op.data, done); }, [&](const Await&) { end.check(side, done); },
          [&](const CountInput&) { end.count_input(done); }, [&](const Seek&) { give({.error = ESPIPE}); },
          [&](const auto&) { give({.error = ENOTTY}); }},
      operation);
}

// Only the write end knows of pages that the agent has added.
void note_capacity(const std::shared_ptr<Home>& pipe) {
  const auto& ends = pipe->in_kernel->ends;
  const std::shared_ptr<File> end = ends.out ? ends.out : ends.in;
  if (end == nullptr) return;
  end->call({FileCall::Kind::pipe_capacity}, [weak = std::weak_ptr(pipe)](const OrErrno<std::string>& size) {
    const auto home = weak.lock();
    if (home == nullptr || !size) return;
    const std::uint32_t capacity = decode<std::uint32_t>(*size).value_or(0);
    home->account.capacity = capacity > chunk_size ? std::min(capacity, largest_pipe) : 0;
  });
}

}  // namespace

Home* Homes::find_in_kernel(JobId job, int descriptor) const {
  if (descriptor < 0) return nullptr;
  for (const auto& [id, home] : homes_) {
    const KernelPipe* pipe = home->in_kernel.get();
    if (pipe == nullptr || pipe->job != job) continue;
    if (pipe->descriptor(Direction::in) == descriptor || pipe->descriptor(Direction::out) == descriptor)
      return home.get();
  }
  return nullptr;
}

Home& Homes::hold_in_kernel(Home* known, JobId job, Direction side, std::shared_ptr<File> end) {
  Home& pipe = known != nullptr ? *known : add();
  if (known == nullptr) {
    pipe.holders = {};
    pipe.in_kernel = std::make_unique<KernelPipe>(KernelPipe{job});
    exposure_.note_real_writers(pipe);
  }
  if (!pipe.in_kernel->ends[side]) {
    pipe.in_kernel->ends[side] = std::move(end);
    pipe.in_kernel->readiness[side] = Readiness::likely;
  }
  pipe.holders[side].insert(roster_.self());
  return pipe;
}

void Homes::put_in_kernel(JobId job, const End& end, const MakePipe& make) {
  const auto pipe = find(end.stream);
  if (pipe != nullptr && pipe->in_kernel) pipe->in_kernel->look.reset();
  // What the program reads from the kernel will not be seen, so it counts as a read by nobody in particular.
  if (pipe != nullptr && !pipe->open && end.side == Direction::in) pipe->account.note_use(unknown_holder, 1);
  if (pipe == nullptr || !pipe->is_serving() || pipe->moved_from || pipe->account.loan || is_in_debt(*pipe))
    return;
  if (!pipe->in_kernel) {
    if (pipe->bytes.size() > PIPE_BUF) return;  // All that any kernel pipe is sure to take.
    auto [in, out] = make();
    if (out == nullptr) return;
    if (pipe->account.capacity != 0)
      out->call({.kind = FileCall::Kind::pipe_capacity, .size = pipe->account.capacity}, [](const auto&) {});
    if (!pipe->bytes.empty()) out->write(std::string(pipe->bytes.view()), [](const OrErrno<std::size_t>&) {});
    buffered_ -= std::exchange(pipe->bytes, {}).size();
    pipe->in_kernel =
        std::make_unique<KernelPipe>(KernelPipe{job, {std::move(in), std::move(out)}, false, false, false});
    for (const Direction side : both_sides) {
      if (pipe->account.is_nonblocking[side] == true) exchange_mode(pipe, {side, true}, [] {});
    }
    after_release(*pipe);
  }
  KernelPipe& rest = *pipe->in_kernel;
  // Credit that is out was given with no regard to the kernel's room.
  rest.has_real_reader |= end.side == Direction::in && pipe->bytes.empty() &&
                          rest.fetching == Fetching::nothing && rest.inflow.empty() &&
                          pipe->account.creditors.empty();
  rest.has_reader_with_children |= end.side == Direction::in && rest.has_real_reader;  // Until the next look.
  rest.has_real_writer |=
      end.side == Direction::out && rest.inflow.empty() && pipe->account.creditors.empty();
  if (rest.has_real_writer) exposure_.note_real_writers(*pipe);
}

// No more than the kernel's pipe is sure to take, and only if no other node could use that room. The pipe is
// not enlarged for it, since a read of 64 KiB could then end inside a write.
std::size_t Homes::room_in_kernel(Home& pipe, Incarnation to) {
  const KernelPipe& rest = *pipe.in_kernel;
  look_for_real_users(pipe);
  if (pipe.holders.out.size() != 1 || !pipe.holders.out.contains(to)) return 0;
  measure_room(pipe);
  return rest.sure_to - std::min(rest.sure_to, rest.written + rest.inflow.size());
}

void Homes::measure_room(Home& pipe) {
  KernelPipe& rest = *pipe.in_kernel;
  if (rest.ends.out == nullptr || rest.fetching == Fetching::everything || rest.is_measuring) return;
  rest.is_measuring = true;
  const auto measured = [weak = std::weak_ptr(find(pipe.id)),
                         written = rest.written](const OrErrno<std::string>& room) {
    const auto home = weak.lock();
    if (home == nullptr || !home->in_kernel || !std::exchange(home->in_kernel->is_measuring, false)) return;
    home->in_kernel->sure_to = written + decode<std::uint32_t>(room.value_or("")).value_or(0);
  };
  rest.ends.out->call({FileCall::Kind::pipe_room}, measured);
}

// Programs close their ends unseen, and one that has none can get none but from us.
void Homes::look_for_real_users(Home& pipe) {
  KernelPipe& rest = *pipe.in_kernel;
  if (hooks == nullptr || !hooks->find_pipe_users || timers_.now() < rest.next_look) return;
  rest.next_look = timers_.now() + look_interval;
  rest.look = std::make_shared<bool>();
  const auto found = [&rest, look = std::weak_ptr(rest.look)](StreamHooks::PipeUsers users) {
    if (look.expired()) return;
    rest.has_real_reader &= users.has_reader;
    rest.has_real_writer &= users.has_writer;
    rest.has_reader_with_children = rest.has_real_reader && users.has_reader_with_children;
  };
  hooks->find_pipe_users(rest.job, std::max(rest.descriptor(Direction::in), rest.descriptor(Direction::out)),
                         found);
}

void Homes::perform_in_kernel(const std::shared_ptr<Home>& pipe, Incarnation from, Request request) {
  KernelPipe& rest = *pipe->in_kernel;
  const Direction side = side_of(request.operation);
  const std::shared_ptr<File> end = rest.ends[side];
  if (end == nullptr) return answer_for_pipe(*pipe, from, request, {.error = EBADF});
  if (side == Direction::out && !rest.inflow.empty())
    return answer_for_pipe(*pipe, from, request, {.error = EAGAIN});
  const Debt debt = debt_of_programs(rest.job);
  if (debt != 0 && backlogs->standing(rest.job, debt) == Backlogs::Standing::stalled) {
    pipe->add_debt(rest.job, debt);
    return await_debt(pipe, from, request);
  }
  const auto* read = std::get_if<Read>(&request.operation);
  const bool reads_ahead =
      read != nullptr && (read->until == Until::newline || read->loan != 0) && !rest.has_real_reader;
  if (reads_ahead) rest.fetching = Fetching::ahead;
  ++rest.calls;

  const auto asked = std::make_shared<Request>(std::move(request));
  const auto give = [=, this, weak = std::weak_ptr(pipe)](Answer answer) {
    const auto home = weak.lock();
    if (home == nullptr) return;
    KernelPipe& kernel = *home->in_kernel;
    --kernel.calls;
    if (answer.is_wait() && kernel.readiness[side] == Readiness::likely)
      kernel.readiness[side] = Readiness::unlikely;
    if (reads_ahead && !answer.data.empty()) {
      home->bytes.push(answer.data);
      answer = perform_on_pipe(*home, asked->operation);
      buffered_ += home->bytes.size();
    }
    const bool must_empty = kernel.fetching == Fetching::everything && kernel.calls == 0;
    answer_for_pipe(*home, from, *asked, std::move(answer));
    if (must_empty) {
      empty_kernel_pipe(home);
    } else if (reads_ahead && kernel.fetching == Fetching::ahead) {
      stop_fetching(*home, false);
    }
  };
  perform(*end, side, reads_ahead ? Read{chunk_size} : asked->operation,
          [this, side, give, from, asked, weak = std::weak_ptr(pipe)](Answer answer) {
            const auto home = weak.lock();
            if (home == nullptr) return;
            const bool counts = std::holds_alternative<CountInput>(asked->operation);
            const ByteQueue& inflow = home->in_kernel->inflow;
            if (counts) answer.count += home->bytes.size() + inflow.size();
            if (side == Direction::in && answer.is_wait() && !inflow.empty()) answer = Answer::held_up();
            const bool has_written = std::holds_alternative<Write>(asked->operation) && answer.count != 0;
            if (has_written) home->in_kernel->written += answer.count;
            const Debt debt = answer.is_wait() || has_written ? 0 : debt_of_programs(home->in_kernel->job);
            give_after(debt, home, {{from, asked->token}, side, std::move(answer), give, counts});
          });
}

// What an answer shows may be a real program's doing, and must not be seen before what that program had
// written behind. A write that is taken shows nothing, since the pipe might have been larger. If the client
// falls silent, the call is undone and its caller is told to wait. But bytes cannot be put back under a real
// reader, so then they are kept for the caller, which may move meanwhile.
void Homes::give_after(Debt debt, const std::shared_ptr<Home>& pipe, KernelAnswer due) {
  using Standing = Backlogs::Standing;
  const KernelPipe& kernel = *pipe->in_kernel;
  const Standing standing = debt == 0 ? Standing::safe : backlogs->standing(kernel.job, debt);
  const bool can_undo = due.answer.data.empty() || !kernel.has_real_reader;
  if (standing == Standing::pending) {
    return backlogs->await(kernel.job, debt,
                           [this, debt, weak = std::weak_ptr(pipe), due = std::move(due)]() mutable {
                             if (const auto home = weak.lock()) give_after(debt, home, std::move(due));
                           });
  }
  if (standing == Standing::stalled && !can_undo) {
    buffered_ += due.answer.data.size();
    pipe->account.kept[due.request] = std::move(due.answer.data);
    pipe->add_debt(kernel.job, debt);
    due.give({.error = EAGAIN, .kept_as = due.request});
    return wake_all(*pipe, Direction::in);  // The caller's next request awaits the debt.
  }
  const bool overtakes =
      due.side == Direction::in && !due.is_count && !pipe->bytes.empty();  // Those of a read that was undone.
  if (!can_undo || (standing == Standing::safe && !overtakes)) return due.give(std::move(due.answer));
  pipe->bytes.push(due.answer.data);
  buffered_ += due.answer.data.size();
  if (standing != Standing::safe) pipe->add_debt(kernel.job, debt);
  due.give(Answer::held_up());
}

void Homes::give_kept(const std::shared_ptr<Home>& pipe, Incarnation from, const Request& request) {
  if (is_in_debt(*pipe)) return await_debt(pipe, from, request);
  auto kept = pipe->account.kept.extract(*std::get<Read>(request.operation).collects);
  if (!kept) return reply(from, request.token, {.error = lost_answer});
  buffered_ -= kept.mapped().size();
  pipe->charge.set(bytes_per_pipe + pipe->size());
  pipe->served[from] = std::max(pipe->served[from], request.token);
  pipe->exposure.has_given_bytes = true;
  reply(from, request.token, {.data = std::move(kept.mapped())});
  wake_for_pipe(*pipe);
}

// Moves the inflow into the kernel as that has room.
void Homes::pour(Home& pipe) {
  KernelPipe& rest = *pipe.in_kernel;
  if (rest.inflow.empty()) return;
  with_inflow_.insert({rest.job, pipe.id});
  if (rest.is_pouring || rest.fetching == Fetching::everything) return;
  if (rest.ends.out == nullptr || !seems_ready_in_kernel(pipe, Direction::out)) return;
  rest.is_pouring = true;
  ++rest.calls;
  const auto poured = [this, weak = std::weak_ptr(find(pipe.id))](const OrErrno<std::size_t>& count) {
    const auto home = weak.lock();
    if (home == nullptr) return;
    KernelPipe& kernel = *home->in_kernel;
    kernel.is_pouring = false;
    --kernel.calls;
    const bool is_full = !count && count.error() == EAGAIN;
    if (is_full && kernel.readiness.out == Readiness::likely) kernel.readiness.out = Readiness::unlikely;
    kernel.is_broken |= !count && !is_full;
    const std::size_t gone =
        kernel.is_broken ? kernel.inflow.size() : std::min(count.value_or(0), kernel.inflow.size());
    kernel.written += gone;
    drop_inflow(*home, gone);
    // A real reader may have taken the bytes for which others were held up.
    if (kernel.inflow.empty() && kernel.has_real_reader) wake_all(*home, Direction::in);
    home->charge.set(bytes_per_pipe + home->size());
    if (kernel.fetching == Fetching::everything && kernel.calls == 0) return empty_kernel_pipe(home);
    after_release(*home);
  };
  rest.ends.out->write_pieces(
      std::string(rest.inflow.view().substr(0, rest.inflow.size_of_pieces(chunk_size))),
      rest.inflow.pieces(chunk_size), poured);
}

void Homes::drop_inflow(Home& pipe, std::size_t count) {
  KernelPipe& rest = *pipe.in_kernel;
  rest.inflow.drop(count);
  buffered_ -= count;
  if (rest.inflow.empty()) with_inflow_.erase({rest.job, pipe.id});
  if (rest.owed == 0) return;
  rest.owed -= std::min(rest.owed, count);
  if (rest.owed == 0) hooks->owe_pipe(rest.job, rest.descriptor(Direction::out), false);
}

void Homes::owe_inflows(JobId job) {
  for (auto at = with_inflow_.lower_bound({job, {}}); at != with_inflow_.end() && at->first == job; ++at) {
    KernelPipe& rest = *find(at->second)->in_kernel;
    if (std::exchange(rest.owed, rest.inflow.size()) == 0)
      hooks->owe_pipe(job, rest.descriptor(Direction::out), true);
  }
}

void Homes::stop_fetching(Home& pipe, bool has_everything) {
  pipe.in_kernel->fetching = Fetching::nothing;
  const auto deferred = std::exchange(pipe.in_kernel->deferred, {});
  if (has_everything) {
    pipe.bytes.push(pipe.in_kernel->inflow);
    with_inflow_.erase({pipe.in_kernel->job, pipe.id});
    pipe.in_kernel.reset();
    pipe.account.has_promised_room = true;  // A program may have polled it unseen before it left.
    wake_for_pipe(pipe, true);
    if (pipe.is_stray_at(roster_.self())) stray_pipe_(pipe.id);
  } else {
    pour(pipe);
  }
  for (const auto& handle : deferred) handle();
}

void Homes::take_from_kernel(const std::shared_ptr<Home>& pipe) {
  KernelPipe& rest = *pipe->in_kernel;
  if (rest.fetching == Fetching::everything) return;
  rest.fetching = Fetching::everything;
  for (const Direction side : both_sides) exchange_mode(pipe, {side}, [] {});
  note_capacity(pipe);
  if (rest.calls == 0) empty_kernel_pipe(pipe);
}

// It gives up on a pipe that seems to have no end to its bytes, or whose agent is lost.
void Homes::empty_kernel_pipe(const std::shared_ptr<Home>& pipe) {
  const std::shared_ptr<File> end = pipe->in_kernel->ends[Direction::in];
  if (end == nullptr) return stop_fetching(*pipe, true);
  if (pipe->bytes.size() > largest_pipe) return stop_fetching(*pipe, false);
  end->read(chunk_size, Until::any, [this, weak = std::weak_ptr(pipe)](const OrErrno<std::string>& piece) {
    const auto home = weak.lock();
    if (home == nullptr) return;
    if (!piece || piece->empty()) return stop_fetching(*home, piece || piece.error() == EAGAIN);
    home->bytes.push(*piece);
    buffered_ += piece->size();
    empty_kernel_pipe(home);
  });
}

bool Homes::seems_ready_in_kernel(const Home& pipe, Direction side) {
  KernelPipe& rest = *pipe.in_kernel;
  if (rest.ends[side] == nullptr || rest.readiness[side] == Readiness::likely) return true;
  if (rest.readiness[side] == Readiness::watched) return false;
  rest.readiness[side] = Readiness::watched;
  rest.ends[side]->watch(side, [this, side, weak = std::weak_ptr(find(pipe.id))] {
    const auto home = weak.lock();
    if (home == nullptr || !home->in_kernel) return;
    home->in_kernel->readiness[side] = Readiness::likely;
    wake_for_pipe(*home);
  });
  return false;
}

}  // namespace vproc::streams
