// Shell functions and checks that the tests of streams share.
#pragma once

#include <gtest/gtest.h>

#include <sstream>

#include "sim/shells/shell_cluster.h"
#include "support/seeds.h"

namespace vproc::sim {

// `numbered WHO COUNT` writes "WHO 0" and so on, each with $pad after it. `copy` is cat.
inline const std::string tools = R"(
  numbered() { i=0; while [ $i -lt $2 ]; do echo "$1 $i$pad" || return; i=$((i + 1)); done; }
  copy() { while IFS= read -r line; do printf '%s\n' "$line"; done; }
  widen() { pad=.; while [ ${#pad} -lt $1 ]; do pad=$pad$pad; done; }
)";

inline std::string numbered(std::string_view who, int count, std::size_t pad = 0) {
  std::string text;
  for (int i = 0; i < count; ++i) text += fmt::format("{} {}{}\n", who, i, std::string(pad, '.'));
  return text;
}

// The lines of each writer, by their first word.
inline std::map<std::string, std::string> by_writer(const std::string& text) {
  std::map<std::string, std::string> lines;
  std::istringstream in(text);
  for (std::string line; std::getline(in, line);) lines[line.substr(0, line.find(' '))] += line + "\n";
  return lines;
}

// Six nodes, whose network is bad under every other seed. From seed 1,000,000 up, recovery has to do without
// a settled view.
inline ClusterOptions options_for(std::uint64_t seed, bool trace) {
  const int bad = seed % 2 == 0 ? 2 : 0;
  return {.nodes = 6,
          .seed = seed,
          .weather = {.loss_percent = bad, .repeat_percent = bad, .straggle_percent = bad, .straggle = 20ms},
          .settling_delay = seed >= 1'000'000 ? 20s : 0s,
          .trace = trace};
}

template <class Test>
void for_seeds(std::uint64_t count, Test test) {
  for_each_seed(Seeds::fixed(count), [&](std::uint64_t seed, bool trace) { test(options_for(seed, trace)); });
}

inline void expect_clean_end(ShellCluster& farm) {
  EXPECT_TRUE(farm.finish()) << "stuck after: " << farm.devices.output.substr(0, 200);
  EXPECT_EQ(farm.leftovers(), (std::map<std::string, std::size_t>{}));
}

inline bool await_output(ShellCluster& farm, std::string_view text) {
  return farm.cluster().run_until([&] { return farm.devices.output.find(text) != std::string::npos; }, 60s);
}

}  // namespace vproc::sim
