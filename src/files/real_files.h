// The machine's file system, used as each job's user.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "streams/file_system.h"

namespace vproc {

namespace files {
class Workers;
}

class RealFiles : public FileSystem {
 public:
  enum class Mode : std::uint8_t {
    threaded,  // A few threads, started on demand, so that a slow file stalls nothing else.
    direct,    // On the caller's thread, which is quicker: for a node that serves one user.
  };
  // Is given each callback that arises in the event loop, to run it in the node's next turn.
  using Deliver = std::function<void(std::function<void()>)>;

  // Sets this process's umask to 0, and ignores SIGPIPE and SIGXFSZ. Unless we are root, the jobs of other
  // users get EACCES.
  RealFiles(boost::asio::io_context& loop, Mode mode, Deliver deliver);
  ~RealFiles() override;

  // Takes over a descriptor that is already open.
  std::shared_ptr<File> adopt(const Job& job, int fd);

  void open(const Job& job, std::string path, int flags, std::uint32_t mode,
            FileCallback<std::shared_ptr<File>> done) override;
  void stat(const Job& job, std::string path, bool follow_link, FileCallback<FileStatus> done) override;
  void access(const Job& job, std::string path, int mode, FileCallback<void> done) override;
  void list(const Job& job, std::string path, FileCallback<std::vector<std::string>> done) override;
  void resolve(const Job& job, std::string path, FileCallback<std::string> done) override;
  void load(const Job& job, std::string path, std::size_t limit, FileCallback<std::string> done) override;
  void home_of(const Job& job, std::string user, FileCallback<std::string> done) override;

 private:
  std::shared_ptr<files::Workers> workers_;
};

}  // namespace vproc
