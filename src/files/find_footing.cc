#include "files/find_footing.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/first_line.h"
#include "files/digests.h"
#include "files/operations.h"
#include "files/own_mounts.h"
#include "files/sight.h"
#include "likeness/marks.h"

namespace vproc::files {
namespace {

namespace fs = std::filesystem;
using likeness::Stamp;
using os::Mounts;

constexpr std::size_t longest_first_line = 256, most_interpreters = 5;  // As in Linux.

std::optional<Stamp> stamp_of(const fs::path& path, mode_t type, const Mounts& all,
                              std::int64_t job_began_ns) {
  struct statx found {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS | STATX_MNT_ID, &found) != 0 ||
      (found.stx_mode & S_IFMT) != type || !Access{path, X_OK}.perform())
    return std::nullopt;
  const auto mount = std::ranges::find(all, found.stx_mnt_id, &mounts::Mount::id);
  return Stamp{.path = path.lexically_normal(),
               .is_served = mount != all.end() && mount->is_served(),
               .inode = found.stx_ino,
               .size = found.stx_size,
               .modified_ns = found.stx_mtime.tv_sec * 1'000'000'000 + found.stx_mtime.tv_nsec,
               .is_recent = found.stx_ctime.tv_sec * 1'000'000'000 + found.stx_ctime.tv_nsec >= job_began_ns};
}

fs::path search(const fs::path& folder, const std::string& name, const std::string& search_path) {
  if (name.find('/') != name.npos) return folder / name;
  for (const auto entry : absl::StrSplit(search_path, ':')) {
    fs::path candidate = folder / std::string(entry) / name;
    if (stamp_of(candidate, S_IFREG, {}, 0)) return candidate;
  }
  return {};
}

}  // namespace

OrErrno<likeness::Footing> FindFooting::perform() const {
  if (question.is_about_file())
    return sight(question).map(
        [](likeness::Sighting seen) { return likeness::Footing{.file = std::move(seen)}; });
  const OrErrno<std::string> present = Resolve{path}.perform();
  if (!present) return tl::unexpected(present.error());
  const fs::path folder = *present;
  const std::shared_ptr<const Mounts> all = own_mounts().value_or(std::make_shared<const Mounts>());
  likeness::Footing footing{stamp_of(folder, S_IFDIR, *all, question.job_began_ns)};
  if (!footing.folder) return footing;
  std::error_code leads_nowhere;
  if (question.entered_by != question.folder.path)
    footing.entered = fs::canonical(question.entered_by, leads_nowhere);
  const WorkingFolder::Identity& wanted = question.folder.identity;
  const WorkingFolder::Identity found = Identify{path}.perform().value_or(WorkingFolder{}).identity;
  footing.is_very_folder = wanted.volume != 0 && found.volume == wanted.volume && found.inode == wanted.inode;
  if (std::error_code unread; !footing.folder->is_served)
    footing.folder->size = fs::is_empty(folder, unread) ? 0 : 1;

  fs::path next = question.command.empty() ? "" : search(folder, question.command, question.search_path);
  while (!next.empty() && !is_kernels_file(next.native()) && footing.programs.size() <= most_interpreters) {
    std::optional<Stamp> program = stamp_of(next, S_IFREG, *all, question.job_began_ns);
    if (!program) break;
    const OrErrno<std::uint64_t> digest = program->is_served ? 0 : digest_of_file(next);
    if (!digest) return tl::unexpected(digest.error());
    program->digest = *digest;
    if (!program->is_served) program->end = fs::canonical(next, leads_nowhere);
    const OrErrno<std::string> bytes = Load{next, longest_first_line}.perform();
    if (!bytes && is_no_answer(bytes.error())) return tl::unexpected(bytes.error());
    footing.programs.push_back(std::move(*program));
    footing.lacks_interpreter = bytes && bytes->starts_with("#!");
    if (!footing.lacks_interpreter) break;
    const std::vector<std::string> words = interpreter_and_options(*bytes);
    // With no PATH to go by, what `env` finds is compared as it is executed.
    if (!words.empty() && words.front().find('/') == std::string::npos && question.search_path.empty()) {
      footing.lacks_interpreter = false;
      break;
    }
    next = words.empty() ? "" : search(folder, words.front(), question.search_path);
  }
  return footing;
}

}  // namespace vproc::files
