#include "shell/run/like_machines.h"

#include "likeness/likeness.h"

namespace vproc::shell {
namespace {

constexpr std::uint8_t most_machines_passed = 3;  // Then it goes to the model.

likeness::Likeness* likeness_for(const Process& process) {
  likeness::Likeness* likeness = process.services.options.likeness;
  return likeness != nullptr && !likeness->comparer().is_beyond_doubt(process.self.job()) ? likeness
                                                                                          : nullptr;
}

void require_like(Process& process, likeness::Likeness& likeness, const likeness::Question& question,
                  bool has_entered_folder) {
  process.effort.add(64 + (question.search_path.size() + question.file.path.size()) / 8);
  std::optional<likeness::Verdict> verdict = likeness.comparer().poll(process.self, question);
  if (!verdict) throw Suspended{};
  require_answer(verdict->error);
  if (verdict->kind == likeness::Verdict::Kind::alike) return;
  verdict->is_in_wrong_folder &= has_entered_folder;
  const bool may_roam = process.state.machines_passed < most_machines_passed;
  if (const auto refusal = likeness.send_away(process.self, *verdict, may_roam))
    throw ShellError{*refusal, likeness::Likeness::stuck_status, /*is_fatal=*/true};
  process.state.machines_passed += may_roam ? 1 : 0;
  process.forget_answers();
  throw Suspended{};
}

void require_like(Process& process, const WorkingFolder& folder, std::string_view command,
                  std::string_view search_path) {
  likeness::Likeness* likeness = likeness_for(process);
  if (likeness == nullptr || (command.empty() && folder.grip.shared->is_like_models)) return;
  require_like(process, *likeness, likeness::Question::about(folder, command, search_path),
               &folder == &process.state.settings->folder);
  folder.grip.shared->is_like_models = true;
}

}  // namespace

void require_like_machine(Process& process, std::string_view command, std::string_view search_path) {
  const WorkingFolder& folder = process.state.settings->folder;
  if (likeness::Likeness* likeness = process.services.options.likeness;
      likeness != nullptr && process.self.job().attempt != 0 && !command.empty())
    likeness->comparer().keep_for_later_attempts(process.self.job(),
                                                 likeness::Question::about(folder, command, search_path));
  require_like(process, folder, command, search_path);
}

void require_like_folder(Process& process, const WorkingFolder& folder) {
  require_like(process, folder, {}, {});
}

void require_like_file(Process& process, likeness::FileUse use) {
  likeness::Likeness* likeness = likeness_for(process);
  if (likeness == nullptr || objection_to_leaving(process.services, process.self)) return;
  use.path = process.absolute(use.path);
  require_like(process, *likeness, likeness::Question::about(std::move(use)), false);
}

std::optional<std::string> objection_to_leaving(const Services& services, const Vproc& self) {
  likeness::Likeness* likeness = services.options.likeness;
  return likeness != nullptr ? likeness->own_mounts().objection_to_leaving(self.job().id) : std::nullopt;
}

}  // namespace vproc::shell
