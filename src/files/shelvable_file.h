// A regular file that stays open for its holders while no agent has it open: see shelf.h.
#pragma once

#include "files/shelf.h"

namespace vproc::files {

class ShelvableFile final : public RealFile, public std::enable_shared_from_this<ShelvableFile> {
 public:
  ShelvableFile(Shelf& shelf, Job job, std::shared_ptr<AgentFile> file);
  ShelvableFile(const ShelvableFile&) = delete;
  ~ShelvableFile() override;

  void watch(Direction direction, std::function<void()> ready) override;
  std::uint32_t type() const override;
  int kernel_descriptor() const override;
  void once_closed(std::function<void()> done) override { once_closed_ = std::move(done); }
  bool prepare_for_program() override;
  void note_lock(bool is_locked) override { is_locked_ = is_locked; }

  // Both are for a file that is open. The second takes a round trip, and is undone by any use meanwhile.
  bool may_be_shelved() const;
  void shelve();

 private:
  struct Call {
    FileOperation operation;
    FileCallback<std::string> done;
  };
  struct InAgent {
    std::shared_ptr<AgentFile> file;
    // How the last attempt to shelve it stands, unless it has been used since.
    enum class Shelving : std::uint8_t { untried, under_way, refused } shelving = Shelving::untried;
    bool is_lent = false;  // Real programs may share its description, for as long as the job has any here.
  };
  struct Shelved {
    Bookmark bookmark;
    std::shared_ptr<void> counted;
  };
  struct Reopening {
    std::vector<Call> calls;
  };
  struct Lost {};

  void ask(FileOperation operation, FileCallback<std::string> done) override;
  void hold(std::shared_ptr<AgentFile> file);
  void note_use();
  void set_idle(bool is_idle);
  void leave_agent();
  void reopen();
  void end_reopening(const OrErrno<std::shared_ptr<AgentFile>>& file, const Shelved& before);

  std::weak_ptr<Shelf> shelf_;
  Job job_;
  std::variant<Lost, InAgent, Shelved, Reopening> state_;
  std::optional<std::list<ShelvableFile*>::iterator> idle_;  // In Shelf::Account::idle.
  std::uint64_t uses_ = 0;
  bool is_locked_ = false;
  std::function<void()> once_closed_;
};

}  // namespace vproc::files
