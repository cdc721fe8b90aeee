#include "frames/shot.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "frames/placeholders.h"

namespace vproc::frames {
namespace {

constexpr std::size_t most_shot_bytes = 1 << 20, most_chunk_bytes = 16 << 20, most_shot_outputs = 2'000'000;
constexpr std::size_t longest_default_name = 200;

std::vector<std::string> files_for(const std::vector<std::string>& words, FrameSpan chunk) {
  std::vector<std::string> files;
  for (const std::string& word : words) {
    const std::int64_t last = chunk.last != chunk.first && names_each_frame(word) ? chunk.last : chunk.first;
    for (std::int64_t frame = chunk.first; frame <= last; ++frame)
      files.push_back(fill_in(word, chunk, static_cast<FrameNumber>(frame)));
  }
  return files;
}

// No frame's number is longer.
FrameNumber widest_of(const std::vector<FrameNumber>& frames) {
  const auto [least, most] = std::ranges::minmax(frames);
  return std::to_string(least).size() > std::to_string(most).size() ? least : most;
}

std::size_t size_when_filled(std::string_view word, FrameNumber frame) {
  return fill_in(word, {frame, frame}, frame).size();
}

// It takes about as long to fill in a placeholder as to copy so many bytes.
std::size_t cost_of_placeholders(std::string_view word) { return 16 * std::ranges::count(word, '{'); }

std::optional<std::string> objection_to_size(const room::NeedOptions& options,
                                             std::span<const std::string_view> command) {
  constexpr const char* too_long = "--each: the command and the names of its files may have 1 MiB";
  const auto& [inputs, outputs] = options.files;
  const std::size_t frames = options.each->frames.size();
  std::vector<std::string_view> files(inputs.begin(), inputs.end());
  files.insert(files.end(), outputs.begin(), outputs.end());
  std::size_t bytes = 0, bytes_per_frame = 0;
  for (const std::string_view word : command) bytes += word.size() + 1;
  for (const std::string_view word : files) bytes += word.size() + 1;
  if (bytes > most_shot_bytes) return too_long;
  const FrameNumber widest = widest_of(options.each->frames);
  bytes = 0;
  for (const std::string_view word : command) bytes += size_when_filled(word, widest) + 1;
  for (const std::string_view word : files) bytes += size_when_filled(word, widest) + 1;
  if (bytes > most_shot_bytes) return too_long;
  if (size_when_filled(options.labels.or_blank().log, widest) > room::NeedLabels::longest_log)
    return fmt::format("--log: its path may have {} bytes, with the frame in it",
                       room::NeedLabels::longest_log);
  if (outputs.size() * frames > most_shot_outputs)
    return fmt::format("--each: the frames may have {} files of -o in all", most_shot_outputs);
  for (const std::string_view word : files) {
    if (names_each_frame(word))
      bytes_per_frame += sizeof(std::string) + size_when_filled(word, widest) + cost_of_placeholders(word);
  }
  if (bytes_per_frame * std::min<std::size_t>(options.each->chunk.value_or(1), frames) > most_chunk_bytes)
    return "--chunk: the names of one chunk's files may have 16 MiB";
  return std::nullopt;
}

std::optional<std::string> objection_to_words(const room::NeedOptions& options,
                                              std::span<const std::string_view> command) {
  if (parse_frames(command.front())) {
    return fmt::format(
        "--each: '{:.40}' stands where the command should: the frames are one word, such as "
        "1-240 or 1,5,9",
        command.front());
  }
  if (const std::string& name = options.labels.or_blank().name; has_placeholder(name))
    return fmt::format("--name: leave the frame out of '{}': each need is called NAME.FRAME", name);
  if (!options.each->chunk) return std::nullopt;
  const auto single = std::ranges::find_if(command, names_each_frame);
  if (single == command.end()) return std::nullopt;
  return fmt::format(
      "--chunk: '{:.80}' names one frame of several: use {{first}} and {{last}} in the command", *single);
}

// So that out/1 and ./out//1/ are one. A ".." stays, since only the file system knows where it leads.
std::string without_idle_steps(std::string_view path) {
  std::string plain;
  while (!path.empty()) {
    const std::string_view step = path.substr(0, path.find('/'));
    if (!step.empty() && step != ".") plain.append("/").append(step);
    path.remove_prefix(std::min(path.size(), step.size() + 1));
  }
  return plain;
}

void add_folder_above(std::set<std::string>& folders, std::string_view path) {
  const std::size_t slash = path.rfind('/', path.find_last_not_of('/'));
  if (slash != path.npos && slash != 0) folders.emplace(path.substr(0, slash));
}

}  // namespace

room::Parsed<Shot> Shot::plan(room::NeedOptions options, std::span<const std::string_view> command) {
  if (const auto objection = objection_to_size(options, command)) return tl::unexpected(*objection);
  if (const auto objection = objection_to_words(options, command)) return tl::unexpected(*objection);
  const std::string_view program = command.front();
  if (std::string& name = options.labels.ensure().name; name.empty())
    name = program.substr(program.rfind('/') + 1, longest_default_name);
  const room::EachOptions each = *options.each.take();
  return Shot{std::move(options), spans_of(each.frames, each.chunk.value_or(1))};
}

room::NeedOptions Shot::options_for(FrameSpan chunk) const {
  room::NeedOptions own = options;
  own.files = {files_for(options.files.inputs, chunk), files_for(options.files.outputs, chunk)};
  own.labels->name = fmt::format("{}.{}", name(), chunk.first);
  own.labels->log = fill_in(options.labels->log, chunk, chunk.first);
  own.labels->frames = chunk;
  return own;
}

std::set<std::string> folders_of(const room::NeedOptions& options) {
  std::set<std::string> folders;
  for (const std::string& output : options.files.outputs) add_folder_above(folders, output);
  add_folder_above(folders, options.labels.or_blank().log);
  return folders;
}

room::Parsed<std::size_t> OutputCheck::check_next(const Shot& shot, const std::string& folder) {
  const FrameSpan chunk = shot.chunks[done_++];
  std::size_t bytes = 0;
  for (const std::string& output : files_for(shot.options.files.outputs, chunk)) {
    const std::string path = without_idle_steps(output.starts_with('/') ? output : folder + '/' + output);
    const FrameNumber writer =
        writers_.try_emplace(XXH3_64bits(path.data(), path.size()), chunk.first).first->second;
    if (writer != chunk.first) {
      return tl::unexpected(fmt::format(
          "-o: frames {} and {} would both write '{:.200}': put the frame in its name, with {{}} or {{04}}",
          writer, chunk.first, output));
    }
    bytes += path.size();
  }
  return bytes;
}

}  // namespace vproc::frames
