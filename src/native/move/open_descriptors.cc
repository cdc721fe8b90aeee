#include <sys/stat.h>

#include <cstring>

#include "base/callbacks.h"
#include "base/invariant.h"
#include "native/move/blueprint.h"
#include "native/process/services.h"

namespace vproc::native {
namespace {

using Source = std::variant<RealFd, FileAtPath>;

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

std::pair<RealFd, RealFd> open_pipe(Uid owner) {
  int ends[2] = {-1, -1};
  if (pipe2(ends, O_CLOEXEC | O_NONBLOCK) == 0) std::ignore = fchown(ends[0], static_cast<uid_t>(owner), -1);
  return {RealFd(ends[0]), RealFd(ends[1])};
}

// The read end, which keeps the contents until the program's own ends are open.
RealFd make_pipe(const DescriptorImage::PrivatePipe& pipe, Uid owner) {
  auto ends = open_pipe(owner);
  RealFd reader = checked(std::move(ends.first));
  const RealFd writer = std::move(ends.second);
  fcntl(writer.get(), F_SETPIPE_SZ, pipe.capacity);
  if (write(writer.get(), pipe.contents.data(), pipe.contents.size()) != std::ssize(pipe.contents)) {
    throw Refusal("a pipe of its own holds more than one may there");
  }
  return reader;
}

// At a stream's home the program gets the real thing, if there is one.
RealFd lend(Services& services, const Job& job, const Stream& stream, int flags) {
  services.streams.put_in_kernel(job.id, stream, [&]() -> MakePipe::result_type {
    auto [reader, writer] = open_pipe(job.uid);
    if (!writer || !writer.leaves_plenty(2)) return {};  // Each end may yet need one to be watched.
    return {services.files.adopt(job, reader.release()), services.files.adopt(job, writer.release())};
  });
  const int real = services.streams.kernel_descriptor(stream);
  if (real < 0) return RealFd();
  const bool is_ours_alone =
      services.streams.type_of(stream) == S_IFIFO && (fcntl(real, F_GETFL) & O_NONBLOCK) != 0;
  RealFd own = is_ours_alone ? RealFd::reopen(real, access_mode(*stream) | O_NONBLOCK) : RealFd();
  if (!own) return checked(RealFd::duplicate(real));
  fcntl(own.get(), F_SETFL, flags);
  return own;
}

}  // namespace

DescriptorImage describe(const Descriptors& descriptors, std::vector<Stream>& streams) {
  DescriptorImage image;
  for (const Descriptors::Entry& entry : descriptors.entries()) {
    const auto index = static_cast<std::uint32_t>(std::ranges::find(streams, entry.stream) - streams.begin());
    if (index == streams.size()) {
      streams.push_back(entry.stream);
      image.opens.push_back({DescriptorImage::StreamEnd{index}});
    }
    image.opens[index].numbers.push_back(entry.fd);
  }
  return image;
}

void open_descriptors(Services& services, const Job& job, const Blueprint& blueprint, SpawnRequest& request) {
  const DescriptorImage& image = blueprint.descriptors;
  // A write that was set aside alone knows how far it has got, and must be taken up on its stream.
  const auto is_in_use = [&](const Stream& stream) {
    return std::ranges::any_of(blueprint.unanswered, [&](const Io& io) { return io.is_on(stream); });
  };
  std::vector<RealFd> pipes;
  pipes.reserve(image.pipes.size());
  for (const auto& pipe : image.pipes) pipes.push_back(make_pipe(pipe, job.uid));
  for (const DescriptorImage::Open& open : image.opens) {
    const auto open_end = [&](const DescriptorImage::PipeEnd& end) -> Source {
      return checked(RealFd::reopen(item(pipes, end.pipe).get(), end.flags & (O_ACCMODE | O_NONBLOCK)));
    };
    const auto open_stream = [&](const DescriptorImage::StreamEnd& end) -> Source {
      const Stream& stream = item(blueprint.streams, end.stream);
      const int flags = end.flags & O_NONBLOCK;
      if (stream == nullptr) throw Refusal("its image is damaged");
      if (stream->kind() == Description::Kind::null) return FileAtPath{"/dev/null", access_mode(*stream)};
      if (RealFd real = is_in_use(stream) ? RealFd() : lend(services, job, stream, flags)) {
        for (const int fd : open.numbers) {
          if ((fd == STDIN_FILENO || fd == STDOUT_FILENO) && std::ranges::count(image.close_on_exec, fd) == 0)
            request.traps.direct.at(fd) = true;
        }
        return real;
      }
      request.traps.level =
          std::max(request.traps.level, stream->is_terminal() ? TrapLevel::terminal : TrapLevel::streams);
      const bool is_input =
          !stream->is_writable() || (stream->is_readable() && open.numbers == std::vector{0});
      return checked(services.proxies.open(job, stream, is_input ? Direction::in : Direction::out, flags));
    };
    const auto open_file = [](const FileAtPath& file) -> Source { return file; };
    request.opens.push_back(
        {std::visit(Overloaded{open_file, open_end, open_stream}, open.source), open.numbers});
  }
  if (request.traps.level == TrapLevel::processes) request.traps.direct = {};
}

}  // namespace vproc::native
