#include "streams/holder/intakes.h"

#include <map>

namespace vproc::streams {
namespace {

constexpr std::size_t most_requests = 16;
constexpr std::size_t most_unread = 2 << 20;

}  // namespace

// Its calls only wake it, since a home on this node answers from the middle of its own work.
class Intakes::One final : public Intake, public std::enable_shared_from_this<One> {
 public:
  One(Intakes& owner, JobId job, std::shared_ptr<Holding> holding, Reach reach, Hooks hooks)
      : owner_(owner), job_(job), holding_(std::move(holding)), reach_(reach), hooks_(std::move(hooks)) {
    timer_.emplace(owner.timers_, [this] { advance(); });
    holding_->recall_intake = [this] { stop_asking(); };
    wake();
  }

  void note_read(std::uint64_t bytes) override {
    read_ = std::clamp(bytes, read_, given_);
    while (!blocks_.empty() && blocks_.begin()->first + blocks_.begin()->second.size() <= read_)
      blocks_.erase(blocks_.begin());
    wake();
  }

  void end(std::uint64_t bytes_read) override {
    if (!std::exchange(is_ending_, true)) note_read(bytes_read);
    stop_asking();
  }

  void close() {
    timer_.reset();
    calls_.clear();
    holding_->recall_intake = nullptr;
  }

 private:
  void wake() {
    if (timer_) timer_->set_within(0s);
  }

  void stop_asking() {
    is_asking_ = false;
    wake();
  }

  void advance() {
    const std::shared_ptr<One> kept = shared_from_this();
    if (debt_ != 0) return await_return();
    std::erase_if(calls_, [this](const std::shared_ptr<Call>& call) { return take_answer(*call); });
    if (!is_asking_)
      std::erase_if(calls_, [](const auto& call) {
        return call->task.stage < Call::Stage::done && call->task.stage != Call::Stage::in_flight;
      });
    for (auto next = blocks_.find(given_); next != blocks_.end() && !is_ending_;
         next = blocks_.find(given_)) {
      given_ += next->second.size();
      hooks_.block(next->second);
    }
    if (is_asking_) return ask();
    if (!calls_.empty()) return;
    if (is_ending_) return give_back();
    if (!std::exchange(has_said_last_, true)) hooks_.block({});
  }

  // True if the call is over.
  bool take_answer(Call& call) {
    if (call.task.stage != Call::Stage::done) return false;
    IoResult& result = call.result;
    is_asking_ &= !result.data.empty() && reach_ == Reach::far;
    is_damaged_ |= result.error == lost_answer;
    if (result.data.empty()) return true;
    if (std::exchange(loan_, result.count / longest_intake) != result.count / longest_intake)
      loan_start_ = taken_;
    const std::uint64_t offset = loan_start_ + result.count % longest_intake;
    taken_ += result.data.size();
    is_damaged_ |= offset < given_ || !blocks_.try_emplace(offset, std::move(result.data)).second;
    is_asking_ &= !is_damaged_;
    return true;
  }

  void ask() {
    while (calls_.size() < (reach_ == Reach::far ? most_requests : 1) &&
           taken_ - read_ + (calls_.size() + 1) * chunk_size <= most_unread) {
      Call& call = *calls_.emplace_back(std::make_shared<Call>());
      call.task.what = Operation(Read{.limit = chunk_size, .takes_ahead = true});
      call.task.may_wait = reach_ == Reach::far;
      call.stream = holding_;
      call.job = job_;
      call.wake = [this] { wake(); };
    }
    for (const std::shared_ptr<Call>& call : calls_) {
      const bool is_woken = call->task.stage == Call::Stage::blocked && !call->is_linked();
      if (call->task.stage != Call::Stage::ready && !is_woken) continue;
      call->task.stage = Call::Stage::in_flight;
      owner_.holdings_.ask(call, holding_->waiters);
    }
  }

  void give_back() {
    ByteQueue left;
    for (const auto& [offset, block] : blocks_) {
      is_damaged_ |= offset > read_ + left.size();
      left.push(std::string_view(block).substr(std::max(offset, read_) - offset));
    }
    blocks_.clear();
    if (is_damaged_) holding_->reference.failure = lost_stream;
    debt_ = owner_.queues_.give_back(job_, holding_, left.empty() ? "" : encode(left));
    hooks_.ended(debt_);
    await_return();
  }

  void await_return() {
    if (owner_.queues_.standing(job_, debt_) != Backlogs::Standing::safe) {
      if (std::exchange(awaits_debt_, true)) return;
      return owner_.queues_.await(job_, debt_, [weak = weak_from_this()] {
        const auto intake = weak.lock();
        if (intake == nullptr) return;
        intake->awaits_debt_ = false;
        intake->wake();
      });
    }
    close();
    std::exchange(holding_, nullptr)->waiters.wake_all();
    owner_.all_.erase(shared_from_this());
  }

  Intakes& owner_;
  JobId job_;
  std::shared_ptr<Holding> holding_;
  Reach reach_;
  Hooks hooks_;
  std::optional<Timer> timer_;  // Until it is closed.
  std::vector<std::shared_ptr<Call>> calls_;
  // By offset, since a pipe that has moved may answer ahead of its old home. Each is kept until it is read.
  std::map<std::uint64_t, std::string> blocks_;
  std::uint64_t loan_ = 0, loan_start_ = 0;
  std::uint64_t taken_ = 0, given_ = 0, read_ = 0;
  bool is_asking_ = true, has_said_last_ = false, is_ending_ = false, is_damaged_ = false;
  Debt debt_ = 0;
  bool awaits_debt_ = false;
};

Intakes::~Intakes() {
  for (const std::shared_ptr<One>& intake : all_) intake->close();
}

std::shared_ptr<Intake> Intakes::begin(JobId job, const Stream& stream, Intake::Reach reach,
                                       Intake::Hooks hooks) {
  if (stream == nullptr || stream->kind() != Description::Kind::pipe || !stream->is_readable())
    return nullptr;
  const auto holding = std::static_pointer_cast<Holding>(stream);
  if (holding->recall_intake || holdings_.has_call_in_flight(*holding)) return nullptr;
  loans_.end(job, holding);
  queues_.flush(job);  // So that the first request does not find that loan still open.
  return *all_.insert(std::make_shared<One>(*this, job, holding, reach, std::move(hooks))).first;
}

}  // namespace vproc::streams
