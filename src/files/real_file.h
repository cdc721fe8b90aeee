// An open file of this machine. Its offset is the kernel's, so real programs that are given it share that.
#pragma once

#include <array>
#include <deque>

#include "files/descriptor.h"
#include "files/workers.h"

namespace vproc::files {

class RealFile final : public File, public std::enable_shared_from_this<RealFile> {
 public:
  // `opened_here` says that its O_NONBLOCK is ours and not the user's.
  RealFile(std::shared_ptr<Workers> workers, Job job, std::shared_ptr<Descriptor> descriptor,
           bool opened_here);

  void read(std::size_t limit, Until until, FileCallback<std::string> done) override;
  void write(std::string data, FileCallback<std::size_t> done) override;
  void seek(std::int64_t offset, int whence, FileCallback<std::uint64_t> done) override;
  void lock(int how, FileCallback<void> done) override;
  OrErrno<bool> probe(Direction direction) override;
  void watch(Direction direction, std::function<void()> ready) override;
  void locate(FileCallback<FilePlace> done) override;

  std::uint32_t type() const override { return descriptor_->type(); }
  bool awaits_writer() override;
  int kernel_descriptor() const override;

 private:
  template <class T, class Work>
  void in_turn(Work work, FileCallback<T> done);
  void start_next();

  std::shared_ptr<Workers> workers_;
  Job job_;
  std::shared_ptr<Descriptor> descriptor_;
  mutable bool nonblocking_is_ours_;
  bool is_busy_ = false;
  std::deque<std::function<void()>> waiting_;
  std::array<std::shared_ptr<void>, 2> watches_;  // By Direction.
};

}  // namespace vproc::files
