// A zygote's child, from its birth to its execve. It does all that might block.
//
// On its socket it sends a Greeting, receives the descriptors that its Plan needs, and waits for one more
// byte, which says that it is traced. It also sends its listener, if it has one, and a Failure if it fails.
//
// A child runs in the zygote's memory, beside the zygote and its other children, and may be killed at any
// point. So it allocates nothing, takes no lock and never touches errno: the constructor, which runs in the
// zygote, prepares all that it needs.
#pragma once

#include <fmt/core.h>

#include <array>

#include "native/trace/spawn.h"

namespace vproc::native {

// This and the next cross the socket as they lie in memory.
struct Greeting {
  int error = 0;  // From the zygote, if it could not make the child.
  std::int32_t pid = 0;
  std::uint32_t shared_filter = 0;  // As in its Plan, if it has inherited that.
};

struct Failure {
  int error = 0;
  std::array<char, 4 << 10> text;  // Only the part that is used is sent.
};

struct Plan {
  struct Open {
    std::optional<FileAtPath> file;  // Otherwise it is the next of the descriptors that are sent.
    std::vector<int> numbers;
  };
  Setting setting;
  std::vector<Open> opens;
  bool has_listener = false;
  std::string filter;
  std::uint64_t setup_pass = 0;  // That the filter admits. It is the same in all of an agent's plans.
  // Children with the same number may inherit one filter, and so share a listener. With 0 it loads its own.
  std::uint32_t shared_filter = 0;
  bool is_agents_child = false;  // Otherwise it is the zygote's.
};

class PlannedFilter {
 public:
  explicit PlannedFilter(const Plan& plan);

  long load();                                // For the calling thread alone. Gives 0 or an errno negated.
  int listener() const { return listener_; }  // Negative if it has none.

 private:
  long load(bool has_listener);

  std::vector<sock_filter> steps_;
  bool wants_listener_;
  int listener_ = -1;
};

class Child {
 public:
  // `channel` is the number of its socket, and `agent` is the process that will trace it.
  Child(Plan plan, int channel, pid_t agent);
  Child(const Child&) = delete;

  void inherit(const PlannedFilter& loaded) { inherited_ = &loaded; }  // Before its birth.
  [[noreturn]] void become();

 private:
  template <class... Arguments>
  [[noreturn]] void give_up(int error, fmt::format_string<Arguments...> text, Arguments&&... arguments) const;
  void require(long result, std::string_view what) const;

  void greet();
  bool receive_descriptors();
  int set_aside(int fd);
  void number_descriptors();
  void renumber(int fd, const std::vector<int>& numbers) const;
  int open_file(const FileAtPath& file) const;
  void enter_directory() const;
  void set_priority() const;
  void set_signals() const;
  void set_limits() const;
  void set_filter();
  void pass_on_listener(const PlannedFilter& loaded) const;

  const Plan plan_;
  const Setting& setting_ = plan_.setting;
  int channel_;
  pid_t agent_;
  std::vector<char*> arguments_, environment_;
  PlannedFilter filter_{plan_};
  const PlannedFilter* inherited_ = nullptr;
  std::vector<int> wanted_;    // The numbers that the program will use, in order.
  std::vector<int> received_;  // With room for all that are to come.
  int next_spare_ = 0;
};

// Otherwise the signal gets its default action.
void set_ignoring(int signal, bool ignores);

}  // namespace vproc::native
