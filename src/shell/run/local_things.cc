#include "shell/run/local_things.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>

#include "ties/locality.h"

namespace vproc::shell {
namespace {

// A shell's writes to shared files are flushed as they are made, so it lists none.
void add(Surroundings& seen, const Services& services, const Stream& stream) {
  const std::string_view opened_by = services.streams.path_of(stream);
  if (!opened_by.starts_with('/') || !services.streams.is_on_this_machine(stream)) return;
  const ties::Places& places = services.options.locality->places();
  std::string path = ties::normal_path(opened_by);
  const std::uint32_t type = services.streams.type_of(stream);
  if (places.is_untied(path)) return;
  if (type == S_IFIFO) {
    seen.open.push_back({Thing::Kind::fifo, std::move(path)});
  } else if (places.is_local(path)) {
    seen.open.push_back({Thing::Kind::file, std::move(path)});
  }
}

// Whether `accept` is true of each stream that the shell holds.
template <class Accept>
bool all_streams(const State& state, Accept accept) {
  if (!std::ranges::all_of(state.descriptors.entries(), accept, &Descriptors::Entry::stream)) return false;
  for (const auto& frame : state.frames) {
    const auto* scope = std::get_if<Scope>(&frame);
    if (scope != nullptr && !std::ranges::all_of(scope->descriptors, accept, &Scope::Replaced::stream))
      return false;
  }
  const Scratch* scratch = state.scratch.get();
  return scratch == nullptr || !state.started ||
         std::ranges::all_of(scratch->answers, accept, &Answer::stream);
}

// A job's first process may be sent away before it has run.
void add_command_line(Surroundings& seen, const ties::Places& places, const State& state) {
  if (places.ties(state.settings->folder.path)) seen.directory = state.settings->folder.path;
  for (const Text& word : state.arguments.list()) {
    if (places.ties(word.view())) seen.given.emplace_back(word.view());
  }
}

Surroundings surroundings_of(const Vproc& self) {
  const Ties* ties = Kernel::ties_of(self);
  return ties != nullptr ? ties->surroundings : Surroundings{};
}

void go_to_fifo(Process& process, const std::string& path) {
  ties::Locality& locality = *process.services.options.locality;
  if (process.scratch().io || locality.places().is_local(path)) return;
  note_surroundings(process.state, process.self, process.services);
  if (!locality.is_ready_for_fifo(process.self, path)) throw Suspended{};
}

// Empty unless the path ties.
std::string local_name(Process& process, std::string_view path) {
  const ties::Locality* locality = process.services.options.locality;
  std::string name = locality != nullptr ? ties::normal_path(process.absolute(path)) : "";
  return locality != nullptr && locality->places().ties(name) ? name : "";
}

const std::array<Name, 3>& library_variables() {
  static const std::array names{Name("LD_PRELOAD"), Name("LD_LIBRARY_PATH"), Name("LD_AUDIT")};
  return names;
}

bool only_prepares(std::string_view command) {
  constexpr std::array builtins{":",   "cd",    "echo", "export", "local", "printf",
                                "set", "shift", "trap", "ulimit", "umask"};
  return std::ranges::count(builtins, command) != 0;
}

// What the code comes to first, if it is read straight through, and into the functions that it calls.
enum class First : std::uint8_t { append, work, end };
First first_in(const Process& process, const Code& code, std::uint32_t at, int& budget) {
  std::optional<std::string_view> command;
  while (--budget > 0 && at < code.instructions.size()) {
    const Instruction& next = code.instructions[at];
    at = next.op == Op::fork || next.op == Op::define ? next.b : at + 1;
    const auto kind = static_cast<ast::Redirection::Kind>(next.flags & Instruction::kind_mask);
    if (next.op == Op::redirect && kind == ast::Redirection::Kind::append) return First::append;
    if (next.op == Op::end) return First::end;
    if (next.op == Op::open_loop) break;
    if (next.op == Op::check) command.reset();
    if (next.op == Op::assign) command = ":";
    if (next.op == Op::push_constant && !command) command = code.constants[next.a].view();
    if (next.op != Op::call || only_prepares(command.value_or(""))) continue;
    const Function* function = command ? process.state.functions->find(*command) : nullptr;
    if (function == nullptr) break;
    const First found = first_in(process, *function->code, function->site().entry, budget);
    if (found != First::end) return found;
  }
  return First::work;
}

}  // namespace

void go_to(Process& process, std::string_view path) {
  ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr || !locality->places().is_local(ties::normal_path(path.substr(0, PATH_MAX))))
    return;
  note_surroundings(process.state, process.self, process.services);
  if (!locality->is_ready_for(process.self, path.substr(0, PATH_MAX))) throw Suspended{};
}

std::string go_through_links(Process& process, std::string_view path, bool opens) {
  std::string whole = process.absolute(path);
  const ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr || whole.starts_with("/dev/") ||
      locality->places().is_local(ties::normal_path(whole)))
    return whole;
  const Answer& followed = process.ask([&] { return Io::follow({whole}); });
  if (opens && followed.names.size() > 1) go_to_fifo(process, followed.names.back());
  if (followed.names.empty() || !locality->places().is_local(followed.names.front())) return whole;
  whole = followed.names.front();
  if (!process.scratch().io) go_to(process, whole);
  return whole;
}

void go_to_arguments(Process& process, std::span<const Text> words) {
  const ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr) return;
  const ties::Places& places = locality->places();
  std::vector<std::string> arguments;
  std::size_t bytes = 0;
  for (const Text& word : words) {
    bytes += word.size() + 1;
    if (bytes > ties::most_bytes_of_arguments) break;
    arguments.emplace_back(word.view());
  }
  if (arguments.empty()) return;
  process.effort.add(std::min(bytes, ties::most_bytes_of_arguments) / 8);
  std::vector<std::string> paths = places.named_in(arguments);
  const auto others =
      places.seeming_shared_in(std::span(arguments).subspan(1), process.state.settings->folder.path);
  if (paths.empty() && !others.empty()) {
    paths = process.ask([&] { return Io::follow(others); }).names;
    if (paths.size() > others.size()) go_to_fifo(process, paths[others.size()]);
    std::erase_if(paths, [&](const std::string& path) { return !places.ties(path); });
  }
  if (!paths.empty() && !process.scratch().io) go_to(process, paths.front());
}

void go_to_folders(Process& process, std::string_view search_path) {
  const ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr) return;
  // All such folders lead to the same machine.
  const std::vector<std::string_view> folders = split(search_path, ':');
  const auto tying = std::ranges::find_if(folders, [&](std::string_view folder) {
    return folder.size() < PATH_MAX && locality->places().ties(ties::normal_path(folder));
  });
  if (tying == folders.end()) return;
  try {
    go_to(process, *tying);
  } catch (const Suspended&) {
    process.forget_answers();
    throw;
  }
}

void go_to_libraries(Process& process) {
  if (process.services.options.locality == nullptr || process.scratch().io) return;
  for (const Name& variable : library_variables()) go_to_folders(process, process.value_of(variable));
}

void go_to_earlier_program(Process& process, std::string_view name, std::string_view search_path,
                           std::string_view found) {
  constexpr int most_folders = 8;
  ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr || name.find('/') != name.npos || process.scratch().io) return;
  int asked = 0;
  for (const std::string_view folder : split(search_path, ':')) {
    const std::string candidate = fmt::format("{}/{}", folder, name.substr(0, NAME_MAX));
    if (folder.empty()) continue;
    if (candidate == found || asked == most_folders) return;
    const std::string path = local_name(process, candidate);
    if (path.empty()) continue;
    ++asked;
    const std::optional<bool> is_at_home = locality->is_at_home(process.self, path);
    if (!is_at_home) throw Suspended{};
    if (!*is_at_home) continue;
    go_to_folders(process, path);
    return locality->tell_of_absence(process.self.job().id, path, ties::Locality::home_of(process.self));
  }
}

int objection_to(Process& process, std::string_view path, int flags, bool runs) {
  ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr) return 0;
  // The path of any other folder may have come to mean another.
  const ties::Places& places = locality->places();
  const bool is_exact =
      path.starts_with('/') || std::ranges::count(places.local, process.state.settings->folder.path) != 0;
  const std::optional<int> error =
      locality->objection_to(process.self, {process.absolute(path), runs, (flags & O_NOFOLLOW) == 0},
                             (flags & O_CREAT) != 0, !is_exact);
  if (!error) throw Suspended{};
  return *error;
}

bool is_about_to_make(Process& process, const std::string& path, int flags) {
  if ((flags & O_CREAT) == 0 || local_name(process, path).empty()) return false;
  return process.ask([&] { return Io::stat(process.reach(path), true, process.state.descriptors); }).error ==
         ENOENT;
}

void note_look(Process& process, std::string_view path, int error) {
  std::string name = local_name(process, path);
  const auto how = error == ENOENT ? Looked::How::missed : Looked::How::found;
  if (!name.empty()) process.self.note(Looked{.path = std::move(name), .how = how, .is_by_shell = true});
}

void note_listing(Process& process, std::string_view folder, std::string_view pattern) {
  std::string name = local_name(process, folder);
  if (!name.empty())
    process.self.note(Looked{std::move(name), Looked::How::listed, std::string(pattern), true});
}

bool begins_by_appending(const Process& process, const Position& start) {
  int budget = 128;  // In instructions, which also bounds the depth of calls.
  return process.services.options.locality != nullptr &&
         first_in(process, *start.code, start.next, budget) == First::append;
}

void await_placement(Process& process) {
  const std::vector<Text>& words = process.scratch().words;
  if (words.empty() || only_prepares(words.front()) ||
      process.state.functions->find(words.front()) != nullptr)
    return;
  ties::Locality* locality = process.services.options.locality;
  process.state.awaits_placement = false;
  note_surroundings(process.state, process.self, process.services);
  if (locality != nullptr && locality->place_late(process.self)) throw Suspended{};
}

void note_directory(Process& process, const std::string& physical_path) {
  Surroundings seen = surroundings_of(process.self);
  seen.directory = process.services.options.locality->places().ties(physical_path) ? physical_path : "";
  process.self.note(std::move(seen));
}

void note_opened(Process& process, std::string_view path, int flags, const Answer& opened, bool is_new) {
  ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr) return;
  const std::string name = ties::normal_path(process.absolute(path));
  if ((flags & O_CREAT) == 0) note_look(process, name, opened.error);
  if ((flags & O_CREAT) != 0 && opened.error == ENOENT) locality->explain_absence(process.self, name);
  if (opened.error != 0) return;
  note_surroundings(process.state, process.self, process.services);
  const bool is_regular = process.services.streams.type_of(opened.stream) == S_IFREG;
  if ((flags & O_CREAT) == 0 || !is_regular || !locality->places().ties(name)) return;
  process.self.note(Made{.thing = {Thing::Kind::file, name},
                         .use = is_new ? Bond::Use::made : Bond::Use::touched,
                         .truncates = (flags & (O_TRUNC | O_EXCL)) == O_TRUNC});
}

void note_program(Process& process, Vproc& self, std::span<const Text> operands, bool is_shell) {
  if (process.services.options.locality == nullptr) return;
  Executed program{.is_parents_binary = is_shell};
  if (!is_shell) program.directory = process.state.settings->folder.path;
  for (const Text& word : operands) program.arguments.emplace_back(word.view());
  for (const Variable* variable : process.state.variables.sorted(&Variable::exported, process.effort)) {
    if (variable->is_set)
      program.environment.push_back(fmt::format("{}={}", variable->name.view(), variable->value.view()));
  }
  self.note(std::move(program));
}

bool has_small_surroundings(const State& state, bool awaits_room) {
  constexpr std::size_t most_bytes = 2 << 10, bytes_per_item = 8;
  std::size_t bytes = 0;
  const auto fits = [&](std::string_view text) {
    bytes += text.size() + bytes_per_item;
    return bytes <= most_bytes;
  };
  if (!state.started && !fits(state.settings->folder.path)) return false;
  if ((awaits_room || !state.started) && !std::ranges::all_of(state.arguments.list(), fits, &Text::view))
    return false;
  if (const Scratch* scratch = state.scratch.get();
      scratch != nullptr && !fits(scratch->io.path_being_opened()))
    return false;
  return all_streams(state, [&](const Stream& stream) { return fits(Streams::path_of(stream)); });
}

void note_surroundings(const State& state, Vproc& self, Services& services, bool awaits_room) {
  if (services.options.locality == nullptr) return;
  const Ties* known = Kernel::ties_of(self);
  Surroundings seen{.directory = known != nullptr ? known->surroundings.directory : ""};
  if (!state.started) add_command_line(seen, services.options.locality->places(), state);
  if (awaits_room) {
    // The program and its libraries count too, since nothing compares them with what the other machine has.
    std::vector<std::string> words(state.arguments.list().begin(), state.arguments.list().end());
    for (const Name& name : library_variables()) {
      if (const Variable* variable = state.variables.find(name)) words.emplace_back(variable->value.view());
    }
    seen.given = services.options.locality->places().named_in(words);
  }
  all_streams(state, [&](const Stream& stream) {
    add(seen, services, stream);
    return true;
  });
  if (const Scratch* scratch = state.scratch.get()) {
    const std::string opening = ties::normal_path(scratch->io.path_being_opened());
    if (state.started && services.options.locality->places().ties(opening))
      seen.open.push_back({Thing::Kind::file, opening});
  }
  if (known != nullptr || !seen.empty()) self.note(std::move(seen));
}

}  // namespace vproc::shell
