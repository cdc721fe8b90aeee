// PROGRAM -runs=N FOLDER: drives a fuzzer's entry point where there is no libFuzzer, so that every build has
// a short run. It splices and mutates the seeds in FOLDER, with no guidance, and the same way each time.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <set>
#include <sstream>

#include "fuzzing.h"

int main(int count, char** arguments) {
  constexpr std::string_view runs_option = "-runs=";
  if (count != 3 || !std::string_view(arguments[1]).starts_with(runs_option)) {
    return std::cerr << "usage: " << arguments[0] << " -runs=N FOLDER\n", 2;
  }
  std::set<std::string> sorted;
  for (const auto& file : std::filesystem::directory_iterator(arguments[2])) {
    std::ostringstream text;
    text << std::ifstream(file.path()).rdbuf();
    sorted.insert(text.str());
  }
  const std::vector<std::string> seeds(sorted.begin(), sorted.end());
  std::mt19937 random;
  const auto below = [&](std::size_t limit) { return random() % limit; };

  for (int runs = std::stoi(arguments[1] + runs_option.size()); runs > 0; --runs) {
    std::string input = runs % 2 == 0 ? seeds[below(seeds.size())] : "";
    for (std::size_t bytes = input.empty() ? 11 + below(8) : 0; bytes > 0; --bytes)
      input += static_cast<char>(random());
    for (std::size_t splices = runs % 2 == 0 ? 1 + below(3) : 0; splices > 0; --splices) {
      const std::string& other = seeds[below(seeds.size())];
      const std::size_t at = below(input.size() + 1), erased = below(4), from = below(other.size() + 1);
      input.replace(at, erased, other, from, below(12));
    }
    LLVMFuzzerTestOneInput(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
  }
}
