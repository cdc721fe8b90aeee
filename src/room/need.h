// What a command asks for, and how the options of `need` say it.
#pragma once

#include <set>
#include <span>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "base/box.h"
#include "base/frame_list.h"
#include "link/roster.h"
#include "vproc/tenancy.h"

namespace vproc::room {

struct Amount {
  std::uint64_t cores = 0;
  std::uint64_t memory = 0;  // Bytes.

  static Amount of(const Capacity& capacity) { return {capacity.cores, capacity.memory}; }
  bool covers(Amount other) const { return other.cores <= cores && other.memory <= memory; }
  Amount operator+(Amount other) const { return {cores + other.cores, memory + other.memory}; }
  Amount operator-(Amount other) const;  // Neither part goes below 0.
  auto operator<=>(const Amount&) const = default;
};

std::uint32_t count_in(const Counts& counts, const std::string& name);
bool covers(const Counts& counts, const Counts& wanted);
void add_to(Counts& counts, const Counts& more);
void take_from(Counts& counts, const Counts& some);  // None goes below 0.

struct Need {
  std::uint32_t cores = 1;
  std::uint64_t memory = 0;  // 0 for the node's memory in proportion to the cores.
  Counts counts;
  std::set<std::string> tags;
  Counts devices;  // By kind. They are among `counts` until the need asks for room: see DeviceKinds.
  // How `vp limit` may change its memory: not to what an attempt has outgrown, and not at all
  // once it has begun.
  std::uint64_t least_memory = 0;
  bool is_memory_fixed = false;

  Amount on(const Capacity& node) const;
  // Whether the node could meet it when empty. Counts are no matter for one node.
  bool suits(const Capacity& node) const;
  Need without_room() const { return {0, 0, counts, {}, devices}; }  // What its strays keep.
  std::string describe() const;                                      // "8 cores, 16GiB, nuke=1, tag gpu"
  auto operator<=>(const Need&) const = default;
};

// As given by -i and -o.
struct NeedFiles {
  std::vector<std::string> inputs, outputs;
};

// As given by --name and --log.
struct NeedLabels {
  static constexpr std::size_t longest_log = 4095;
  std::string name, log;
  std::optional<FrameSpan> frames;  // If it is one of the needs of --each.
};

// As given by --each and --chunk.
struct EachOptions {
  std::vector<FrameNumber> frames;
  std::optional<std::uint32_t> chunk;
};

struct NeedOptions {
  Need need;
  std::optional<std::uint32_t> retries;  // With a value, `need` stays behind and runs attempts.
  Terms terms;
  NeedFiles files;
  Box<NeedLabels> labels;
  Box<EachOptions> each;
  bool has_local_tmp = false;
  std::size_t length = 0;  // How many words were options.
};

template <class T>
using Parsed = tl::expected<T, std::string>;

// How many words the option that begins with this one takes up, or 0 if `need` has no such option.
std::size_t length_of_option(std::string_view word);
// Reads options up to the first word that is none, or up to and including "--".
Parsed<NeedOptions> parse_need(std::span<const std::string_view> words);
// Each is "PROGRAM: OPTIONS", as for `vp run --need`. The last for a program counts.
Parsed<ProgramNeeds> parse_program_needs(const std::vector<std::string>& texts);
// Bytes, or a number with K, M, G or T, which are powers of 1024.
Parsed<std::uint64_t> parse_size(std::string_view text);
std::string describe_size(std::uint64_t bytes);
// Of a tag or of something counted.
Parsed<std::string> parse_label(std::string_view text);

// How many the farm has of each counted thing. These are among the settings of every view.
inline constexpr std::string_view count_prefix = "#";
Counts counts_in(const View& view);

}  // namespace vproc::room
