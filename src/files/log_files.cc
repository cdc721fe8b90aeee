#include "files/log_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "files/receipts.h"
#include "os/own_folder.h"

namespace vproc::files {
namespace {

OrErrno<std::string> read_log_file(const os::Fd& folder, const std::string& name, std::size_t most) {
  const os::Fd file(openat(folder.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat found {};
  if (!file || fstat(file.get(), &found) != 0) return tl::unexpected(errno);
  if (static_cast<std::size_t>(found.st_size) > most) return tl::unexpected(EFBIG);
  std::string bytes(found.st_size, '\0');
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t size = read(file.get(), &bytes[done], bytes.size() - done);
    if (size <= 0) return tl::unexpected(size < 0 ? errno : EIO);
    done += size;
  }
  return bytes;
}

}  // namespace

OrErrno<local::Reply> append_to_log(const local::AppendToLog& request) {
  const std::filesystem::path folder = request.path;
  return os::enter_own_folder(folder.parent_path()).and_then([&](const os::Fd& receipts) {
    const std::string inside = os::path_through(receipts) / folder.filename();
    return make_receipt({inside + '/' + request.file, request.text}, O_APPEND);
  });
}

OrErrno<local::Reply> read_log(const local::ReadLog& request, SharedPaths* shared) {
  const OrErrno<os::Fd> folder = fresh_status(shared, AT_FDCWD, request.path).and_then([&](const auto&) {
    return os::open_own_folder(request.path);
  });
  const auto names = folder.and_then([](const os::Fd& own) { return names_in(own.get(), "."); });
  if (!names) return tl::unexpected(names.error());
  local::Reply reply;
  std::size_t left = request.most;
  for (const std::string& name : *names) {
    OrErrno<std::string> bytes = read_log_file(*folder, name, left);
    if (!bytes) return tl::unexpected(bytes.error());
    left -= bytes->size();
    reply.contents.push_back(std::move(*bytes));
  }
  return reply;
}

}  // namespace vproc::files
