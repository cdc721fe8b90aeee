#include "sim/trial/campaign.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <span>
#include <utility>

#include "base/invariant.h"

namespace vproc::sim {
namespace {

// Counters that the workers share with their parent.
class Scoreboard {
 public:
  using Counter = std::atomic<std::uint64_t>;

  explicit Scoreboard(unsigned workers) : workers_(workers) {
    const std::size_t size = fixed + workers + RareBranch::all().size();
    void* memory =
        mmap(nullptr, size * sizeof(Counter), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    INVARIANT(memory != MAP_FAILED, "mmap: {}", std::strerror(errno));
    counters_ = {static_cast<Counter*>(memory), size};
  }
  Scoreboard(const Scoreboard&) = delete;
  Scoreboard& operator=(const Scoreboard&) = delete;
  ~Scoreboard() { munmap(counters_.data(), counters_.size_bytes()); }

  Counter& runs_begun() { return counters_[0]; }
  Counter& failures() { return counters_[1]; }
  Counter& seed_of(unsigned worker) { return counters_[fixed + worker]; }
  Counter& branch(std::size_t index) { return counters_[fixed + workers_ + index]; }

  void fail(std::uint64_t seed, std::string_view why) {
    ++failures();
    fmt::print("FAILED seed {}: {}\n", seed, why);
    std::fflush(stdout);
  }

 private:
  static constexpr std::size_t fixed = 2;
  unsigned workers_;
  std::span<Counter> counters_;
};

[[noreturn]] void work(const Campaign& campaign, const std::function<Violation(std::uint64_t)>& run,
                       Scoreboard& board, unsigned worker) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto& branches = RareBranch::all();
  for (RareBranch* branch : branches) branch->count = 0;
  while (board.failures() < campaign.max_failures) {
    const std::uint64_t index = board.runs_begun()++;
    if (index >= campaign.runs) break;
    const std::uint64_t seed = board.seed_of(worker) = campaign.first_seed + index;
    const itimerval watchdog{
        .it_value = {.tv_sec = campaign.cpu_seconds_a_run}};  // A busy machine is no hang.
    setitimer(ITIMER_VIRTUAL, &watchdog, nullptr);
    if (const Violation violation = run(seed)) board.fail(seed, *violation);
    for (std::size_t i = 0; i < branches.size(); ++i) {
      if (branches[i]->count != 0) board.branch(i) += std::exchange(branches[i]->count, 0);
    }
  }
  std::exit(0);  // A build that takes a profile writes it now.
}

}  // namespace

std::uint64_t run_campaign(const Campaign& campaign, const std::function<Violation(std::uint64_t)>& run) {
  Scoreboard board(campaign.workers);
  std::map<pid_t, unsigned> workers;
  const auto start = [&](unsigned worker) {
    std::fflush(stdout);
    const pid_t pid = fork();
    INVARIANT(pid >= 0, "fork: {}", std::strerror(errno));
    if (pid == 0) work(campaign, run, board, worker);
    workers[pid] = worker;
  };
  for (unsigned worker = 0; worker < campaign.workers && worker < campaign.runs; ++worker) start(worker);

  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(wait(&status));
    if (ended.empty() || status == 0) continue;
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : SIGABRT;  // Sanitizers exit instead.
    board.fail(board.seed_of(ended.mapped()), signal == SIGVTALRM ? "it does not end" : strsignal(signal));
    start(ended.mapped());
  }
  const auto& branches = RareBranch::all();
  for (std::size_t i = 0; i < branches.size(); ++i) branches[i]->count += board.branch(i);
  return board.failures();
}

}  // namespace vproc::sim
