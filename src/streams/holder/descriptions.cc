#include "streams/holder/descriptions.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>

namespace vproc::streams {
namespace {

struct SavedReference {
  Reference reference;
  bool is_counted = false;  // So that no move lets a real program use it unseen.
};
using Saved = std::variant<std::monostate, Plain::Fields, SavedReference>;

bool allows_reading(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }
bool allows_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

Reference file_reference(JobId job, const StreamId& id, std::uint32_t type, int flags) {
  return {.end = {id},
          .type = type,
          .is_file = true,
          .readable = allows_reading(flags),
          .writable = allows_writing(flags),
          .job = job};
}

Reference pipe_reference(JobId job, const StreamId& id, Direction side) {
  return {.end = {id, side},
          .type = S_IFIFO,
          .readable = side == Direction::in,
          .writable = side == Direction::out,
          .job = job};
}

const Reference& reference_of(const Description& stream) {
  return static_cast<const Holding&>(stream).reference;
}

}  // namespace

Stream Descriptions::pipe_end(JobId job, const StreamId& id, Direction side) {
  return holdings_.add(pipe_reference(job, id, side));
}

std::pair<Stream, Stream> Descriptions::make_pipe(JobId job, MemoryAccount::Ptr payer) {
  const StreamId id = homes_.add_pipe({}, true, std::move(payer));
  return {pipe_end(job, id, Direction::in), pipe_end(job, id, Direction::out)};
}

Stream Descriptions::make_text(std::string_view text, MemoryAccount::Ptr payer) {
  const bool is_refused =
      payer != nullptr ? payer->is_full() : text.size() > PIPE_BUF && homes_.is_short_of_memory();
  if (is_refused) return nullptr;
  return pipe_end({}, homes_.add_pipe(text, false, std::move(payer)), Direction::in);
}

Stream Descriptions::adopt(OpenFile file, int flags) {
  const std::uint32_t type = file.file->type();
  std::string path = file.path;
  const JobId job = file.job.id;
  Reference reference = file_reference(job, homes_.add_file(std::move(file)), type, flags);
  reference.path = std::move(path);
  return holdings_.add(reference);
}

void Descriptions::gather_log(const Stream& log, std::function<void()> done) {
  const StreamId id = reference_of(*log).end.stream;
  homes_.gather_log(homes_.find(id));
  homes_.await_keeper(id, std::move(done));
}

Stream Descriptions::adopt_pipe(JobId job, std::shared_ptr<File> end, Direction side, int same_pipe) {
  const Home& pipe = homes_.hold_in_kernel(homes_.find_in_kernel(job, same_pipe), job, side, std::move(end));
  return holdings_.share_here(pipe_reference(job, pipe.id, side), pipe.moves);
}

Stream Descriptions::write_end_of(JobId job, const Home& pipe) {
  return holdings_.share_here(pipe_reference(job, pipe.id, Direction::out), pipe.moves);
}

Stream Descriptions::input_at_home(const Home& file) {
  return holdings_.share_here(file_reference(file.open->job.id, file.id, S_IFREG, O_RDONLY), file.moves);
}

Stream Descriptions::find_file(JobId job, int descriptor, int flags) {
  for (const auto& [id, home] : homes_.all()) {
    if (!home->open || !home->open->file || home->open->job.id != job) continue;
    if (descriptor < 0 || home->open->file->kernel_descriptor() != descriptor) continue;
    return holdings_.share_here(file_reference(job, id, home->open->file->type(), flags), home->moves);
  }
  return nullptr;
}

Stream Descriptions::null(int flags) {
  return plain({std::nullopt, allows_reading(flags), allows_writing(flags)});
}

Stream Descriptions::client(Channel channel, ClientLayout::Kind kind, std::int64_t job_began_ns) {
  using enum ClientLayout::Kind;
  const bool is_input = channel == Channel::input;
  if (kind == closed) return nullptr;
  if (kind == null) return this->null(is_input ? O_RDONLY : O_WRONLY);
  const bool is_two_way = kind == terminal || kind == two_way_file;
  return plain({.channel = channel,
                .readable = is_two_way || is_input,
                .writable = is_two_way || !is_input,
                .terminal = kind == terminal,
                .is_file = kind == file || kind == two_way_file || kind == result,
                .job_began_ns = is_input && kind != terminal ? 0 : job_began_ns});
}

// Real programs share one proxy among all the streams of a terminal, so each of those stands for the others.
bool Descriptions::holds_output(const Job& job, Channel channel) const {
  return std::ranges::any_of(std::array{Channel::input, Channel::output, Channel::error}, [&](Channel each) {
    const auto found = outputs_.find({job.began_ns, each});
    if (found == outputs_.end() || found->second.hold.expired()) return false;
    const Stream inherited = found->second.inherited.lock();
    return each == channel || (inherited != nullptr && inherited->is_terminal());
  });
}

Stream Descriptions::new_opening(const Description& file, std::string_view answer, int flags) {
  if (as_plain(file) == nullptr) {
    const auto reference = decode<Reference>(answer);
    return reference ? holdings_.share(*reference) : nullptr;
  }
  const std::uint32_t opening = decode<std::uint32_t>(answer).value_or(0);
  if (opening == 0) return nullptr;
  return plain({.channel = as_plain(file)->fields.channel,
                .readable = allows_reading(flags),
                .writable = allows_writing(flags),
                .is_file = true,
                .opening = opening,
                .job_began_ns = as_plain(file)->fields.job_began_ns});
}

Stream Descriptions::jobs_output(const Plain::Fields& fields) {
  const std::pair key(fields.job_began_ns, fields.channel);
  if (!outputs_.contains(key))
    absl::erase_if(outputs_, [](const auto& entry) { return entry.second.hold.expired(); });
  Output& output = outputs_[key];
  if (fields.opening == 0 && !output.inherited.expired()) return output.inherited.lock();
  const auto made = std::make_shared<Plain>(fields);
  made->hold = output.hold.lock();
  if (made->hold == nullptr) made->hold = std::make_shared<bool>();
  output.hold = made->hold;
  if (fields.opening == 0) output.inherited = made;
  return made;
}

Stream Descriptions::plain(const Plain::Fields& fields) {
  if (fields.job_began_ns != 0) return jobs_output(fields);
  if (fields.opening != 0) return std::make_shared<Plain>(fields);
  Stream& stream = plain_[fields];
  if (stream == nullptr) stream = std::make_shared<Plain>(fields);
  return stream;
}

std::uint32_t Descriptions::type_of(const Description& stream) {
  if (as_plain(stream) == nullptr) return reference_of(stream).type;
  if (as_plain(stream)->fields.is_file) return S_IFREG;
  return stream.kind() == Description::Kind::null || stream.is_terminal() ? S_IFCHR : S_IFIFO;
}

void Descriptions::put_in_kernel(JobId job, const Description& stream, const MakePipe& make) {
  if (stream.kind() == Description::Kind::pipe) homes_.put_in_kernel(job, reference_of(stream).end, make);
}

std::vector<int> Descriptions::kernel_descriptors(JobId job) const {
  std::vector<int> all;
  for (const auto& [id, home] : homes_.all()) {
    if (home->open && home->open->file && home->open->job.id == job)
      all.push_back(home->open->file->kernel_descriptor());
    if (!home->in_kernel || home->in_kernel->job != job) continue;
    for (const Direction side : both_sides) all.push_back(home->in_kernel->descriptor(side));
  }
  std::erase(all, -1);
  return all;
}

std::vector<int> Descriptions::read_ends_in_doubt(JobId job) const {
  std::vector<int> ends;
  for (const auto& [id, home] : homes_.all()) {
    if (home->in_kernel && home->in_kernel->job == job && home->in_kernel->has_real_writer &&
        homes_.may_be_broken(*home))
      ends.push_back(home->in_kernel->descriptor(Direction::in));
  }
  return ends;
}

int Descriptions::kernel_descriptor(JobId job, const Description& stream) const {
  if (as_plain(stream) != nullptr) return -1;
  const End& end = reference_of(stream).end;
  const auto home = homes_.find(end.stream);
  if (home == nullptr || !home->is_serving() || home->moved_from || !has_exact_offset(stream)) return -1;
  if (home->open && (home->account.loan || home->open->seeks_keeper)) return -1;
  if (home->open && home->open->appends_elsewhere()) return -1;  // Its appends would not be seen.
  if (const KernelPipe* pipe = home->in_kernel.get()) {
    if (pipe->job != job || pipe->fetching == KernelPipe::Fetching::everything) return -1;
    if (end.side == Direction::out && homes_.may_be_broken(*home)) return -1;
    const bool is_real = end.side == Direction::in ? pipe->has_real_reader : pipe->has_real_writer;
    return is_real ? pipe->descriptor(end.side) : -1;
  }
  const int fd = home->open && home->open->job.id == job ? home->open->file->kernel_descriptor() : -1;
  if (fd >= 0) homes_.deputies().note_lent(home);
  return fd;
}

std::optional<LateLoan> Descriptions::lend_late(JobId job, const Description& file) const {
  const auto home = homes_.find(reference_of(file).end.stream);
  if (home == nullptr || !home->open || home->open->job.id != job) return LateLoan{};
  if (!home->is_serving() || home->moved_from || home->account.loan || home->open->seeks_keeper ||
      !has_exact_offset(file))
    return std::nullopt;
  homes_.deputies().note_lent(home);
  if (file.is_counted()) home->account.note_use(unknown_holder, 1);
  return LateLoan{home->open->file->kernel_descriptor(), home->open->appends_elsewhere()};
}

bool Descriptions::has_exact_offset(const Description& stream) const {
  const auto home = as_plain(stream) == nullptr ? homes_.find(reference_of(stream).end.stream) : nullptr;
  if (home == nullptr || !home->open) return true;
  if (home->open->file != nullptr && !home->open->file->prepare_for_program()) return false;
  return ReadAhead::is_exact(*home) && !home->open->is_fetching;
}

void Descriptions::save(Writer& image, const Stream& stream, RequestName sent) {
  if (stream == nullptr) return image(Saved{});
  if (const Plain* plain = as_plain(*stream)) return image(Saved{plain->fields});
  Reference reference = reference_of(*stream);
  reference.sent = reference.is_close_awaited() ? sent : RequestName{};
  const bool is_counted =
      stream->is_counted_everywhere() || (stream->is_counted() && S_ISFIFO(reference.type));
  image(Saved{SavedReference{std::move(reference), is_counted}});
}

Stream Descriptions::restore(Reader& image) {
  const auto saved = image.take<Saved>();
  if (!image.ok() || saved.index() == 0) return nullptr;
  const auto* fields = std::get_if<Plain::Fields>(&saved);
  if (fields != nullptr && fields->channel <= Channel::terminal) return plain(*fields);
  const auto* held = std::get_if<SavedReference>(&saved);
  if (held != nullptr && held->reference.end.side <= Direction::out) {
    Stream stream = holdings_.share(held->reference);
    if (held->is_counted) stream->keep_count_everywhere();
    return stream;
  }
  image.reject();
  return nullptr;
}

}  // namespace vproc::streams
