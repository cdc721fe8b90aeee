// The base of a file system of which a test needs only `tend`.
#pragma once

#include "streams/file_system.h"

namespace vproc::sim {

class OnlyTended : public FileSystem {
 public:
  void open(const Job&, std::string, int, std::uint32_t, FileCallback<std::shared_ptr<File>>) override {}
  void stat(const Job&, std::string, bool, FileCallback<FileStatus>) override {}
  void access(const Job&, std::string, int, FileCallback<void>) override {}
  void list(const Job&, std::string, FileCallback<std::vector<std::string>>) override {}
  void resolve(const Job&, std::string, FileCallback<std::string>) override {}
  void load(const Job&, std::string, std::size_t, FileCallback<std::string>) override {}
  void home_of(const Job&, std::string, FileCallback<std::string>) override {}
};

}  // namespace vproc::sim
