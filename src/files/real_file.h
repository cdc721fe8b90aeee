// An open file of this machine. Its offset is the kernel's, so real programs that are given it share that.
#pragma once

#include <array>

#include "files/agent_calls.h"

namespace vproc::files {

class RealFile : public File {
 public:
  void read(std::size_t limit, Until until, FileCallback<std::string> done) final {
    ask(Read{limit, until}, decoding(std::move(done)));
  }
  void write(std::string data, FileCallback<std::size_t> done) final {
    ask(Write{std::move(data)}, decoding(std::move(done)));
  }
  void write_within(WriteTerms terms, std::string data, RestOfWrite rest,
                    FileCallback<std::size_t> done) final {
    ask(Write{std::move(data), terms, {}, rest}, decoding(std::move(done)));
  }
  void write_pieces(std::string data, const std::vector<std::uint32_t>& sizes,
                    FileCallback<std::size_t> done) final {
    ask(Write{std::move(data), {}, sizes}, decoding(std::move(done)));
  }
  void seek(std::int64_t offset, int whence, FileCallback<std::uint64_t> done) final {
    ask(Seek{offset, whence}, decoding(std::move(done)));
  }
  void lock(int how, FileCallback<void> done) final { ask(Lock{how}, decoding(std::move(done))); }
  void call(FileCall call, FileCallback<std::string> done) final {
    ask(Apply{std::move(call)}, decoding(std::move(done)));
  }
  void check(Direction direction, FileCallback<bool> done) final {
    ask(Probe{direction}, decoding(std::move(done)));
  }
  void count_input(FileCallback<std::uint64_t> done) final { ask(CountInput{}, decoding(std::move(done))); }
  void check_writer(FileCallback<void> done) final { ask(AwaitWriter{}, decoding(std::move(done))); }
  void locate(FileCallback<FilePlace> done) final { ask(Locate{}, decoding(std::move(done))); }
  void write_and_locate(WriteTerms terms, std::string data, RestOfWrite rest,
                        FileCallback<LocatedWrite> done) final {
    ask(WriteAndLocate{{std::move(data), terms, {}, rest}}, decoding(std::move(done)));
  }

 private:
  virtual void ask(FileOperation operation, FileCallback<std::string> done) = 0;
};

// One that this process holds. Its calls are done before they return.
class DirectFile final : public RealFile {
 public:
  DirectFile(boost::asio::io_context& loop, agent::Deliver deliver, std::shared_ptr<Descriptor> descriptor)
      : loop_(loop), deliver_(std::move(deliver)), descriptor_(std::move(descriptor)) {}

  void watch(Direction direction, std::function<void()> ready) override;
  std::uint32_t type() const override { return descriptor_->type(); }
  int kernel_descriptor() const override { return descriptor_->lend(); }

 private:
  void ask(FileOperation operation, FileCallback<std::string> done) override;

  boost::asio::io_context& loop_;
  agent::Deliver deliver_;
  std::shared_ptr<Descriptor> descriptor_;
  std::array<std::shared_ptr<void>, 2> watches_;  // By Direction.
};

// One that a job's agent holds. If the agent is lost, every call fails.
class AgentFile final : public RealFile {
 public:
  // `counted` is kept until the agent has closed it.
  AgentFile(std::weak_ptr<AgentCalls> calls, AgentCalls::Link link, AdoptedFile file, std::string path,
            std::shared_ptr<void> counted);
  AgentFile(const AgentFile&) = delete;
  ~AgentFile() override;

  void watch(Direction direction, std::function<void()> ready) override;
  std::uint32_t type() const override { return file_.type; }
  int kernel_descriptor() const override { return link_->loss() ? -1 : file_.fd; }
  void once_closed(std::function<void()> done) override { once_closed_ = std::move(done); }
  void ask(FileOperation operation, FileCallback<std::string> done) override;

 private:
  std::weak_ptr<AgentCalls> calls_;
  AgentCalls::Link link_;
  AdoptedFile file_;
  std::string path_;
  std::shared_ptr<void> counted_;
  std::function<void()> once_closed_;
  std::array<CallId, 2> watches_{};  // By Direction.
};

}  // namespace vproc::files
