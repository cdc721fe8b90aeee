#include "files/redirected_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/callbacks.h"
#include "files/acting_as.h"
#include "files/operations.h"
#include "os/fd.h"

namespace vproc::files {
namespace {

using streams::Answer;
using streams::answer_for;

Answer perform_on(Descriptor& file, const streams::Operation& operation) {
  const Overloaded make{
      [&](const streams::Read& op) {
        return answer_for(file.read(std::min<std::size_t>(op.limit, longest_read_at_client), op.until));
      },
      [&](const streams::Write& op) {
        return answer_for(Write{op.data, op.terms}.perform(file));
      },
      [&](const streams::Seek& op) {
        return answer_for(Seek{op.offset, op.whence}.perform(file));
      },
      [&](const streams::Lock& op) { return answer_for(Lock{op.how}.perform(file)); },
      [&](FileCall op) {
        if (op.only_looks()) op.size = std::min<std::uint64_t>(op.size, streams::chunk_size);
        return answer_for(Apply{std::move(op)}.perform(file));
      },
      [](const auto&) { return Answer{.error = ENOTTY}; }};
  return std::visit(make, operation);
}

os::Fd reopen(const Descriptor& file, int flags) {
  return os::Fd(open(fmt::format("/proc/self/fd/{}", file.fd()).c_str(), flags | O_CLOEXEC));
}

// A file's time moves in the kernel's ticks, so this may have to wait for the next.
FileStatus touch(Descriptor& file, const OpenFileStatus& before) {
  constexpr int longest_tick_ms = 10;
  for (int waited = 0; waited <= longest_tick_ms && futimens(file.fd(), nullptr) == 0; ++waited) {
    const FileStatus after = describe(file).value_or(before).file;
    if (after.modified_ns != before.file.modified_ns) return after;
    std::this_thread::sleep_for(1ms);
  }
  return before.file;
}

off_t size_reserved_by(const FileCall& alter) {
  const auto what = decode<Alteration>(alter.data);
  const auto* blocks = what ? std::get_if<alteration::Blocks>(&*what) : nullptr;
  return blocks != nullptr && (blocks->how & FALLOC_FL_KEEP_SIZE) == 0 ? blocks->offset + blocks->size : 0;
}

}  // namespace

RedirectedFile::RedirectedFile(std::shared_ptr<Descriptor> given)
    : given_(std::move(given)), start_{lseek(given_->fd(), 0, SEEK_CUR)} {
  struct stat status {};
  start_.size = fstat(given_->fd(), &status) == 0 ? std::max(start_.offset, status.st_size) : start_.offset;
  own_ = start_;
}

OrErrno<std::size_t> RedirectedFile::write(std::string data) {
  const OrErrno<std::size_t> count = Write{std::move(data)}.perform(*given_);
  if (count) note_success(streams::Write{}, *count, own_.offset);
  return count;
}

bool RedirectedFile::appends(std::uint32_t opening) const {
  if (!S_ISREG(given_->type()) || opening > openings_.size()) return false;
  return ((opening != 0 ? openings_[opening - 1].flags : fcntl(given_->fd(), F_GETFL)) & O_APPEND) != 0;
}

Answer RedirectedFile::perform(const streams::ClientRequest& request) {
  const auto* call = std::get_if<FileCall>(&request.operation);
  if (call != nullptr && call->kind == FileCall::Kind::open_anew) return answer_for(open_anew(*call));
  if (const auto* write = std::get_if<streams::Write>(&request.operation); write != nullptr && request.log)
    return append(*request.log, *write);
  if (request.opening > openings_.size()) return {.error = EBADF};
  Opening* opening = request.opening != 0 ? &openings_[request.opening - 1] : nullptr;
  Descriptor& file = opening != nullptr ? reopened_.at(opening->flags) : *given_;
  if (opening != nullptr) lseek(file.fd(), opening->offset, SEEK_SET);
  // No epoch reaches a client.
  if (const auto fresh = refresh(file); !fresh) return {.error = fresh.error()};
  Answer answer = perform_on(file, request.operation);
  if (answer.error == 0)
    note_success(request.operation, answer.count, opening != nullptr ? opening->offset : own_.offset);
  if (opening != nullptr) opening->offset = lseek(file.fd(), 0, SEEK_CUR);
  return answer;
}

// A file server and its clients agree only on a file's inode, size and last change, which two files may
// share. So we change ours, unless we have since the job's status was taken. That is then asked for again,
// and must fall between two of our own.
Answer RedirectedFile::append(const streams::NamedLog& log, const streams::Write& write) {
  if (appends(0)) return {.error = streams::not_clients_log};  // Our own go to the keeper too.
  const OrErrno<OpenFileStatus> own = refresh(*given_).and_then([this] { return describe(*given_); });
  if (!own) return {.error = own.error()};
  const bool is_alike = own->is_same_file(log.status) && own->file.size == log.status.file.size;
  if (log.earlier) {
    if (!is_alike && !log.status.file.falls_between(*log.earlier, own->file))
      return {.error = streams::not_clients_log};
    proven_path_ = log.status.path;
  } else if (!is_alike || log.status.path != proven_path_) {
    return {.error = streams::maybe_clients_log, .data = encode(is_alike ? touch(*given_, *own) : own->file)};
  }
  os::Fd anew = reopen(*given_, O_WRONLY | O_APPEND);
  if (!anew) return {.error = errno};
  Descriptor appender(anew.release(), given_->type());
  has_appended_ = true;
  const Answer appended = perform_on(appender, write);
  const int error = appender.close();
  return error == 0 ? appended : Answer{.error = error};
}

// The job gets no access that it was not given, since we may have rights that its user lacks.
OrErrno<std::string> RedirectedFile::open_anew(const FileCall& call) {
  const int flags = static_cast<int>(call.size) & (O_ACCMODE | O_APPEND | O_SYNC | O_TRUNC);
  const int access = fcntl(given_->fd(), F_GETFL) & O_ACCMODE;
  if ((access != O_RDWR && access != (flags & O_ACCMODE)) || (access == O_RDONLY && (flags & O_TRUNC) != 0))
    return tl::unexpected(EACCES);
  const ActingAs caller(ActingAs::is_root() ? call.maker : std::nullopt);
  if (caller.error() != 0) return tl::unexpected(caller.error());
  os::Fd anew = reopen(*given_, flags);
  if (!anew) return last_error();
  const int lasting = flags & ~O_TRUNC;
  if (!reopened_.contains(lasting)) reopened_.try_emplace(lasting, anew.release(), given_->type());
  openings_.push_back({lasting});
  return encode(static_cast<std::uint32_t>(openings_.size()));
}

void RedirectedFile::note_success(const streams::Operation& operation, std::uint64_t count, off_t& offset) {
  const Overloaded note{[&](const streams::Write&) {
                          offset += static_cast<off_t>(count);
                          own_.size = std::max(own_.size, offset);
                        },
                        [&](const streams::Seek& op) {
                          offset = op.whence == SEEK_CUR ? offset + op.offset : static_cast<off_t>(count);
                        },
                        [&](const FileCall& op) {
                          if (op.kind == FileCall::Kind::truncate) {
                            own_.size = static_cast<off_t>(op.size);
                            start_.size = std::clamp(own_.size, start_.offset, start_.size);
                          }
                          if (op.kind == FileCall::Kind::alter)
                            own_.size = std::max(own_.size, size_reserved_by(op));
                          if (op.kind == FileCall::Kind::write)
                            own_.size = std::max(own_.size, static_cast<off_t>(op.offset + op.data.size()));
                        },
                        [](const auto&) {}};
  std::visit(note, operation);
}

// A log keeps what it has. It is known by appends, or by others who write through our own opening.
bool RedirectedFile::rewind() {
  const int fd = given_->fd();
  struct stat status {};
  if ((fcntl(fd, F_GETFL) & O_APPEND) != 0 || fstat(fd, &status) != 0) return true;
  if (lseek(fd, 0, SEEK_CUR) != own_.offset) return true;
  if (status.st_size != own_.size) return own_.offset == start_.offset || has_appended_;
  if (ftruncate(fd, start_.size) != 0) return false;
  lseek(fd, start_.offset, SEEK_SET);
  own_ = start_;
  return true;
}

}  // namespace vproc::files
