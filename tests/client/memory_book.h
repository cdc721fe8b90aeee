// The history of a simulated cluster.
#pragma once

#include <map>

#include "base/timers.h"
#include "history/book.h"

namespace vproc::test {

struct Volume {
  std::map<Attempt::Key, Attempt> attempts;
  std::optional<history::Reckoning> reckoning;
  ViewNumber term = 0;

  void add(const history::Page& page) {
    for (const Attempt& attempt : page.attempts) {
      Attempt& kept = attempts.try_emplace(attempt.key(), attempt).first->second;
      if (attempt.standing() > kept.standing()) kept = attempt;
    }
    if (page.reckoning) reckoning = page.reckoning;
  }
};

struct Shelf {
  std::map<JobId, Volume> volumes;
  bool book_refuses = false;
  Duration book_delay = 2ms;  // From a write's landing to its answer.
};

class MemoryBook final : public history::Book {
 public:
  MemoryBook(Shelf& shelf, Timers& timers) : shelf_(shelf), timers_(timers) {}

  history::Shelfmark shelfmark() const override { return {"/history"}; }
  void rest() override {}
  void write(ViewNumber term, const history::Page& page, std::function<void(Outcome)> done) override {
    Volume& volume = shelf_.volumes[page.job.id];
    volume.term = std::max(volume.term, term);
    const Outcome outcome =
        shelf_.book_refuses || term < volume.term ? tl::unexpected(std::string("refused")) : Outcome();
    if (outcome) volume.add(page);
    answer_ = [outcome, done = std::move(done)] { done(outcome); };
    timer_.set(shelf_.book_delay);
  }

 private:
  Shelf& shelf_;
  Timers& timers_;
  std::function<void()> answer_;
  Timer timer_{timers_, [this] { std::exchange(answer_, nullptr)(); }};
};

}  // namespace vproc::test
