#include "frames/deed.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>

#include "base/only_at_home.h"
#include "frames/survivors.h"
#include "mounts/mount.h"

namespace vproc::frames {
namespace {

using Purpose = local::Stamp::Purpose;
using Subject = DeedChecks::Subject;

constexpr std::string_view no_stamps = "-";  // In place of a digest.

std::string stem_of(const Subject& need, std::string_view digest) {
  return fmt::format("{}/{}", need.self.job().receipts, digest);
}

// A script may make its links anew in each attempt, so they are no part of a receipt's name.
std::string without_links(const std::string& stamps) {
  return stamps.substr(0, stamps.find(local::Stamp::before_links));
}

// A file server may give root's files to nobody.
bool is_users(const FileStatus& file, Uid user) {
  constexpr std::uint32_t nobody = 65534;
  return Uid{file.uid} == user || (user == root_uid && file.uid == nobody);
}

bool writes_clients_file(const Subject& need, std::string_view log) {
  return std::ranges::any_of(need.descriptors.entries(), [&](const Descriptors::Entry& entry) {
    const auto& [fd, stream] = entry;
    const bool is_replaced = fd <= STDERR_FILENO && !log.empty() && descriptor_named_by(log) != fd;
    return !is_replaced && stream->kind() == Description::Kind::client && stream->is_writable() &&
           !Streams::is_clients_stderr(stream) && S_ISREG(need.streams.type_of(stream));
  });
}

// A need may hold these, as it does a loop's list. Only one that uses them cannot be skipped. From now on,
// real programs too use them only through the daemon.
std::vector<std::uint64_t> watch_streams(const Subject& need) {
  std::vector<std::uint64_t> watched;
  for (const auto& [fd, stream, role] : roles_of(need.streams, need.descriptors, need.make_flags)) {
    const std::uint64_t number = Streams::opening_number(stream);
    if (number == 0 || (role != Role::input && role != Role::written_pipe)) continue;
    watched.push_back(number);
    stream->keep_count_everywhere();
  }
  return watched;
}

bool is_nameless(const OpenFileStatus& file) { return file.file.links == 0 || mounts::is_removed(file.path); }

// Through a proxy, a file in memory cannot be opened anew, nor a removed one executed.
bool needs_real_descriptor(const OpenFileStatus& file) {
  return is_nameless(file) && (file.path.starts_with("/memfd:") || (file.file.mode & S_IXUSR) != 0);
}

// A job that can be run again keeps its checkpoints and marks with its receipts.
local::Checkpoint root_of_checkpoints(const Subject& need) {
  using enum local::Checkpoint::Place;
  const Job& job = need.self.job();
  if (!job.receipts.empty()) return {job.receipts, receipts};
  if (!job.tmpdir.empty()) return {job.tmpdir, tmpdir};
  return {need.streams.are_machines_apart() ? need.folder.path : "/var/tmp", loose};
}

// It names no file if no run can follow. An input that is changed in place is left alone, and so is the log.
local::MarkRun marks_of(const Subject& need, const Deed& deed) {
  if (!need.may_run_again) return {};
  const auto whole = [&](const std::string& file) {
    return (std::filesystem::path(need.folder.path) / file).lexically_normal();
  };
  std::set<std::filesystem::path> inputs;
  for (const std::string& input : need.files.inputs) inputs.insert(whole(input) / "");
  const auto is_runs_own = [&](const std::string& file) {
    for (std::filesystem::path path = whole(file); path.has_relative_path(); path = path.parent_path()) {
      if (inputs.contains(path / "")) return false;
    }
    return whole(file) != whole(deed.log);
  };
  const local::Checkpoint root = root_of_checkpoints(need);
  local::MarkRun request{.path = need.folder.path, .marks = root.path, .run = need.run};
  std::ranges::copy_if(need.files.outputs, std::back_inserter(request.files), is_runs_own);
  if (root.place == local::Checkpoint::Place::loose) {
    const Job& job = need.self.job();
    std::string name;
    Writer{name}(job.id, job.uid, job.began_ns);
    request.marks += "/.vp-runs-" + digest_of(name);
  }
  return request;
}

void tell(const Subject& need, std::string text) {
  need.self.add_notice({.text = std::move(text), .forbids_success = false});
}

}  // namespace

std::string digest_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::optional<IoResult> poll_through_shortage(const Subject& need, Io& io) {
  std::optional<IoResult> result = need.streams.poll(io, need.self);
  if (!result || (result->error != too_many_agents && result->error != out_of_processes)) return result;
  need.room.wake_soon(need.self);
  return std::nullopt;
}

template <class Make>
std::optional<IoResult> DeedChecks::perform(const Subject& need, Make make) {
  if (!io_) io_ = make();
  return poll_through_shortage(need, io_);
}

std::optional<OrErrno<std::string>> DeedChecks::stamp(const Subject& need, local::Stamp request) {
  if (request.files.empty()) return std::string();
  request.path = need.folder.path;
  const auto result = perform(need, [&] { return Io::stamp(request).within(need.folder); });
  if (!result) return std::nullopt;
  // Its command would have to go there for the file anyway.
  if (result->error == only_at_home) {
    need.self.note(NeedsHome{});
    return std::nullopt;
  }
  if (result->error != 0) return tl::unexpected(result->error);
  return result->data;
}

std::optional<OrErrno<std::string>> DeedChecks::look_at_inputs(const Subject& need, Purpose purpose) {
  return stamp(need, {.files = need.files.inputs, .purpose = purpose, .with_links = true});
}

std::optional<std::vector<std::string>> DeedChecks::look_at_outputs(const Subject& need, Purpose purpose,
                                                                    const std::string& log) {
  const auto stamps =
      stamp(need, {.files = need.files.outputs, .purpose = purpose, .is_of_each = true, .log = log});
  if (!stamps) return std::nullopt;
  return local::Stamp::each_in(*stamps, need.files.outputs.size());
}

// A file that cannot be described has no mode.
std::optional<OpenFileStatus> DeedChecks::describe(const Subject& need, const Stream& file) {
  const auto result = perform(need, [&] { return Io::on_file(file, {FileCall::Kind::describe}); });
  if (!result) return std::nullopt;
  return decode<OpenFileStatus>(result->data).value_or(OpenFileStatus{});
}

// A command that is skipped writes nothing. That must cost no more than lines of a log.
std::optional<bool> DeedChecks::is_log(const Subject& need, const Stream& stream) {
  if (stream == nullptr || stream->kind() == Description::Kind::null || Streams::is_jobs_own(stream))
    return true;
  if (stream->kind() == Description::Kind::pipe) return false;
  const std::optional<OpenFileStatus> file = describe(need, stream);
  if (!file) return std::nullopt;
  return S_ISREG(file->file.mode) ? (file->flags & O_APPEND) != 0 : file->path == "/dev/null";
}

// Gives the reason, which is empty if there is none.
std::optional<std::string> DeedChecks::find_bar_to_skipping(const Subject& need, Deed& deed) {
  if (next_descriptor_ == STDOUT_FILENO) deed.side_files.clear();
  for (; next_descriptor_ <= STDERR_FILENO; ++next_descriptor_) {
    const std::optional<bool> is_fit =
        !deed.log.empty() ? true : is_log(need, need.descriptors.get(next_descriptor_));
    if (!is_fit) return std::nullopt;
    if (*is_fit) continue;
    return fmt::format("its {} is not the job's own, /dev/null, --log or a file that is opened with >>",
                       next_descriptor_ == STDOUT_FILENO ? "stdout" : "stderr");
  }
  for (const auto& [fd, stream, role] : roles_of(need.streams, need.descriptors, need.make_flags)) {
    if (role == Role::socket) return "it was given a socket that it may have read";
    if (fd < next_descriptor_ || !S_ISREG(need.streams.type_of(stream)) || Streams::is_jobs_own(stream))
      continue;
    const std::optional<OpenFileStatus> file = describe(need, stream);
    if (!file) return std::nullopt;
    next_descriptor_ = fd + 1;
    const bool is_side_file =
        role == Role::written_file && ((file->flags & O_APPEND) == 0 || stream->is_readable());
    if (needs_real_descriptor(*file) || (is_side_file && is_nameless(*file)))
      return "it was given a file with no name that it may have read";
    if (is_side_file) deed.side_files.push_back({file->path, file->file, stream->is_readable()});
  }
  return "";
}

std::optional<bool> DeedChecks::claim_receipt(const Subject& need, const Deed& deed) {
  while (step_ < Step::receipt) {
    const bool is_of_inputs = step_ == Step::inputs;
    const auto digest = stamp(need, {.files = is_of_inputs ? need.files.inputs : need.files.outputs});
    if (!digest) return std::nullopt;
    if (!*digest) return false;
    stamps_ += **digest;
    step_ = is_of_inputs ? Step::outputs : Step::receipt;
  }
  const Job& job = need.self.job();
  const std::string receipt =
      stem_of(need, seeks_earlier_receipt_ ? deed.earlier_digest : deed.digest) + stamps_;
  if (step_ == Step::receipt) {
    const auto found = perform(need, [&] { return Io::stat(receipt, false, {}); });
    if (!found) return std::nullopt;
    if (found->error != 0 || !S_ISREG(found->status.mode) || !is_users(found->status, job.uid)) {
      if (deed.earlier_digest.empty() || std::exchange(seeks_earlier_receipt_, true)) return false;
      return claim_receipt(need, deed);
    }
    step_ = Step::claim;
  }
  const auto claimed = perform(need, [&] {
    return Io::stamp(local::Claim{claim_of(receipt, job.id), digest_of(encode(need.self.pid()))});
  });
  if (!claimed) return std::nullopt;
  if (claimed->error != 0 && claimed->error != EEXIST) {
    tell(need, "a need that had finished is run again, since its receipt cannot be claimed: " +
                   local::explain_stamp_error(claimed->error));
  }
  return claimed->error == 0;
}

std::optional<bool> DeedChecks::is_done(const Subject& need, Deed& deed) {
  const Job& job = need.self.job();
  if (job.receipts.empty()) return false;
  if (step_ == Step::descriptors) {
    const std::optional<std::string> bar = find_bar_to_skipping(need, deed);
    if (!bar) return std::nullopt;
    deed.may_be_skipped = bar->empty();
    if (!deed.may_be_skipped) tell(need, "a need will run again in a later attempt, since " + *bar);
    step_ = Step::inputs;
  }
  if (job.attempt < 2 || !deed.may_be_skipped) return false;
  const std::optional<bool> has_receipt = claim_receipt(need, deed);
  if (has_receipt) stamps_ = std::string();
  return has_receipt;
}

bool DeedChecks::stamp_outputs(const Subject& need, Deed& deed, Purpose purpose) {
  if (!deed.outputs_before) deed.outputs_before = look_at_outputs(need, purpose, deed.log);
  return deed.outputs_before.has_value();
}

// The folder is named by all that the work in it depends on, so nobody has to know who wrote it.
local::Checkpoint DeedChecks::checkpoint_of(const Subject& need, const Deed& deed) {
  const Job& job = need.self.job();
  local::Checkpoint folder = root_of_checkpoints(need);
  std::string name;
  Writer{name}(deed.digest, need.files.inputs, need.files.outputs);
  if (folder.place == local::Checkpoint::Place::loose) Writer{name}(job.id, job.uid, job.began_ns);
  folder.path += fmt::format("/.vp-checkpoint-{}/{}", digest_of(name), digest_of(deed.inputs));
  return folder;
}

bool DeedChecks::prepare(const Subject& need, Deed& deed) {
  return open_checkpoint(need, deed) && mark_run(need, deed) && stamp_outputs(need, deed, Purpose::inputs);
}

// Each run is judged by what it has itself done to the outputs.
bool DeedChecks::mark_run(const Subject& need, Deed& deed) {
  if (deed.has_marked_run || need.goes_on) return true;
  if (local::MarkRun request = marks_of(need, deed); !request.files.empty()) {
    if (deed.has_checkpoint == true) request.step = local::MarkRun::Step::go_on_from_checkpoint;
    const auto marked = perform(need, [&] { return Io::stamp(request).within(need.folder); });
    if (!marked) return false;
    if (decode<local::MarkRun::Found>(marked->data).value_or(local::MarkRun::Found{}).has_kept_aside)
      tell(need,
           "a file that an unfinished run had left was renamed to .NAME.unfinished1 or the like, until its "
           "need is done");
  }
  deed.outputs_before.reset();
  return deed.has_marked_run = true;
}

bool DeedChecks::open_checkpoint(const Subject& need, Deed& deed) {
  if (deed.inputs.empty() && !need.files.inputs.empty()) {
    const auto digest = look_at_inputs(need, Purpose::inputs);
    if (!digest) return false;
    deed.inputs = digest->value_or(std::string(no_stamps));
    if (!*digest && deed.may_be_skipped) {
      tell(need, "a need will run again in a later attempt, since a file of its -i cannot be looked at: " +
                     local::explain_stamp_error(digest->error()));
    }
  }
  if (deed.has_checkpoint) return true;
  const auto opened = perform(need, [&] {
    local::Checkpoint request = checkpoint_of(need, deed);
    if (deed.inputs == no_stamps || deed.never_resumes) request.step = local::Checkpoint::Step::open_empty;
    return Io::stamp(request);
  });
  if (!opened) return false;
  if (opened->error != 0)
    tell(need, fmt::format("a need's VP_CHECKPOINT could not be made: {}", describe_errno(opened->error)));
  const auto found = decode<local::Checkpoint::Found>(opened->data).value_or(local::Checkpoint::Found{});
  deed.has_checkpoint = found.holds_work;
  deed.follows_failure |= found.follows_failure;
  return true;
}

bool DeedChecks::remove_checkpoint(const Subject& need, Deed& deed) {
  if (deed.inputs.empty() && !need.files.inputs.empty()) {
    const auto digest = look_at_inputs(need, Purpose::comparison);
    if (!digest) return false;
    deed.inputs = digest->value_or(std::string(no_stamps));
  }
  const auto removed = perform(need, [&] {
    local::Checkpoint request = checkpoint_of(need, deed);
    request.step = local::Checkpoint::Step::remove;
    return Io::stamp(request);
  });
  if (!removed) return false;
  deed.never_resumes = removed->error != 0 && removed->error != ENOENT;
  deed.leave_room();
  return true;
}

// A missing input may be why the frame was skipped, so each has a stamp of its own.
std::optional<std::string> DeedChecks::stem_of_mark(const Subject& need, std::string_view command) {
  const auto stamps =
      stamp(need, {.files = need.files.inputs, .purpose = Purpose::inputs, .is_of_each = true});
  if (!stamps) return std::nullopt;
  return fmt::format("{}/skip-{}{}", need.self.job().receipts, command,
                     digest_of(stamps->value_or(std::string(no_stamps))));
}

std::optional<OrErrno<std::string>> DeedChecks::read_mark(const Subject& need, const std::string& mark) {
  const std::string path = seeks_earlier_mark_ ? mark.substr(0, mark.rfind('-')) : mark;
  if (!has_found_mark_) {
    const auto found = perform(need, [&] { return Io::stat(path, false, {}); });
    if (!found) return std::nullopt;
    if (found->error != 0 || !S_ISREG(found->status.mode) || !is_users(found->status, need.self.job().uid)) {
      if (!std::exchange(seeks_earlier_mark_, true)) return read_mark(need, mark);
      return tl::unexpected(ENOENT);
    }
    has_found_mark_ = true;
  }
  const auto text = perform(need, [&] { return Io::load(path, NeedOrder::longest_names); });
  if (!text) return std::nullopt;
  return text->data;
}

Notice notice_of_unwritten_mark(int error) {
  return {.text = "a frame that was skipped will run in a later attempt, since that cannot be recorded: " +
                  local::explain_stamp_error(error),
          .forbids_success = false};
}

bool DeedChecks::write_mark(const Subject& need, const std::string& path, const std::string& names) {
  const auto made = perform(need, [&] { return Io::stamp(local::MakeReceipt{path, names}); });
  if (made && made->error != 0) need.self.add_notice(notice_of_unwritten_mark(made->error));
  return made.has_value();
}

void DeedChecks::pledge(const Subject& need, const Deed& deed, bool is_again) {
  Pledge pledge{.folder = need.folder,
                .outputs = need.files.outputs,
                .outputs_before = deed.outputs_before.value_or(std::vector<std::string>()),
                .checkpoint = checkpoint_of(need, deed),
                .follows_failure = deed.follows_failure,
                .log = deed.log,
                .marks = marks_of(need, deed)};
  std::vector<std::uint64_t> watched;
  if (deed.may_be_skipped && deed.inputs != no_stamps) {
    pledge.stem = stem_of(need, deed.digest) + without_links(deed.inputs);
    pledge.inputs = need.files.inputs;
    pledge.inputs_stamps = deed.inputs;
    pledge.side_files = deed.side_files;
    pledge.writes_clients_file = writes_clients_file(need, deed.log);
    watched = watch_streams(need);
  }
  Kernel::pledge(need.self, encode(pledge), watched, is_again);
  Kernel::name_outputs(need.self, digests_of_outputs(need.folder, need.files),
                       need.self.job().may_overlap && !need.is_under_make);
}

}  // namespace vproc::frames
