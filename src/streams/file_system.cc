#include "streams/file_system.h"

#include <cerrno>

namespace vproc {
namespace {

class NoFiles final : public FileSystem {
  static constexpr tl::unexpected<int> missing{ENOENT};

  void open(const Job&, std::string, int, std::uint32_t, FileCallback<std::shared_ptr<File>> done) override {
    done(missing);
  }
  void stat(const Job&, std::string, bool, FileCallback<FileStatus> done) override { done(missing); }
  void access(const Job&, std::string, int, FileCallback<void> done) override { done(missing); }
  void list(const Job&, std::string, FileCallback<std::vector<std::string>> done) override { done(missing); }
  void resolve(const Job&, std::string, FileCallback<std::string> done) override { done(missing); }
  void load(const Job&, std::string, std::size_t, FileCallback<std::string> done) override { done(missing); }
  void home_of(const Job&, std::string, FileCallback<std::string> done) override { done(missing); }
};

}  // namespace

FileSystem& no_files() {
  static NoFiles none;
  return none;
}

}  // namespace vproc
