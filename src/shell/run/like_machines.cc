#include "shell/run/like_machines.h"

#include "likeness/likeness.h"

namespace vproc::shell {
namespace {

constexpr std::uint8_t most_machines_passed = 3;  // Then it goes to the model.
constexpr int cannot_run = 126;

void require_like(Process& process, const WorkingFolder& folder, std::string_view command,
                  std::string_view search_path) {
  likeness::Likeness* likeness = process.services.options.likeness;
  if (likeness == nullptr || likeness->comparer().is_model_for(process.self.job())) return;
  if (command.empty() && folder.grip.shared->is_like_models) return;
  process.effort.add(64 + search_path.size() / 8);
  const std::optional<likeness::Verdict> verdict =
      likeness->comparer().poll(process.self, likeness::Question::about(folder, command, search_path));
  if (!verdict) throw Suspended{};
  require_answer(verdict->error);
  if (verdict->kind == likeness::Verdict::Kind::alike) {
    folder.grip.shared->is_like_models = true;
    return;
  }
  std::optional<std::string> refusal = likeness->take_refusal(process.self.pid());
  if (verdict->is_in_wrong_folder && &folder == &process.state.settings->folder)
    refusal = "it has entered that folder";
  if (refusal) {
    const std::string message =
        fmt::format("{}, and a process could not leave it: {}", verdict->why, *refusal);
    process.self.add_notice({message});
    throw ShellError{message, cannot_run, /*is_fatal=*/true};
  }
  const bool may_roam = process.state.machines_passed < most_machines_passed;
  process.state.machines_passed += may_roam ? 1 : 0;
  process.forget_answers();
  likeness->send_away(process.self, verdict->model, may_roam);
  throw Suspended{};
}

}  // namespace

void require_like_machine(Process& process, std::string_view command, std::string_view search_path) {
  require_like(process, process.state.settings->folder, command, search_path);
}

void require_like_folder(Process& process, const WorkingFolder& folder) {
  require_like(process, folder, {}, {});
}

std::optional<std::string> objection_to_leaving(const Services& services, const Vproc& self) {
  likeness::Likeness* likeness = services.options.likeness;
  return likeness != nullptr ? likeness->own_mounts().objection_to_leaving(self.job().id) : std::nullopt;
}

}  // namespace vproc::shell
