// The text of a scenario. docs/internals/simulator.md describes the language.
#pragma once

#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace vproc::sim {

struct Scenario {
  std::string name;
  std::string promise;
  std::vector<std::string> lines;
};

struct ScriptError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

std::vector<Scenario> read_scenarios(const std::string& path);

// Calls `take` on the line, or on each line that its leading `for NAME COUNT` clauses stand for.
void expand(const std::string& line, const std::function<void(const std::string&)>& take);

// The words of one line, taken from the front.
class Words {
 public:
  explicit Words(std::string_view line) : line_(line), rest_(line) {}

  bool empty() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }
  std::string_view peek() const { return rest_.substr(0, rest_.find(' ')); }
  std::string_view next();
  bool skip(std::string_view word);  // Takes the next word only if it is this one.
  int number();
  int signal();
  void finish() const;  // A word that nothing took would silently make a weaker scenario.
  [[noreturn]] void reject(std::string_view expected) const;

 private:
  std::string_view line_, rest_;
};

}  // namespace vproc::sim
