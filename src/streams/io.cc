#include "streams/io.h"

#include "base/numbers.h"
#include "streams/holder/call.h"
#include "streams/holder/descriptions.h"
#include "streams/streams.h"

namespace vproc {

using namespace streams;

namespace {

using Kind = PathOperation::Kind;

Task on_path(Kind kind, std::string path, int flags = 0, std::uint64_t size = 0) {
  return {PathOperation{kind, std::move(path), flags, size}};
}

// An empty path is one that does not exist.
Stream take_alias(std::string& path, const Descriptors& descriptors) {
  const auto fd = descriptor_named_by(path);
  if (!fd) return nullptr;
  path.clear();
  return descriptors.get(*fd);
}

}  // namespace

std::optional<int> descriptor_named_by(std::string_view path) {
  if (path == "/dev/stdin") return 0;
  if (path == "/dev/stdout") return 1;
  if (path == "/dev/stderr") return 2;
  for (const std::string_view folder : {"/dev/fd/", "/proc/self/fd/"}) {
    if (path.starts_with(folder)) return parse_number<int>(path.substr(folder.size())).value_or(-1);
  }
  return std::nullopt;
}

Io::Io(Task task, Stream stream) : call_(std::make_shared<Call>()) {
  call_->task = std::move(task);
  call_->stream = std::move(stream);
}

Io Io::read(Stream stream, std::size_t limit, Until until) {
  const bool is_clients_file =
      stream != nullptr && stream->kind() == Description::Kind::client && as_plain(*stream)->fields.is_file;
  limit = std::min(limit, is_clients_file ? longest_read_at_client : chunk_size);
  return Io({Read{static_cast<std::uint32_t>(limit), until}}, std::move(stream));
}
Io Io::write(Stream stream, std::string data, WriteTerms terms, RestOfWrite rest) {
  Io io({Write{std::move(data), terms}}, std::move(stream));
  io.call_->rest = rest;
  return io;
}
Io Io::await(Stream stream, Direction direction) { return Io({Await{direction}}, std::move(stream)); }
Io Io::seek(Stream stream, std::int64_t offset, int whence) {
  return Io({Seek{offset, whence}}, std::move(stream));
}
Io Io::count_input(Stream stream) { return Io({CountInput{}}, std::move(stream)); }

Io Io::blocking(Stream stream, std::optional<bool> makes_nonblocking) {
  const bool is_write_end =
      stream != nullptr && stream->kind() == Description::Kind::pipe && stream->is_writable();
  return Io({Blocking{is_write_end ? Direction::out : Direction::in, makes_nonblocking}}, std::move(stream));
}

Io Io::mark(Stream stream) { return seek(std::move(stream), 0, whence_of_use); }
Io Io::lock(Stream stream, int how) { return Io({Lock{how}}, std::move(stream)); }
Io Io::on_file(Stream stream, FileCall call) {
  const std::size_t most = call.kind == FileCall::Kind::set_aside ? longest_file_write : chunk_size;
  if (call.data.size() > most) call.data.resize(most);
  return Io({std::move(call)}, std::move(stream));
}

Io Io::open(std::string path, int flags, std::uint32_t mode, const Descriptors& descriptors) {
  Stream alias = take_alias(path, descriptors);
  return Io(on_path(Kind::open, std::move(path), flags, mode), std::move(alias));
}
Io Io::stat(std::string path, bool follow_link, const Descriptors& descriptors) {
  Stream alias = take_alias(path, descriptors);
  return Io(on_path(follow_link ? Kind::stat : Kind::link_stat, std::move(path)), std::move(alias));
}
Io Io::access(std::string path, int mode, const Descriptors& descriptors) {
  Stream alias = take_alias(path, descriptors);
  return Io(on_path(Kind::access, std::move(path), mode), std::move(alias));
}
Io Io::list(std::string path) { return Io(on_path(Kind::list, std::move(path))); }
Io Io::resolve(std::string path) { return Io(on_path(Kind::resolve, std::move(path))); }
Io Io::locate(const WorkingFolder& folder) { return resolve("").within(folder); }
Io Io::load(std::string path, std::size_t limit) {
  return Io(on_path(Kind::load, std::move(path), 0, limit));
}
Io Io::home_of(std::string user) { return Io(on_path(Kind::home_of, std::move(user))); }

Io Io::identify(std::string path) { return Io(on_path(Kind::identify, std::move(path))); }

Io Io::follow(const std::vector<std::string>& paths) { return Io(on_path(Kind::follow, encode(paths))); }

Io Io::stamp(const local::Request& request) { return Io(on_path(Kind::stamp, encode(request))); }

Io Io::get_terminal(Stream stream) { return Io({GetTerminal{}}, std::move(stream)); }
Io Io::set_foreground(Stream stream, std::uint32_t group, ForegroundStep step, bool is_shell) {
  return Io({SetForeground{{group}, step, is_shell ? std::optional(Pgid{}) : std::nullopt}},
            std::move(stream));
}
Io Io::set_modes(Stream stream, const std::optional<TerminalModes>& modes, bool discard_input) {
  return Io({SetModes{modes, discard_input}}, std::move(stream));
}
Io Io::set_window(Stream stream, WindowSize window) { return Io({SetWindow{window}}, std::move(stream)); }

Io Io::without_waiting() && {
  call_->task.may_wait = false;
  return std::move(*this);
}

Io Io::heeding_mode() && {
  call_->task.heeds_mode = true;
  return std::move(*this);
}

Io Io::without_sigpipe() && {
  call_->task.raises_sigpipe = false;
  return std::move(*this);
}

Io Io::tested() && {
  call_->task.is_tested = true;
  return std::move(*this);
}

Io Io::within(const WorkingFolder& folder) && {
  std::get<PathOperation>(call_->task.what).start = folder;
  return std::move(*this);
}

Stream Io::stream() const { return call_ != nullptr ? call_->stream : nullptr; }

std::string_view Io::path_being_opened() const {
  if (call_ == nullptr) return {};
  if (call_->task.opening) return Streams::path_of(call_->stream);
  const auto* operation = std::get_if<PathOperation>(&call_->task.what);
  return operation != nullptr && operation->kind == PathOperation::Kind::open
             ? std::string_view(operation->path)
             : "";
}

bool Io::in_flight() const {
  if (call_ == nullptr) return false;
  return call_->task.stage == Task::Stage::in_flight || (is_waiting() && call_->must_collect());
}

bool Io::holds_up() const {
  return in_flight() && !is_waiting() && !call_->stalled && call_->patience != Call::Patience::over;
}

bool Io::holds_up_stop() const {
  return holds_up() && footprint() != 0 && stream()->kind() != Description::Kind::file;
}

bool Io::is_waiting() const {
  return call_ != nullptr && call_->task.stage == Task::Stage::blocked && call_->is_linked();
}

bool Io::awaits_core() const {
  return call_ != nullptr &&
         (call_->task.stage == Task::Stage::inquiring || call_->task.stage == Task::Stage::signalling);
}

std::size_t Io::footprint() const {
  const Write* write = call_ != nullptr ? call_->operation<Write>() : nullptr;
  return write != nullptr ? write->data.size() : 0;
}

void Io::interrupt() {
  if (call_ != nullptr) call_->task.interrupted = true;
}

void Io::forget_interrupt() {
  if (call_ != nullptr) call_->task.interrupted = false;
}

}  // namespace vproc
