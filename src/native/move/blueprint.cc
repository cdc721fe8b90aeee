#include "native/move/blueprint.h"

namespace vproc::native {
namespace {

constexpr std::uint8_t format_version = 12;

std::unique_ptr<Blueprint> unstarted(Program program) {
  auto blueprint = std::make_unique<Blueprint>();
  blueprint->traits.command = bridge::command_line(program.arguments);
  blueprint->descriptors = describe(program.descriptors, blueprint->streams);
  if (program.script) {  // Linux would have named the process after it.
    constexpr std::size_t longest_name = 15;
    const std::string& path = program.script->paths.at(0);
    blueprint->name = path.substr(path.rfind('/') + 1, longest_name) + '\n';
  }
  blueprint->accounts.script = std::move(program.script);
  blueprint->setting = {.path = std::move(program.path),
                        .arguments = std::move(program.arguments),
                        .environment = std::move(program.environment),
                        .directory = std::move(program.directory),
                        .umask = program.umask,
                        .limits = std::move(program.limits),
                        .niceness = program.niceness};
  decode<Inheritance>(program.scheduling)
      .value_or(Inheritance())
      .give_to(blueprint->setting, blueprint->traits);
  return blueprint;
}

SignalMask fatal_signals_of(const Snapshot& snapshot) {
  SignalMask unblocked = 0, fatal = 0;
  for (const ThreadImage& thread : snapshot.threads) unblocked |= ~thread.blocked;
  for (int signal = 1; signal <= max_signal; ++signal) {
    const bool has_default_action = snapshot.actions.at(signal - 1).front() == 0;
    if (has_default_action && default_action(signal) == DefaultAction::terminate) fatal |= bit_of(signal);
  }
  return fatal & unblocked;
}

}  // namespace

std::string Inheritance::of(const Setting& setting, const Traits& traits) {
  Inheritance passed{setting.scheduling, setting.in_proc, setting.refuses_huge_pages, traits.choices};
  // The daemon's idle class lasts only while the program yields to a need here.
  if (passed.scheduling.policy == SCHED_IDLE && !traits.choices.has_class)
    passed.scheduling.policy = SCHED_OTHER;
  if (!traits.choices.options.empty() && traits.pins.contains(PinScope::lineage))
    passed.pin = traits.pins.at(PinScope::lineage);
  passed.hints = {.semaphore = traits.hints.semaphore, .packets = traits.hints.packets};
  passed.uses_signalfd = traits.uses_signalfd;
  std::string bytes = encode(passed);
  return bytes == encode(Inheritance()) ? "" : bytes;
}

void Inheritance::give_to(Setting& setting, Traits& traits) && {
  setting.scheduling = std::move(scheduling);
  setting.in_proc = std::move(in_proc);
  setting.refuses_huge_pages = refuses_huge_pages;
  traits.choices = std::move(choices);
  if (!pin.empty()) traits.pins[PinScope::lineage] = std::move(pin);
  traits.hints = hints;
  traits.uses_signalfd = uses_signalfd;
}

bridge::Image Blueprint::image(const std::vector<std::unique_ptr<Thread>>& threads) const {
  bridge::Image image;
  Writer body(image.body);
  body(format_version, stage, setting, descriptors, traits, accounts, snapshot, memory, program, directory,
       name);
  for (const Stream& stream : streams) image.streams.push_back(RemoteStreams::key_of(stream));
  image.is_outline = stage == Stage::outlined;
  if (stage != Stage::running) return image;
  image.fatal_signals = fatal_signals_of(*snapshot);
  for (const auto& thread : threads) image.unanswered.push_back(thread->unanswered.key());
  return image;
}

std::unique_ptr<Blueprint> Blueprint::from(bridge::Origin origin, std::vector<Stream> streams,
                                           std::vector<Io> unanswered) {
  if (auto* launch = std::get_if<bridge::Launch>(&origin)) {
    auto program = std::move(*launch).into_program(streams);
    return program ? unstarted(std::move(*program)) : nullptr;
  }
  Reader body(std::get<std::string>(origin));
  if (body.take<std::uint8_t>() != format_version) return nullptr;
  auto read = std::make_unique<Blueprint>();
  body(read->stage, read->setting, read->descriptors, read->traits, read->accounts, read->snapshot,
       read->memory, read->program, read->directory, read->name);
  read->streams = std::move(streams);
  read->unanswered = std::move(unanswered);
  const std::size_t threads = read->snapshot ? read->snapshot->threads.size() : 0;
  const bool is_whole = read->stage <= Stage::outlined &&
                        read->snapshot.has_value() == (read->stage >= Stage::running) &&
                        (threads > 0) == (read->stage == Stage::running);
  return body.ok() && is_whole && read->unanswered.size() == threads ? std::move(read) : nullptr;
}

}  // namespace vproc::native
