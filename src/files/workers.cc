#include "files/workers.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <csignal>
#include <thread>

#include "files/real_file.h"

namespace vproc::files {
namespace {

constexpr std::size_t most_threads = 8;
constexpr std::chrono::seconds idle_life{1};

// The C library's calls would change every thread. Changing the effective user rather than only the file
// system's also drops root's capabilities, which /proc and quotas would otherwise honour.
bool become(const Job& job) {
  const auto uid = static_cast<uid_t>(job.uid);
  if (getuid() != 0) return uid == geteuid();
  return syscall(SYS_setresuid, -1, 0, -1) == 0 &&
         syscall(SYS_setgroups, job.groups.size(), job.groups.data()) == 0 &&
         syscall(SYS_setresgid, -1, job.gid, -1) == 0 && syscall(SYS_setresuid, -1, uid, -1) == 0 &&
         geteuid() == uid;
}

bool same_user(const Job& a, const Job& b) {
  return a.uid == b.uid && a.gid == b.gid && a.groups == b.groups;
}

class HeldFile final : public RealFile, public std::enable_shared_from_this<HeldFile> {
 public:
  HeldFile(std::shared_ptr<Workers> workers, Job job, const std::shared_ptr<Descriptor>& descriptor)
      : workers_(std::move(workers)),
        job_(std::move(job)),
        descriptor_(descriptor),
        direct_(workers_->loop(), std::bind_front(&Workers::deliver, workers_), descriptor) {}
  OrErrno<bool> probe(Direction direction) override { return direct_.probe(direction); }
  void watch(Direction direction, std::function<void()> ready) override {
    direct_.watch(direction, std::move(ready));
  }
  std::uint32_t type() const override { return direct_.type(); }
  int kernel_descriptor() const override { return direct_.kernel_descriptor(); }

 private:
  void ask(FileOperation operation, FileCallback<std::string> done) override {
    if (S_ISFIFO(type())) return done(perform(operation, *descriptor_));
    waiting_.emplace_back(std::move(operation), std::move(done));
    if (waiting_.size() == 1) start_next();
  }
  void start_next() {
    workers_->run<std::string>(
        job_, [operation = waiting_.front().first, held = descriptor_] { return perform(operation, *held); },
        [self = shared_from_this()](OrErrno<std::string> result) {
          self->waiting_.front().second(std::move(result));
          self->waiting_.pop_front();
          if (!self->waiting_.empty()) self->start_next();
        });
  }

  std::shared_ptr<Workers> workers_;
  Job job_;
  std::shared_ptr<Descriptor> descriptor_;
  DirectFile direct_;
  std::deque<std::pair<FileOperation, FileCallback<std::string>>> waiting_;
};

}  // namespace

void open_here(const std::shared_ptr<Workers>& workers, const Job& job, const Open& open,
               FileCallback<std::shared_ptr<File>> done) {
  workers->run<std::shared_ptr<Descriptor>>(
      job, [open] { return open.perform(); },
      [workers, job, done = std::move(done)](const OrErrno<std::shared_ptr<Descriptor>>& opened) {
        if (!opened) return done(tl::unexpected(opened.error()));
        done(std::make_shared<HeldFile>(workers, job, *opened));
      });
}

Workers::Workers(boost::asio::io_context& loop, agent::Deliver deliver)
    : loop_(loop), deliver_(std::move(deliver)) {}

void Workers::submit(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  wanted_.notify_one();
  if (tasks_.size() <= idle_ || threads_ == most_threads) return;
  try {
    std::thread([self = shared_from_this()] { self->serve(); }).detach();
    ++threads_;
  } catch (const std::system_error&) {
    if (threads_ > 0) return;
    // The machine is out of PIDs, so the call fails without having been made.
    auto done = std::move(tasks_.back().done);
    tasks_.pop_back();
    lock.unlock();
    deliver_(std::move(done));
  }
}

void Workers::serve() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  std::optional<Job> acting_as;

  std::unique_lock lock(mutex_);
  for (;;) {
    ++idle_;
    wanted_.wait_for(lock, idle_life, [&] { return stopped_ || !tasks_.empty(); });
    --idle_;
    if (stopped_ || tasks_.empty()) break;
    auto task = std::make_unique<Task>(std::move(tasks_.front()));
    tasks_.pop_front();
    lock.unlock();
    if (!acting_as || !same_user(*acting_as, task->job)) {
      acting_as = become(task->job) ? std::optional(task->job) : std::nullopt;
    }
    if (acting_as) task->work();
    lock.lock();
    // What a task holds belongs to the loop's thread, and may not be destroyed here even if that is gone.
    if (stopped_) return void(task.release());
    boost::asio::post(loop_, [self = shared_from_this(), task = std::move(task)] {
      if (!self->stopped_) self->deliver_(std::move(task->done));
    });
  }
  --threads_;
}

void Workers::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  tasks_.clear();
  wanted_.notify_all();
}

}  // namespace vproc::files

namespace vproc {

void RealFiles::hold_files_here() {
  umask(0);
  workers_ = std::make_shared<files::Workers>(loop_, deliver_);
  stops_workers_ = {nullptr, [workers = workers_](const void*) { workers->stop(); }};
}

std::shared_ptr<File> RealFiles::adopt(const Job& job, int fd) {
  if (!workers_) return adopt(fd);
  return std::make_shared<files::HeldFile>(workers_, job, std::make_shared<files::Descriptor>(fd));
}

}  // namespace vproc
