#include "cli/output_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/asio/ip/host_name.hpp>
#include <climits>
#include <filesystem>

#include "cli/table.h"
#include "client/client.h"
#include "client/node_requests.h"
#include "files/start_apart.h"
#include "net/directory.h"
#include "os/accounts.h"

namespace vproc::cli {
namespace {

constexpr Duration file_patience = 100ms;  // For which one copy may keep us from signals.
constexpr std::size_t most_sources = 32;

bool has_room(int timeout_ms) {
  pollfd output{STDOUT_FILENO, POLLOUT};
  return ::poll(&output, 1, timeout_ms) > 0;
}

bool is_same_file(const net::Fd& one, const net::Fd& other) {
  struct stat first {
  }, second{};
  return ::fstat(one.get(), &first) == 0 && ::fstat(other.get(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// We read with our own rights, at a path that the job's user chose.
bool may_have_written(Uid writer, const struct stat& file) {
  if (writer == root_uid || writer == Uid{::geteuid()} || writer == Uid{file.st_uid} ||
      (file.st_mode & S_IWOTH) != 0)
    return true;
  if ((file.st_mode & S_IWGRP) == 0) return false;
  const auto groups = os::memberships_of(static_cast<std::uint32_t>(writer)).value_or(std::nullopt);
  return groups && groups->all.contains(file.st_gid);
}

// To open a FIFO or a device does something. So a file is found with O_PATH, judged, and only then opened.
net::Fd open_to_read(const net::Fd& found) {
  const std::string same = "/proc/self/fd/" + std::to_string(found.get());
  return net::Fd(::open(same.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

// An NFS client believes what it has seen of a folder's names, even that one is missing, until it finds that
// the folder has changed. False if the folder is not there.
bool refresh(const std::filesystem::path& folder) {
  struct statx status {};
  const auto ask = [&] {
    return ::statx(AT_FDCWD, folder.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status) == 0;
  };
  return ask() || (folder.has_relative_path() && refresh(folder.parent_path()) && ask());
}

tl::unexpected<std::string> not_the_jobs(const std::string& path) {
  return net::failure("cannot read " + printable(path) + ": it is no file that the job can have written");
}

}  // namespace

std::optional<std::string> objection_to_reading(const std::string& path, const std::string& host) {
  if (host.empty() || host == boost::asio::ip::host_name()) return std::nullopt;
  const auto is_its_node_here = [&](const NodeRow& row) {
    return host == "machine " + row.machine && net::Directory::for_client().find(row.node);
  };
  if (host.starts_with("machine ") &&
      std::ranges::any_of(client::ask(client::ListNodes{}).value_or(std::vector<NodeRow>()),
                          is_its_node_here))
    return std::nullopt;
  return printable(path + " is " + host + "'s own, and is not on this machine");
}

net::Outcome<> OutputFile::create(bool emptied) const {
  struct stat status {};
  if (emptied && ::stat(path_.c_str(), &status) == 0 && S_ISFIFO(status.st_mode)) {
    // To open and close it would give its reader the end of the file.
    if (::access(path_.c_str(), W_OK) != 0) return net::system_failure("cannot write " + path_);
    return {};
  }
  const int flags = O_WRONLY | O_CREAT | O_NONBLOCK | O_NOCTTY | O_CLOEXEC | (emptied ? O_TRUNC : O_EXCL);
  if (!net::Fd(::open(path_.c_str(), flags, 0666)) && errno != EEXIST)
    return net::system_failure("cannot write " + path_);
  return {};
}

net::Fd OutputFile::find() const {
  const auto has_folder = [](const std::filesystem::path& path) { return refresh(path.parent_path()); };
  const bool is_other = !has_folder(path_) && !other_path_.empty() && has_folder(other_path_);
  return net::Fd(::open((is_other ? other_path_ : path_).c_str(), O_PATH | O_CLOEXEC));
}

void OutputFile::skip_to_end() {
  struct stat status {};
  if (open_anew() && was_found() && ::fstat(sources_.back().file->get(), &status) == 0)
    sources_.back().offset = status.st_size;
}

net::Outcome<std::string> OutputFile::tail(std::size_t bytes) const {
  const net::Fd found = find();
  struct stat status {};
  if (!found || ::fstat(found.get(), &status) != 0)
    return net::system_failure("cannot read " + printable(path_));
  if (!S_ISREG(status.st_mode) || !may_have_written(writer_, status)) return not_the_jobs(path_);
  const net::Fd file = open_to_read(found);
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  std::string text(std::min(bytes, static_cast<std::size_t>(std::max<off_t>(size, 0))), '\0');
  const ssize_t count =
      size < 0 ? -1 : ::pread(file.get(), text.data(), text.size(), size - std::ssize(text));
  if (count < 0) return net::system_failure("cannot read " + printable(path_));
  text.resize(static_cast<std::size_t>(count));
  return text;
}

// The file is opened anew each time, since NFS shows what other machines wrote only to a later open.
net::Outcome<> OutputFile::open_anew() {
  const auto missed = [this] {
    return errno == ENOENT || was_found() ? net::Outcome<>()
                                          : net::system_failure("cannot read " + printable(path_));
  };
  const net::Fd found = find();
  struct stat status {};
  if (!found || ::fstat(found.get(), &status) != 0) return missed();
  if (!may_have_written(writer_, status)) return not_the_jobs(path_);
  if (!S_ISREG(status.st_mode))
    return net::failure("the job's output goes to " + printable(path_) + ", which is no file");
  net::Fd named = open_to_read(found);
  if (!named) return missed();
  if (std::ranges::none_of(sources_, [&](const Source& known) { return is_same_file(*known.file, named); }))
    sources_.push_back({std::make_shared<net::Fd>(std::move(named))});
  return {};
}

// The name is opened first, so that an old file's last lines come before the first of a new one.
net::Outcome<> OutputFile::copy(Pace pace) {
  is_ahead_ = false;
  if (auto opened = open_anew(); !opened) return opened;
  for (Source& source : sources_) {
    if (auto copied = copy_from(source, pace); !copied || is_ahead_) return copied;
  }
  // The first is the one that the job was given, and its processes may have that to the end.
  if (sources_.size() > most_sources) sources_.erase(sources_.begin() + 1);
  return {};
}

net::Outcome<> OutputFile::copy_from(Source& source, Pace pace) {
  const std::string name = printable(path_);
  struct statx status {};
  if (::statx(source.file->get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0) {
    if (errno == ESTALE) return {};  // Another machine has removed it.
    return net::system_failure("cannot read " + name);
  }
  const auto size = static_cast<std::int64_t>(status.stx_size);
  if (size < source.offset) source.offset = 0;  // It has been emptied.

  // A pipe that has any room has room for PIPE_BUF bytes.
  std::array<char, 16 * PIPE_BUF> buffer;
  const std::size_t piece = pace == Pace::whole ? buffer.size() : PIPE_BUF;
  while (source.offset < size && has_room(pace == Pace::whole ? -1 : 0)) {
    const ssize_t count = ::pread(source.file->get(), buffer.data(), piece, source.offset);
    if (count < 0) return net::system_failure("cannot read " + name);
    if (count == 0) return {};
    const ssize_t written = ::write(STDOUT_FILENO, buffer.data(), static_cast<std::size_t>(count));
    if (written < 0 && errno == EPIPE) return net::failure(reader_gone);
    if (written < 0 && errno != EAGAIN) return net::system_failure("cannot write the job's output");
    source.offset += std::max<ssize_t>(written, 0);
    bytes_copied_ += std::max<ssize_t>(written, 0);
  }
  is_ahead_ = source.offset < size;
  return {};
}

net::Outcome<> FollowedFile::copy() {
  if (!copy_.valid()) {
    is_copy_of_complete_file_ = is_complete_;
    copy_ = files::start_apart(
        [file = file_, is_first = !std::exchange(has_begun_, true)]() mutable -> net::Outcome<OutputFile> {
          if (is_first) file.skip_to_end();
          return file.copy(OutputFile::Pace::without_waiting).map([&] { return file; });
        });
    std::ignore = copy_.wait_for(file_patience);
  }
  if (copy_.wait_for(0s) != std::future_status::ready) return {};
  return copy_.get().map([this](OutputFile file) {
    file_ = std::move(file);
    is_finished_ = is_copy_of_complete_file_ && !file_.is_ahead();
  });
}

}  // namespace vproc::cli
