#include <sys/socket.h>
#include <sys/stat.h>

#include <cstring>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "native/move/blueprint.h"
#include "native/process/process.h"

namespace vproc::native {
namespace {

using Source = decltype(SpawnRequest::Open::source);

int access_mode(const Description& stream) {
  return !stream.is_writable() ? O_RDONLY : stream.is_readable() ? O_RDWR : O_WRONLY;
}

RealFd checked(RealFd fd) {
  if (!fd) throw Refusal(fmt::format("cannot set up descriptors: {}", std::strerror(errno)));
  return fd;
}

template <class T>
const T& item(const std::vector<T>& items, std::size_t index) {
  if (index >= items.size()) throw Refusal("its image is damaged");
  return items[index];
}

// The read end, which keeps the contents until the program's own ends are open.
RealFd make_pipe(const DescriptorImage::PrivatePipe& pipe) {
  auto ends = RealFd::pipe();
  RealFd reader = checked(std::move(ends.first));
  const RealFd writer = std::move(ends.second);
  fcntl(writer.get(), F_SETPIPE_SZ, pipe.capacity);
  if (write(writer.get(), pipe.contents.data(), pipe.contents.size()) != std::ssize(pipe.contents)) {
    throw Refusal("a pipe of its own holds more than one may there");
  }
  return reader;
}

Source open_socket(const DescriptorImage::NewSocket& image) {
  RealFd made = checked(RealFd(socket(AF_UNIX, image.type | SOCK_CLOEXEC | (image.flags & O_NONBLOCK), 0)));
  set_options(made, image.options);
  return made;
}

Source open_nameless(const RealFd& file, const DescriptorImage::NamelessOpening& image) {
  RealFd opened =
      checked(RealFd::reopen(file.get(), image.flags & (O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC)));
  lseek(opened.get(), image.offset, SEEK_SET);
  return opened;
}

void add_kind(DistantKinds& kinds, const Stream& stream) {
  const std::uint32_t type = RemoteStreams::type_of(stream);
  kinds.readable_file |= (type == S_IFREG || type == S_IFDIR) && stream->is_readable();
  kinds.writable_file |= type == S_IFREG && stream->is_writable();
  kinds.folder |= type == S_IFDIR;
  kinds.socket |= type == S_IFSOCK;
}

// At a stream's home the program gets the real thing, if there is one.
std::optional<Source> lend(Process& process, const Stream& stream, const DescriptorImage::StreamEnd& end) {
  Services& services = process.services();
  if (const int clients = services.lent_outputs.find(stream, LentOutputs::Borrower::starting); clients >= 0) {
    services.lent_outputs.note_holder(process);
    return LentFd{clients};
  }
  const int real = services.streams.lend(stream);
  if (real < 0) return std::nullopt;
  if (!end.is_own_opening || RemoteStreams::type_of(stream) != S_IFIFO) return LentFd{real};
  const auto reopen = [real, access = access_mode(*stream)] {
    return RealFd::reopen(real, access | O_NONBLOCK);
  };
  std::optional<RealFd> own = services.agent.prompt_calls().attempt(files::pipe_lock(real), reopen);
  if (!own) return std::nullopt;  // The pipe is stuck, and is used as if it were on another node.
  if (!*own) return LentFd{real};
  fcntl(own->get(), F_SETFL, end.flags & O_NONBLOCK);
  return std::move(*own);
}

void watch_proxy(const Process& process, const RealFd& end, const std::vector<int>& numbers, Traps& traps) {
  const auto proxy = process.services().proxies.behind(procfs::self, end.get());
  if (proxy == nullptr) throw Refusal("cannot set up descriptors: a proxy cannot be looked at");
  for (const int fd : numbers) {
    add_needs(traps.watched, fd, *proxy);
    if (process.pumps.is_untrapped(proxy->pump)) traps.watched.writes.erase(fd);
  }
  if (proxy->stream()->is_terminal()) return;  // Its level traps the opens.
  traps.opens_for_reading |= proxy->stream()->is_readable();
  traps.opens_for_writing |= proxy->stream()->is_writable();
}

// The stream of the program's stdout, or else of its stderr. The terminal's pump cannot make way for another,
// so it is not for a program that has a pipe of the kernel's, or whose stdout is a pipe.
Stream terminal_to_pump(const Blueprint& blueprint) {
  std::map<int, Stream> streams;
  for (const DescriptorImage::Open& open : blueprint.descriptors.opens) {
    const auto* end = std::get_if<DescriptorImage::StreamEnd>(&open.source);
    const Stream stream = end != nullptr ? item(blueprint.streams, end->stream) : nullptr;
    const bool is_pipe = RemoteStreams::type_of(stream) == S_IFIFO;
    if (is_pipe && RemoteStreams::may_be_lent(stream)) return nullptr;
    if (stream == nullptr || !(is_pipe || stream->is_terminal())) continue;
    for (const int fd : open.numbers) streams[fd] = stream;
  }
  const Stream& first = streams[streams.contains(STDOUT_FILENO) ? STDOUT_FILENO : STDERR_FILENO];
  return first != nullptr && first->is_terminal() ? first : nullptr;
}

// Only one pump can keep the order of stdout and stderr on a terminal, where they are one opening on Linux
// too.
RealFd open_pump(Process& process, Stream stream, const Stream& terminal, const std::vector<int>& numbers) {
  if (stream->is_terminal())
    stream = stream == terminal || std::ranges::count(numbers, STDERR_FILENO) != 0 ? terminal : nullptr;
  Pumps& pumps = process.services().pumps;
  return stream != nullptr && pumps.could_serve(stream) ? pumps.open(process, stream, shares_mode) : RealFd();
}

}  // namespace

std::optional<int> DescriptorImage::number_of_nameless(std::size_t file) const {
  for (const Open& open : opens) {
    const auto* opening = std::get_if<NamelessOpening>(&open.source);
    if (opening != nullptr && opening->file == file) return open.numbers.front();
  }
  return std::nullopt;
}

DescriptorImage describe(const Descriptors& descriptors, std::vector<Stream>& streams) {
  DescriptorImage image;
  std::map<Stream, std::uint32_t> indices;
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    const std::uint32_t index = indices.try_emplace(entry.stream, streams.size()).first->second;
    if (index == streams.size()) {
      streams.push_back(entry.stream);
      image.opens.push_back({DescriptorImage::StreamEnd{index}});
    }
    image.opens[index].numbers.push_back(entry.fd);
  }
  return image;
}

void open_descriptors(Process& process, const Blueprint& blueprint, SpawnRequest& request) {
  Services& services = process.services();
  const DescriptorImage& image = blueprint.descriptors;
  process.traits.outputs = OutputState::none;
  // A write that was set aside alone knows how far it has got, and must be taken up on its stream.
  const auto is_in_use = [&](const Stream& stream) {
    return std::ranges::any_of(blueprint.unanswered, [&](const Io& io) { return io.is_on(stream); });
  };
  const Stream terminal = terminal_to_pump(blueprint);
  process.pumps = {};
  std::vector<RealFd> pipes;
  pipes.reserve(image.pipes.size());
  for (const auto& pipe : image.pipes) pipes.push_back(make_pipe(pipe));
  std::vector<std::array<RealFd, 2>> pairs;
  pairs.reserve(image.socket_pairs.size());
  for (const SocketPair& pair : image.socket_pairs) pairs.push_back(make_socket_pair(pair));
  std::vector<RealFd> nameless;
  nameless.reserve(image.nameless.size());
  for (const NamelessFile& file : image.nameless) nameless.push_back(file.make(services));
  for (const DescriptorImage::Open& open : image.opens) {
    const auto open_end = [&](const DescriptorImage::PipeEnd& end) -> Source {
      return checked(RealFd::reopen(item(pipes, end.pipe).get(), end.flags & (O_ACCMODE | O_NONBLOCK)));
    };
    const auto open_stream = [&](const DescriptorImage::StreamEnd& end) -> Source {
      const Stream& stream = item(blueprint.streams, end.stream);
      if (stream == nullptr) throw Refusal("its image is damaged");
      if (stream->kind() == Description::Kind::null) return FileAtPath{"/dev/null", access_mode(*stream)};
      if (auto real = is_in_use(stream) ? std::nullopt : lend(process, stream, end)) return std::move(*real);
      if (const std::string& device = RemoteStreams::device_of(stream); !device.empty())
        return FileAtPath{device, access_mode(*stream)};
      request.traps.level =
          std::max(request.traps.level, stream->is_terminal() ? TrapLevel::terminal : TrapLevel::streams);
      add_kind(request.traps.distant, stream);
      const bool is_input =
          !stream->is_writable() || (stream->is_readable() && open.numbers == std::vector{0});
      const std::uint32_t type = RemoteStreams::type_of(stream);
      const bool has_homes_mode = !end.is_own_opening && type != S_IFREG && type != S_IFDIR;
      const int flags = (end.flags & O_NONBLOCK) | (has_homes_mode ? shares_mode : 0);
      RealFd proxy = flags == shares_mode ? open_pump(process, stream, terminal, open.numbers) : RealFd();
      if (!proxy)
        proxy = checked(services.proxies.open(stream, is_input ? Direction::in : Direction::out, flags));
      watch_proxy(process, proxy, open.numbers, request.traps);
      return proxy;
    };
    const auto open_file = [](const FileAtPath& file) -> Source { return file; };
    const auto open_socket_end = [&](const DescriptorImage::SocketEnd& end) -> Source {
      const RealFd& socket = item(pairs, end.pair).at(end.is_second ? 1 : 0);
      fcntl(socket.get(), F_SETFL, end.flags & O_NONBLOCK);
      return checked(RealFd(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0)));
    };
    const auto open_pid_file = [&](const DescriptorImage::PidOpening& opening) -> Source {
      return checked(services.pid_files.open(opening.file, process.self().key(), opening.flags & O_NONBLOCK));
    };
    const Overloaded open_any{
        open_pid_file,
        open_file,
        open_end,
        open_stream,
        open_socket_end,
        [](const DescriptorImage::NewSocket& socket) { return open_socket(socket); },
        [&](const CutSocket& socket) -> Source { return process.cut_connections.make(socket); },
        [](const EventFile& file) -> Source { return checked(file.make()); },
        [&](const DescriptorImage::NamelessOpening& opening) {
          return open_nameless(item(nameless, opening.file), opening);
        }};
    request.opens.push_back({std::visit(open_any, open.source), open.numbers});
  }
}

}  // namespace vproc::native
