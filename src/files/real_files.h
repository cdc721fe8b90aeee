// The machine's file system, used as each job's user.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "files/shelf.h"

namespace vproc {

class RealFiles final : public FileSystem {
 public:
  // Every call is made by its job's agent, where a FileServer must be. This process touches no file.
  RealFiles(boost::asio::io_context& loop, agent::Deliver deliver, agent::Agents& agents);
  // Every call is made at once, on the caller's thread, which is quicker: for a node that serves only its own
  // user. Sets this process's umask to 0, and ignores SIGPIPE and SIGXFSZ.
  RealFiles(boost::asio::io_context& loop, agent::Deliver deliver);

  // Takes over a descriptor of this process.
  std::shared_ptr<File> adopt(int fd);
  // Takes over what FileServer::adopt has returned in that agent.
  std::shared_ptr<File> adopt(agent::AgentLink& link, files::AdoptedFile file);

  void open(const Job& job, std::string path, int flags, std::uint32_t mode,
            FileCallback<std::shared_ptr<File>> done) override;
  void stat(const Job& job, std::string path, bool follow_link, FileCallback<FileStatus> done) override {
    ask(job, files::Stat{std::move(path), follow_link}, files::decoding(std::move(done)));
  }
  void access(const Job& job, std::string path, int mode, FileCallback<void> done) override {
    ask(job, files::Access{std::move(path), mode}, files::decoding(std::move(done)));
  }
  void list(const Job& job, std::string path, FileCallback<std::vector<std::string>> done) override {
    ask(job, files::List{std::move(path)}, files::decoding(std::move(done)));
  }
  void resolve(const Job& job, std::string path, FileCallback<std::string> done) override {
    ask(job, files::Resolve{std::move(path)}, files::decoding(std::move(done)));
  }
  void identify(const Job& job, std::string path, FileCallback<WorkingFolder> done) override {
    ask(job, files::Identify{std::move(path)}, files::decoding(std::move(done)));
  }
  void load(const Job& job, std::string path, std::size_t limit, FileCallback<std::string> done) override {
    ask(job, files::Load{std::move(path), limit}, files::decoding(std::move(done)));
  }
  void home_of(const Job& job, std::string user, FileCallback<std::string> done) override {
    ask(job, files::HomeOf{std::move(user)}, files::decoding(std::move(done)));
  }
  void tend(const Job& job, local::Request request, FileCallback<local::Reply> done) override {
    ask(job, files::Tend::of(std::move(request)), files::decoding(std::move(done)));
  }

  void find_footing(const Job& job, const likeness::Question& question, FileCallback<likeness::Footing> done);
  void take_stock(const Job& job, const likeness::Stocktaking& order,
                  FileCallback<std::vector<likeness::Line>> done);

  bool is_local(std::string_view path) const override { return is_in_local_place(path); }
  std::function<bool(std::string_view)> is_in_local_place = [](std::string_view) { return false; };

  std::shared_ptr<void> keep_open(const Job& job) override;
  void within(const WorkingFolder& folder, const std::function<void()>& make_call) override;
  std::shared_ptr<void> abandonable(const std::function<void()>& make_call) override;
  // For each job that has had a call under way for so long, the oldest.
  std::vector<files::FileWait> waits_longer_than(Duration time) const;
  files::Shelf::Hooks& shelf_hooks() { return shelf_->hooks; }  // Only if calls are made by agents.

 private:
  void ask(const Job& job, files::PathOperation operation, FileCallback<std::string> done);
  files::Anchor* take_anchor();
  std::optional<files::Start> start_of(const WorkingFolder* folder, const files::AgentCalls::Link& link);

  boost::asio::io_context& loop_;
  agent::Deliver deliver_;
  agent::Agents* agents_ = nullptr;  // All three are null if calls are made at once.
  std::shared_ptr<files::AgentCalls> calls_;
  std::shared_ptr<files::Shelf> shelf_;
  const WorkingFolder* folder_ =
      nullptr;  // From `within`, until the call takes it: its callback may make others.
  std::uint64_t next_grip_ = 1;
};

}  // namespace vproc
