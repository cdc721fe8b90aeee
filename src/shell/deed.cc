#include "shell/deed.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "likeness/likeness.h"
#include "mounts/mount.h"
#include "shell/rewind.h"
#include "shell/run/process.h"
#include "streams/receipt.h"

namespace vproc::shell {
namespace {

using Purpose = local::Stamp::Purpose;
using Subject = DeedChecks::Subject;

// The layer itself gives these another value in each attempt. bash sets `_` to the path of `need`.
constexpr auto varying = std::to_array<std::string_view>({"VP_ATTEMPT", "VP_RESUME", "TMPDIR", "PPID", "_"});
constexpr Duration patience_for_witness = 2s;
constexpr std::string_view no_stamps = "-";  // In place of a digest.

// Attempts begin on different nodes, and each adds its own folder of `need` to the PATH.
std::vector<std::string> users_folders(std::string_view path, const Job& job) {
  std::vector<std::string> folders = absl::StrSplit(std::string(path), ':');
  if (!job.added_to_path.empty()) std::erase(folders, job.added_to_path);
  return folders;
}

std::string stem_of(const Subject& need, const Deed& deed) {
  return fmt::format("{}/{}", need.self.job().receipts, deed.digest);
}

// A script may make its links anew in each attempt, so they are no part of a run's name or a receipt's.
std::string without_links(const std::string& stamps) {
  return stamps.substr(0, stamps.find(local::Stamp::before_links));
}

std::string digest_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string folder_of_runs(const Subject& need) {
  std::string text;
  Writer{text}(need.state.settings->folder.path, need.files.outputs);
  return fmt::format("{}/runs-{}", need.self.job().receipts, digest_of(text));
}

// All spellings of a path that use no link share one.
std::string folder_of_writers(const Subject& need, const std::string& output) {
  const auto path =
      (std::filesystem::path(need.state.settings->folder.path) / output / "").lexically_normal();
  return fmt::format("{}/.writers-{}", need.self.job().receipts, digest_of(path.native()));
}

local::Stamp outputs_of(const Subject& need) {
  return {need.state.settings->folder.path, need.files.outputs, Purpose::inputs};
}

local::StampRun request_for(const Subject& need, const Deed& deed, local::StampRun::Step step) {
  local::StampRun run{.run = deed.digest + without_links(deed.inputs),
                      .is_attempt = need.is_attempt,
                      .outputs = outputs_of(need),
                      .step = step,
                      .known = deed.provenance,
                      .jobs_attempt = need.self.job().attempt,
                      .earlier_ends_ms = need.self.job().earlier_ends_ms};
  if (deed.digest.empty()) return run;
  run.path = folder_of_runs(need);
  for (const std::string& output : need.files.outputs) run.writers.insert(folder_of_writers(need, output));
  return run;
}

// In place of an attempt's node that has failed, one that has a mount of the outputs which ours lacks. Until
// the farm's list is renewed, that may be the failed one.
NodeId living_witness(const Subject& need, NodeId attempts_node) {
  const ShellOptions& options = need.services.options;
  if (options.likeness == nullptr || options.roster == nullptr || options.roster->is_up(attempts_node))
    return attempts_node;
  for (const auto& [mount, holder] : options.likeness->farms_mounts().lacked()) {
    for (const std::string& output : need.files.outputs) {
      const auto path = (std::filesystem::path(need.state.settings->folder.path) / output).lexically_normal();
      if (mounts::is_at_or_below(path.native(), mount)) return holder;
    }
  }
  return no_node;
}

// A file server may give root's files to nobody.
bool is_users(const FileStatus& file, Uid user) {
  constexpr std::uint32_t nobody = 65534;
  return Uid{file.uid} == user || (user == root_uid && file.uid == nobody);
}

bool has_other_input(const State& state) {
  const Stream& input = state.descriptors.get(STDIN_FILENO);
  return input != nullptr && input->kind() != Description::Kind::null && !Streams::is_jobs_own(input);
}

bool writes_clients_file(const Subject& need, std::string_view log) {
  const auto is_that_file = [&](int descriptor) {
    const Stream& stream = need.state.descriptors.get(descriptor);
    return stream != nullptr && stream->kind() == Description::Kind::client &&
           !Streams::is_clients_stderr(stream) && S_ISREG(need.services.streams.type_of(stream));
  };
  if (log.empty()) return is_that_file(STDOUT_FILENO) || is_that_file(STDERR_FILENO);
  return is_that_file(descriptor_named_by(log).value_or(-1));
}

// From now on, real programs too read these only through the daemon.
std::vector<std::uint64_t> watch_outside_pipes(const Subject& need) {
  std::vector<std::uint64_t> pipes;
  for (const auto& [fd, stream] : need.state.descriptors.entries()) {
    if (stream->is_writable() || !S_ISFIFO(need.services.streams.type_of(stream))) continue;
    const bool is_pipe = stream->kind() == Description::Kind::pipe;
    if (is_pipe && holds_write_end(need.state.descriptors, stream)) continue;
    if (is_pipe) pipes.push_back(Streams::pipe_number(stream));
    if (is_pipe || stream->kind() == Description::Kind::file) stream->keep_count();
  }
  return pipes;
}

// A job server's two ends count as neither input nor output.
bool is_side_pipe(const Subject& need, const Descriptors::Entry& entry) {
  const Stream& stream = entry.stream;
  if (entry.fd <= STDERR_FILENO || stream->is_readable() || Streams::is_jobs_own(stream)) return false;
  if (!S_ISFIFO(need.services.streams.type_of(stream))) return false;
  const std::uint64_t pipe = Streams::pipe_number(stream);
  return pipe == 0 || std::ranges::none_of(need.state.descriptors.entries(), [&](const auto& other) {
           return other.stream->is_readable() && Streams::pipe_number(other.stream) == pipe;
         });
}

// A need may hold these, as it does a lock or a loop's list. Only one that uses them cannot be skipped.
void watch_side_streams(const Subject& need, const Deed& deed, std::vector<std::uint64_t>& watched) {
  for (const Descriptors::Entry& entry : need.state.descriptors.entries()) {
    if (std::ranges::count(deed.side_files, entry.fd) == 0 && !is_side_pipe(need, entry)) continue;
    watched.push_back(Streams::opening_number(entry.stream));
    entry.stream->keep_count_everywhere();
  }
}

bool is_nameless(const OpenFileStatus& file) { return file.file.links == 0 || mounts::is_removed(file.path); }

// Through a proxy, a file in memory cannot be opened anew, nor a removed one executed or linked.
bool needs_real_descriptor(const OpenFileStatus& file) {
  return is_nameless(file) && (file.path.starts_with("/memfd:") || (file.file.mode & S_IXUSR) != 0 ||
                               (file.flags & O_ACCMODE) != O_RDONLY);
}

// Its use cannot be seen, since no proxy can stand for all that a socket does.
bool holds_side_socket(const Subject& need) {
  return std::ranges::any_of(need.state.descriptors.entries(), [&](const Descriptors::Entry& entry) {
    return entry.fd > STDERR_FILENO && S_ISSOCK(need.services.streams.type_of(entry.stream)) &&
           !Streams::is_jobs_own(entry.stream);
  });
}

// Whether the command that is about to be called is the first of a pipeline's later stage.
bool is_piped_into(const Position& at) {
  const auto begins_here = [&at](std::uint32_t next) {
    while (next < at.next) {
      const Instruction& step = at.code->instructions[next];
      const bool is_substitution =
          step.op == Op::fork && at.code->forks[step.a].kind == ForkSite::Kind::substitution;
      if (!is_substitution && step.op >= Op::call && step.op != Op::check) return false;
      next = is_substitution ? step.b : next + 1;
    }
    return next == at.next;
  };
  return at.code != nullptr && std::ranges::any_of(at.code->forks, [&](const ForkSite& site) {
           return !site.stages.empty() &&
                  std::any_of(site.stages.begin() + 1, site.stages.end(), begins_here);
         });
}

}  // namespace

bool is_given_input(const State& parent) {
  if (!has_other_input(parent)) return false;
  const Scope* scope = parent.frames.empty() ? nullptr : std::get_if<Scope>(&parent.frames.back());
  const bool is_redirected =
      scope != nullptr && scope->of_simple_command &&
      std::ranges::count(scope->descriptors, STDIN_FILENO, &Scope::Replaced::descriptor) != 0;
  return is_redirected || is_piped_into(parent.at);
}

// A file or pipe may be a loop's list, or make's, or meant for the command. Only a read can tell.
Deed describe_deed(Process& parent, State& state, bool is_own) {
  Streams& streams = parent.services.streams;
  const Stream& input = state.descriptors.get(STDIN_FILENO);
  const bool may_have_data =
      input != nullptr && input->kind() != Description::Kind::null && !input->is_terminal();
  state.descriptors.set_like_siblings(STDIN_FILENO,
                                      may_have_data ? streams.withheld_input(input) : streams.null(O_RDONLY));
  if (parent.self.job().receipts.empty()) return {};
  std::string text;
  Writer out(text);
  out(state.settings->folder.path, std::uint64_t{state.arguments.list().size()});
  for (const Text& word : state.arguments.list()) out(word.view());
  const auto attribute = is_own ? &Variable::is_set : &Variable::exported;
  for (const Variable* variable : state.variables.sorted(attribute, parent.effort)) {
    const std::string_view name = variable->name.view();
    if (!variable->is_set || std::ranges::count(varying, name) != 0) continue;
    if (name == "PATH") {
      out(name, users_folders(variable->value.view(), parent.self.job()));
    } else {
      out(name, variable->value.view());
    }
  }
  if (is_own) {
    for (const auto& [name, function] : state.functions->table())
      out(name, function.index, XXH3_64bits(function.code->identity.data(), function.code->identity.size()));
  }
  parent.burn(text.size());
  return {digest_of(text)};
}

// A shortage of ours is waited out, so that it makes no frame run again.
template <class Make>
std::optional<IoResult> DeedChecks::perform(const Subject& need, Make make) {
  if (!io_) io_ = make();
  std::optional<IoResult> result = need.services.streams.poll(io_, need.self);
  if (!result || (result->error != too_many_agents && result->error != out_of_processes)) return result;
  need.services.room.wake_soon(need.self);
  return std::nullopt;
}

template <class Make>
std::optional<local::StampRun::Finding> DeedChecks::find(const Subject& need, Make make) {
  const auto result = perform(need, make);
  if (!result) return std::nullopt;
  return decode<local::StampRun::Finding>(result->data).value_or(local::StampRun::Finding{});
}

std::optional<OrErrno<std::string>> DeedChecks::stamp(const Subject& need,
                                                      const std::vector<std::string>& files, Purpose purpose,
                                                      bool with_links) {
  if (files.empty()) return std::string();
  const WorkingFolder& folder = need.state.settings->folder;
  const auto result = perform(need, [&] {
    return Io::stamp(local::Stamp{folder.path, files, purpose, with_links}).within(folder);
  });
  if (!result) return std::nullopt;
  if (result->error != 0) return tl::unexpected(result->error);
  return result->data;
}

std::optional<OrErrno<std::string>> DeedChecks::look_at_inputs(const Subject& need, Purpose purpose) {
  return stamp(need, need.files.inputs, purpose, /*with_links=*/true);
}

// A command that is skipped writes nothing. That must cost no more than lines of a log.
std::optional<bool> DeedChecks::is_fit_for_output(const Subject& need, int descriptor) {
  const Stream& stream = need.state.descriptors.get(descriptor);
  if (stream == nullptr || stream->kind() == Description::Kind::null || Streams::is_jobs_own(stream))
    return true;
  if (need.services.options.roster == nullptr) return true;  // With no cluster, nothing is ever skipped.
  if (stream->kind() == Description::Kind::pipe) return false;
  const auto result = perform(need, [&] { return Io::on_file(stream, {FileCall::Kind::describe}); });
  if (!result) return std::nullopt;
  const std::optional<OpenFileStatus> file = decode<OpenFileStatus>(result->data);
  if (result->error != 0 || !file) return false;
  return S_ISREG(file->file.mode) ? (file->flags & O_APPEND) != 0 : file->path == "/dev/null";
}

// An output that is no log is emptied by each attempt, and -i cannot name a file that has been removed.
bool DeedChecks::find_side_files(const Subject& need, Deed& deed) {
  for (const Descriptors::Entry& entry : need.state.descriptors.entries()) {
    const Stream& stream = entry.stream;
    if (entry.fd <= last_described_ || !S_ISREG(need.services.streams.type_of(stream)) ||
        Streams::is_jobs_own(stream))
      continue;
    const auto result = perform(need, [&] { return Io::on_file(stream, {FileCall::Kind::describe}); });
    if (!result) return false;
    last_described_ = entry.fd;
    const std::optional<OpenFileStatus> file = decode<OpenFileStatus>(result->data);
    const bool is_side_file = !file || (stream->is_writable() && (file->flags & O_APPEND) == 0) ||
                              (stream->is_readable() && is_nameless(*file));
    if (file && needs_real_descriptor(*file)) {
      deed.has_unwatched_file = true;
    } else if (is_side_file && std::ranges::count(deed.side_files, entry.fd) == 0) {
      deed.side_files.push_back(entry.fd);
    }
  }
  return true;
}

std::optional<bool> DeedChecks::has_receipt(const Subject& need, const Deed& deed) {
  while (step_ != Step::receipt) {
    const bool is_of_inputs = step_ == Step::inputs;
    const auto digest =
        stamp(need, is_of_inputs ? need.files.inputs : need.files.outputs, Purpose::comparison);
    if (!digest) return std::nullopt;
    if (!*digest) return false;
    stamps_ += **digest;
    step_ = is_of_inputs ? Step::outputs : Step::receipt;
  }
  const auto found = perform(need, [&] { return Io::stat(stem_of(need, deed) + stamps_, false, {}); });
  if (!found) return std::nullopt;
  return found->error == 0 && S_ISREG(found->status.mode) && is_users(found->status, need.self.job().uid);
}

std::optional<DeedChecks::Finding> DeedChecks::examine(const Subject& need, Deed& deed) {
  if (deed.has_log) step_ = std::max(step_, Step::inputs);
  while (step_ < Step::inputs) {
    const bool is_stdout = step_ == Step::stdout_kind;
    const std::optional<bool> is_fit = is_fit_for_output(need, is_stdout ? STDOUT_FILENO : STDERR_FILENO);
    if (!is_fit) return std::nullopt;
    if (!*is_fit) return is_stdout ? Finding::bad_stdout : Finding::bad_stderr;
    step_ = is_stdout ? Step::stderr_kind : Step::inputs;
  }
  if (!deed.digest.empty() && !find_side_files(need, deed)) return std::nullopt;
  if (need.self.job().attempt < 2 || deed.digest.empty()) return Finding::to_do;
  const std::optional<bool> is_done = has_receipt(need, deed);
  if (!is_done) return std::nullopt;
  stamps_ = std::string();
  return *is_done ? Finding::done : Finding::to_do;
}

bool DeedChecks::stamp_inputs(const Subject& need, Deed& deed) {
  if (deed.digest.empty() || !deed.inputs.empty()) return true;
  const auto digest = look_at_inputs(need, Purpose::inputs);
  if (!digest) return false;
  deed.inputs = digest->value_or(std::string(no_stamps));
  if (*digest) return true;
  need.self.add_notice({.text = "a need will run again in a later attempt, since a file of its -i cannot be "
                                "looked at: " +
                                local::explain_stamp_error(digest->error()),
                        .forbids_success = false});
  return true;
}

std::optional<local::StampRun::Finding> DeedChecks::take_step(const Subject& need, const Deed& deed,
                                                              local::StampRun::Step step) {
  return find(need, [&] { return Io::stamp(request_for(need, deed, step)); });
}

// The attempt's machine may have a mount that ours lacks.
bool DeedChecks::look_at_remains(const Subject& need, NodeId witness) {
  const auto look = [&] {
    return local::StampRun{.outputs = outputs_of(need), .step = local::StampRun::Step::leave};
  };
  const auto keep = [this](const local::StampRun::Finding& finding) {
    if (finding.provenance && finding.provenance->left != no_stamps)
      remains_.digest = finding.provenance->left;
  };
  if (remains_.stage == Remains::Stage::unseen) {
    // If the failed node kept the farm's list, the next one may lack the mount for a moment.
    remains_.has_had_witness |= witness != no_node && living_witness(need, witness) != no_node;
    const auto finding = find(need, [&] { return Io::stamp(look()); });
    if (!finding) return false;
    remains_.digest = no_stamps;
    keep(*finding);
    const bool may_see_more =
        witness != no_node && witness != need.self.node() && need.services.streams.are_machines_apart();
    remains_.stage = may_see_more ? Remains::Stage::seen_here : Remains::Stage::seen;
  }
  if (remains_.stage == Remains::Stage::seen_here) {
    const auto stamps = stamp(need, need.files.outputs, Purpose::comparison);
    if (!stamps) return false;
    const bool misses_one = !*stamps && stamps->error() == ENOENT;
    remains_.stage = misses_one ? Remains::Stage::missed_here : Remains::Stage::seen;
    remains_.missed_at = need.services.timers.now();
  }
  if (remains_.stage == Remains::Stage::missed_here) {
    const NodeId node = living_witness(need, witness);
    const Roster* roster = need.services.options.roster;
    likeness::Likeness* likeness = need.services.options.likeness;
    const bool may_be_named = remains_.has_had_witness ||
                              (likeness != nullptr && likeness->farms_mounts().awaits_new_keepers_list());
    const bool is_awaited = node == no_node ? may_be_named : roster != nullptr && !roster->is_up(node);
    if (is_awaited && need.services.timers.now() < remains_.missed_at + patience_for_witness) {
      need.services.room.wake_soon(need.self);
      return false;
    }
    remains_.witness = node;
    remains_.stage = node == no_node ? Remains::Stage::seen : Remains::Stage::asked;
  }
  if (remains_.stage == Remains::Stage::asked) {
    const auto finding = find(need, [&] { return Streams::stamp_on(remains_.witness, look()); });
    if (!finding) return false;
    if (finding->may_resume) keep(*finding);  // One that finds nothing may have lost the mount.
    remains_.stage = Remains::Stage::seen;
  }
  return true;
}

// The look and the record are two calls, so that one which is dropped cannot record a later state.
bool DeedChecks::note_remains(const Subject& need, Deed& deed, NodeId witness, std::string_view mark) {
  if (!look_at_remains(need, witness)) return false;
  local::Provenance provenance = deed.provenance.value_or(local::Provenance{});
  provenance.left = std::string(mark) + remains_.digest;
  const auto record = [&] {
    local::StampRun run = request_for(need, deed, local::StampRun::Step::leave);
    run.known = provenance;
    return Io::stamp(run);
  };
  if (!deed.digest.empty() && !find(need, record)) return false;
  deed.provenance = std::move(provenance);
  remains_ = {};
  return true;
}

bool DeedChecks::stamp_run(const Subject& need, Deed& deed) {
  if (deed.run || (deed.digest.empty() && !need.is_attempt)) return true;
  deed.run = take_step(need, deed, local::StampRun::Step::begin);
  if (deed.run && deed.inputs == no_stamps) deed.run->may_resume = false;
  return deed.run.has_value();
}

bool DeedChecks::stamp_checkpoint(const Subject& need, Deed& deed) {
  if (deed.digest.empty() || !deed.run->may_resume || !deed.checkpoint.empty()) return true;
  const auto digest = stamp(need, need.files.outputs, Purpose::inputs);
  if (digest) deed.checkpoint = digest->value_or(std::string(no_stamps));
  return digest.has_value();
}

void DeedChecks::pledge(const Subject& need, const Deed& deed, std::string_view log) {
  if (deed.digest.empty() || deed.inputs == no_stamps) return;
  Pledge pledge{need.state.settings->folder, need.files.outputs,
                stem_of(need, deed) + without_links(deed.inputs)};
  if (need.is_attempt)
    pledge.unfinished = fmt::format("{}/{}", folder_of_runs(need), local::StampRun::unfinished);
  pledge.inputs = need.files.inputs;
  pledge.inputs_stamps = deed.inputs;
  if (deed.checkpoint != no_stamps) pledge.checkpoint = deed.checkpoint;
  pledge.writes_clients_file = writes_clients_file(need, log);
  std::vector<std::uint64_t> watched = watch_outside_pipes(need);
  watch_side_streams(need, deed, watched);
  Kernel::pledge(need.self, encode(pledge), watched);
  if (!holds_side_socket(need) && !deed.has_unwatched_file) return;
  Kernel::note_input(need.self, 0);
  need.self.add_notice(
      {.text = fmt::format(
           "a need will run again in a later attempt, since it was given {} that it may have read",
           deed.has_unwatched_file ? "a file with no name" : "a socket"),
       .forbids_success = false});
}

}  // namespace vproc::shell
