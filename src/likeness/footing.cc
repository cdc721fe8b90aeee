#include "likeness/footing.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <climits>

#include "mounts/mount.h"

namespace vproc::likeness {
namespace {

// A machine that has not mounted a folder has an empty one of its own there. Either may be the server.
bool is_same_folder(const Stamp& here, const Stamp& model) {
  if (here.is_own || here.is_served) return true;
  return model.is_served ? here.inode == model.inode : here.size != 0 || model.size == 0;
}

// A file server's attributes may be cached, and so tell nothing.
bool is_same_program(const Stamp& here, const Stamp& model) {
  return (here.is_served && model.is_served) || has_same_bytes(here, model);
}

// Of something that the model lacks.
bool counts_as_extra(const Stamp& here) {
  return !here.is_own && !here.is_served && !here.is_recent && !may_be_lacking(here.path);
}

}  // namespace

Question Question::about(FileUse file) {
  file.path.resize(std::min<std::size_t>(file.path.size(), PATH_MAX));
  if (file.kind == FileUse::Kind::run) return about({"/", "/"}, file.path, {});
  return {.file = std::move(file)};
}

Question Question::about(WorkingFolder folder, std::string_view command, std::string_view search_path) {
  constexpr std::size_t longest_search_path = 32 << 10;
  std::string entered_by = folder.logical_path;
  return {std::move(folder), std::string(command.substr(0, PATH_MAX)),
          std::string(search_path.substr(0, command.empty() ? 0 : longest_search_path)),
          std::move(entered_by)};
}

std::uint64_t Question::key_of_command() const {
  const std::string words =
      command.starts_with('/') ? command : command + '\0' + search_path + '\0' + folder.path;
  return XXH3_64bits(words.data(), words.size());
}

bool has_sure_folder(const Footing& here) {
  return here.folder && (here.folder->is_own || here.folder->is_served);
}

bool has_taken_other_link(const Footing& here, const Footing& model) {
  return here.folder && !has_sure_folder(here) && here.entered == here.folder->path &&
         !model.entered.empty() && model.entered != here.entered &&
         !(model.folder && model.folder->is_served);
}

bool needs_digests(const Footing& here, const Footing& model) {
  const auto is_undecided = [](const Stamp& ours, const Stamp& theirs) {
    return ours.size == theirs.size && ours.modified_ns != theirs.modified_ns &&
           (ours.digest == 0 || theirs.digest == 0);
  };
  for (std::size_t i = 0; i < std::min(here.programs.size(), model.programs.size()); ++i) {
    if (is_undecided(here.programs[i], model.programs[i])) return true;
  }
  return is_undecided(here.file.last, model.file.last);
}

bool lacks_program(const Question& question, const Footing& footing) {
  return footing.lacks_interpreter ||
         (footing.folder && !question.command.empty() && footing.programs.empty());
}

bool is_matter_of_tags(const Question& question, const Footing& here, const Footing& model) {
  if (question.tags.empty()) return false;
  if (question.is_about_file()) {
    if (model.file.last.is_served || here.file.place == model.file.place) return false;
    if (model.file.names_left != 0) return true;
    // A folder that both have may hold more on a machine with those tags.
    return question.file.kind == FileUse::Kind::list && here.file.last.path == model.file.last.path &&
           here.file.entries > model.file.entries;
  }
  if (!model.folder) return true;
  Footing common = here;
  common.programs.resize(std::min(here.programs.size(), model.programs.size()));
  return lacks_program(question, model) && !difference(common, model);
}

std::optional<std::string> difference(const Footing& here, const Footing& model) {
  if (has_taken_other_link(here, model))
    return fmt::format("has a link to {}, and not to {}", here.entered, model.entered);
  if (!model.folder && here.folder && counts_as_extra(*here.folder))
    return fmt::format("has the folder {}", here.folder->path);
  if (!model.folder) return std::nullopt;
  if (!here.folder || (!here.is_very_folder && !is_same_folder(*here.folder, *model.folder)))
    return fmt::format("lacks the folder {}", model.folder->path);
  for (std::size_t i = 0; i < model.programs.size(); ++i) {
    const Stamp& wanted = model.programs[i];
    if (i == here.programs.size()) return fmt::format("lacks {}", wanted.path);
    if (here.programs[i].is_own) return std::nullopt;
    if (!is_same_program(here.programs[i], wanted)) return fmt::format("has another {}", wanted.path);
    // A launcher may be the same in every version, and finds the rest beside itself.
    if (const std::string& end = here.programs[i].end;
        !end.empty() && !wanted.end.empty() && end != wanted.end)
      return fmt::format("has a link to {}, and not to {}", end, wanted.end);
  }
  if (const std::size_t next = model.programs.size();
      next < here.programs.size() && counts_as_extra(here.programs[next]))
    return fmt::format("has {}", here.programs[next].path);
  return std::nullopt;
}

std::optional<std::string> difference(const Question& question, const Footing& here, const Footing& model) {
  return question.is_about_file() ? difference(question.file, here.file, model.file)
                                  : difference(here, model);
}

}  // namespace vproc::likeness
