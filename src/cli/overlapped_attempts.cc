// A job in the foreground whose next attempt begins beside the needs of a lost one (jobs/reruns.h). Each
// attempt keeps its own connection and streams. The latest has vp's signals, which its node sends on to the
// others.
#include <fcntl.h>
#include <sys/stat.h>

#include <boost/asio/io_context.hpp>

#include "cli/foreground.h"
#include "cli/report.h"

namespace vproc::cli {
namespace {

constexpr Duration overlap_question_period = 500ms, earlier_attempts_period = 20ms;

// Such a file is cut back between attempts, or its writers count on one offset.
bool is_written_in_place(int fd) {
  struct stat file {};
  return fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && (fcntl(fd, F_GETFL) & O_APPEND) == 0;
}

}  // namespace

// Otherwise the attempt must end, and `should_run_again` decides.
bool Foreground::could_overlap() const {
  return !status_ && !was_interrupted_ && !streams_.has_taken_input() && streams_.lost_output() == 0 &&
         !is_written_in_place(STDOUT_FILENO) && !is_written_in_place(STDERR_FILENO);
}

void Foreground::ask_if_may_overlap() {
  if (!may_ask_to_overlap_ || !could_overlap()) return;
  cluster_.start(client::MayOverlap{*job_}, [this](const client::Answer<bool>& answer) {
    may_overlap_ = answer.value_or(false) && could_overlap() && relay_.is_idle();
    if (may_overlap_ || (!answer && !is_retryable(answer.error().error))) return;
    after(overlap_question_period, [this] { ask_if_may_overlap(); });
  });
}

// False once the attempt has its status instead.
bool Foreground::run_until_overlap() {
  may_ask_to_overlap_ = true;
  while (!status_ && !may_overlap_) cluster_.wait();
  if (!may_overlap_) return false;
  warn("running the job again, beside the frames that it has begun");
  relay_.stand_aside();
  return true;
}

void Foreground::serve_earlier() {
  if (earlier_.attempt == nullptr) return;
  earlier_.cluster->loop().poll();
  after(earlier_attempts_period, [this] { serve_earlier(); });
}

// It has ended by now, unless this attempt could not begin, or vp is leaving the job.
void Foreground::finish_earlier() {
  if (earlier_.attempt == nullptr || drop_output_) return;
  Foreground& earlier = *earlier_.attempt;
  if (was_interrupted_) earlier.drop_output_unless_read();
  earlier.relay_.take_signals_back();
  earlier.run_to_end();
  earlier.relay_.stand_aside();
  const Notice loss{"some of an earlier attempt's output was lost"};
  if (earlier.streams_.lost_output() != 0 || std::ranges::count(earlier.notices_.all(), loss) != 0)
    notices_.add(loss);
}

}  // namespace vproc::cli
