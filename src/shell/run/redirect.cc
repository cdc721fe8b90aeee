#include "shell/run/redirect.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "shell/run/control.h"

namespace vproc::shell {
namespace {

using Kind = ast::Redirection::Kind;

int open_flags(Process& process, Kind kind, std::string_view path) {
  if (kind == Kind::read) return O_RDONLY;
  if (kind == Kind::read_write) return O_RDWR | O_CREAT;
  if (kind == Kind::append) return O_WRONLY | O_CREAT | O_APPEND;
  if (kind == Kind::clobber || !process.has(Option::noclobber)) return O_WRONLY | O_CREAT | O_TRUNC;
  const Answer& existing = process.stat(path);
  return existing.error == 0 && !S_ISREG(existing.status.mode) ? O_WRONLY : O_WRONLY | O_CREAT | O_EXCL;
}

Stream stream_for(Process& process, Kind kind, std::string_view target) {
  if (kind == Kind::here_document) {
    Stream text = process.services.streams.make_text(target, &process.self.memory());
    process.burn(target.size());
    if (text == nullptr) raise_error("Out of space: {}", describe(Error::out_of_memory));
    return text;
  }
  if (kind == Kind::duplicate) {
    if (target == "-") return nullptr;
    const std::optional<int> source = parse_count(target);
    if (!source) raise_error("{}: Bad fd number", target);
    const Stream& stream = process.state.descriptors.get(*source);
    if (stream == nullptr) raise_error("{}: {}", target, describe_errno(EBADF));
    return stream;
  }
  const Answer& opened = process.open(target, open_flags(process, kind, target));
  if (opened.error == 0) return opened.stream;
  raise_error("cannot {} {}: {}", kind == Kind::read ? "open" : "create", target,
              describe_errno(target.empty() ? ENOENT : opened.error));
}

}  // namespace

void redirect(Process& process, int descriptor, Kind kind) {
  require_intact(!process.scratch().words.empty());
  if (kind == Kind::duplicate && parse_count(process.scratch().words.back()) == descriptor) {
    return void(process.pop_word());
  }
  Stream stream = stream_for(process, kind, process.scratch().words.back());
  process.pop_word();
  Descriptors& descriptors = process.state.descriptors;
  std::vector<Scope::Replaced>& replaced = top_frame<Scope>(process.state).descriptors;
  if (std::ranges::count(replaced, descriptor, &Scope::Replaced::descriptor) == 0) {
    replaced.push_back({descriptor, descriptors.get(descriptor)});
  }
  descriptors.set(descriptor, std::move(stream));
}

}  // namespace vproc::shell
