#include "files/real_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace vproc::files {
namespace {

bool holds_lock(int fd) {
  std::ifstream info(fmt::format("/proc/self/fdinfo/{}", fd));
  for (std::string line; std::getline(info, line);) {
    if (line.starts_with("lock:")) return true;
  }
  return false;
}

OrErrno<FilePlace> place_of(int fd) {
  struct stat status {};
  if (fstat(fd, &status) != 0) return last_error();
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) return tl::unexpected(ESPIPE);
  if (status.st_nlink == 0) return tl::unexpected(ENOENT);
  if (holds_lock(fd)) return tl::unexpected(EBUSY);
  std::error_code error;
  const auto path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), error);
  if (error) return tl::unexpected(error.value());
  return FilePlace{path, fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_SYNC), status.st_ino,
                   static_cast<std::uint64_t>(lseek(fd, 0, SEEK_CUR))};
}

}  // namespace

RealFile::RealFile(std::shared_ptr<Workers> workers, Job job, std::shared_ptr<Descriptor> descriptor,
                   bool opened_here)
    : workers_(std::move(workers)),
      job_(std::move(job)),
      descriptor_(std::move(descriptor)),
      nonblocking_is_ours_(opened_here) {}

// One call at a time, so that several threads cannot reorder them.
template <class T, class Work>
void RealFile::in_turn(Work work, FileCallback<T> done) {
  // A pipe never keeps us waiting, so it is not worth a thread.
  if (workers_->is_direct() || S_ISFIFO(type())) return done(work(*descriptor_));
  waiting_.emplace_back([this, work = std::move(work), done = std::move(done)]() mutable {
    workers_->run<T>(
        job_, [work = std::move(work), descriptor = descriptor_] { return work(*descriptor); },
        [self = shared_from_this(), done = std::move(done)](OrErrno<T> result) {
          done(std::move(result));
          self->start_next();
        });
  });
  if (!is_busy_) start_next();
}

void RealFile::start_next() {
  is_busy_ = !waiting_.empty();
  if (!is_busy_) return;
  const auto start = std::move(waiting_.front());
  waiting_.pop_front();
  start();
}

void RealFile::read(std::size_t limit, Until until, FileCallback<std::string> done) {
  in_turn([=](Descriptor& file) { return file.read(limit, until); }, std::move(done));
}

void RealFile::write(std::string data, FileCallback<std::size_t> done) {
  in_turn([data = std::move(data)](Descriptor& file) { return file.write(data); }, std::move(done));
}

void RealFile::seek(std::int64_t offset, int whence, FileCallback<std::uint64_t> done) {
  in_turn(
      [=](Descriptor& file) -> OrErrno<std::uint64_t> {
        const off_t position = lseek(file.fd(), offset, whence);
        if (position < 0) return last_error();
        return position;
      },
      std::move(done));
}

void RealFile::lock(int how, FileCallback<void> done) {
  in_turn(
      [=](Descriptor& file) -> OrErrno<void> {
        if (flock(file.fd(), how | LOCK_NB) != 0) return last_error();
        return {};
      },
      std::move(done));
}

void RealFile::locate(FileCallback<FilePlace> done) {
  in_turn([](Descriptor& file) { return place_of(file.fd()); }, std::move(done));
}

OrErrno<bool> RealFile::probe(Direction direction) { return descriptor_->probe(direction); }

void RealFile::watch(Direction direction, std::function<void()> ready) {
  watches_[static_cast<int>(direction)] =
      files::watch(workers_->loop(), descriptor_->fd(), direction,
                   [this, ready = std::move(ready)] { workers_->deliver(ready); });
}

// A writer that has come and gone shows as POLLHUP. One that is silent shows only to a read, which fails
// with EAGAIN rather than finding the end; tee asks that question without taking any data.
bool RealFile::awaits_writer() {
  const int fd = descriptor_->fd();
  if (!S_ISFIFO(type()) || (fcntl(fd, F_GETFL) & O_ACCMODE) != O_RDONLY) return false;
  pollfd news{fd, POLLIN, 0};
  std::array<int, 2> scratch{};
  if (poll(&news, 1, 0) != 0 || pipe2(scratch.data(), O_CLOEXEC) != 0) return false;
  const Descriptor read_end(scratch[0]), write_end(scratch[1]);
  return tee(fd, write_end.fd(), 1, SPLICE_F_NONBLOCK) == 0;
}

int RealFile::kernel_descriptor() const {
  const int fd = descriptor_->fd();
  if (std::exchange(nonblocking_is_ours_, false)) fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) & ~O_NONBLOCK);
  return fd;
}

}  // namespace vproc::files
