#include "room/need.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "base/numbers.h"

namespace vproc::room {
namespace {

constexpr std::size_t longest_label = 32, most_labels = 16, most_programs = 64;
constexpr std::size_t longest_name = 200;
constexpr std::uint32_t largest_number = 1'000'000;
constexpr double largest_size = 0x1p50;
constexpr std::string_view units = "KMGT";
constexpr auto options_with_values =
    std::to_array<std::string_view>({"-c", "-m", "-r", "-t", "-i", "-o", "--retry", "--on", "--timeout",
                                     "--evict", "--name", "--log", "--each", "--chunk"});
constexpr std::string_view local_tmp_option = "--local-tmp", keep_option = "--keep", hold_option = "--hold";

// Without a value that is joined to it.
std::string_view option_in(std::string_view word) {
  return word.substr(0, word.starts_with("--") ? word.find('=') : 2);
}

template <class... Arguments>
tl::unexpected<std::string> complain(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return tl::unexpected(fmt::format(format, std::forward<Arguments>(arguments)...));
}

Parsed<std::uint32_t> parse_whole(std::string_view text, std::uint32_t least) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && number >= least && number <= largest_number) return number;
  return complain("'{:.40}' is not a whole number from {} to {}", text, least, largest_number);
}

Parsed<void> add_count(Counts& counts, std::string_view text) {
  const std::size_t equals = text.find('=');
  const Parsed<std::string> name = parse_label(text.substr(0, equals));
  if (!name) return tl::unexpected(name.error());
  const std::string_view number = equals == std::string_view::npos ? "1" : text.substr(equals + 1);
  return parse_whole(number, 1).map([&](std::uint32_t count) { counts[*name] = count; });
}

Parsed<Duration> parse_seconds(std::string_view text) {
  constexpr double longest = 1e9;
  double seconds = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), seconds, std::chars_format::fixed);
  if (error != std::errc() || end != text.end() || !(seconds >= 0 && seconds <= longest))
    return complain("'{:.40}' is not a number of seconds, such as 90 or 0.5", text);
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

Parsed<void> set_timeout(Terms& terms, std::string_view text) {
  const Parsed<Duration> timeout = parse_seconds(text);
  if (!timeout) return tl::unexpected(timeout.error());
  if (*timeout == Duration()) return complain("it must be more than 0; leave it out for no limit");
  terms.timeout = *timeout;
  return {};
}

Parsed<void> add_reasons(Terms::Reasons& reasons, std::string_view text) {
  for (const absl::string_view reason : absl::StrSplit(absl::string_view(text.data(), text.size()), ',')) {
    if (reason == "fail") {
      reasons.fail = true;
    } else if (reason == "memory") {
      reasons.memory = true;
    } else if (reason == "timeout") {
      reasons.timeout = true;
    } else {
      return complain("'{:.40}' is not 'fail', 'memory' or 'timeout'", std::string(reason));
    }
  }
  return {};
}

Parsed<void> set_eviction(Terms& terms, std::string_view text) {
  if (text == "park") {
    terms.eviction = {.signal = SIGTERM, .grace = 10s, .parks = true};
    return {};
  }
  const std::size_t colon = text.find(':');
  const std::optional<int> signal = parse_signal(text.substr(0, colon));
  if (colon == std::string_view::npos || !signal || *signal == 0)
    return complain("'{:.40}' is not 'park' or SIGNAL:SECONDS, such as TERM:30", text);
  if (default_action(*signal) == DefaultAction::stop)
    return complain("SIG{} would stop the command, and not end it", signal_name(*signal));
  return parse_seconds(text.substr(colon + 1)).map([&](Duration grace) {
    terms.eviction = {static_cast<std::uint8_t>(*signal), grace};
  });
}

Parsed<void> add_file(std::vector<std::string>& files, std::string_view path) {
  if (path.empty()) return complain("the file's name is empty");
  files.emplace_back(path);
  return {};
}

Parsed<void> set_text(std::string& text, std::string_view value, std::size_t longest) {
  if (value.empty() || value.size() > longest) return complain("it must have from 1 to {} bytes", longest);
  text = value;
  return {};
}

Parsed<void> set_frames(EachOptions& each, std::string_view text) {
  if (!each.frames.empty()) return complain("it is given twice: join the lists with a comma");
  return parse_frames(text).map([&](std::vector<FrameNumber> frames) { each.frames = std::move(frames); });
}

Parsed<void> apply(NeedOptions& options, std::string_view option, std::string_view value) {
  Need& need = options.need;
  if (option == "-c") return parse_whole(value, 1).map([&](std::uint32_t cores) { need.cores = cores; });
  if (option == "-m" && parse_number<std::uint32_t>(value).value_or(UINT32_MAX) < 1U << 20 && value != "0")
    return complain("no program could run in {} bytes: give a unit, as in 16G", value);
  if (option == "-m") return parse_size(value).map([&](std::uint64_t bytes) { need.memory = bytes; });
  if (option == "-r") return add_count(need.counts, value);
  if (option == "-t") return parse_label(value).map([&](const std::string& tag) { need.tags.insert(tag); });
  if (option == "-i") return add_file(options.files.inputs, value);
  if (option == "-o") return add_file(options.files.outputs, value);
  if (option == "--name") return set_text(options.labels.ensure().name, value, longest_name);
  if (option == "--log") return set_text(options.labels.ensure().log, value, NeedLabels::longest_log);
  if (option == "--each") return set_frames(options.each.ensure(), value);
  if (option == "--chunk")
    return parse_whole(value, 1).map([&](std::uint32_t frames) { options.each.ensure().chunk = frames; });
  if (option == "--on") return add_reasons(options.terms.retry_on, value);
  if (option == "--timeout") return set_timeout(options.terms, value);
  if (option == keep_option)
    return parse_seconds(value).map([&](Duration patience) { options.terms.keeping = Keeping{patience}; });
  if (option == "--evict") return set_eviction(options.terms, value);
  return parse_whole(value, 0).map([&](std::uint32_t retries) { options.retries = retries; });
}

Parsed<ProgramNeeds::value_type> parse_program_need(std::string_view text) {
  constexpr std::size_t longest = 1024;
  const std::size_t colon = text.find(':');
  const absl::string_view name =
      absl::StripAsciiWhitespace(absl::string_view(text.data(), std::min(colon, text.size())));
  const std::string program(name);
  if (colon == std::string_view::npos || program.empty() || program.find('/') != std::string::npos ||
      program == "need" || text.size() > longest) {
    return complain("'{:.80}' is not 'PROGRAM: OPTIONS', such as 'blender: -c 8 -m 16G'", text);
  }
  std::vector<std::string> words =
      absl::StrSplit(std::string(text.substr(colon + 1)), absl::ByAnyChar(" \t"), absl::SkipEmpty());
  const Parsed<NeedOptions> options = parse_need(std::vector<std::string_view>(words.begin(), words.end()));
  if (!options) return complain("the need of {}: {}", program, options.error());
  if (options->length != words.size())
    return complain("the need of {}: '{}' is not an option", program, words[options->length]);
  if (options->each) return complain("the need of {}: only 'need' itself takes --each", program);
  std::erase(words, "--");
  return ProgramNeeds::value_type{program, std::move(words)};
}

}  // namespace

Amount Amount::operator-(Amount other) const {
  return {cores - std::min(cores, other.cores), memory - std::min(memory, other.memory)};
}

std::uint32_t count_in(const Counts& counts, const std::string& name) {
  const auto found = counts.find(name);
  return found == counts.end() ? 0 : found->second;
}

bool covers(const Counts& counts, const Counts& wanted) {
  return std::ranges::all_of(wanted,
                             [&](const auto& one) { return one.second <= count_in(counts, one.first); });
}

void add_to(Counts& counts, const Counts& more) {
  for (const auto& [name, count] : more) counts[name] += count;
}

void take_from(Counts& counts, const Counts& some) {
  for (const auto& [name, count] : some) counts[name] -= std::min(counts[name], count);
}

Amount Need::on(const Capacity& node) const {
  return {cores, memory != 0 ? memory : node.memory / std::max(node.cores, 1U) * cores};
}

bool Need::suits(const Capacity& node) const {
  return cores <= node.cores && memory <= node.memory && std::ranges::includes(node.tags, tags) &&
         (devices.empty() || covers(node.devices.or_blank(), devices));
}

std::string Need::describe() const {
  std::string text = fmt::format("{} core{}", cores, cores == 1 ? "" : "s");
  if (memory != 0) text += ", " + describe_size(memory);
  Counts all = counts;
  all.insert(devices.begin(), devices.end());
  for (const auto& [name, count] : all) text += fmt::format(", {}={}", name, count);
  for (const std::string& tag : tags) text += ", tag " + tag;
  return text;
}

std::size_t length_of_option(std::string_view word) {
  const std::string_view option = option_in(word);
  if (word == local_tmp_option || word == hold_option || option == keep_option) return 1;
  if (std::ranges::count(options_with_values, option) == 0) return 0;
  return option == word ? 2 : 1;
}

Parsed<NeedOptions> parse_need(std::span<const std::string_view> words) {
  NeedOptions options;
  while (options.length < words.size() && words[options.length].starts_with('-')) {
    const std::string_view word = words[options.length++];
    if (word == "--") break;
    const std::size_t length = length_of_option(word);
    if (length == 0) return complain("'{:.40}' is not an option", word);
    // With --local-tmp, temporary files cost the file server nothing. It is off because such a need cannot
    // move, nor share its TMPDIR with its script. Use it for a frame with heavy scratch (journal/one-tmp.md).
    if (word == local_tmp_option) {
      options.has_local_tmp = true;
      continue;
    }
    // With --hold, a wrangler can mend a frame while the rest go on. It is off because a job then waits for a
    // person. Use it for a detached shot that somebody watches (journal/held-frames.md).
    if (word == hold_option) {
      options.terms.holds = true;
      continue;
    }
    // With --keep, a frame outlives its node's failure, and runs at Linux's own speed. It is off because such
    // a frame cannot move, and may wait a minute to start. Use it for frames of hours
    // (journal/kept-frames.md).
    if (word == keep_option) {
      options.terms.keeping = Keeping{};
      continue;
    }
    const bool is_long = word.starts_with("--");
    const std::string_view option = option_in(word);
    // With --retry, a command outlives its node. No reason for the default is recorded, but a lost attempt
    // may have done part of its work. Use it for a frame that can safely be run again. The gain was not
    // measured. No journal entry covers the choice; see docs/room.md, and journal/bugs/room-3.md for how an
    // attempt fails.
    if (length == 2 && options.length == words.size()) return complain("{} needs a value", option);
    const std::string_view value =
        length == 2 ? words[options.length++] : word.substr(option.size() + (is_long ? 1 : 0));
    if (const Parsed<void> applied = apply(options, option, value); !applied)
      return complain("{}: {}", option, applied.error());
    if (options.need.counts.size() + options.need.tags.size() > most_labels)
      return complain("a need may name {} tags and counted things", most_labels);
  }
  if (options.each && options.each->frames.empty()) return complain("--chunk needs --each FRAMES");
  if (options.terms.retry_on != Terms::Reasons() && !options.retries)
    return complain("--on needs --retry N, which says how often to try again");
  if (options.terms.eviction && options.terms.eviction->parks && options.has_local_tmp)
    return complain("a need with --local-tmp cannot be parked; give --evict SIGNAL:SECONDS");
  if (options.terms.keeping && !options.retries)
    return complain("--keep needs --retry N, which says how often it may start afresh");
  if (options.terms.keeping && options.terms.eviction && options.terms.eviction->parks)
    return complain("a kept frame cannot be parked; give --evict SIGNAL:SECONDS");
  if (options.terms.keeping && options.has_local_tmp)
    return complain("--local-tmp goes with its attempt, so a frame that has it cannot be kept");
  if ((options.terms.eviction || options.terms.holds) && !options.retries) options.retries = 0;
  return options;
}

Parsed<ProgramNeeds> parse_program_needs(const std::vector<std::string>& texts) {
  if (texts.size() > most_programs) return complain("at most {} programs may be given needs", most_programs);
  ProgramNeeds needs;
  for (const std::string& text : texts) {
    auto need = parse_program_need(text);
    if (!need) return tl::unexpected(need.error());
    needs[need->first] = std::move(need->second);
  }
  return needs;
}

Parsed<std::uint64_t> parse_size(std::string_view text) {
  double number = 0;
  const char* end = std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed).ptr;
  const std::string unit = absl::AsciiStrToUpper(std::string(end, text.end()));
  const std::size_t power = unit.empty() ? std::string_view::npos : units.find(unit.front());
  const std::string_view rest = std::string_view(unit).substr(power < units.size() ? 1 : 0);
  const double bytes = std::ldexp(number, power < units.size() ? 10 * static_cast<int>(power + 1) : 0);
  if ((rest.empty() || rest == "B" || rest == "IB") && bytes >= 1 && bytes <= largest_size)
    return static_cast<std::uint64_t>(bytes);
  return complain("'{:.40}' is not a size, such as 512M or 16G", text);
}

std::string describe_size(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{}B", bytes);
  auto number = static_cast<double>(bytes) / 1024;
  std::size_t power = 0;
  for (; number >= 1024 && power + 1 < units.size(); ++power) number /= 1024;
  return fmt::format("{:.4g}{}iB", number, units[power]);
}

Parsed<std::string> parse_label(std::string_view text) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.'; };
  if (!text.empty() && text.size() <= longest_label && text.front() != '-' &&
      std::ranges::all_of(text, is_plain))
    return std::string(text);
  return complain("'{:.40}' is not a name of up to {} letters, digits, '_', '-' and '.'", text,
                  longest_label);
}

Counts counts_in(const View& view) {
  Counts counts;
  for (const auto& [key, value] : view.settings) {
    if (!key.starts_with(count_prefix)) continue;
    std::uint32_t& count = counts[key.substr(count_prefix.size())];
    std::from_chars(value.data(), value.data() + value.size(), count);
  }
  return counts;
}

}  // namespace vproc::room
