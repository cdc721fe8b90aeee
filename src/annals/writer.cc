#include "annals/writer.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <system_error>

#include "os/accounts.h"
#include "os/fd.h"

namespace vproc::annals {
namespace {

namespace fs = std::filesystem;

void require(bool has_succeeded, const fs::path& path) {
  if (!has_succeeded)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.native());
}

os::Fd open_to_write(const fs::path& path, int flags) {
  return os::Fd(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC | flags, 0644));
}

void write_and_sync(const os::Fd& file, const fs::path& path, std::string_view text) {
  require(static_cast<bool>(file), path);
  while (!text.empty()) {
    const ssize_t count = ::write(file.get(), text.data(), text.size());
    require(count > 0, path);
    text.remove_prefix(count);
  }
  require(::fdatasync(file.get()) == 0, path);
}

// Not every file system can sync a folder.
void sync_name(const fs::path& path) {
  ::fsync(os::Fd(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get());
}

void replace(const fs::path& path, ViewNumber term, std::string_view text) {
  const fs::path draft = path.parent_path() / fmt::format(".draft.{}", term);
  write_and_sync(open_to_write(draft, O_CREAT | O_TRUNC), path, text);
  require(::rename(draft.c_str(), path.c_str()) == 0, path);
  sync_name(path);
}

void provide_folder(const fs::path& path, Uid writer) {
  if (is_there_and_trusted(path, writer)) return;
  require(::mkdir(path.c_str(), 0755) == 0 || errno == EEXIST, path);
  require(is_there_and_trusted(path, writer), path);
  sync_name(path);
}

// In a folder such as `scratch`, anybody may have taken the name. What they have put there is kept.
void set_aside_if_a_users(const fs::path& path, Uid writer) {
  if (!is_a_users(path, writer) ||
      (fs::status(path.parent_path()).permissions() & fs::perms::sticky_bit) == fs::perms::none)
    return;
  std::error_code ignored;  // A server that squashes root refuses, and the folder is then refused by name.
  fs::rename(path, fmt::format("{}.not-the-farms.{:08x}", path.native(), std::random_device()()), ignored);
}

// Lists the volume anew.
void require_latest(Volume& volume, ViewNumber term) {
  volume.list_again();
  if (!volume.terms.empty() && *volume.terms.rbegin() > term)
    throw std::runtime_error("another coordinator has taken over " + volume.folder().native());
}

}  // namespace

// After a failure nothing is known of the file, so the next write begins by reading it.
void Writer::write(ViewNumber term, const history::Page& page) {
  auto known = open_.extract(page.job.id);
  const bool is_known = known && known.mapped().term == term;
  Contents contents = is_known ? std::move(known.mapped())
                               : Contents{term, os::name_of_user(static_cast<std::uint32_t>(page.job.uid))};
  std::vector<Frame> frames;
  frames.reserve(page.attempts.size());
  for (const Attempt& attempt : page.attempts) frames.push_back(Frame::of(page.job, contents.user, attempt));

  Volume volume{book_, page.job.id.number, page.job.began};
  if (!is_known || !append(volume, contents, frames)) rewrite(volume, contents, std::move(frames));
  require_latest(volume, term);
  if (volume.terms.size() > 1) rewrite(volume, contents, {});  // An earlier term's write has landed late.
  if (!page.reckoning) {
    open_[page.job.id] = std::move(contents);
    return;
  }
  history::Reckoning reckoning = *page.reckoning;
  reckoning.attempts = std::max(reckoning.attempts, contents.standings.size());
  replace(volume.path_of_reckoning(), term,
          Sealer(secret_, volume.subject_of_reckoning()).seal(line_of(page.job, reckoning)));
}

// False if an end has to be corrected, or somebody has removed, cut or added to the file.
bool Writer::append(const Volume& volume, Contents& contents, const std::vector<Frame>& frames) {
  std::string lines;
  for (const Frame& frame : frames) {
    const auto [known, is_new] = contents.standings.try_emplace(frame.key(), frame.standing());
    if (is_new) lines += frame.line();
    if (frame.standing() > known->second) return false;
  }
  const fs::path path = volume.path_of(contents.term);
  const os::Fd file = open_to_write(path, O_APPEND);
  if (!file && errno == ENOENT) return false;
  if (struct stat found{};
      ::fstat(file.get(), &found) == 0 && std::cmp_not_equal(found.st_size, contents.sealer->size()))
    return false;
  write_and_sync(file, path, contents.sealer->seal(std::move(lines)));
  return true;
}

void Writer::rewrite(Volume& volume, Contents& contents, std::vector<Frame> frames) const {
  set_aside_if_a_users(volume.book.folder, volume.book.writer);
  provide_folder(volume.book.folder, volume.book.writer);
  provide_folder(volume.folder(), volume.book.writer);
  require_latest(volume, contents.term);
  const fs::path path = volume.path_of(contents.term);
  require(static_cast<bool>(open_to_write(path, O_CREAT)), path);
  require_latest(volume, contents.term);

  std::string lines;
  contents.standings.clear();
  volume.read(std::move(frames), [&](const Frame& frame) {
    contents.standings[frame.key()] = frame.standing();
    lines += frame.line();
  });
  contents.sealer.emplace(secret_, volume.subject_of_attempts());
  replace(path, contents.term, contents.sealer->seal(std::move(lines)));
  for (const ViewNumber earlier : volume.terms) {
    if (earlier < contents.term) fs::remove(volume.path_of(earlier));
  }
}

}  // namespace vproc::annals
