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

bool only_prepares(std::string_view command) {
  constexpr std::array builtins{":",   "cd",    "echo", "export", "local", "printf",
                                "set", "shift", "trap", "ulimit", "umask"};
  return std::ranges::count(builtins, command) != 0;
}

std::string_view first_word_of(const State& state, const Parameter& parameter) {
  const std::span<const Text> arguments = state.arguments.list();
  const bool is_first =
      parameter.is_list() || (parameter.kind == Parameter::Kind::positional && parameter.position == 1);
  const Text* value = is_first && !arguments.empty() ? &arguments.front() : nullptr;
  if (parameter.kind == Parameter::Kind::variable) value = state.variables.value(parameter.name);
  const std::string_view start = value != nullptr ? value->view().substr(0, NAME_MAX) : "";
  return start.substr(0, start.find_first_of(default_ifs));
}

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
    if ((next.op == Op::push_parameter || next.op == Op::add_parameter) && !command)
      command = first_word_of(process.state, code.parameters[next.a]);
    if (next.op == Op::call && command == "need") return First::need;
    if (next.op != Op::call || only_prepares(command.value_or(""))) continue;
    const Function* function = command ? process.state.functions->find(*command) : nullptr;
    if (function == nullptr) break;
    const First found = first_in(process, *function->code, function->site().entry, budget);
    if (found != First::end) return found;
  }
  return First::work;
}

}  // namespace

std::string prepare_to_open(Process& process, std::string_view path) {
  const ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr) return {};
  const std::string whole = process.absolute(path);
  if (whole.starts_with("/dev/")) return ties::normal_path(whole);
  const Answer& followed = process.ask([&] { return Io::follow({whole}); });
  if (followed.names.size() > 1) go_to_fifo(process, followed.names.back());
  return followed.names.empty() ? ties::normal_path(whole) : followed.names.front();
}

void go_home(Process& process) {
  process.forget_answers();
  note_surroundings(process.state, process.self, process.services);
  process.self.note(NeedsHome{});
  throw Suspended{};
}

First first_step_of(const Process& process, const Position& start) {
  int budget = 128;  // In instructions, which also bounds the depth of calls.
  return first_in(process, *start.code, start.next, budget);
}

void await_placement(Process& process) {
  const std::vector<Text>& words = process.scratch().words;
  if (words.empty() || only_prepares(words.front()) ||
      process.state.functions->find(words.front()) != nullptr)
    return;
  ties::Locality* locality = process.services.options.locality;
  process.state.awaits_placement = false;
  if (words.front() == "need") return;
  note_surroundings(process.state, process.self, process.services);
  if (locality != nullptr && locality->place_late(process.self)) throw Suspended{};
}

void note_directory(Process& process, const std::string& physical_path) {
  Surroundings seen = surroundings_of(process.self);
  seen.directory = process.services.options.locality->places().ties(physical_path) ? physical_path : "";
  process.self.note(std::move(seen));
}

void note_opened(Process& process, const std::string& reached, int flags, const Answer& opened) {
  const ties::Locality* locality = process.services.options.locality;
  if (locality == nullptr || opened.error != 0) return;
  note_surroundings(process.state, process.self, process.services);
  if (locality->places().ties_opener(reached, flags, process.services.streams.type_of(opened.stream)))
    process.self.note(Made{Thing::at(reached)});
}

void note_program(Process& process, Vproc& self, std::span<const Text> operands) {
  if (process.services.options.locality == nullptr || Kernel::ties_of(self) == nullptr) return;
  Executed program;
  for (const Text& word : operands) program.arguments.emplace_back(word.view());
  for (const Variable* variable : process.state.variables.sorted(&Variable::exported, process.effort)) {
    if (variable->is_set)
      program.environment.push_back(fmt::format("{}={}", variable->name.view(), variable->value.view()));
  }
  self.note(std::move(program));
}

bool has_small_surroundings(const State& state) {
  constexpr std::size_t most_bytes = 2 << 10, bytes_per_item = 8;
  std::size_t bytes = 0;
  const auto fits = [&](std::string_view text) {
    bytes += text.size() + bytes_per_item;
    return bytes <= most_bytes;
  };
  if (!state.started && !fits(state.settings->folder.path)) return false;
  if (const Scratch* scratch = state.scratch.get();
      scratch != nullptr && !fits(scratch->io.path_being_opened()))
    return false;
  return all_streams(state, [&](const Stream& stream) { return fits(Streams::path_of(stream)); });
}

void note_surroundings(const State& state, Vproc& self, Services& services) {
  if (services.options.locality == nullptr) return;
  const Ties* known = Kernel::ties_of(self);
  Surroundings seen{.directory = known != nullptr ? known->surroundings.directory : ""};
  // A job's first process may be sent away before it has run.
  if (!state.started && services.options.locality->places().ties(state.settings->folder.path))
    seen.directory = state.settings->folder.path;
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
